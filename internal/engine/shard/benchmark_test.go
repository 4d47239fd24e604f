package shard

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// BenchmarkSnapshotRead measures a read that waits for the closed timestamp of a counter's prepared writers.
func BenchmarkSnapshotRead(b *testing.B) {
	for _, writerCount := range []int{1, 100, 10_000} {
		b.Run(fmt.Sprintf("writers=%d", writerCount), func(b *testing.B) {
			r := newTestReplica(b, nil)
			r.BecomeLeader(1)
			l, key, id := r.leader, protocol.Key{Name: "counter"}, testID
			l.loadRecord(key).Value = protocol.Value{Kind: protocol.ValueCounter}
			for ; id.Sequence <= uint64(writerCount); id.Sequence++ {
				t := l.getTransaction(id, l.env.Clock.GetNow().Add(time.Hour))
				add := protocol.Operation{Kind: protocol.OperationAdd, Key: key, Delta: 1, Ceiling: math.MaxInt64}
				l.table.Try(&lock.Access{Transaction: &t.Transaction, Record: l.loadRecord(key), Operation: add})
				l.table.Prepare(&t.Transaction, l.env.Clock.Tick())
			}
			reader, o, timestamp, finishedCount := &ActivityRegistration{leader: l}, l.getOrigin(id.Coordinator), l.env.Clock.Tick(), 0
			var wait Wait
			wait.Operation, wait.OnFinish = protocol.Operation{Kind: protocol.OperationGet, Key: key}, func() { finishedCount++ }
			b.ReportAllocs()
			for b.Loop() {
				o.closed = 0
				o.updateProgress()
				if reader.Try(&wait.Access, timestamp) {
					b.Fatal("the read did not wait for the prepared writers")
				}
				reader.Wait(&wait, timestamp)
				o.closed = timestamp
				o.updateProgress()
				o.retrySnapshotReads()
			}
			if finishedCount != b.N || wait.Err != nil {
				b.Errorf("%d of %d reads finished, the last with error %v", finishedCount, b.N, wait.Err)
			}
		})
	}
}

// BenchmarkBeginCheckpoint measures the part of a checkpoint of 200,000 records that runs on the node's loop.
func BenchmarkBeginCheckpoint(b *testing.B) {
	r := newTestReplica(b, nil)
	for index := range 200_000 {
		r.store.stageWrite(fmt.Appendf(nil, "booking/%d", index), bytes.Repeat([]byte{byte(protocol.ValueBytes)}, 100))
	}
	r.store.applyStaged()
	for dirty := r.store.dirty; b.Loop(); {
		r.store.dirty = dirty
		r.BeginCheckpoint()
	}
}

// BenchmarkOldVersionRead measures a read below the given number of a counter's versions.
func BenchmarkOldVersionRead(b *testing.B) {
	for _, versionCount := range []int{1, 100, 10_000} {
		b.Run(fmt.Sprintf("versions=%d", versionCount), func(b *testing.B) {
			var versions versionLog
			record := &lock.Record{Value: protocol.Value{Kind: protocol.ValueCounter}}
			for range versionCount {
				previous := record.Value
				record.Value.Counter++
				versions.addVersion(record, previous, true, 1, 2, 2)
			}
			for b.Loop() {
				if counter := versions.readVersion(record, 1, nil).Counter; counter != 0 {
					b.Fatalf("counter is %d, expected 0", counter)
				}
			}
		})
	}
}

// BenchmarkLongHolders measures the memory of 100,000 cohort members with one escrow lock each, a garbage
// collection beside them, and their release once they have expired.
func BenchmarkLongHolders(b *testing.B) {
	const holderCount = 100_000
	collectGarbage := func() (liveBytes float64, duration time.Duration) {
		var statistics runtime.MemStats
		runtime.GC()
		start := time.Now()
		runtime.GC()
		duration = time.Since(start)
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc), duration
	}
	for range b.N {
		b.StopTimer()
		initialBytes, _ := collectGarbage()
		r, zipf := newTestReplica(b, nil), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, 50_000)
		r.store.checkpointed = counterRecords{}
		r.BecomeLeader(1)
		for l, id := r.leader, testID; id.Sequence <= holderCount; id.Sequence++ {
			t, key := l.getTransaction(id, clock.Timestamp(3*time.Second)), protocol.Key{Name: fmt.Sprint("v/", zipf.Uint64())}
			add := protocol.Operation{Kind: protocol.OperationAdd, Key: key, Delta: -1, Ceiling: math.MaxInt64}
			l.table.Try(&lock.Access{Transaction: &t.Transaction, Record: l.loadRecord(key), Operation: add})
			l.addMember(id, t.release)
		}
		runTimers := func() {
			for r.node.AdvanceClock(2 * time.Second); r.node.Timers.Advance(r.node.Clock.GetNow(), 2048); {
				r.commitProposals()
			}
			r.commitProposals()
		}
		runTimers()
		liveBytes, collectionTime := collectGarbage()
		b.ReportMetric((liveBytes-initialBytes)/holderCount, "bytes/holder")
		b.ReportMetric(float64(collectionTime.Nanoseconds())/holderCount, "gc-ns/holder")
		b.StartTimer()
		if runTimers(); r.node.Counters.ExpiredLockHolders != holderCount {
			b.Fatalf("%d holders expired, expected %d", r.node.Counters.ExpiredLockHolders, holderCount)
		}
	}
}

// BenchmarkLargeTransaction measures the longest step and the total time of each phase of a transaction with a million locks.
func BenchmarkLargeTransaction(b *testing.B) {
	const lockCount, locksPerStep = 1_000_000, 1000
	measurePhase := func(name string, runStep func() (hasMore bool)) {
		var longest, total time.Duration
		for hasMore := true; hasMore; {
			start := time.Now()
			hasMore = runStep()
			longest, total = max(longest, time.Since(start)), total+time.Since(start)
		}
		b.ReportMetric(longest.Seconds()*1000, name+"-step-ms")
		b.ReportMetric(total.Seconds()*1000, name+"-total-ms")
	}
	for b.Loop() {
		r := newTestReplica(b, nil)
		r.store.checkpointed = counterRecords{}
		r.BecomeLeader(1)
		writer, index := r.admitCall(testID), 0
		measurePhase("lock", func() bool {
			for end := index + locksPerStep; index < end; index++ {
				writer.Try(&lock.Access{Operation: newIncrement(index, 1)}, 0)
			}
			r.commitProposals()
			return index < lockCount
		})
		writer.Prepare()
		writer.WaitDurable(writer)
		measurePhase("vote", func() bool {
			r.commitProposals()
			return !writer.isDurable
		})
		measurePhase("checkpoint", func() bool {
			r.BeginCheckpoint()
			return false
		})
		r.StepDown()
		r.BecomeLeader(2)
		measurePhase("restore", r.RestoreLocks)
		r.deliverCommit()
		measurePhase("commit", func() bool {
			r.commitProposals()
			return r.leader.commits.GetLength() > 0
		})
		if count := r.store.dirty.index.GetCount(); count != lockCount {
			b.Fatalf("%d records are committed, expected %d", count, lockCount)
		}
	}
}
