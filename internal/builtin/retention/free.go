package retention

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/idfloor"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

// FreeFinished frees the records of the tokens in request, if they are still finished and unchanged.
func (rules Rules) FreeFinished(ctx context.Context, tx Transaction, request *rpc.FreeFinishedRequest) (*rpc.FreeFinishedResponse, error) {
	return rules.callShards(ctx, tx, request, false)
}

// callShards runs FreeAtShard in parallel at each shard that now has records of request, and merges the responses.
func (rules Rules) callShards(ctx context.Context, tx Transaction, request *rpc.FreeFinishedRequest, isOnlyAttempt bool) (*rpc.FreeFinishedResponse, error) {
	rule, _, err := rules.resolveCriteria(tx, request.Criteria)
	if err != nil || len(request.Tokens) == 0 {
		return &rpc.FreeFinishedResponse{}, err
	}
	if len(request.Tokens) > maxFreedRecords {
		return nil, txerror.New(txerror.InvalidArgument, "tokens has %d elements, above the limit %d", len(request.Tokens), maxFreedRecords)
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
		name := rule.getKey(candidate.ID).Name
		shard, err := keyspace.LocateShard(tx.GetLayout(), candidate.Site, "", name)
		if err != nil {
			return nil, tx.ConfirmKeyError(candidate.Site, err)
		}
		callIndex, exists := callIndexes[shard]
		if !exists {
			callIndex = len(calls)
			callIndexes[shard] = callIndex
			input := &rpc.FreeFinishedRequest{Criteria: request.Criteria}
			calls = append(calls, Call[*rpc.FreeFinishedRequest]{Site: candidate.Site, Name: name, Input: input})
			tokenIndexes = append(tokenIndexes, nil)
		}
		calls[callIndex].Input.Tokens = append(calls[callIndex].Input.Tokens, token)
		tokenIndexes[callIndex] = append(tokenIndexes[callIndex], uint32(tokenIndex))
	}
	responses, err := tx.CallFreeAtShards(ctx, calls, isOnlyAttempt)
	if err != nil {
		return nil, err
	}
	return mergeFreeResponses(responses, tokenIndexes), nil
}

func mergeFreeResponses(responses []*rpc.FreeFinishedResponse, tokenIndexes [][]uint32) *rpc.FreeFinishedResponse {
	merged := &rpc.FreeFinishedResponse{}
	for callIndex, response := range responses {
		merged.DeletedCount += response.DeletedCount
		merged.TombstoneCount += response.TombstoneCount
		merged.KeptCount += response.KeptCount
		for _, index := range response.ChangedIndexes {
			merged.ChangedIndexes = append(merged.ChangedIndexes, tokenIndexes[callIndex][index])
		}
		for _, index := range response.UnconfirmedIndexes {
			merged.UnconfirmedIndexes = append(merged.UnconfirmedIndexes, tokenIndexes[callIndex][index])
		}
	}
	slices.Sort(merged.ChangedIndexes)
	slices.Sort(merged.UnconfirmedIndexes)
	return merged
}

// FreeAtShard reports a token as changed only if no attempt at request can have freed its record, because the client then
// removes the document. With isOnlyAttempt, that is every token that it does not free.
func (rules Rules) FreeAtShard(ctx context.Context, tx Transaction, request *rpc.FreeFinishedRequest, isOnlyAttempt bool) (*rpc.FreeFinishedResponse, error) {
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
		value, err := accessLocalKey(ctx, tx, candidate.Site, protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: key})
		// An open transaction may keep its lock for hours, so its record waits for a later run.
		switch isLocked := errors.Is(err, errConflict); {
		case isLocked && !rule.IsArchived:
			response.KeptCount++
		case err != nil && (!isLocked || !isOnlyAttempt):
			return nil, err
		case isOnlyAttempt || !rule.isFreed(candidate.ID, value):
			remaining[string(token)] = uint32(index)
		case rule.IsArchived:
			response.UnconfirmedIndexes = append(response.UnconfirmedIndexes, uint32(index))
		}
		isSelected := strings.HasPrefix(candidate.ID, request.Criteria.IdPrefix) && slices.Contains(shards, tx.GetLayout().LocateKey(candidate.Site, key.Name))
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
		if _, hasSameDocument := remaining[token]; hasSameDocument && !rule.hasUnknownAge(request.Criteria, &candidate) {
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
func (r *Rule) freeRecords(ctx context.Context, tx Transaction, candidates []Candidate, response *rpc.FreeFinishedResponse) error {
	keys := make([]protocol.Key, len(candidates))
	for index, candidate := range candidates {
		keys[index] = r.getKey(candidate.ID)
	}
	// With this lock, the transaction may write also on a full disk.
	shard := tx.GetLayout().LocateKey(candidates[0].Site, keys[0].Name)
	if _, err := tx.AccessRecord(ctx, shard, protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: protocol.FreedBytesKey}); err != nil {
		return err
	}
	isExpired, err := tx.FindExpiredKeys(ctx, keys)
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
			return txerror.New(txerror.InvalidArgument, "ID %q is not below the floor of rule %q; call RaiseFloor first", candidate.ID, r.Name)
		default:
			response.DeletedCount++
		}
		freedBytes.Counter += int64(len(keys[index].Name) + len(candidate.Value))
		if err := putLocalKey(ctx, tx, candidate.Site, keys[index], replacement); err != nil {
			return err
		}
	}
	_, err = tx.AccessRecord(ctx, shard, protocol.Operation{Kind: protocol.OperationPut, Key: protocol.FreedBytesKey, Value: freedBytes})
	return err
}
