package fencetx

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/internal/archivefile"
	"github.com/galloway-freight/fencetx/internal/builtin/query"
	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/hosting"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/idfloor"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

// Invariant: the record of a request ID is deleted only by a transaction that has read a committed floor above the ID's
// epoch, and a floor only rises (rule N6).

const (
	// maxClientClockSkew is how far a cutoff may be ahead of the cluster time, to which it is then lowered.
	maxClientClockSkew = time.Second
	// maxClusterTimeError is how far the cluster time at one node may be behind a cutoff that another has resolved.
	maxClusterTimeError = 10 * time.Second
	// maxFreedRecords keeps one transaction's work at a shard to a few milliseconds.
	maxFreedRecords = 1000
	// A page ends after maxRecordBytes of records, or after maxDocumentBytes. That leaves a rule's
	// dependent records most of a transaction's limit at one shard.
	maxRecordBytes, maxDocumentBytes = 256 << 10, 1 << 20
)

var (
	raiseFloorProcedure   = newProcedure[*rpc.RaiseFloorRequest, *rpc.RaiseFloorResponse](protocol.RaiseFloorProcedure)
	listFinishedProcedure = newProcedure[*rpc.ListFinishedRequest, *rpc.ListFinishedResponse](protocol.ListFinishedProcedure)
	freeFinishedProcedure = newProcedure[*rpc.FreeFinishedRequest, *rpc.FreeFinishedResponse](protocol.FreeFinishedProcedure)
	raiseAtShardProcedure = newProcedure[floorChange, struct{}](reservedPrefix + "raise_floor_at_shard")
	freeAtShardProcedure  = newProcedure[*rpc.FreeFinishedRequest, *rpc.FreeFinishedResponse](reservedPrefix + "free_at_shard")
	// freeFirstAtShardProcedure requires that no other attempt at its request has committed, or ever will.
	freeFirstAtShardProcedure = newProcedure[*rpc.FreeFinishedRequest, *rpc.FreeFinishedResponse](reservedPrefix + "free_first_at_shard")
)

type freeProcedure = Procedure[*rpc.FreeFinishedRequest, *rpc.FreeFinishedResponse]

// retentionRules has a node's rules by name, and implements the built-in procedures of retention.
type retentionRules map[string]*RetentionRule

// registerProcedures adds the built-in rule to a copy of rules, and returns that copy.
func (rules retentionRules) registerProcedures(registry *Registry) retentionRules {
	all := retentionRules{IdempotencyKeyRule: &idempotencyKeyRule}
	maps.Copy(all, rules)
	raiseFloorProcedure.Register(registry, all.raiseFloor)
	raiseAtShardProcedure.Register(registry, raiseFloorAtShard)
	listFinishedProcedure.Register(registry, all.listFinished)
	freeFinishedProcedure.Register(registry, all.freeFinished)
	setReceiptsProcedure.Register(registry, all.setReceipts)
	freeBatchProcedure.Register(registry, all.freeBatch)
	for _, procedure := range []*freeProcedure{freeAtShardProcedure, freeFirstAtShardProcedure} {
		procedure.Register(registry, func(ctx context.Context, tx *Tx, request *rpc.FreeFinishedRequest) (*rpc.FreeFinishedResponse, error) {
			return all.freeAtShard(ctx, tx, request, procedure == freeFirstAtShardProcedure)
		})
	}
	return all
}

// resolveCriteria returns the rule and the shards that criteria select.
func (rules retentionRules) resolveCriteria(tx *Tx, criteria *rpc.RetentionCriteria) (*RetentionRule, []ident.GroupID, error) {
	rule := rules[criteria.GetRule()]
	if rule == nil {
		return nil, nil, txerror.New(CodeInvalidArgument, "retention rule %.64q is not one of %q", criteria.GetRule(), slices.Sorted(maps.Keys(rules)))
	}
	return rule, slices.DeleteFunc(tx.layout.GetShards(""), func(shard ident.GroupID) bool {
		return len(criteria.Shards) > 0 && !slices.Contains(criteria.Shards, uint32(shard))
	}), nil
}

// floorChange is the part of a RaiseFloorRequest at one shard.
type floorChange struct {
	Prefix     protocol.Key
	Floor      idfloor.Epoch
	Partitions []int
}

