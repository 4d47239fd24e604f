package main

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
)

// lossyTransport passes each request to provider, and loses the first response for each idempotency key.
type lossyTransport struct {
	provider *mockProvider
	seenKeys map[string]bool
}

func (t lossyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder, key := httptest.NewRecorder(), request.Header.Get("Idempotency-Key")
	t.provider.ServeHTTP(recorder, request)
	if !t.seenKeys[key] {
		t.seenKeys[key] = true
		return nil, errors.New("connection reset")
	}
	return recorder.Result(), nil
}

func TestEachOrderIsChargedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, ctx := fencetxtest.Start(t, newApplication(), fencetxtest.Options{StableLeaders: true}), t.Context()
		var ledger strings.Builder
		w := worker{client: cluster.Dial(), providerURL: "http://provider.test",
			httpClient: &http.Client{Transport: lossyTransport{&mockProvider{output: &ledger}, map[string]bool{}}}}
		if err := createSampleVoyages(ctx, w.client, cluster.GetSites()); err != nil {
			t.Fatal(err)
		}
		sendOrder := func(id, card string, timeout time.Duration) {
			request := OrderRequest{ID: id, Site: "site-02", Voyage: "V1", SlotCount: 2, Card: card, PaymentTimeout: timeout}
			for range 2 {
				if _, err := placeOrder.Run(ctx, w.client, request, fencetx.WithIdempotencyKey("order/"+id)); err != nil {
					t.Fatal(err)
				}
			}
			if _, err := placeOrder.Run(ctx, w.client, request); !errors.Is(err, freight.ErrAlreadyCommitted) {
				t.Errorf("a repeat without the key returned %v", err)
			}
		}
		sendOrder("late", "visa", time.Second)
		time.Sleep(3 * time.Second)
		if order, err := getOrder.Run(ctx, w.client, "late"); err != nil || order.Status != freight.StatusExpired {
			t.Errorf("the unpaid order is %+v with error %v", order, err)
		}
		sendOrder("paid", "visa", 0)
		sendOrder("declined", declinedCard, 0)
		failureCount := 0
		for range 7 {
			if w.handlePage(ctx, 0) != nil {
				failureCount++
			}
		}
		for id, expected := range map[string]string{"late": "expired refunded", "paid": "committed paid", "declined": "cancelled declined"} {
			if order, err := getOrder.Run(ctx, w.client, id); err != nil || order.Status.String()+" "+order.Payment != expected {
				t.Errorf("order %s is %+v with error %v, expected %s", id, order, err, expected)
			}
		}
		expected := "charged 5000 for order \"late\"\ncharged 5000 for order \"paid\"\nrefunded 5000 for order \"late\"\n"
		if ledger.String() != expected || failureCount != 4 {
			t.Errorf("after %d lost responses the provider has\n%sexpected 4 and\n%s", failureCount, &ledger, expected)
		}
		quote, err := freight.NewClient(cluster.GetClient(0)).Quote(ctx, freight.Query{Voyages: []freight.Record{{Site: "site-02", ID: "V1"}}})
		if err != nil || quote.Voyages[0] != 98 {
			t.Errorf("the quote is %+v with error %v, expected 98 free slots", quote, err)
		}
	})
}
