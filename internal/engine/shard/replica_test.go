package shard

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/engine/revocation"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

var testID = ident.TransactionID{Coordinator: environmenttest.Coordinator, Term: 1, Sequence: 1}

// emptyRecords is the store of a shard that has no checkpoint.
type emptyRecords struct{ consensus.Records }

func (emptyRecords) Get([]byte) ([]byte, error) { return nil, nil }

func (emptyRecords) ReportGarbage(int) {}

func (emptyRecords) BeginGet([]byte) *storage.Read { return nil }

// testReplica is a replica whose proposals commit when the test says so.
type testReplica struct {
	*Replica
	test testing.TB
	node *environmenttest.Node
}

func newTestReplica(t testing.TB, checkpoint []byte) *testReplica {
	node := environmenttest.NewNode(t, 1, 1)
	r := &testReplica{Replica: NewReplica(&node.Environment, environmenttest.Shard), test: t, node: node}
	if err := r.Restore(checkpoint, emptyRecords{}); err != nil {
		t.Fatal(err)
	}
	return r
}

// commitProposals advances the leader, and applies and returns its entries.
func (r *testReplica) commitProposals() (entries [][]byte) {
	r.leader.Advance()
	return r.applyProposals()
}

func (r *testReplica) applyProposals() (entries [][]byte) {
	r.leader.batcher.Flush()
	entries, r.node.Proposals = r.node.Proposals, nil
	for _, entry := range entries {
		if err := r.Apply(r.leader.term, entry); err != nil {
			r.test.Fatal(err)
		}
	}
	return entries
}

// prepareWrite logs a prepared write of testID.
func (r *testReplica) prepareWrite() {
	l := r.leader
	t := l.getTransaction(testID, clock.Timestamp(3*time.Second))
	operation := protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Name: "x"}, Value: protocol.Value{Kind: protocol.ValueCounter, Counter: 1}}
	l.table.Try(&lock.Access{Transaction: &t.Transaction, Path: "\x00", Record: l.loadRecord(operation.Key), Operation: operation})
	l.table.Prepare(&t.Transaction, l.env.Clock.Tick())
	l.logTransaction(t)
}

// deliverCommit passes the commit of testID from a coordinator on the same node.
func (r *testReplica) deliverCommit() {
	timestamp := r.node.Clock.Tick()
	r.leader.HandleOutcomes(r.node.Self, &protocol.Outcomes{Pair: protocol.Pair{Coordinator: testID.Coordinator, Shard: r.group}, Closed: timestamp, Term: testID.Term,
		Commits: []protocol.Commit{{Term: testID.Term, Sequence: testID.Sequence, Timestamp: timestamp}}})
}

// takeAck returns the highest timestamp that the leader has acknowledged since the last call.
func (r *testReplica) takeAck() (closed clock.Timestamp) {
	for reader := (&wire.Reader{Data: r.node.TakeLoopback()}); reader.HasMore(); {
		if _, kind, fields := link.GetMessage(reader); kind == protocol.MessageOutcomeAck {
			var ack protocol.OutcomeAck
			ack.Decode(&wire.Reader{Data: fields})
			closed = max(closed, ack.Closed)
		} else if kind != protocol.MessageInquiry {
			r.test.Fatalf("the leader sent a message of kind %d", kind)
		}
	}
	return closed
}

// After an acknowledgement the coordinator closes timestamps without repeating the commit, also for
// the deposed leader, which would then serve a snapshot without it.
func TestSuccessorAcknowledgesCommitOnlyAfterInheritedLease(t *testing.T) {
	r := newTestReplica(t, nil)
	r.BecomeLeader(1)
	r.prepareWrite()
	r.commitProposals()
	inheritedLease := r.lease
	r.StepDown()
	r.BecomeLeader(2)
	r.deliverCommit()
	for r.takeAck() == 0 {
		if r.node.AdvanceClock(inspectionInterval); r.node.Clock.GetNow() > inheritedLease.Add(time.Second) {
			t.Fatal("the commit was never acknowledged")
		}
		r.commitProposals()
	}
	if now := r.node.Clock.GetNow(); now <= inheritedLease {
		t.Errorf("the commit was acknowledged at %d, within the inherited lease %d", now, inheritedLease)
	}
}

