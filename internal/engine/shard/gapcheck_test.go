package shard

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// recoveredTerm is the MinTerm of a group after a forced recovery.
const recoveredTerm = 1025

// recoverGroup starts a new term of the shard, after a plan that records causes for group. Without causes the plan has
// assumed a disk to be current.
func (r *testReplica) recoverGroup(group ident.GroupID, causes gap.Causes) {
	loss := gap.PlannedLoss{MinTerm: recoveredTerm, Causes: causes, GroupCount: len(r.node.Topology.Groups)}
	r.node.PlannedLosses = map[ident.GroupID]gap.PlannedLosses{group: {loss}}
	r.recoverWithoutPlan(group)
}

// recoverWithoutPlan is recoverGroup on a node that has joined after the plan.
func (r *testReplica) recoverWithoutPlan(group ident.GroupID) {
	r.node.Topology.GetGroup(group).Descriptor.MinTerm = recoveredTerm
	r.restartFromCheckpoint()
	for _, o := range r.leader.originList {
		if o.coordinator != testID.Coordinator {
			o.finishGapCheck(&protocol.Outcomes{Term: 1, IsFromLeader: true})
		}
	}
}

func (r *testReplica) restartFromCheckpoint() {
	term := r.leader.term
	r.StepDown()
	r.node.Proposals = nil
	store := r.store
	if err := r.Restore(joinState(r.BeginCheckpoint()), nil); err != nil {
		r.test.Fatal(err)
	}
	r.store = store
	r.BecomeLeader(term + 1)
	for r.GetLeader() == nil {
		r.RestoreLocks()
	}
}

// sendRecoveredOutcomes passes a message of the coordinator that closes the current time, and commits its effects.
func (r *testReplica) sendRecoveredOutcomes(message protocol.Outcomes) {
	message.Pair, message.Closed = protocol.Pair{Coordinator: testID.Coordinator, Shard: r.group}, r.node.Clock.Tick()
	r.leader.HandleOutcomes(r.node.Self, &message)
	r.commitProposals()
	r.commitProposals()
}

func newLossOutcomes(losses ...protocol.Loss) protocol.Outcomes {
	return protocol.Outcomes{Term: uint32(protocol.GetLastLossTerm(losses)), Losses: losses, IsFromLeader: true}
}

func (r *testReplica) requireGap(causes gap.Causes, timestamp clock.Timestamp) {
	r.test.Helper()
	report, _ := r.GetGapReport()
	if !report.IsComplete || len(report.Gaps) != 1 || report.Gaps[0].Causes != causes ||
		!report.Gaps[0].Contains(testID.Coordinator, timestamp) {
		r.test.Fatalf("the report is %+v, expected a gap with the causes %v around %d", report.Gaps, causes.ListNames(), timestamp)
	}
}

// commitWrite returns a replica that has installed a write of testID, and the commit's timestamp.
func commitWrite(t *testing.T) (*testReplica, clock.Timestamp) {
	r := newTestReplica(t, nil)
	r.BecomeLeader(1)
	r.prepareWrite()
	r.commitProposals()
	r.deliverCommit()
	r.commitProposals()
	return r, r.closed[testID.Coordinator]
}

// The log has only a part of a large commit, and so no closed timestamp that covers it.
func TestPartlyInstalledCommitLiesInGap(t *testing.T) {
	f := newLargeFixture(t).finishVote()
	before := f.node.Clock.Tick()
	f.sendCommit()
	f.runSteps(2)
	if f.closed[testID.Coordinator] >= f.commit.Timestamp {
		t.Fatal("setup: the commit is completely installed")
	}
	f.recoverGroup(testID.Coordinator, 0)
	f.sendRecoveredOutcomes(newLossOutcomes(protocol.Loss{MinTerm: recoveredTerm, From: before}))
	f.requireGap(gap.LostDecisions|gap.AbortedIntents, f.commit.Timestamp)
}

