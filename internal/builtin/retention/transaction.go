package retention

import (
	"context"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

// errConflict is a target for errors.Is.
var errConflict error = &txerror.Error{Code: txerror.Conflict}

// Transaction is a fencetx.Tx in a procedure. This package cannot import that type.
type Transaction interface {
	GetLayout() *topology.Topology
	GetClusterTime(ctx context.Context) (earliest, latest time.Time, err error)
	AccessRecord(ctx context.Context, shard ident.GroupID, operation protocol.Operation) (protocol.Value, error)
	RunCall(ctx context.Context, call nodeapi.Call) ([]byte, error)
	// ConfirmKeyError returns err, which reports an invalid key at site, or a retryable error if site may be new.
	ConfirmKeyError(site string, err error) error
	// FindExpiredKeys reports for each key whether its ID is below the floor.
	FindExpiredKeys(ctx context.Context, keys []protocol.Key) ([]bool, error)

	// The remaining methods run subtransactions in parallel, and return the error of the first that has failed.
	RunChildren(ctx context.Context, count int, body func(ctx context.Context, tx Transaction, index int) error) error
	CallRaiseFloorAtShards(ctx context.Context, calls []Call[FloorChange]) error
	CallFreeAtShards(ctx context.Context, calls []Call[*rpc.FreeFinishedRequest], isOnlyAttempt bool) ([]*rpc.FreeFinishedResponse, error)
}

// Call is one call of a procedure at the shard that owns the record Name of Site. Site is empty for a global record.
type Call[In any] struct {
	Site, Name string
	Input      In
}

// accessLocalKey runs operation at the shard that owns its key, which may be of any space.
func accessLocalKey(ctx context.Context, tx Transaction, site string, operation protocol.Operation) (protocol.Value, error) {
	shard, err := keyspace.LocateShard(tx.GetLayout(), site, "", operation.Key.Name)
	if err != nil {
		return protocol.Value{}, tx.ConfirmKeyError(site, err)
	}
	return tx.AccessRecord(ctx, shard, operation)
}

func putLocalKey(ctx context.Context, tx Transaction, site string, key protocol.Key, value protocol.Value) error {
	_, err := accessLocalKey(ctx, tx, site, protocol.Operation{Kind: protocol.OperationPut, Key: key, Value: value})
	return err
}
