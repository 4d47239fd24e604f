package engine

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// scanBudget is the number of records that a search examines in one acquisition of the mutex.
const scanBudget = 1024

func (e *Executor) getShardLeaders() (leaders []*shard.Leader) {
	for _, replica := range e.shards {
		if leader := replica.GetLeader(); leader != nil {
			leaders = append(leaders, leader)
		}
	}
	return leaders
}

// ListRoots returns the limit read-write transactions that have been open longest at each coordinator
// that the node leads.
func (e *Engine) ListRoots(limit int) (roots []inspection.Root) {
	for _, executor := range e.executors {
		roots = appendRoots(roots, executor, limit)
	}
	return roots
}

func appendRoots(roots []inspection.Root, executor *Executor, limit int) []inspection.Root {
	executor.mutex.Lock()
	replicas := slices.Clone(executor.coordinators)
	executor.mutex.Unlock()
	// The mutex is released between coordinators, of which there may be many.
	for _, replica := range replicas {
		executor.mutex.Lock()
		if leader, total := replica.GetLeader(), len(roots)+limit; leader != nil {
			for root := range leader.IterateRoots() {
				if !inspection.AppendBounded(&roots, activity.DescribeRoot(root), total) {
					break
				}
			}
		}
		executor.mutex.Unlock()
	}
	return roots
}

// ListOrphans returns at most limit lock holders that are in doubt, unextended or of a term that isOrphaned selects.
func (e *Engine) ListOrphans(isOrphaned func(coordinator ident.GroupID, term uint32) bool, limit int) (holders []inspection.Holder) {
	for _, executor := range e.executors {
		executor.mutex.Lock()
		for _, leader := range executor.getShardLeaders() {
			leader.AppendOrphans(&holders, isOrphaned, limit)
		}
		executor.mutex.Unlock()
	}
	return holders
}

// DescribeTransaction returns what the node has of a read-write transaction, with at most limit
// activities and limit locks.
func (e *Engine) DescribeTransaction(id ident.TransactionID, limit int) (result inspection.Transaction) {
	for _, p := range slices.Concat(e.portsByKind[kindCoordinator], e.portsByKind[kindShard]) {
		executor := p.executor
		executor.mutex.Lock()
		executor.runtime.DescribeTransaction(id, executor.getShardLeaders(), &result, limit)
		executor.mutex.Unlock()
	}
	return result
}

// RecordQuery selects the locked records of one shard.
type RecordQuery struct {
	Shard ident.GroupID
	Key   protocol.Key
	// IsPrefix selects every name that starts with Key.Name.
	IsPrefix bool
	// RecordLimit bounds the records, and LockLimit the locks and the waiters of each.
	RecordLimit, LockLimit int
}

// FindLockedRecords returns the records that query selects, sorted by name. isLeader is false if the
// node does not lead the shard. A search by prefix releases the mutex regularly, and so does not see one instant.
func (e *Engine) FindLockedRecords(ctx context.Context, query RecordQuery) (records []inspection.Record, isLeader bool) {
	executor := e.findExecutor(query.Shard)
	executor.mutex.Lock()
	defer executor.mutex.Unlock()
	leader := executor.findShardLeader(query.Shard)
	if leader == nil {
		return nil, false
	}
	if !query.IsPrefix {
		if record := leader.FindLockedRecord(query.Key); record != nil {
			records = append(records, leader.DescribeRecord(record, query.LockLimit))
		}
		return records, true
	}
	budget := scanBudget
	for index := 0; leader.GetCachedRecord(index) != nil; index++ {
		if record := leader.GetCachedRecord(index); record.IsLocked() && record.Key.Space == query.Key.Space && strings.HasPrefix(record.Key.Name, query.Key.Name) {
			description := leader.DescribeRecord(record, query.LockLimit)
			if records, budget = append(records, description), budget-len(description.Locks); len(records) >= query.RecordLimit {
				break
			}
		}
		if budget--; budget <= 0 {
			executor.mutex.Unlock()
			runtime.Gosched()
			executor.mutex.Lock()
			if budget = scanBudget; ctx.Err() != nil || executor.findShardLeader(query.Shard) != leader {
				return nil, false
			}
		}
	}
	slices.SortFunc(records, func(left, right inspection.Record) int { return cmp.Compare(left.Key.Name, right.Key.Name) })
	return records, true
}

// RequestCommittedValue is shard.Leader.RequestCommittedValue. isLoaded is false unless the node leads the shard.
func (e *Engine) RequestCommittedValue(shard ident.GroupID, key protocol.Key) (value protocol.Value, isLoaded bool) {
	executor := e.findExecutor(shard)
	executor.mutex.Lock()
	defer executor.mutex.Unlock()
	leader := executor.findShardLeader(shard)
	if leader == nil {
		return protocol.Value{}, false
	}
	return leader.RequestCommittedValue(key)
}

// FindHotRecords returns the limit records with the highest inspection.GetScore in the last seconds.
func (e *Engine) FindHotRecords(limit int) (records []inspection.HotRecord) {
	accesses := new(inspection.AccessLog)
	for _, p := range e.portsByKind[kindShard] {
		p.executor.mutex.Lock()
		*accesses = p.executor.env.Accesses
		now := p.executor.env.Clock.GetElapsed()
		p.executor.mutex.Unlock()
		records = append(records, accesses.FindHotRecords(now, limit)...)
	}
	return inspection.SelectHottest(records, limit)
}

// AbortTransaction aborts a transaction whose root the node hosts. See activity.Runtime.AbortTransaction.
func (e *Engine) AbortTransaction(id ident.TransactionID) *txerror.Error {
	executor := e.findExecutor(id.Coordinator)
	executor.mutex.Lock()
	defer executor.mutex.Unlock()
	if executor.isClosed {
		return executor.newStoppedError()
	}
	defer executor.wakeLoop()
	return executor.runtime.AbortTransaction(id)
}
