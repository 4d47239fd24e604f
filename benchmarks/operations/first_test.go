package operations

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

var alternativeCounts = []int{3, 100, 4000}

var firstOperations = []operation{
	{"call-first", alternativeCounts, prepareRootCallFirst},
	{"call-first-session", alternativeCounts, prepareSessionCallFirst},
	{"call-first-grpc", alternativeCounts, newServiceCallFirst(connect.WithGRPC())},
	{"call-first-json", alternativeCounts, newServiceCallFirst(connect.WithProtoJSON())},
	{"parallel-children", childCounts, prepareParallelChildren},
}

// alternative writes Key. A loser then runs until it is cancelled.
type alternative struct {
	Key     fencetx.Key
	IsLoser bool
}

var (
	alternativeProcedure = fencetx.NewProcedure[alternative, struct{}]("operations.alternative")
	firstProcedure       = fencetx.NewProcedure[[]fencetx.Key, struct{}]("operations.first")
	parallelProcedure    = fencetx.NewProcedure[[][]fencetx.Key, struct{}]("operations.parallel")
)

func registerFirstProcedures(registry *fencetx.Registry) {
	alternativeProcedure.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, input alternative) (struct{}, error) {
		err := tx.PutCounter(ctx, input.Key, 1)
		if input.IsLoser {
			<-ctx.Done()
		}
		return struct{}{}, err
	})
	firstProcedure.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, keys []fencetx.Key) (struct{}, error) {
		return struct{}{}, callFirst(ctx, tx, keys)
	})
	parallelProcedure.RegisterPublic(registry, runParallelChildren)
}

// listAlternatives makes the last of keys the winner.
func listAlternatives(keys []fencetx.Key) (calls []fencetx.Call[alternative]) {
	for index, key := range keys {
		calls = append(calls, fencetx.Call[alternative]{At: key, Input: alternative{Key: key, IsLoser: index < len(keys)-1}})
	}
	return calls
}

func callFirst(ctx context.Context, tx *fencetx.Tx, keys []fencetx.Key) error {
	index, _, err := alternativeProcedure.CallFirst(ctx, tx, listAlternatives(keys))
	return cmp.Or(err, checkEqual("index of the winner", index, len(keys)-1))
}

func prepareRootCallFirst(f *fixture, count int) func() error {
	keys := f.generateKeys(count)
	return func() error {
		_, err := firstProcedure.Run(f.ctx, f.client, keys)
		return err
	}
}

func prepareSessionCallFirst(f *fixture, count int) func() error {
	keys := f.generateKeys(count)
	return func() error {
		return f.client.RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) error { return callFirst(ctx, tx, keys) })
	}
}

func newServiceCallFirst(option connect.ClientOption) func(*fixture, int) func() error {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return func(f *fixture, count int) func() error {
		f.Cleanup(transport.CloseIdleConnections)
		client, request := rpc.NewTransactionServiceClient(&http.Client{Transport: transport}, f.url, option), &rpc.CallFirstRequest{}
		for _, call := range listAlternatives(f.generateKeys(count)) {
			arguments, err := json.Marshal(call.Input)
			f.requireSuccess(err)
			request.Alternatives = append(request.Alternatives,
				&rpc.Alternative{At: &rpc.Key{Site: call.At.Site, Name: call.At.Name}, Procedure: alternativeProcedure.GetName(), Arguments: arguments})
		}
		return func() error {
			for deadline := time.Now().Add(time.Minute); ; {
				err := commitCallFirst(f.ctx, client, request)
				if err == nil || txerror.Convert(connecterror.Decode(err, true)).GetRetryClass() == txerror.RetryNever || time.Now().After(deadline) {
					return err
				}
			}
		}
	}
}

func commitCallFirst(ctx context.Context, client rpc.TransactionServiceClient, request *rpc.CallFirstRequest) error {
	transaction, err := client.Begin(ctx, connect.NewRequest(&rpc.BeginRequest{}))
	if err != nil {
		return err
	}
	request.Handle = transaction.Msg.Handle
	response, err := client.CallFirst(ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	_, err = client.Commit(ctx, connect.NewRequest(&rpc.CommitRequest{Handle: request.Handle}))
	return cmp.Or(err, checkEqual("index of the winner", int(response.Msg.GetIndex()), len(request.Alternatives)-1))
}

// prepareParallelChildren gives each child three records.
func prepareParallelChildren(f *fixture, childCount int) func() error {
	keysByChild := make([][]fencetx.Key, childCount)
	for index := range keysByChild {
		keysByChild[index] = f.generateKeys(3)
	}
	return func() error {
		_, err := parallelProcedure.Run(f.ctx, f.client, keysByChild)
		return err
	}
}

// runParallelChildren starts local children, each of which makes one call after another.
func runParallelChildren(ctx context.Context, tx *fencetx.Tx, keysByChild [][]fencetx.Key) (struct{}, error) {
	for _, keys := range keysByChild {
		tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			for _, key := range keys {
				if _, err := writeProcedure.Call(ctx, tx, key, write{Key: key}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return struct{}{}, nil
}
