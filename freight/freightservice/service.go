// Package freightservice serves the freight application over gRPC and Connect HTTP/JSON.
//
// Invariant: the service keeps no state, so any node can answer any request, including one for a hold that
// another node opened. The node must host the procedures of [freight.Register].
package freightservice

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/directgrpc"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightv1"
	"github.com/galloway-freight/fencetx/strictjson"
	"github.com/galloway-freight/fencetx/txerror"
)

// PublicRecordPrefix starts the names of the records that clients may use through the transaction service.
const PublicRecordPrefix = "example/"

// MaxRequestBytes is the maximum length of a request.
const MaxRequestBytes = 4 << 20

// maxValueCount exceeds the number of hold IDs that fit MaxRequestBytes.
const maxValueCount = 1 << 18

// DefaultTimeout bounds the retries of a request whose caller set no timeout. The waitMs of ReadChanges is added to it.
const DefaultTimeout = 10 * time.Second

// maxFeedWait is the limit of fencetx.FeedRequest.Wait.
const maxFeedWait = time.Minute

// dashboardDescription gives the dashboard the names of freight records and the booking form.
//
//go:embed dashboard.json
var dashboardDescription []byte

// NewApplication returns the freight procedures and their service. A caller may register more procedures.
// It takes at most one Options. With IsInternal it mounts no service, because that would reach the hidden procedures.
func NewApplication(options ...freight.Options) fencetx.Application {
	registry := fencetx.NewRegistry()
	freight.Register(registry, options...)
	if len(options) > 0 && options[0].IsInternal {
		return fencetx.Application{Registry: registry}
	}
	registry.PublishRecords(PublicRecordPrefix)
	return fencetx.Application{Registry: registry, Mount: Mount}
}

// Mount adds FreightService to mux. It runs its transactions through client.
func Mount(mux *http.ServeMux, client *fencetx.Client) {
	mux.HandleFunc("GET /application/dashboard.json", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write(dashboardDescription) // A failure means that the browser has gone.
	})
	// Compressing a response of a few hundred bytes costs more CPU than the booking.
	mux.Handle(directgrpc.NewHandler[freightv1.FreightServiceHandler](freightv1.NewFreightServiceHandler, service{freight.NewClient(client)},
		directgrpc.Options{MaxRequestBytes: MaxRequestBytes, MaxValueCount: maxValueCount, MinCompressedBytes: math.MaxInt32,
			JSONChecks: []strictjson.Check{CheckRequiredFields}, Interceptor: interceptRequest}))
}

// interceptRequest applies DefaultTimeout and gives each error its code and retry class.
func interceptRequest(ctx context.Context, request proto.Message, invoke func(context.Context) error) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		changes, _ := request.(*freightv1.ReadChangesRequest)
		wait := min(time.Duration(changes.GetWaitMs())*time.Millisecond, maxFeedWait)
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, DefaultTimeout+wait)
		defer cancel()
	}
	if err := checkPayment(request); err != nil {
		return connecterror.Encode(err)
	}
	err := invoke(ctx)
	if err != nil && isUndecided(request, err) && (!isAbsence(err) || connecterror.IsTransportRetry(ctx)) {
		return connecterror.EncodeUndecided(ctx, err)
	}
	return connecterror.Encode(err)
}

// isAbsence reports whether err names a missing record. No copy of its request has committed before that answer, so a
// proxy alone does not make it unknown, which no repeat could resolve.
func isAbsence(err error) bool {
	return errors.Is(err, freight.ErrBookingNotFound) || errors.Is(err, freight.ErrUnknownRecord)
}

// isUndecided reports whether an earlier attempt of request may commit although this one has failed with err.
func isUndecided(request any, err error) bool {
	switch request.(type) {
	case *freightv1.CancelRequest, *freightv1.ConfirmRequest, *freightv1.AmendRequest, *freightv1.AdjustInventoryRequest:
		// Their ErrInvalidField may be an overflow, which depends on the record's quantity.
		return !errors.Is(err, freight.ErrIDReused)
	case *freightv1.BookRequest, *freightv1.ReserveRequest, *freightv1.HoldRequest:
		return !errors.Is(err, freight.ErrIDReused) && !errors.Is(err, freight.ErrInvalidField)
	case *freightv1.CommitHoldRequest, *freightv1.AbortHoldRequest:
		return !errors.Is(err, fencetx.ErrAborted) && !errors.Is(err, fencetx.ErrExpired) && !errors.Is(err, freight.ErrInvalidField)
	}
	return false
}