// A round whose release time has passed does not show that the transaction still runs, so nobody may wait for its intents.
func TestDelayedExtensionEndsDoubt(t *testing.T) {
	r := newTestReplica(t, nil)
	r.BecomeLeader(1)
	r.prepareWrite()
	r.node.AdvanceClock(5 * time.Second)
	r.node.Timers.Advance(r.node.Clock.GetNow(), 1)
	isInDoubtAfterRound := func(release time.Duration) bool {
		r.leader.HandleExtend(r.node.Self, &protocol.Extend{Pair: protocol.Pair{Coordinator: testID.Coordinator, Shard: r.group}, Term: testID.Term,
			Release: clock.Timestamp(release), IsFull: true, Joins: []uint64{testID.Sequence}})
		return r.leader.transactions.Get(testID).IsInDoubt()
	}
	if !isInDoubtAfterRound(4 * time.Second) {
		t.Error("at 5s, a round with the release time 4s took the intent out of doubt")
	}
	if isInDoubtAfterRound(7 * time.Second) {
		t.Error("at 5s, a round with the release time 7s left the intent in doubt")
	}
}

func TestNewLeaderExtendsRestoredMembersBeforeHandover(t *testing.T) {
	r := newTestReplica(t, nil)
	r.BecomeLeader(1)
	r.leader.addMember(testID, clock.Timestamp(time.Minute))
	r.commitProposals()
	r.StepDown()
	r.BecomeLeader(2)
	r.node.AdvanceClock(r.node.Settings.CohortPeriod)
	if r.PrepareHandover(); !r.leader.IsAccepting() {
		t.Error("the handover started one cohort period after the restoration")
	}
	r.node.AdvanceClock(r.node.Settings.CohortPeriod)
	if r.PrepareHandover(); r.leader.IsAccepting() {
		t.Error("the handover has not started two cohort periods after the restoration")
	}
}

// A revocation that arrives during the rebuild must reach the transactions on both sides of the budget.
func TestNewLeaderRestoresLocksInStepsAndServesOnlyAfterwards(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		r := newTestReplica(t, nil)
		transactionCount := 3 * r.node.Settings.StepBudget / (transactionUnits + 1)
		r.BecomeLeader(1)
		for sequence := range uint64(transactionCount) {
			id := ident.TransactionID{Coordinator: testID.Coordinator, Term: 1, Sequence: sequence + 1}
			reader := r.leader.getTransaction(id, clock.Timestamp(3*time.Second))
			operation := protocol.Operation{Kind: protocol.OperationGet, Key: protocol.Key{Name: "x"}}
			r.leader.table.Try(&lock.Access{Transaction: &reader.Transaction, Path: "\x00", Record: r.leader.loadRecord(operation.Key), Operation: operation})
			r.leader.logTransaction(reader)
		}
		r.commitProposals()
		r.StepDown()
		r.BecomeLeader(2)
		expectedCount := transactionCount
		if isRevoked {
			r.node.Revocations.RevokeTerms(testID.Coordinator, 2)
			r.HandleRevocation(revocation.Revocation{Transaction: ident.TransactionID{Coordinator: testID.Coordinator, Term: 2}})
			expectedCount = 0
		}
		if !r.RestoreLocks() || r.GetLeader() != nil || r.RestoreLocks() || r.GetLeader() == nil {
			t.Fatalf("isRevoked=%t: the leader of %d transactions was not available after exactly 3 steps", isRevoked, transactionCount)
		}
		for r.leader.Advance() {
		}
		r.commitProposals()
		loggedCount := 0
		r.transactions.getAll().Visit(func(ident.TransactionID, *loggedTransaction) { loggedCount++ })
		if actualCount := len(slices.Collect(r.leader.getOrigin(testID.Coordinator).iterateTransactions())); actualCount != expectedCount || loggedCount != expectedCount {
			t.Errorf("isRevoked=%t: %d transactions hold locks and %d are logged, expected %d", isRevoked, actualCount, loggedCount, expectedCount)
		}
	}
}

