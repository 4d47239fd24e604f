package freightservice_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightv1"
)

// newAttempt returns a function that sends message, as gRPC does after a number of earlier attempts.
func newAttempt[Request, Response any](ctx context.Context,
	method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), message *Request) func(string) error {
	return func(previousAttemptCount string) error {
		request := connect.NewRequest(message)
		request.Header().Set("Grpc-Previous-Rpc-Attempts", previousAttemptCount)
		_, err := method(ctx, request)
		return connecterror.Decode(err, true)
	}
}

func TestTransportRetryReportsOnlyFinalErrors(t *testing.T) {
	c, ctx := startJSONClient(t), t.Context()
	c.expectResponse(0, "Book", formatBookRequest("bk-1", ""), `{"status": "BOOKING_STATUS_COMMITTED"}`)
	otherBooking := &freightv1.Booking{Id: "bk-1", Slots: []*freightv1.SlotRequest{{Site: "site-02", Voyage: "V1", Count: 1}}}
	overflow := []*freightv1.InventoryChange{{Kind: "voyage", Site: "site-02", Id: "V1", Quantity: 1<<63 - 1}}
	for _, url := range []string{c.cluster.GetURL(0), c.cluster.GetGRPCURL(0)} {
		client := newGRPCClient(t, url)
		for name, testCase := range map[string]struct {
			sendAttempt                  func(string) error
			expectedFirst, expectedRetry error
		}{
			"invalid booking": {newAttempt(ctx, client.Book, &freightv1.BookRequest{}), freight.ErrInvalidField, freight.ErrInvalidField},
			"reused booking ID": {newAttempt(ctx, client.Book, &freightv1.BookRequest{Booking: otherBooking}),
				freight.ErrIDReused, freight.ErrIDReused},
			"read of an absent booking": {newAttempt(ctx, client.GetBooking, &freightv1.GetBookingRequest{BookingId: "absent"}),
				fencetx.ErrNotFound, fencetx.ErrNotFound},
			"cancel of an absent booking": {newAttempt(ctx, client.Cancel, &freightv1.CancelRequest{BookingId: "absent"}),
				fencetx.ErrNotFound, fencetx.ErrOutcomeUnknown},
			"commit of a malformed hold ID": {newAttempt(ctx, client.CommitHold, &freightv1.CommitHoldRequest{HoldId: "?"}),
				fencetx.ErrInvalidArgument, fencetx.ErrInvalidArgument},
			"abort of a malformed hold ID": {newAttempt(ctx, client.AbortHold, &freightv1.AbortHoldRequest{}),
				fencetx.ErrInvalidArgument, fencetx.ErrInvalidArgument},
			"overflow": {newAttempt(ctx, client.AdjustInventory, &freightv1.AdjustInventoryRequest{Id: "more", Changes: overflow}),
				freight.ErrInvalidField, fencetx.ErrOutcomeUnknown},
			"reused adjustment ID": {newAttempt(ctx, client.AdjustInventory, &freightv1.AdjustInventoryRequest{Id: "stock", Changes: overflow}),
				freight.ErrIDReused, freight.ErrIDReused},
		} {
			for attemptCount, expected := range map[string]error{"0": testCase.expectedFirst, "1": testCase.expectedRetry} {
				if err := testCase.sendAttempt(attemptCount); !errors.Is(err, expected) {
					t.Errorf("%s at %s after %s attempts returned %v, expected %v", name, url, attemptCount, err, expected)
				}
			}
		}
	}
}

// The retry has the attempt of the copy before it, so its answer could not exclude that copy.
func TestTransportRetryLeavesLateHold(t *testing.T) {
	c := startJSONClient(t)
	for index, url := range []string{c.cluster.GetURL(0), c.cluster.GetGRPCURL(0)} {
		client, id := newGRPCClient(t, url), fmt.Sprint("held-booking---", index)
		newRequest := func(unknownCount uint32) *freightv1.HoldRequest {
			booking := &freightv1.Booking{Id: id, Slots: []*freightv1.SlotRequest{{Site: "site-02", Voyage: "V1", Count: 1}}}
			return &freightv1.HoldRequest{Booking: booking, Attempt: &freightv1.HoldAttempt{RunId: []byte(id), UnknownCount: unknownCount}}
		}
		sendFirstAttempt := newAttempt(t.Context(), client.Hold, newRequest(0))
		if err := sendFirstAttempt("1"); !errors.Is(err, fencetx.ErrOutcomeUnknown) {
			t.Fatalf("the transport's retry at %s returned %v, expected an unknown outcome", url, err)
		}
		hold, err := client.Hold(t.Context(), connect.NewRequest(newRequest(1)))
		if err == nil {
			_, err = client.AbortHold(t.Context(), connect.NewRequest(&freightv1.AbortHoldRequest{HoldId: hold.Msg.HoldId}))
		}
		if lateErr := sendFirstAttempt("0"); err != nil || !errors.Is(lateErr, freight.ErrInvalidField) {
			t.Errorf("at %s the client's repeat returned %v and the late copy %v, expected a hold and an invalid field", url, err, lateErr)
		}
	}
}