func (rules retentionRules) raiseFloor(ctx context.Context, tx *Tx, request *rpc.RaiseFloorRequest) (*rpc.RaiseFloorResponse, error) {
	rule, shards, err := rules.resolveCriteria(tx, request.Criteria)
	if err != nil {
		return nil, err
	}
	criteria := proto.CloneOf(request.Criteria)
	criteria.Before, err = resolveCutoff(ctx, tx, request)
	if err != nil {
		return nil, err
	}
	// A floor is permanent, so a run that must fail later fails here.
	if rule.Select != nil {
		if err := rule.Select(ctx, tx, Criteria{Before: criteria.Before.AsTime(), Parameters: criteria.Parameters}, nil); err != nil {
			return nil, err
		}
	}
	response := &rpc.RaiseFloorResponse{Criteria: criteria, IsArchived: rule.IsArchived}
	for _, shard := range shards {
		response.Cursors = append(response.Cursors, encodeRetentionCursor(shard, protocol.Key{}))
	}
	if request.DryRun || rule.AtSites {
		return response, nil
	}
	partitions := map[ident.GroupID][]int{}
	for partition := range shardmap.PartitionCount {
		shard := tx.layout.LocateKey("", idfloor.GetKey(partition).Name)
		partitions[shard] = append(partitions[shard], partition)
	}
	var calls []Call[floorChange]
	for _, shard := range shards {
		if owned := partitions[shard]; len(owned) > 0 {
			change := floorChange{Prefix: rule.getKey(""), Floor: getFloor(criteria), Partitions: owned}
			calls = append(calls, Call[floorChange]{At: Key{Name: idfloor.GetKey(owned[0]).Name}, Input: change})
		}
	}
	for _, result := range raiseAtShardProcedure.CallAll(ctx, tx, calls) {
		if result.Err != nil {
			return nil, result.Err
		}
	}
	return response, nil
}

// resolveCutoff refuses a cutoff in the future, below which new IDs would expire before their first request.
func resolveCutoff(ctx context.Context, tx *Tx, request *rpc.RaiseFloorRequest) (*timestamppb.Timestamp, error) {
	before, age := request.Criteria.Before, request.OlderThan
	if (before == nil) == (age == nil) || age.AsDuration() < 0 {
		return nil, txerror.New(CodeInvalidArgument, "exactly one of criteria.before and olderThan must be set, and olderThan must not be negative")
	}
	now, err := tx.GetClusterTime(ctx)
	switch excess := before.AsTime().Sub(now.Earliest); {
	case err != nil:
		return nil, err
	case excess > maxClientClockSkew:
		return nil, txerror.New(CodeInvalidArgument, "cutoff %s is %s in the future", before.AsTime().Format(time.RFC3339), excess.Round(time.Millisecond))
	case before == nil || excess > 0:
		return timestamppb.New(now.Earliest.Add(-age.AsDuration())), nil
	default:
		return before, nil
	}
}

// checkCutoff refuses criteria that resolveCutoff cannot have returned. A rule would take live records for finished.
func checkCutoff(ctx context.Context, tx *Tx, criteria *rpc.RetentionCriteria) error {
	now, err := tx.GetClusterTime(ctx)
	if before := criteria.Before.AsTime(); err == nil && before.Sub(now.Latest) > maxClusterTimeError {
		return txerror.New(CodeInvalidArgument, "cutoff %s is in the future; send the criteria that RaiseFloor returns", before.Format(time.RFC3339))
	}
	return err
}

// skipRaisedFloors returns the partitions from the first one whose floor must rise. It takes only shared locks, because
// an exclusive one aborts the open transactions that have read the floor. The floors of one shard rise together.
func skipRaisedFloors(ctx context.Context, tx *Tx, change floorChange) ([]int, error) {
	for index, partition := range change.Partitions {
		stored, err := tx.accessLocalKey(ctx, "", protocol.Operation{Kind: protocol.OperationGet, Key: idfloor.GetKey(partition)})
		if err != nil || idfloor.Floors(stored.Bytes).GetFloor(change.Prefix) < change.Floor {
			return change.Partitions[index:], err
		}
	}
	return nil, nil
}

