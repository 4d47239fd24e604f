package service_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/grpc/codes"

	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

func TestLargestRenewalFitsAGRPCResponse(t *testing.T) {
	f := startGRPCFixture(t, (*fencetxtest.Cluster).GetGRPCURL)
	handle := f.beginTransaction()
	f.expectCode(codes.OK, "Abort", &rpc.AbortRequest{Handle: handle}, &rpc.AbortResponse{})
	var response rpc.RenewResponse
	f.expectCode(codes.OK, "Renew", &rpc.RenewRequest{Handles: slices.Repeat([]string{handle}, exchange.MaxRenewalHandles)}, &response)
	if count := len(response.Failures); count < 40_000 || count+int(response.OmittedCount) != exchange.MaxRenewalHandles {
		t.Errorf("%d failures are listed and %d omitted, of %d", count, response.OmittedCount, exchange.MaxRenewalHandles)
	}
}

func TestElementsAreCountedBeforeDecoding(t *testing.T) {
	url := startCluster(t).GetURL(0)
	for _, options := range [][]connect.ClientOption{nil, {connect.WithProtoJSON()}} {
		client := rpc.NewTransactionServiceClient(http.DefaultClient, url, options...)
		_, err := client.CallFirst(t.Context(), connect.NewRequest(&rpc.CallFirstRequest{Alternatives: slices.Repeat([]*rpc.Alternative{{}}, 300_000)}))
		if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "fields and elements") {
			t.Errorf("CallFirst with 300,000 alternatives returned %v", err)
		}
		_, err = client.Renew(t.Context(), connect.NewRequest(&rpc.RenewRequest{Handles: []string{strings.Repeat(`",{`, 300_000)}}))
		if err != nil {
			t.Errorf("the punctuation of a string counts as elements: %v", err)
		}
	}
}
