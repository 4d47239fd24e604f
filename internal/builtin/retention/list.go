package retention

import (
	"context"
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/builtin/query"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxFreedRecords keeps one transaction's work at a shard to a few milliseconds.
	maxFreedRecords = 1000
	// A page ends after maxRecordBytes of records, or after maxDocumentBytes. That leaves a rule's
	// dependent records most of a transaction's limit at one shard.
	maxRecordBytes, maxDocumentBytes = 256 << 10, 1 << 20
)

// encodeCursor returns a cursor over the records that owner has at its epoch, wherever later splits move them.
func encodeCursor(owner protocol.Owner, after protocol.Key) string {
	var w wire.Writer
	protocol.PutGroup(&w, owner.Shard)
	protocol.PutKey(&w, after)
	w.PutUint(owner.Epoch)
	return base64.RawURLEncoding.EncodeToString(w.Data)
}

// getRange returns the keys among which all candidates are.
func (r *Rule) getRange(criteria *rpc.RetentionCriteria) protocol.KeyRange {
	keyRange := protocol.NewPrefixRange(r.getKey(criteria.IdPrefix))
	if r.AtSites || r.IsTombstone != nil {
		return keyRange
	}
	// A UUIDv7 starts with its epoch, and an upper-case digit sorts before the lower-case one.
	floor := getFloor(criteria)
	return keyRange.Intersect(protocol.KeyRange{Start: keyRange.Start, End: r.getKey(fmt.Sprintf("%08x-%04x", floor>>16, floor&0xffff))})
}

// ListFinished returns one page of the finished records of a shard.
func (rules Rules) ListFinished(ctx context.Context, tx Transaction, request *rpc.ListFinishedRequest) (*rpc.ListFinishedResponse, error) {
	rule, shards, err := rules.resolveCriteria(tx, request.Criteria)
	if err != nil {
		return nil, err
	}
	cursor, err := base64.RawURLEncoding.DecodeString(request.Cursor)
	r := &wire.Reader{Data: cursor}
	shard, after, epoch := protocol.GetGroup(r), protocol.GetKey(r), r.GetUint()
	if err := keyspace.CheckGroupIsKnown(tx.GetLayout(), shard); err != nil && r.Err == nil {
		return nil, err
	}
	if err != nil || r.Err != nil || !slices.Contains(shards, shard) {
		return nil, txerror.New(txerror.InvalidArgument, "cursor %.64q is neither from RaiseFloor nor from a page", request.Cursor)
	}
	if err := checkCutoff(ctx, tx, request.Criteria); err != nil {
		return nil, err
	}
	selection := &protocol.Query{Range: rule.getRange(request.Criteria), After: after, Limit: maxFreedRecords, MaxBytes: maxRecordBytes, Epoch: epoch}
	result, err := tx.RunCall(ctx, nodeapi.Call{Shard: shard, Procedure: query.ShardProcedureName, Arguments: query.EncodeQuery(selection)})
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
			candidates = append(candidates, Candidate{Site: keyspace.GetSite(tx.GetLayout(), shard, record.Key), ID: id, Value: record.Value.Bytes})
		}
	}
	finished, err := rule.selectFinished(ctx, tx, request.Criteria, candidates)
	response, documentBytes := &rpc.ListFinishedResponse{}, 0
	for _, candidate := range finished {
		if rule.hasUnknownAge(request.Criteria, &candidate) {
			response.UnknownAgeCount++
			continue
		}
		response.Records = append(response.Records, &rpc.FinishedRecord{Document: candidate.Document, Token: candidate.encodeToken()})
		documentBytes += len(candidate.Document)
		if documentBytes > maxDocumentBytes {
			page.HasMore, page.Last = true, rule.getKey(candidate.ID)
			break
		}
	}
	if page.HasMore {
		response.Cursor = encodeCursor(protocol.Owner{Shard: shard, Epoch: epoch}, page.Last)
	}
	return response, err
}