func raiseFloorAtShard(ctx context.Context, tx *Tx, change floorChange) (struct{}, error) {
	// The lock of this absent record serializes a shard's raises, which would deadlock in the upgrade of their shared locks.
	mutexKey := protocol.Key{Space: protocol.SpaceMetadata, Name: idfloor.GetKey(change.Partitions[0]).Name}
	if _, err := tx.accessLocalKey(ctx, "", protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: mutexKey}); err != nil {
		return struct{}{}, err
	}
	partitions, err := skipRaisedFloors(ctx, tx, change)
	if err != nil {
		return struct{}{}, err
	}
	var conflict error
	for _, partition := range partitions {
		key := idfloor.GetKey(partition)
		stored, err := tx.accessLocalKey(ctx, "", protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: key})
		// Each refusal leaves a claim, so one retry finds every floor free of its interactive readers.
		if errors.Is(err, ErrConflict) {
			conflict = err
			continue
		}
		raised := idfloor.Floors(stored.Bytes).Raise(change.Prefix, change.Floor)
		if err == nil && !bytes.Equal(raised, stored.Bytes) {
			err = tx.putLocalKey(ctx, "", key, protocol.Value{Kind: protocol.ValueBytes, Bytes: raised})
		}
		if err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, conflict
}

// accessLocalKey is accessRecord for a key of any space.
func (tx *Tx) accessLocalKey(ctx context.Context, site string, operation protocol.Operation) (protocol.Value, error) {
	shard, err := keyspace.LocateShard(tx.layout, site, "", operation.Key.Name)
	if err != nil {
		return protocol.Value{}, tx.confirmKeyError(site, err)
	}
	return tx.executor.AccessRecord(ctx, shard, operation)
}

func (tx *Tx) putLocalKey(ctx context.Context, site string, key protocol.Key, value protocol.Value) error {
	_, err := tx.accessLocalKey(ctx, site, protocol.Operation{Kind: protocol.OperationPut, Key: key, Value: value})
	return err
}

func encodeRetentionCursor(shard ident.GroupID, after protocol.Key) string {
	var w wire.Writer
	protocol.PutGroup(&w, shard)
	protocol.PutKey(&w, after)
	return base64.RawURLEncoding.EncodeToString(w.Data)
}

// getRange returns the keys among which all candidates are.
func (r *RetentionRule) getRange(criteria *rpc.RetentionCriteria) protocol.KeyRange {
	keyRange := protocol.NewPrefixRange(r.getKey(criteria.IdPrefix))
	if r.AtSites || r.IsTombstone != nil {
		return keyRange
	}
	// A UUIDv7 starts with its epoch, and an upper-case digit sorts before the lower-case one.
	floor := getFloor(criteria)
	return keyRange.Intersect(protocol.KeyRange{Start: keyRange.Start, End: r.getKey(fmt.Sprintf("%08x-%04x", floor>>16, floor&0xffff))})
}

func (rules retentionRules) listFinished(ctx context.Context, tx *Tx, request *rpc.ListFinishedRequest) (*rpc.ListFinishedResponse, error) {
	rule, shards, err := rules.resolveCriteria(tx, request.Criteria)
	if err != nil {
		return nil, err
	}
	cursor, err := base64.RawURLEncoding.DecodeString(request.Cursor)
	r := &wire.Reader{Data: cursor}
	shard, after := protocol.GetGroup(r), protocol.GetKey(r)
	if err != nil || r.Err != nil || !slices.Contains(shards, shard) {
		return nil, txerror.New(CodeInvalidArgument, "cursor %.64q is neither from RaiseFloor nor from a page", request.Cursor)
	}
	if err := checkCutoff(ctx, tx, request.Criteria); err != nil {
		return nil, err
	}
	selection := &protocol.Query{Range: rule.getRange(request.Criteria), After: after, Limit: maxFreedRecords, MaxBytes: maxRecordBytes}
	result, err := tx.executor.RunCall(ctx, hosting.Call{Shard: shard, Procedure: query.ShardProcedureName, Arguments: query.EncodeQuery(selection)})
	if err != nil {
		return nil, err
	}
	page, err := query.DecodePage(result)
	if err != nil {
		return nil, err
	}
	var candidates []Candidate
	for _, record := range page.Records {
		if id := record.Key.Name[len(rule.Prefix):]; rule.isCandidate(request.Criteria, id, record.Value) {
			candidates = append(candidates, Candidate{Site: keyspace.GetSite(tx.layout, shard, record.Key), ID: id, Value: record.Value.Bytes})
		}
	}
	finished, err := rule.selectFinished(ctx, tx, request.Criteria, candidates)
	response, documentBytes := &rpc.ListFinishedResponse{}, 0
	for _, candidate := range finished {
		response.Records = append(response.Records, &rpc.FinishedRecord{Document: candidate.Document, Token: candidate.encodeToken()})
		documentBytes += len(candidate.Document)
		if documentBytes > maxDocumentBytes {
			page.HasMore, page.Last = true, rule.getKey(candidate.ID)
			break
		}
	}
	if page.HasMore {
		response.Cursor = encodeRetentionCursor(shard, page.Last)
	}
	return response, err
}

