package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
)

// declinedCard is the card that mockProvider does not charge.
const declinedCard = "declined"

// mockProvider stands for a payment service. Like a real one, it moves money once for each idempotency key.
type mockProvider struct {
	// output receives a line for each movement of money.
	output io.Writer

	mutex       sync.Mutex
	statusCodes map[string]int
}

func (p *mockProvider) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var transfer Transfer
	key := request.Header.Get("Idempotency-Key")
	if err := json.NewDecoder(request.Body).Decode(&transfer); err != nil || key == "" {
		http.Error(writer, "expected a transfer in JSON, and the header Idempotency-Key", http.StatusBadRequest)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.statusCodes == nil {
		p.statusCodes = map[string]int{}
	}
	if p.statusCodes[key] == 0 {
		p.statusCodes[key] = p.applyTransfer(transfer)
	}
	writer.WriteHeader(p.statusCodes[key])
}

func (p *mockProvider) applyTransfer(transfer Transfer) (statusCode int) {
	if transfer.Card == declinedCard {
		return http.StatusPaymentRequired
	}
	verb := "charged"
	if transfer.IsRefund {
		verb = "refunded"
	}
	_, _ = fmt.Fprintf(p.output, "%s %d for order %q\n", verb, transfer.Amount, transfer.OrderID) // The output is only a log.
	return http.StatusOK
}
