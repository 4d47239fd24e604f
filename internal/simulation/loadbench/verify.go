package loadbench

import (
	"context"
	"errors"
	"fmt"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/ledger"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

const resolutionConcurrency = 512

func (r *run) verifyState() error {
	if !r.config.IsVerified {
		return nil
	}
	r.printProgress("verifying")
	bookings, cancels := r.ledger.FindUnknownOutcomes()
	if err := r.resolveOutcomes(workload.OperationBook, bookings); err != nil {
		return err
	}
	if err := r.resolveOutcomes(workload.OperationCancel, cancels); err != nil {
		return err
	}
	verdict, err := r.readVerdict()
	if err == nil && verdict.DiscrepancyCount > 0 {
		err = fmt.Errorf("%d discrepancies; the first: %s", verdict.DiscrepancyCount, verdict.Discrepancies[0])
	}
	if err != nil {
		return fmt.Errorf("verification failed: %w", err)
	}
	r.report.IsVerified = true
	return nil
}

// resolveOutcomes repeats operation for the bookings with the given indexes until each has an answer.
func (r *run) resolveOutcomes(operation workload.Operation, indexes []int) error {
	return r.runTasks("the unknown outcomes", len(indexes), resolutionConcurrency, func(position int) error {
		event := workload.Event{Operation: operation, Index: indexes[position], Home: position % r.config.SiteCount}
		for {
			_, err := r.sendEvent(event, r.GetTime()+r.config.Timeout)
			if err == nil || errors.Is(err, freight.ErrBookingNotFound) {
				return nil
			}
			if fencetx.GetRetryClass(err) == fencetx.RetryNever {
				return fmt.Errorf("repeat the request for booking %q: %w", r.source.GetBookingID(event.Index), err)
			}
			r.Sleep(pollInterval)
		}
	})
}

// bridge is a hosting.Dispatcher for real goroutines, whose requests readVerdict submits in no fixed order.
type bridge chan bridgedRequest

type bridgedRequest struct {
	request  protocol.Request
	response chan protocol.Response
}

// Dispatch implements hosting.Dispatcher.
func (b bridge) Dispatch(_ context.Context, request protocol.Request) protocol.Response {
	response := make(chan protocol.Response, 1)
	b <- bridgedRequest{request: request, response: response}
	return <-response
}

func (r *run) readVerdict() (ledger.Verdict, error) {
	var verdict ledger.Verdict
	var verifyErr error
	requests := make(bridge, resolutionConcurrency)
	go func() {
		defer close(requests)
		verdict, verifyErr = r.ledger.Verify(context.Background(), []*freight.Client{r.newFreightClient(requests)}, nil)
	}()
	entry := r.GetNode(r.listEntryNodes(0)[0])
	for first := range requests {
		batch := []bridgedRequest{first}
		for len(requests) > 0 {
			batch = append(batch, <-requests)
		}
		err := r.runTasks("the final state", len(batch), len(batch), func(index int) error {
			batch[index].response <- entry.Submit(&batch[index].request).WaitForResponse()
			return nil
		})
		if err != nil {
			return ledger.Verdict{}, err
		}
	}
	return verdict, verifyErr
}