// decodeToken returns the Site and the ID of Candidate.encodeToken.
func (r *RetentionRule) decodeToken(token []byte) (Candidate, error) {
	reader := wire.Reader{Data: token}
	candidate := Candidate{Site: reader.GetString(), ID: reader.GetString()}
	if reader.Err != nil || len(reader.Data) != archivefile.TokenDigestBytes || r.AtSites == (candidate.Site == "") {
		return candidate, txerror.New(CodeInvalidArgument, "token %.64x is not from a page of rule %q", token, r.Name)
	}
	return candidate, nil
}

func (rules retentionRules) freeFinished(ctx context.Context, tx *Tx, request *rpc.FreeFinishedRequest) (*rpc.FreeFinishedResponse, error) {
	return rules.callShards(ctx, tx, freeAtShardProcedure, request)
}

// callShards runs atShard in parallel at each shard that now has records of request, and merges the responses.
func (rules retentionRules) callShards(ctx context.Context, tx *Tx, atShard *freeProcedure, request *rpc.FreeFinishedRequest) (*rpc.FreeFinishedResponse, error) {
	rule, _, err := rules.resolveCriteria(tx, request.Criteria)
	if err != nil || len(request.Tokens) == 0 {
		return &rpc.FreeFinishedResponse{}, err
	}
	if len(request.Tokens) > maxFreedRecords {
		return nil, txerror.New(CodeInvalidArgument, "tokens has %d elements, above the limit %d", len(request.Tokens), maxFreedRecords)
	}
	if err := checkCutoff(ctx, tx, request.Criteria); err != nil {
		return nil, err
	}
	var calls []Call[*rpc.FreeFinishedRequest]
	// tokenIndexes has, for each call, the index in request of each of its tokens.
	var tokenIndexes [][]uint32
	callIndexes := map[ident.GroupID]int{}
	for tokenIndex, token := range request.Tokens {
		candidate, err := rule.decodeToken(token)
		if err != nil {
			return nil, err
		}
		key := Key{Site: candidate.Site, Name: rule.getKey(candidate.ID).Name}
		shard, err := keyspace.LocateShard(tx.layout, key.Site, "", key.Name)
		if err != nil {
			return nil, tx.confirmKeyError(key.Site, err)
		}
		callIndex, exists := callIndexes[shard]
		if !exists {
			callIndex = len(calls)
			callIndexes[shard] = callIndex
			input := &rpc.FreeFinishedRequest{Criteria: request.Criteria}
			calls = append(calls, Call[*rpc.FreeFinishedRequest]{At: key, Input: input})
			tokenIndexes = append(tokenIndexes, nil)
		}
		calls[callIndex].Input.Tokens = append(calls[callIndex].Input.Tokens, token)
		tokenIndexes[callIndex] = append(tokenIndexes[callIndex], uint32(tokenIndex))
	}
	return mergeFreeResponses(atShard.CallAll(ctx, tx, calls), tokenIndexes)
}

func mergeFreeResponses(results []Result[*rpc.FreeFinishedResponse], tokenIndexes [][]uint32) (*rpc.FreeFinishedResponse, error) {
	merged := &rpc.FreeFinishedResponse{}
	for callIndex, result := range results {
		if result.Err != nil {
			return nil, result.Err
		}
		merged.DeletedCount += result.Output.DeletedCount
		merged.TombstoneCount += result.Output.TombstoneCount
		merged.KeptCount += result.Output.KeptCount
		for _, index := range result.Output.ChangedIndexes {
			merged.ChangedIndexes = append(merged.ChangedIndexes, tokenIndexes[callIndex][index])
		}
		for _, index := range result.Output.UnconfirmedIndexes {
			merged.UnconfirmedIndexes = append(merged.UnconfirmedIndexes, tokenIndexes[callIndex][index])
		}
	}
	slices.Sort(merged.ChangedIndexes)
	slices.Sort(merged.UnconfirmedIndexes)
	return merged, nil
}

