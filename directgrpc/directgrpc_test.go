package directgrpc_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/directgrpc"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

type testService struct {
	rpc.UnimplementedTransactionServiceHandler
	interceptionCount, invocationCount int
	isDirect                           bool
}

func (s *testService) interceptCall(ctx context.Context, request proto.Message, invoke func(context.Context) error) error {
	s.interceptionCount++
	if request.(*rpc.RunRequest).Procedure == "refuse" {
		return connect.NewError(connect.CodePermissionDenied, nil)
	}
	return invoke(ctx)
}

func (s *testService) Run(ctx context.Context, request *connect.Request[rpc.RunRequest]) (*connect.Response[rpc.RunResponse], error) {
	_, hasCallInfo := connect.CallInfoForHandlerContext(ctx)
	s.isDirect = !hasCallInfo
	s.invocationCount++
	response := connect.NewResponse(&rpc.RunResponse{Result: []byte(request.Msg.Procedure)})
	switch request.Msg.Procedure {
	case "fail":
		return response, connecterror.Encode(txerror.New(txerror.Overloaded, "100%% é"))
	case "cancel":
		return nil, context.Canceled
	case "trailer":
		response.Trailer().Set("Note", "value")
	case "large":
		response.Msg.Result = make([]byte, 9000)
	}
	return response, nil
}

func (s *testService) newHandler() http.Handler {
	_, handler := directgrpc.NewHandler[rpc.TransactionServiceHandler](rpc.NewTransactionServiceHandler, s,
		directgrpc.Options{MaxRequestBytes: 1000, Interceptor: s.interceptCall})
	return handler
}

func encodeRequest(procedure string) []byte {
	message, _ := proto.Marshal(&rpc.RunRequest{Procedure: procedure})
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func describeCall(body io.Reader, hasMetadata bool) (description string, isDirect bool) {
	service, recorder := &testService{}, httptest.NewRecorder()
	request := httptest.NewRequest(http.MethodPost, rpc.TransactionServiceRunProcedure, body)
	request.ProtoMajor = 2
	request.Header.Set("Content-Type", "application/grpc")
	if hasMetadata {
		request.Header.Set("Note", "value")
	}
	service.newHandler().ServeHTTP(recorder, request)
	recorder.Header().Del("Grpc-Accept-Encoding")
	return fmt.Sprintln(service.interceptionCount, service.invocationCount, recorder.Code, recorder.Header(), recorder.Body), service.isDirect
}

func TestOnlyCallsWithoutMetadataAreDirect(t *testing.T) {
	for _, hasMetadata := range []bool{false, true} {
		if _, isDirect := describeCall(bytes.NewReader(encodeRequest("a")), hasMetadata); isDirect == hasMetadata {
			t.Errorf("hasMetadata and isDirect are both %t", isDirect)
		}
	}
}

func TestTruncatedMessageIsAnInvalidArgument(t *testing.T) {
	body, expected := encodeRequest("abc"), fmt.Sprintf("Grpc-Status:[%d]", connect.CodeInvalidArgument)
	for length := 1; length < len(body); length++ {
		for _, hasMetadata := range []bool{false, true} {
			if actual, _ := describeCall(iotest.OneByteReader(bytes.NewReader(body[:length])), hasMetadata); !strings.Contains(actual, expected) {
				t.Errorf("%d bytes with hasMetadata %t returned %s; expected %s", length, hasMetadata, actual, expected)
			}
		}
	}
}

func FuzzDirectCallEqualsConnect(f *testing.F) {
	for _, procedure := range []string{"", "a", "refuse", "fail", "cancel", "trailer", "large", strings.Repeat("x", 1000), strings.Repeat("x", 9000)} {
		f.Add(encodeRequest(procedure), false)
	}
	for _, body := range [][]byte{nil, {0, 0}, {1, 0, 0, 0, 0}, {0, 0, 0, 0, 1, 0xff}, make([]byte, 10), encodeRequest("a")} {
		f.Add(body, false)
		f.Add(body, true)
	}
	f.Fuzz(func(t *testing.T, body []byte, hasReadError bool) {
		readErr := io.EOF
		if hasReadError {
			readErr = os.ErrDeadlineExceeded
		}
		expected, _ := describeCall(io.MultiReader(bytes.NewReader(body), iotest.ErrReader(readErr)), true)
		actual, _ := describeCall(io.MultiReader(bytes.NewReader(body), iotest.ErrReader(readErr)), false)
		if actual != expected {
			t.Errorf("the direct call returned\n%.600q\nand Connect\n%.600q", actual, expected)
		}
	})
}
