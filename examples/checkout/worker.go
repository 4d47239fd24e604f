package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/galloway-freight/fencetx"
)

const (
	feedWait, providerTimeout = 5 * time.Second, 10 * time.Second
	retryInterval             = 500 * time.Millisecond
)

// cursorKey has the position in the feed up to which every transfer has its receipt.
var cursorKey = fencetx.Key{Name: "checkout/cursor"}

// worker may be killed at any time, and several may run at once. Each then repeats some transfers, which the provider
// recognizes by their idempotency keys, and recordReceipt by the order's state.
type worker struct {
	client      *fencetx.Client
	httpClient  *http.Client
	providerURL string
}

func (w worker) runUntilCanceled(ctx context.Context) error {
	for ctx.Err() == nil {
		err := w.handlePage(ctx, feedWait)
		if errors.Is(err, fencetx.ErrCursorExpired) || errors.Is(err, fencetx.ErrCursorInvalid) {
			return fmt.Errorf("the feed no longer has every transfer; compare the orders with the provider's records: %w", err)
		} else if err != nil && ctx.Err() == nil {
			slog.Warn("a page of transfers has failed, and will be repeated", "error", err)
			time.Sleep(retryInterval)
		}
	}
	return nil
}

// handlePage stores the cursor only after the receipts of the page.
func (w worker) handlePage(ctx context.Context, wait time.Duration) error {
	var cursor []byte
	if err := w.client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
		if cursor, err = tx.Get(ctx, cursorKey); errors.Is(err, fencetx.ErrNotFound) {
			return nil
		}
		return err
	}); err != nil {
		return err
	}
	page, err := w.client.ReadFeed(ctx, fencetx.FeedRequest{Cursor: fencetx.Cursor(cursor), Limit: 100, Wait: wait}, transfers.GetName())
	if err != nil {
		return err
	}
	for _, change := range page.Changes {
		for _, event := range change.Events {
			if err := w.handleEvent(ctx, event); err != nil {
				return err
			}
		}
	}
	return w.client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error { return tx.Put(ctx, cursorKey, []byte(page.Cursor)) })
}

func (w worker) handleEvent(ctx context.Context, event fencetx.Event) error {
	transfer, err := transfers.Decode(event)
	if err != nil {
		return err
	}
	receipt, err := w.callProvider(ctx, transfer)
	if err == nil {
		_, err = recordReceipt.Run(ctx, w.client, receipt, fencetx.WithIdempotent())
	}
	return err
}

// callProvider derives the idempotency key from the transfer alone, so every repeat has the same one. After an error the
// money may have moved, so the only safe step is to repeat the call.
func (w worker) callProvider(ctx context.Context, transfer Transfer) (Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, providerTimeout)
	defer cancel()
	body, err := json.Marshal(transfer)
	if err != nil {
		return Receipt{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.providerURL, bytes.NewReader(body))
	if err != nil {
		return Receipt{}, err
	}
	request.Header.Set("Idempotency-Key", fmt.Sprintf("%x/refund=%t", transfer.OrderID, transfer.IsRefund))
	response, err := w.httpClient.Do(request)
	if err != nil {
		return Receipt{}, err
	}
	_ = response.Body.Close() // The status is the answer.
	isDeclined := response.StatusCode == http.StatusPaymentRequired && !transfer.IsRefund
	if response.StatusCode != http.StatusOK && !isDeclined {
		return Receipt{}, fmt.Errorf("the provider answers order %q with %s", transfer.OrderID, response.Status)
	}
	return Receipt{Transfer: transfer, IsDeclined: isDeclined}, nil
}
