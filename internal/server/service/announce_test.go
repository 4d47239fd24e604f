package service_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

// The procedure returns only after its caller has received headers.
func TestRunningRequestLooksRefused(t *testing.T) {
	registry, headerSignals := fencetx.NewRegistry(), make(chan struct{}, 2)
	fencetx.NewProcedure[[]byte, []byte]("wait").RegisterPublic(registry, func(ctx context.Context, _ *fencetx.Tx, _ []byte) ([]byte, error) {
		select {
		case <-headerSignals:
		case <-ctx.Done():
		}
		return nil, ctx.Err()
	})
	cluster := fencetxtest.Start(t, fencetx.Application{Registry: registry}, fencetxtest.Options{StableLeaders: true})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for _, url := range []string{cluster.GetURL(0), cluster.GetGRPCURL(0)} {
		connection, err := grpc.NewClient(strings.TrimPrefix(url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = connection.Close() })
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, rpc.TransactionServiceRunProcedure)
		if err != nil {
			t.Fatal(err)
		}
		sendErr := stream.SendMsg(&rpc.RunRequest{Procedure: "wait"})
		_, headerErr := stream.Header()
		headerSignals <- struct{}{}
		if err := errors.Join(sendErr, headerErr, stream.RecvMsg(&rpc.RunResponse{})); err != nil {
			t.Fatalf("%s sent no headers while the request ran: %v", url, err)
		}
	}
}