// service implements freightv1.FreightServiceHandler. Connect discards the response of a method that fails.
type service struct {
	client *freight.Client
}

func (s service) Book(ctx context.Context, request *connect.Request[freightv1.BookRequest]) (*connect.Response[freightv1.BookResponse], error) {
	result, err := s.client.Book(ctx, DecodeBooking(request.Msg.Booking))
	return connect.NewResponse(&freightv1.BookResponse{Status: statuses[result.Status], Berths: encodeWindows(result.Berths),
		Reason: result.Reason, Rejection: encodeRejection(result.Rejection), IsRepeat: result.IsRepeat,
		CommitTimestamp: int64(result.Timestamp)}), err
}

func (s service) GetBooking(
	ctx context.Context, request *connect.Request[freightv1.GetBookingRequest],
) (*connect.Response[freightv1.GetBookingResponse], error) {
	result, err := s.client.GetBooking(ctx, request.Msg.BookingId)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&freightv1.GetBookingResponse{Status: statuses[result.Status], Berths: encodeWindows(result.Berths),
		Booking: encodeBooking(result.Booking), Revision: result.Revision, ExpiresAt: encodeTime(result.ExpiresAt),
		IsArchived: result.IsArchived}), nil
}

func (s service) Amend(ctx context.Context, request *connect.Request[freightv1.AmendRequest]) (*connect.Response[freightv1.AmendResponse], error) {
	result, err := s.client.Amend(ctx, request.Msg.AmendmentId, DecodeBooking(request.Msg.Booking))
	return connect.NewResponse(&freightv1.AmendResponse{Status: statuses[result.Status], Berths: encodeWindows(result.Berths),
		Reason: result.Reason, Rejection: encodeRejection(result.Rejection), IsRepeat: result.IsRepeat,
		CommitTimestamp: int64(result.Timestamp), Revision: result.Revision}), err
}

func (s service) Reserve(ctx context.Context, request *connect.Request[freightv1.ReserveRequest]) (*connect.Response[freightv1.ReserveResponse], error) {
	result, err := s.client.Reserve(ctx, DecodeBooking(request.Msg.Booking), time.Duration(request.Msg.TimeoutMs)*time.Millisecond)
	return connect.NewResponse(&freightv1.ReserveResponse{Status: statuses[result.Status], Berths: encodeWindows(result.Berths),
		Reason: result.Reason, Rejection: encodeRejection(result.Rejection), IsRepeat: result.IsRepeat,
		CommitTimestamp: int64(result.Timestamp), ExpiresAt: encodeTime(result.ExpiresAt)}), err
}

func (s service) Confirm(ctx context.Context, request *connect.Request[freightv1.ConfirmRequest]) (*connect.Response[freightv1.ConfirmResponse], error) {
	result, err := s.client.Confirm(ctx, request.Msg.BookingId)
	return connect.NewResponse(&freightv1.ConfirmResponse{Status: statuses[result.Status], IsRepeat: result.IsRepeat,
		CommitTimestamp: int64(result.Timestamp)}), err
}

func (s service) Cancel(ctx context.Context, request *connect.Request[freightv1.CancelRequest]) (*connect.Response[freightv1.CancelResponse], error) {
	result, err := s.client.Cancel(ctx, request.Msg.BookingId)
	return connect.NewResponse(&freightv1.CancelResponse{Status: statuses[result.Status], IsRepeat: result.IsRepeat,
		CommitTimestamp: int64(result.Timestamp)}), err
}

