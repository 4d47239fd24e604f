package fencetx

import (
	"context"
	"iter"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/txerror"
)

// operatorTimeout bounds the retries of one request of a snapshot, a backup or a restore, unless others make progress.
const operatorTimeout = time.Minute

// ErrSnapshotLost means that a shard no longer has a Snapshot, usually because its leader changed.
// What was read before is valid. Open a new Snapshot and start again.
var ErrSnapshotLost error = protocol.ErrViewLost

// Record is one element of a scan or of a Page.
type Record struct {
	Key Key
	// IsCounter selects Counter, which GetCounter returns, or Value, which Get returns.
	IsCounter bool
	Counter   int64
	Value     []byte
}

// Scan yields the records of prefix.Site and prefix.Affinity whose names start with prefix.Name, in the byte order of
// their names. An empty Site selects the global records. An error is the last element.
//
// Outside a snapshot it locks what it reads, like ReadRange. A snapshot lasts at most one deadline, and Client.Scan
// has no time limit.
func (tx *Tx) Scan(ctx context.Context, prefix Key) iter.Seq2[Record, error] {
	e, isProcedure := tx.executor.(nodeapi.ProcedureExecutor)
	if !isProcedure || e.GetSnapshotActivity() == nil {
		return tx.iteratePages(ctx, prefix)
	}
	return iterateRecords(ctx, tx.layout, prefix, tx.confirmKeyError, func(keyRange scan.Range) iter.Seq2[protocol.Record, error] {
		return scan.IterateInActivity(e.GetSnapshotActivity(), keyRange)
	})
}

// Scan is Snapshot.Scan on a snapshot of prefix alone, which it opens and closes. It needs operator rights.
func (c *Client) Scan(ctx context.Context, prefix Key) iter.Seq2[Record, error] {
	layout := c.getLayout()
	confirmError := func(site string, err error) error { return c.confirmKeyError(ctx, layout, site, err) }
	return iterateRecords(ctx, layout, prefix, confirmError, func(keyRange scan.Range) iter.Seq2[protocol.Record, error] {
		snapshot, _, err := scan.OpenWithNewestMap(ctx, c.getLayout, func(layout *topology.Topology) (_ *scan.Snapshot, err error) {
			if keyRange.Shards, err = keyspace.LocateShards(layout, prefix.Site, prefix.Affinity); err != nil {
				return nil, err
			}
			return scan.Open(ctx, c.runOperatorProcedure, keyRange)
		})
		if err != nil {
			return yieldError(err)
		}
		return func(yield func(protocol.Record, error) bool) {
			defer snapshot.Close()
			snapshot.Iterate(ctx, keyRange)(yield)
		}
	})
}

// Snapshot is the state of the whole cluster at one timestamp. It blocks no transaction, and stays
// readable until Close or until a shard's leader changes. It is safe for concurrent use.
type Snapshot struct {
	snapshot *scan.Snapshot
	layout   *topology.Topology
}

// OpenSnapshot returns a state that includes every acknowledged commit. It needs operator rights,
// and retries for up to a minute while a shard has no leader or an in-doubt intent. The caller closes it.
func (c *Client) OpenSnapshot(ctx context.Context) (*Snapshot, error) {
	snapshot, layout, err := scan.OpenWithNewestMap(ctx, c.getLayout, func(layout *topology.Topology) (*scan.Snapshot, error) {
		return scan.OpenCluster(ctx, c.runOperatorProcedure, layout)
	})
	if err != nil {
		return nil, err
	}
	return &Snapshot{snapshot: snapshot, layout: layout}, nil
}

// GetTimestamp returns the timestamp of the snapshot.
func (s *Snapshot) GetTimestamp() Timestamp { return Timestamp(s.snapshot.GetTimestamp()) }

// Scan yields what Tx.Scan would at the snapshot's timestamp. Its error may match ErrSnapshotLost.
func (s *Snapshot) Scan(ctx context.Context, prefix Key) iter.Seq2[Record, error] {
	// OpenSnapshot has confirmed the sites.
	confirmError := func(_ string, err error) error { return err }
	return iterateRecords(ctx, s.layout, prefix, confirmError, func(keyRange scan.Range) iter.Seq2[protocol.Record, error] {
		return s.snapshot.Iterate(ctx, keyRange)
	})
}

// Close releases the memory and the files that the shards keep for the snapshot. A shard that it does
// not reach releases them within a minute.
func (s *Snapshot) Close() { s.snapshot.Close() }

// runOperatorProcedure implements scan.Runner.
func (c *Client) runOperatorProcedure(ctx context.Context, kind protocol.RequestKind, procedure string, arguments []byte) ([]byte, clock.Timestamp, error) {
	ctx, cancel := c.operatorTransfers.WithStallTimeout(ctx, operatorTimeout)
	defer cancel()
	settings := runSettings{isSnapshot: kind == protocol.RequestRunSnapshot, isIdempotent: true, isAttemptOrderOmitted: true,
		timeout: operatorTimeout, info: &RunInfo{}}
	if procedure == scan.ProcedureName {
		settings.getRepeatArguments = scan.GetRepeatArguments
	}
	request, err := c.newRunRequest(procedure, arguments, &settings)
	if err != nil {
		return nil, 0, err
	}
	result, err := c.runRequest(ctx, request, &settings)
	if err == nil {
		c.operatorTransfers.AddBytes(len(arguments) + len(result))
	}
	return result, clock.Timestamp(settings.info.Timestamp), err
}

func yieldError(err error) iter.Seq2[protocol.Record, error] {
	return func(yield func(protocol.Record, error) bool) { yield(protocol.Record{}, err) }
}

func convertScanContext(ctx context.Context) error {
	return addContextError(ctx, txerror.ConvertContext(ctx))
}

// iterateRecords validates prefix, and converts the records that start returns. It calls start once for each iteration.
func iterateRecords(ctx context.Context, layout *topology.Topology, prefix Key, confirmError func(site string, err error) error,
	start func(scan.Range) iter.Seq2[protocol.Record, error]) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		shards, err := keyspace.LocateShards(layout, prefix.Site, prefix.Affinity)
		switch {
		case err != nil:
			yield(Record{}, confirmError(prefix.Site, err))
			return
		case len(prefix.Name) > MaxKeyBytes:
			yield(Record{}, txerror.New(CodeInvalidArgument, "prefix %.64q has %d bytes, above the limit %d", prefix.Name, len(prefix.Name), MaxKeyBytes))
			return
		case ctx.Err() != nil:
			yield(Record{}, convertScanContext(ctx))
			return
		}
		key := protocol.NewApplicationKey(prefix.Site, prefix.Affinity, prefix.Name)
		for record, err := range start(scan.Range{Shards: shards, Prefix: protocol.NewPrefix(key.Space, key.Name)}) {
			if err == nil && ctx.Err() != nil {
				err = convertScanContext(ctx)
			}
			if err != nil {
				yield(Record{}, err)
				return
			}
			if !yield(convertRecord(prefix.Site, record), nil) {
				return
			}
		}
	}
}