// The entry with the commit is full, so the closed timestamp follows in an entry that does not commit.
func TestCommitInEarlierEntryLiesInGap(t *testing.T) {
	r := newTestReplica(t, nil)
	r.BecomeLeader(1)
	r.prepareWrite()
	r.commitProposals()
	w := r.leader.batcher.BeginRecord(recordWrite)
	w.PutString("\x00filler")
	w.PutBytes(make([]byte, 1<<20-len(w.Data)-4))
	r.deliverCommit()
	r.leader.batcher.Flush()
	if err := r.Apply(1, r.node.Proposals[0]); err != nil || len(r.node.Proposals) != 2 {
		t.Fatalf("setup: %d entries, expected 2, and the first has the error %v", len(r.node.Proposals), err)
	}
	if r.closed[testID.Coordinator] != 0 || r.received[testID.Coordinator] == 0 {
		t.Fatalf("the first entry closes %d and receives %d", r.closed[testID.Coordinator], r.received[testID.Coordinator])
	}
}

// The shard was unreachable between two recoveries of the coordinator, and only the first has lost the commit.
func TestEarlierOfTwoLossesIsReported(t *testing.T) {
	r, timestamp := commitWrite(t)
	r.recoverGroup(testID.Coordinator, 0)
	r.sendRecoveredOutcomes(newLossOutcomes(protocol.Loss{MinTerm: recoveredTerm - 1, From: timestamp - 1},
		protocol.Loss{MinTerm: recoveredTerm, From: timestamp + 1}))
	r.requireGap(gap.LostDecisions, timestamp)
}

func TestDamagedCheckpointMakesGapOfAllCommits(t *testing.T) {
	r, _ := commitWrite(t)
	r.recoverGroup(r.group, gap.LostRecords)
	r.sendRecoveredOutcomes(protocol.Outcomes{Term: 2, IsFromLeader: true})
	r.requireLostRecords(1)
}

func TestGapEndsBelowLostCommit(t *testing.T) {
	r, timestamp := commitWrite(t)
	r.recoverGroup(r.group, gap.AcceptedLoss)
	r.sendRecoveredOutcomes(protocol.Outcomes{Term: 2, IsFromLeader: true})
	if g, lost := r.gaps.GetGap(testID.Coordinator), timestamp.Add(time.Hour); !g.Contains(testID.Coordinator, lost) {
		t.Fatalf("the gap is %+v, expected one around %d", g, lost)
	}
}

// The leader's node has joined after the plan. It must report the loss once, and not again for a later coordinator.
func TestLeaderWithoutPlanOmitsGap(t *testing.T) {
	r, timestamp := commitWrite(t)
	r.recoverWithoutPlan(r.group)
	r.sendRecoveredOutcomes(protocol.Outcomes{Term: 2, IsFromLeader: true})
	if g := r.gaps.GetGap(testID.Coordinator); !g.Contains(testID.Coordinator, timestamp) {
		t.Fatalf("the gap is %+v, expected one around %d", g, timestamp)
	}
	r.DiscardGaps()
	r.commitProposals()
	r.gaps.SetCheck(gap.Check{Coordinator: testID.Coordinator})
	r.restartFromCheckpoint()
	r.sendRecoveredOutcomes(protocol.Outcomes{Term: 2, IsFromLeader: true})
	if gaps := r.gaps.ListGaps(); len(gaps) > 0 {
		t.Fatalf("the gaps are %+v after their discard", gaps)
	}
}

func TestAssumedDiskLacksIntent(t *testing.T) {
	r, _ := commitWrite(t)
	r.recoverGroup(r.group, 0)
	commit := protocol.Commit{Term: 1, Sequence: testID.Sequence + 1, Timestamp: r.node.Clock.Tick()}
	r.sendRecoveredOutcomes(protocol.Outcomes{Term: 2, IsFromLeader: true, Commits: []protocol.Commit{commit}})
	r.requireGap(gap.LostIntents, commit.Timestamp)
}

