package query

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// ProcedureName is the name of RunProcedure, which clients may call.
	ProcedureName = "fencetx.query"
	// ShardProcedureName is the name of RunAtShard.
	ShardProcedureName = "fencetx.query_shard"
	// maxRounds bounds the round trips of one page, which is shorter than its limit if they do not suffice.
	maxRounds = 6
)

// RunProcedure executes an encoded Request.
func RunProcedure(a nodeapi.Activity, layout *topology.Topology, arguments []byte) ([]byte, error) {
	request, err := DecodeRequest(arguments)
	if err != nil {
		return nil, err
	}
	if layout.LacksSite(request.Site) {
		if err := topologyrecord.ConfirmSites(a.GetContext(), a.Access, layout); err != nil {
			return nil, err
		}
	}
	q, shards, err := request.resolveQuery(layout)
	if err != nil {
		return nil, err
	}
	page, err := ReadPage(a, shards, q)
	if err != nil {
		return nil, err
	}
	var cursor string
	if page.HasMore {
		cursor = request.encodeCursor(page.Last)
	}
	var w wire.Writer
	w.PutString(cursor)
	return appendRecords(w, page.Records), nil
}

func appendRecords(w wire.Writer, records []protocol.Record) []byte {
	for _, record := range records {
		protocol.PutRecord(&w, record)
	}
	return w.Data
}

// source is one shard of a merge. Its page has the records that the merge has not taken.
type source struct {
	protocol.Owner
	protocol.Page
}

// ReadPage merges the results of q at shards.
func ReadPage(a nodeapi.Activity, shards []protocol.Owner, q *protocol.Query) (page protocol.Page, _ error) {
	sources := make([]*source, len(shards))
	for index, shard := range shards {
		sources[index] = &source{Owner: shard, Page: protocol.Page{HasMore: true, Last: q.After}}
	}
	for round := range maxRounds {
		drained := slices.DeleteFunc(slices.Clone(sources), func(s *source) bool { return !s.HasMore || len(s.Records) > 0 })
		if err := readSources(a, drained, getShare(*q, len(shards), round)); err != nil {
			return protocol.Page{}, err
		}
		ready, bound := takeReadyRecords(sources, q)
		for index, record := range ready {
			page.AddRecord(q, record)
			if page.HasMore {
				page.HasMore = bound != nil || index+1 < len(ready)
				return page, nil
			}
		}
		if bound == nil {
			return page, nil
		}
		page.Last = *bound
	}
	page.HasMore = true
	return page, nil
}

// getShare lowers the limits of q to the part that one of shardCount shards is unlikely to exceed: the mean plus
// four standard deviations, because names are hashed to shards. Each round quadruples the mean.
func getShare(q protocol.Query, shardCount, round int) protocol.Query {
	mean := float64(q.Limit<<(2*round)) / float64(shardCount)
	q.Limit = min(q.Limit, int(mean+4*math.Sqrt(mean))+2)
	q.MaxBytes = min(q.MaxBytes, 1+4*q.MaxBytes<<(2*round)/shardCount)
	return q
}

// takeReadyRecords removes and sorts the records that no unread one can precede. They are all up to bound, or all if that is nil.
func takeReadyRecords(sources []*source, q *protocol.Query) (ready []protocol.Record, bound *protocol.Key) {
	for _, s := range sources {
		if s.HasMore && (bound == nil || q.CompareKeys(s.Last, *bound) < 0) {
			bound = new(s.Last)
		}
	}
	for _, s := range sources {
		for ; len(s.Records) > 0 && (bound == nil || q.CompareKeys(s.Records[0].Key, *bound) <= 0); s.Records = s.Records[1:] {
			ready = append(ready, s.Records[0])
		}
	}
	slices.SortFunc(ready, func(left, right protocol.Record) int { return q.CompareKeys(left.Key, right.Key) })
	return ready, bound
}

// readSources reads the next page of each source, in parallel.
func readSources(a nodeapi.Activity, sources []*source, q protocol.Query) error {
	if only := sources[0]; len(sources) == 1 && only.Shard == a.GetShard() {
		q.After, q.Epoch = only.Last, only.Epoch
		page, err := readInPlace(a, &q)
		if !errors.Is(err, protocol.ErrNotInPlace) {
			only.Page = page
			return err
		}
	}
	calls := make([]nodeapi.Call, len(sources))
	for index, s := range sources {
		q.After, q.Epoch = s.Last, s.Epoch
		calls[index] = nodeapi.Call{Shard: s.Shard, Procedure: ShardProcedureName, Arguments: EncodeQuery(&q)}
	}
	results, err := scan.RunCalls(a, calls)
	for index := 0; index < len(results) && err == nil; index++ {
		sources[index].Page, err = DecodePage(results[index])
	}
	return err
}

// readInPlace reads what the hosting shard owned at q.Epoch, also from the shards that have split from it since (rule S2).
func readInPlace(a nodeapi.Activity, q *protocol.Query) (protocol.Page, error) {
	page, err := a.ReadPage(q)
	if !errors.Is(err, protocol.ErrWrongShard) {
		return page, err
	}
	successors, listErr := a.ListSuccessors(q.Epoch)
	if listErr != nil || len(successors) == 0 {
		return protocol.Page{}, cmp.Or(listErr, err)
	}
	return ReadPage(a, successors, q)
}

// EncodeQuery returns the arguments of RunAtShard.
func EncodeQuery(q *protocol.Query) []byte {
	var w wire.Writer
	protocol.PutKeyRange(&w, q.Range)
	w.PutString(q.Index)
	w.PutString(q.Term)
	w.PutBool(q.IsGlobal)
	w.PutByte(byte(q.Order))
	protocol.PutKey(&w, q.After)
	w.PutCount(q.Limit)
	w.PutCount(q.MaxBytes)
	w.PutBool(q.NoWait)
	w.PutUint(q.Epoch)
	return w.Data
}

// RunAtShard executes a query at the hosting shard.
func RunAtShard(a nodeapi.Activity, arguments []byte) ([]byte, error) {
	r := &wire.Reader{Data: arguments}
	q := protocol.Query{Range: protocol.GetKeyRange(r), Index: r.GetString(), Term: r.GetString(), IsGlobal: r.GetBool(), Order: protocol.Order(r.GetByte()),
		After: protocol.GetKey(r), Limit: int(r.GetUint32()), MaxBytes: int(r.GetUint32()), NoWait: r.GetBool(), Epoch: r.GetUint()}
	if r.Err != nil || q.Limit == 0 || q.MaxBytes == 0 {
		return nil, txerror.New(txerror.InvalidArgument, "arguments of procedure %q are malformed", ShardProcedureName)
	}
	own := &source{Owner: protocol.Owner{Shard: a.GetShard(), Epoch: q.Epoch}, Page: protocol.Page{Last: q.After}}
	if err := readSources(a, []*source{own}, q); err != nil {
		return nil, err
	}
	var w wire.Writer
	w.PutBool(own.HasMore)
	protocol.PutKey(&w, own.Last)
	return appendRecords(w, own.Records), nil
}

// DecodePage decodes the output of RunAtShard.
func DecodePage(result []byte) (protocol.Page, error) {
	r := &wire.Reader{Data: result}
	page := protocol.Page{HasMore: r.GetBool(), Last: protocol.GetKey(r), Records: protocol.GetRecords(r)}
	if r.Err != nil {
		return protocol.Page{}, txerror.New(txerror.Internal, "output of procedure %q is malformed", ShardProcedureName)
	}
	return page, nil
}
