package connecterror_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestDecodeRestoresEveryCode(t *testing.T) {
	for code := txerror.Application; code <= txerror.PermissionDenied; code++ {
		original := &txerror.Error{Code: code, Reason: "sold_out", Message: "message", RetryAfter: 3 * time.Millisecond}
		encoded := connecterror.Encode(original)
		if decoded := txerror.Convert(connecterror.Decode(encoded, true)); *decoded != *original {
			t.Errorf("decoded %+v, expected %+v", *decoded, *original)
		}
		headers := encoded.(*connect.Error).Meta()
		if headers.Get(connecterror.HeaderCode) != code.String() || headers.Get(connecterror.HeaderRetryAfter) != "3" ||
			headers.Get(connecterror.HeaderRetryClass) != original.GetRetryClass().String() {
			t.Errorf("code %s has headers %v", code, headers)
		}
	}
}

func TestNilStaysNil(t *testing.T) {
	if connecterror.Encode(nil) != nil || connecterror.Decode(nil, true) != nil || connecterror.NewDetail(nil) != nil {
		t.Error("expected nil from each conversion of nil")
	}
}

func TestInvalidUTF8KeepsDetail(t *testing.T) {
	if err := connecterror.Decode(connecterror.Encode(errors.New("\xff")), true); txerror.Convert(err).Code != txerror.Application {
		t.Errorf("decoded %+v, expected an application error", err)
	}
}

func TestDecodeClassifiesTransportErrors(t *testing.T) {
	lostConnection := connect.NewError(connect.CodeUnavailable, io.ErrUnexpectedEOF)
	for _, test := range []struct {
		name      string
		err       error
		mayCommit bool
		expected  txerror.Code
	}{
		{"lost commit", lostConnection, true, txerror.OutcomeUnknown},
		{"cause from a sibling", connect.NewError(connect.CodeUnknown, txerror.New(txerror.Conflict, "sibling")), true, txerror.OutcomeUnknown},
		{"unreadable token", connect.NewError(connect.CodeUnavailable, auth.CredentialsError{Failure: txerror.New(txerror.InvalidArgument, "token")}),
			true, txerror.InvalidArgument},
		{"lost read", lostConnection, false, txerror.Unavailable},
		{"refused connection", connect.NewError(connect.CodeUnavailable, &net.OpError{Op: "dial", Err: io.EOF}), true, txerror.Unavailable},
		{"oversized request", connect.NewWireError(connect.CodeResourceExhausted, io.EOF), true, txerror.InvalidArgument},
		{"oversized response", connect.NewError(connect.CodeResourceExhausted, io.EOF), true, txerror.OutcomeUnknown},
	} {
		if code := txerror.Convert(connecterror.Decode(test.err, test.mayCommit)).Code; code != test.expected {
			t.Errorf("%s: code %s, expected %s", test.name, code, test.expected)
		}
	}
}

func TestCauseOfContextIsNotTheAnswerOfCall(t *testing.T) {
	sibling := txerror.New(txerror.Conflict, "sibling")
	for _, cause := range []error{sibling, connecterror.Encode(sibling)} {
		ctx, cancel := context.WithCancelCause(t.Context())
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			cancel(cause)
			<-request.Context().Done()
		}))
		_, err := rpc.NewTransactionServiceClient(server.Client(), server.URL).Run(ctx, connect.NewRequest(&rpc.RunRequest{}))
		server.Close()
		if decoded := txerror.Convert(connecterror.DecodeCall(ctx, err, true)); decoded.Code != txerror.OutcomeUnknown {
			t.Errorf("cause %T gives code %s, expected outcome_unknown", cause, decoded.Code)
		}
	}
}