// A follower's message and a partial one both omit the commit, which follows. Neither aborts the intent, and no discard
// has an effect before the end of the check.
func TestOnlyCompleteMessageOfLeaderEndsCheck(t *testing.T) {
	r := newTestReplica(t, nil)
	r.BecomeLeader(1)
	r.prepareWrite()
	r.commitProposals()
	timestamp := r.node.Clock.Tick()
	r.recoverGroup(r.group, 0)
	r.node.AdvanceClock(time.Minute)
	r.leader.findTransaction(testID).HandleTimer()
	r.sendRecoveredOutcomes(protocol.Outcomes{Term: 2, Acked: timestamp})
	r.sendRecoveredOutcomes(protocol.Outcomes{IsFromLeader: true})
	r.DiscardGaps()
	r.commitProposals()
	if report, _ := r.GetGapReport(); report.IsComplete || len(report.Gaps) != 1 {
		t.Fatalf("the report is %+v, expected an incomplete one with a gap", report)
	}
	r.leader.getOrigin(testID.Coordinator).logClosed()
	r.commitProposals()
	r.restartFromCheckpoint()
	r.sendRecoveredOutcomes(protocol.Outcomes{Term: 2, IsFromLeader: true})
	r.requireGap(gap.LostCommits|gap.AbortedIntents, timestamp)
}

// No descriptor shows the loss, because the shard's disks and its witnesses have all been rolled back.
func TestAcknowledgementRevealsUnknownLoss(t *testing.T) {
	r, timestamp := commitWrite(t)
	r.sendRecoveredOutcomes(protocol.Outcomes{Term: 1, IsFromLeader: true, Acked: r.node.Clock.Tick()})
	r.requireGap(gap.LostCommits, timestamp+1)
}

// A transaction of the new generation prepares and commits during the check.
func TestCommitOfRecoveredGenerationMakesNoGap(t *testing.T) {
	r := newTestReplica(t, nil)
	r.BecomeLeader(1)
	r.recoverGroup(r.group, 0)
	r.prepareWrite()
	r.commitProposals()
	if report, _ := r.GetGapReport(); report.IsComplete {
		t.Fatal("setup: the check has ended before the commit")
	}
	commit := protocol.Commit{Term: testID.Term, Sequence: testID.Sequence, Timestamp: r.node.Clock.Tick()}
	r.sendRecoveredOutcomes(protocol.Outcomes{Term: testID.Term, IsFromLeader: true, Commits: []protocol.Commit{commit}})
	if report, _ := r.GetGapReport(); !report.IsComplete || len(report.Gaps) > 0 {
		t.Fatalf("the report is %+v, expected a complete one without gaps", report)
	}
}

// The coordinator repeats a commit that the shard has installed during the check.
func TestRepeatedCommitMakesNoGap(t *testing.T) {
	r := newTestReplica(t, nil)
	r.BecomeLeader(1)
	r.prepareWrite()
	r.commitProposals()
	commits := []protocol.Commit{{Term: testID.Term, Sequence: testID.Sequence, Timestamp: r.node.Clock.Tick()}}
	r.recoverGroup(r.group, 0)
	r.sendRecoveredOutcomes(protocol.Outcomes{Term: 2, Commits: commits})
	r.sendRecoveredOutcomes(protocol.Outcomes{Term: 2, IsFromLeader: true, Commits: commits})
	if report, _ := r.GetGapReport(); !report.IsComplete || len(report.Gaps) > 0 {
		t.Fatalf("the report is %+v, expected a complete one without gaps", report)
	}
}

func TestIdleShardInquiresAfterLoss(t *testing.T) {
	r, _ := commitWrite(t)
	r.recoverGroup(testID.Coordinator, 0)
	r.node.TakeLoopback()
	r.node.AdvanceClock(inquiryInterval)
	r.commitProposals()
	if _, kind, _ := link.GetMessage(&wire.Reader{Data: r.node.TakeLoopback()}); kind != protocol.MessageInquiry {
		t.Fatalf("the leader sent a message of kind %d, expected an inquiry", kind)
	}
}
