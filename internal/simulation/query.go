package simulation

import (
	"context"
	"slices"

	"github.com/galloway-freight/fencetx/internal/builtin/query"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// A query stands for a read of one record that it covers, so the history checks a phantom like any other stale read.

// parityIndex gives each register one of two terms, which about half of its writes change.
var parityIndex = protocol.IndexDefinition{Name: "parity", Extract: func(_, value []byte, emit func([]byte)) {
	if len(value) > 0 {
		emit([]byte{'0' + value[len(value)-1]%2})
	}
}}

func (s *scope) drawsQuery(next access) bool {
	return s.transaction.usesQueries && next.operation.Kind == protocol.OperationGet && s.drawBool(s.config.QueryProbability)
}

// drawRangeQuery returns a range that contains the record of next.
func (s *scope) drawRangeQuery(next access) protocol.Query {
	name := next.record.name
	keyRange := protocol.NewPrefixRange(protocol.Key{Name: name[:s.IntN(3)]})
	if s.drawBool(0.5) {
		keyRange.Start.Name = name
	}
	return protocol.Query{Range: keyRange, Limit: drawElement(s.generator, 2, 8, query.MaxLimit),
		MaxBytes: drawElement(s.generator, 1000, query.MaxPageBytes), NoWait: next.operation.NoWait}
}

// readByQuery runs in a child, as the library does, so no relative writes the record between its page and the result.
func (s *scope) readByQuery(next access) (value protocol.Value, err error) {
	_, err = s.activity.RunChild(func(child *activity.Activity) (_ []byte, err error) {
		if s.transaction.IsSnapshot && s.drawBool(0.5) {
			value, err = s.readByIndex(child, next)
		} else {
			value, err = s.findInPages(child, next.record, s.drawRangeQuery(next))
		}
		return nil, err
	})
	if err != nil {
		return protocol.Value{}, err
	}
	return value, nil
}

func (s *scope) readByIndex(a *activity.Activity, next access) (protocol.Value, error) {
	for _, term := range []string{"0", "1"} {
		q := protocol.Query{Index: parityIndex.Name, Term: term, Limit: drawElement(s.generator, 4, query.MaxLimit), MaxBytes: query.MaxPageBytes}
		value, err := s.findInPages(a, next.record, q)
		if err != nil || value.Kind != protocol.ValueAbsent {
			return value, err
		}
	}
	if next.record.partner != nil {
		// It is never a counter.
		return protocol.Value{}, nil
	}
	value, err := a.Access(context.Background(), next.record.shard, next.operation)
	if value.Kind == protocol.ValueBytes {
		s.cluster.Failf("the index lacks register %q in %s", next.record.name, s.transaction)
	}
	return value, err
}

// findInPages reads the pages of q up to target.
func (s *scope) findInPages(a *activity.Activity, target *record, q protocol.Query) (protocol.Value, error) {
	owners := []protocol.Owner{{Shard: target.shard, Epoch: target.epoch}}
	if s.drawBool(0.2) {
		// A node may not know the newest owners yet, which no fault would explain.
		owners = s.listOwners(!s.transaction.IsSnapshot)
	}
	for _, owner := range owners {
		s.touchShard(owner.Shard)
	}
	for {
		page, err := query.ReadPage(activity.Builtin{Activity: a}, owners, &q)
		if err != nil {
			return protocol.Value{}, err
		}
		value := s.findInPage(&page, target, &q)
		if !page.HasMore || q.CompareKeys(page.Last, protocol.Key{Name: target.name}) >= 0 {
			return value, nil
		}
		q.After = page.Last
	}
}

func (s *scope) findInPage(page *protocol.Page, target *record, q *protocol.Query) protocol.Value {
	s.statistics.QueryPages++
	previous := q.After
	for _, found := range page.Records {
		if previous.Name != "" && q.CompareKeys(found.Key, previous) <= 0 || q.Index == "" && !q.Range.Contains(found.Key) {
			s.cluster.Failf("query %+v yields %q after %q in %s", q, found.Key.Name, previous.Name, s.transaction)
		}
		previous = found.Key
	}
	if index := slices.IndexFunc(page.Records, func(found protocol.Record) bool { return found.Key.Name == target.name }); index >= 0 {
		return page.Records[index].Value
	}
	return protocol.Value{}
}

// sendQuery reads the record of next in one page of a range.
func (s *session) sendQuery(next access, childID uint64) protocol.Response {
	q := s.drawRangeQuery(next)
	q.Epoch = next.record.epoch
	if q.Range.Start.Name != next.record.name {
		q.Limit, q.MaxBytes = query.MaxLimit, query.MaxPageBytes
	}
	response := s.sendRequest(protocol.Request{Kind: protocol.RequestCall, Shard: next.record.shard, Procedure: query.ShardProcedureName,
		Arguments: query.EncodeQuery(&q), ChildID: childID})
	if response.Err == nil {
		page, err := query.DecodePage(response.Result)
		if err != nil {
			s.cluster.Failf("%v in %s", err, s.transaction)
		}
		response.Value = s.findInPage(&page, next.record, &q)
	}
	return response
}
