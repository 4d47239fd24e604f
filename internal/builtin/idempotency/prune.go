package idempotency

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/hosting"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// PruneProcedure is the name of RunPrune.
	PruneProcedure = protocol.OperatorPrefix + "prune_idempotency_keys"

	keysPerTransaction = 1000
	maxParallelShards  = 16
	// maxClientClockSkew is how far a cutoff may be ahead of the coordinator's wall clock.
	maxClientClockSkew = time.Second
)

// Prune deletes the records of shards that were created before cutoff. It returns their number, also with an error.
func Prune(ctx context.Context, run scan.Runner, shards []ident.GroupID, cutoff time.Time) (deletedCount int64, _ error) {
	if err := checkCutoff(cutoff, 0); err != nil {
		return 0, err
	}
	p := &pruner{run: run, cutoff: cutoff}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxParallelShards)
	for _, shard := range shards {
		workers.Go(func() error { return p.pruneShard(ctx, shard) })
	}
	err := workers.Wait()
	return p.deletedCount.Load(), err
}

// checkCutoff refuses a cutoff in the future, which would delete the keys of requests that are still being repeated.
func checkCutoff(cutoff time.Time, tolerance time.Duration) error {
	if excess := time.Until(cutoff); excess > tolerance {
		return txerror.New(txerror.InvalidArgument, "cutoff %s is %s in the future", cutoff.Format(time.RFC3339), excess.Round(time.Millisecond))
	}
	return nil
}

type pruner struct {
	run          scan.Runner
	cutoff       time.Time
	deletedCount atomic.Int64
}

func (p *pruner) pruneShard(ctx context.Context, shard ident.GroupID) error {
	keyRange := scan.Range{Shards: []ident.GroupID{shard}, Prefix: protocol.NewPrefix(protocol.SpaceSystem, "")}
	snapshot, err := scan.Open(ctx, p.run, keyRange)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var keys []string
	for record, err := range snapshot.Iterate(ctx, keyRange) {
		if err != nil {
			return err
		}
		if isCreatedBefore(record.Key.Name, record.Value, p.cutoff) {
			keys = append(keys, record.Key.Name)
		}
		if len(keys) == keysPerTransaction {
			if err := p.deleteKeys(ctx, keys); err != nil {
				return err
			}
			keys = keys[:0]
		}
	}
	return p.deleteKeys(ctx, keys)
}

func (p *pruner) deleteKeys(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	result, _, err := p.run(ctx, protocol.RequestRun, PruneProcedure, encodePrune(p.cutoff, keys))
	count, _ := binary.Uvarint(result)
	p.deletedCount.Add(int64(count))
	return err
}

func encodePrune(cutoff time.Time, keys []string) []byte {
	var w wire.Writer
	w.PutInt(cutoff.UnixMilli())
	wire.PutList(&w, keys, (*wire.Writer).PutString)
	return w.Data
}

func isCreatedBefore(key string, value protocol.Value, cutoff time.Time) bool {
	record, err := DecodeRecord(key, value.Bytes)
	return err == nil && record.CreatedAt.Before(cutoff)
}

// RunPrune executes one transaction of Prune, whose keys are at one shard. It reads each record again,
// because its key may have been deleted and used anew since the scan.
func RunPrune(a hosting.Activity, layout *topology.Topology, arguments []byte) ([]byte, error) {
	r := &wire.Reader{Data: arguments}
	cutoff, keys := time.UnixMilli(r.GetInt()), wire.GetList(r, (*wire.Reader).GetString)
	if r.Err != nil || r.HasMore() || len(keys) == 0 {
		return nil, txerror.New(txerror.InvalidArgument, "arguments of procedure %q are malformed", PruneProcedure)
	}
	if a.GetShard() == 0 {
		if err := checkCutoff(cutoff, maxClientClockSkew); err != nil {
			return nil, err
		}
		call := hosting.Call{Shard: layout.LocateKey("", keys[0]), Procedure: PruneProcedure, Arguments: arguments}
		return a.StartCalls([]hosting.Call{call})[0].Wait(a.GetContext())
	}
	var deletedCount uint64
	for _, name := range keys {
		key := protocol.Key{Space: protocol.SpaceSystem, Name: name}
		value, err := a.Access(a.GetContext(), a.GetShard(), protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: key})
		if err == nil && isCreatedBefore(name, value, cutoff) {
			deletedCount++
			_, err = a.Access(a.GetContext(), a.GetShard(), protocol.Operation{Kind: protocol.OperationPut, Key: key})
		}
		if err != nil {
			return nil, err
		}
	}
	return binary.AppendUvarint(nil, deletedCount), nil
}