func (s service) Quote(ctx context.Context, request *connect.Request[freightv1.QuoteRequest]) (*connect.Response[freightv1.QuoteResponse], error) {
	query := DecodeQuery(request.Msg)
	quote, err := s.client.Quote(ctx, query)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(encodeQuote(&query, &quote)), nil
}

func (s service) Hold(ctx context.Context, request *connect.Request[freightv1.HoldRequest]) (*connect.Response[freightv1.HoldResponse], error) {
	if request.Msg.Attempt != nil && connecterror.IsTransportRetry(ctx) {
		// Its attempt equals that of the earlier copy, which could therefore still take effect after this one's answer.
		return nil, txerror.New(txerror.OutcomeUnknown, "the transport repeated a Hold; this copy did not run, "+
			"but an earlier one may; repeat it with a higher attempt.unknownCount")
	}
	attempt := freight.HoldAttempt{RunID: string(request.Msg.Attempt.GetRunId()), UnknownCount: request.Msg.Attempt.GetUnknownCount()}
	result, err := s.client.HoldInOrder(ctx, DecodeBooking(request.Msg.Booking), attempt)
	return connect.NewResponse(&freightv1.HoldResponse{Status: statuses[result.Status], HoldId: result.HoldID,
		Berths: encodeWindows(result.Berths), Reason: result.Reason,
		Rejection: encodeRejection(result.Rejection), IsRepeat: result.IsRepeat}), err
}

func (s service) KeepAlive(ctx context.Context, request *connect.Request[freightv1.KeepAliveRequest]) (*connect.Response[freightv1.KeepAliveResponse], error) {
	holds, err := s.client.KeepAlive(ctx, request.Msg.HoldIds)
	states := make([]*freightv1.HoldState, len(holds))
	for index, hold := range holds {
		states[index] = &freightv1.HoldState{HoldId: hold.HoldID, Status: statuses[hold.Status], Cause: "the hold has committed"}
		if hold.Cause != nil {
			states[index].Cause = hold.Cause.Error()
		}
	}
	count := directgrpc.CountFitting(request, states)
	response := &freightv1.KeepAliveResponse{OmittedCount: uint32(len(states) - count)}
	for index, state := range states[:count] {
		if holds[index].Status == freight.StatusHeld {
			response.Unreachable = append(response.Unreachable, state)
		} else {
			response.Ended = append(response.Ended, state)
		}
	}
	return connect.NewResponse(response), err
}

func (s service) CommitHold(
	ctx context.Context, request *connect.Request[freightv1.CommitHoldRequest],
) (*connect.Response[freightv1.CommitHoldResponse], error) {
	result, err := s.client.CommitHold(ctx, request.Msg.HoldId)
	return connect.NewResponse(&freightv1.CommitHoldResponse{Status: statuses[result.Status], CommitTimestamp: int64(result.Timestamp)}), err
}

func (s service) AbortHold(ctx context.Context, request *connect.Request[freightv1.AbortHoldRequest]) (*connect.Response[freightv1.AbortHoldResponse], error) {
	result, err := s.client.AbortHold(ctx, request.Msg.HoldId)
	return connect.NewResponse(&freightv1.AbortHoldResponse{Status: statuses[result.Status]}), err
}

func (s service) AdjustInventory(
	ctx context.Context, request *connect.Request[freightv1.AdjustInventoryRequest],
) (*connect.Response[freightv1.AdjustInventoryResponse], error) {
	changes := make([]freight.Item, len(request.Msg.Changes))
	for index, change := range request.Msg.Changes {
		kind, err := freight.ParseKind(change.Kind)
		if err != nil {
			return nil, fmt.Errorf("changes[%d].%w", index, err)
		}
		changes[index] = freight.Item{Kind: kind, Site: change.Site, ID: change.Id, Quantity: change.Quantity}
	}
	result, err := s.client.AdjustInventory(ctx, request.Msg.Id, changes)
	return connect.NewResponse(&freightv1.AdjustInventoryResponse{Status: statuses[result.Status], Reason: result.Reason,
		Rejection: encodeRejection(result.Rejection), IsRepeat: result.IsRepeat, CommitTimestamp: int64(result.Timestamp)}), err
}
