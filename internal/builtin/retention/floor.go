package retention

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/idfloor"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxClientClockSkew is how far a cutoff may be ahead of the cluster time, to which it is then lowered.
	maxClientClockSkew = time.Second
	// maxClusterTimeError is how far the cluster time at one node may be behind a cutoff that another has resolved.
	maxClusterTimeError = 10 * time.Second
)

// FloorChange is the part of a RaiseFloorRequest at one shard.
type FloorChange struct {
	Prefix     protocol.Key
	Floor      idfloor.Epoch
	Partitions []int
}

// RaiseFloor resolves the criteria of a run, and raises the floor of its rule unless request is a dry run.
func (rules Rules) RaiseFloor(ctx context.Context, tx Transaction, request *rpc.RaiseFloorRequest) (*rpc.RaiseFloorResponse, error) {
	rule, shards, err := rules.resolveCriteria(tx, request.Criteria)
	if err != nil {
		return nil, err
	}
	criteria := proto.CloneOf(request.Criteria)
	criteria.Before, err = resolveCutoff(ctx, tx, request)
	if err != nil {
		return nil, err
	}
	if request.OlderThan != nil && request.OlderThan.AsDuration() == 0 {
		criteria.IncludesUnknownAge = true
	}
	// A floor is permanent, so a run that must fail later fails here.
	if rule.Select != nil {
		if err := rule.Select(ctx, tx, Criteria{Before: criteria.Before.AsTime(), Parameters: criteria.Parameters}, nil); err != nil {
			return nil, err
		}
	}
	response := &rpc.RaiseFloorResponse{Criteria: criteria, IsArchived: rule.IsArchived}
	// The source of an unfinished split covers its target.
	for _, owner := range keyspace.GetOwners(tx.GetLayout(), slices.DeleteFunc(slices.Clone(shards), tx.GetLayout().IsSplitUnfinished)...) {
		response.Cursors = append(response.Cursors, encodeCursor(owner, protocol.Key{}))
	}
	if request.DryRun {
		return response, nil
	}
	if err := checkSiteClocks(ctx, tx, criteria.Before.AsTime()); err != nil {
		return nil, err
	}
	if rule.AtSites {
		return response, nil
	}
	partitions := map[ident.GroupID][]int{}
	for partition := range shardmap.PartitionCount {
		shard := tx.GetLayout().LocateKey("", idfloor.GetKey(partition).Name)
		partitions[shard] = append(partitions[shard], partition)
	}
	var calls []Call[FloorChange]
	for _, shard := range shards {
		if owned := partitions[shard]; len(owned) > 0 {
			change := FloorChange{Prefix: rule.getKey(""), Floor: getFloor(criteria), Partitions: owned}
			calls = append(calls, Call[FloorChange]{Name: idfloor.GetKey(owned[0]).Name, Input: change})
		}
	}
	if err := tx.CallRaiseFloorAtShards(ctx, calls); err != nil {
		return nil, err
	}
	return response, nil
}

// resolveCutoff refuses a cutoff in the future, below which new IDs would expire before their first request.
func resolveCutoff(ctx context.Context, tx Transaction, request *rpc.RaiseFloorRequest) (*timestamppb.Timestamp, error) {
	before, age := request.Criteria.Before, request.OlderThan
	if (before == nil) == (age == nil) || age.AsDuration() < 0 {
		return nil, txerror.New(txerror.InvalidArgument, "exactly one of criteria.before and olderThan must be set, and olderThan must not be negative")
	}
	earliest, _, err := tx.GetClusterTime(ctx)
	switch excess := before.AsTime().Sub(earliest); {
	case err != nil:
		return nil, err
	case excess > maxClientClockSkew:
		return nil, txerror.New(txerror.InvalidArgument, "cutoff %s is %s in the future", before.AsTime().Format(time.RFC3339), excess.Round(time.Millisecond))
	case before == nil || excess > 0:
		return timestamppb.New(earliest.Add(-age.AsDuration())), nil
	default:
		return before, nil
	}
}

// checkCutoff refuses criteria that resolveCutoff cannot have returned. A rule would take live records for finished.
func checkCutoff(ctx context.Context, tx Transaction, criteria *rpc.RetentionCriteria) error {
	_, latest, err := tx.GetClusterTime(ctx)
	if before := criteria.Before.AsTime(); err == nil && before.Sub(latest) > maxClusterTimeError {
		return txerror.New(txerror.InvalidArgument, "cutoff %s is in the future; send the criteria that RaiseFloor returns", before.Format(time.RFC3339))
	}
	return err
}

// skipRaisedFloors returns the partitions from the first one whose floor must rise. It takes only shared locks, because
// an exclusive one aborts the open transactions that have read the floor. The floors of one shard rise together.
func skipRaisedFloors(ctx context.Context, tx Transaction, change FloorChange) ([]int, error) {
	for index, partition := range change.Partitions {
		stored, err := accessLocalKey(ctx, tx, "", protocol.Operation{Kind: protocol.OperationGet, Key: idfloor.GetKey(partition)})
		if err != nil || idfloor.Floors(stored.Bytes).GetFloor(change.Prefix) < change.Floor {
			return change.Partitions[index:], err
		}
	}
	return nil, nil
}

// RaiseFloorAtShard applies change at the shard that owns its partitions.
func RaiseFloorAtShard(ctx context.Context, tx Transaction, change FloorChange) (struct{}, error) {
	// The lock of this absent record serializes a shard's raises, which would deadlock in the upgrade of their shared locks.
	mutexKey := protocol.Key{Space: protocol.SpaceMetadata, Name: idfloor.GetKey(change.Partitions[0]).Name}
	if _, err := accessLocalKey(ctx, tx, "", protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: mutexKey}); err != nil {
		return struct{}{}, err
	}
	partitions, err := skipRaisedFloors(ctx, tx, change)
	if err != nil {
		return struct{}{}, err
	}
	var conflict error
	for _, partition := range partitions {
		key := idfloor.GetKey(partition)
		stored, err := accessLocalKey(ctx, tx, "", protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: key})
		// Each refusal leaves a claim, so one retry finds every floor free of its interactive readers.
		if errors.Is(err, errConflict) {
			conflict = err
			continue
		}
		raised := idfloor.Floors(stored.Bytes).Raise(change.Prefix, change.Floor)
		if err == nil && !bytes.Equal(raised, stored.Bytes) {
			err = putLocalKey(ctx, tx, "", key, protocol.Value{Kind: protocol.ValueBytes, Bytes: raised})
		}
		if err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, conflict
}