// freeAtShard reports a token as changed only if no attempt at request can have freed its record, because the client then
// removes the document. With isOnlyAttempt, that is every token that it does not free.
func (rules retentionRules) freeAtShard(ctx context.Context, tx *Tx, request *rpc.FreeFinishedRequest, isOnlyAttempt bool) (*rpc.FreeFinishedResponse, error) {
	rule, shards, err := rules.resolveCriteria(tx, request.Criteria)
	if err != nil {
		return nil, err
	}
	response := &rpc.FreeFinishedResponse{}
	// remaining has the index of each token whose record this request has not freed.
	remaining := map[string]uint32{}
	var candidates []Candidate
	for index, token := range request.Tokens {
		candidate, err := rule.decodeToken(token)
		if err != nil {
			return nil, err
		}
		key := rule.getKey(candidate.ID)
		value, err := tx.accessLocalKey(ctx, candidate.Site, protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: key})
		// An open transaction may keep its lock for hours, so its record waits for a later run.
		switch isLocked := errors.Is(err, ErrConflict); {
		case isLocked && !rule.IsArchived:
			response.KeptCount++
		case err != nil && (!isLocked || !isOnlyAttempt):
			return nil, err
		case isOnlyAttempt || !rule.isFreed(candidate.ID, value):
			remaining[string(token)] = uint32(index)
		case rule.IsArchived:
			response.UnconfirmedIndexes = append(response.UnconfirmedIndexes, uint32(index))
		}
		isSelected := strings.HasPrefix(candidate.ID, request.Criteria.IdPrefix) && slices.Contains(shards, tx.layout.LocateKey(candidate.Site, key.Name))
		if err == nil && isSelected && rule.isCandidate(request.Criteria, candidate.ID, value) {
			candidate.Value = value.Bytes
			candidates = append(candidates, candidate)
		}
	}
	finished, err := rule.selectFinished(ctx, tx, request.Criteria, candidates)
	if err != nil {
		return nil, err
	}
	var unchanged []Candidate
	for _, candidate := range finished {
		token := string(candidate.encodeToken())
		if _, hasSameDocument := remaining[token]; hasSameDocument {
			delete(remaining, token)
			unchanged = append(unchanged, candidate)
		}
	}
	if rule.AtSites && rule.IsArchived && !isOnlyAttempt {
		// The name of a freed site record can be used again.
		response.UnconfirmedIndexes = slices.AppendSeq(response.UnconfirmedIndexes, maps.Values(remaining))
	} else {
		response.ChangedIndexes = slices.Sorted(maps.Values(remaining))
	}
	if len(unchanged) == 0 {
		return response, nil
	}
	return response, rule.freeRecords(ctx, tx, unchanged, response)
}

// freeRecords frees candidates, which tx has locked, and counts them in response.
func (r *RetentionRule) freeRecords(ctx context.Context, tx *Tx, candidates []Candidate, response *rpc.FreeFinishedResponse) error {
	keys := make([]protocol.Key, len(candidates))
	for index, candidate := range candidates {
		keys[index] = r.getKey(candidate.ID)
	}
	isExpired, err := tx.findExpiredKeys(ctx, keys)
	if err == nil && r.Release != nil {
		err = r.Release(ctx, tx, candidates)
	}
	if err != nil {
		return err
	}
	freedBytes := protocol.Value{Kind: protocol.ValueCounter}
	for index, candidate := range candidates {
		var replacement protocol.Value
		switch _, hasEpoch := idfloor.ParseEpoch(candidate.ID); {
		case !candidate.IsFinished:
			response.KeptCount++
			continue
		case !r.AtSites && !hasEpoch:
			replacement = protocol.Value{Kind: protocol.ValueBytes, Bytes: bytes.Clone(candidate.Tombstone)}
			response.TombstoneCount++
		case !r.AtSites && !isExpired[index]:
			return txerror.New(CodeInvalidArgument, "ID %q is not below the floor of rule %q; call RaiseFloor first", candidate.ID, r.Name)
		default:
			response.DeletedCount++
		}
		freedBytes.Counter += int64(len(keys[index].Name) + len(candidate.Value))
		if err := tx.putLocalKey(ctx, candidate.Site, keys[index], replacement); err != nil {
			return err
		}
	}
	shard := tx.layout.LocateKey(candidates[0].Site, keys[0].Name)
	_, err = tx.executor.AccessRecord(ctx, shard, protocol.Operation{Kind: protocol.OperationPut, Key: protocol.FreedBytesKey, Value: freedBytes})
	return err
}