// The encoding of the counter has one byte up to 63 and two above.
func TestEntryHasLastValueOfRepeatedWrites(t *testing.T) {
	r, id, key := newTestReplica(t, nil), testID, protocol.Key{Name: "x"}
	r.BecomeLeader(1)
	for _, counters := range [][]int64{{1, 2, 3}, {4}, {5, 64, 6}, {7, 65, 66}} {
		for _, counter := range counters {
			id.Sequence++
			writer := r.leader.getTransaction(id, clock.Timestamp(time.Second))
			operation := protocol.Operation{Kind: protocol.OperationPut, Key: key, Value: protocol.Value{Kind: protocol.ValueCounter, Counter: counter}}
			r.leader.table.Try(&lock.Access{Transaction: &writer.Transaction, Record: r.leader.loadRecord(key), Operation: operation})
			r.leader.commitTransaction(writer, &protocol.Commit{})
		}
		r.commitProposals()
		if actual, err := r.GetCommitted(key); err != nil || actual.Counter != counters[len(counters)-1] {
			t.Errorf("the replica has %d and error %v after the writes %v", actual.Counter, err, counters)
		}
	}
}

// FuzzApply requires an error or a state that survives a checkpoint and an election.
func FuzzApply(f *testing.F) {
	seed := newTestReplica(f, nil)
	seed.BecomeLeader(1)
	seed.prepareWrite()
	seed.leader.HandleExtend(1, &protocol.Extend{Pair: protocol.Pair{Coordinator: testID.Coordinator}, Term: 1, Round: 1, Release: 9, IsFull: true, Joins: []uint64{1}})
	prepared := seed.commitProposals()[0]
	seed.deliverCommit()
	f.Add(prepared)
	f.Add(seed.commitProposals()[0])
	for sequence := range uint64(2) {
		seed.trySlot(sequence+1, protocol.Operation{Kind: protocol.OperationPut, Key: getCounterKey(int(sequence))})
	}
	seed.deliverCommit()
	f.Add(seed.commitProposals()[0])
	f.Fuzz(func(t *testing.T, entry []byte) {
		r := newTestReplica(t, nil)
		if r.Apply(1, entry) != nil {
			return
		}
		expected := describeTransactions(r.Replica)
		checkpoint := joinState(r.BeginCheckpoint())
		copied := newTestReplica(t, checkpoint)
		if actual := describeTransactions(copied.Replica); !maps.Equal(actual, expected) {
			t.Errorf("the transactions %v are %v after a restore", expected, actual)
		}
		// The order of the transactions in a checkpoint depends on the history of a hash table.
		r.transactions, copied.transactions = loggedTransactions{}, loggedTransactions{}
		if before, after := joinState(r.BeginCheckpoint()), joinState(copied.BeginCheckpoint()); !bytes.Equal(before, after) {
			t.Errorf("the state without transactions %x is %x after a restore", before, after)
		}
		restored := newTestReplica(t, checkpoint)
		restored.BecomeLeader(2)
		restored.leader.Advance()
		restored.StepDown()
	})
}

func describeTransactions(r *Replica) map[ident.TransactionID]string {
	descriptions := map[ident.TransactionID]string{}
	r.transactions.getAll().Visit(func(id ident.TransactionID, logged *loggedTransaction) {
		descriptions[id] = fmt.Sprintf("%d %x %x%x", logged.base, logged.header, bytes.Join(logged.getEarlierChanges(), nil), logged.changes)
	})
	return descriptions
}

func joinState(state [][]byte, _ any) []byte { return bytes.Join(state, nil) }
