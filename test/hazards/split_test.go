package hazards

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// Rules S3 and S5: the copy and the change of the owner.

func (a *actor) deleteRecord(r record) {
	a.s.t.Helper()
	err := a.s.waitForResult(a.startAccess(r, r.newOperation(protocol.OperationPut))).err
	a.s.requireSetup(err == nil, "the deletion of %s failed: %v", r.name, err)
}

func (s splitScenario) waitForCheckpoint() {
	s.runFor(protocol.NewSettings().CheckpointInterval + time.Second)
}

func TestSplitCopiesCheckpointAndWriteSets(t *testing.T) {
	s := newSplitScenario(t)
	s.commitAtA(1, moving, secondMoving, staying)
	s.waitForCheckpoint()
	s.commitAtA(2, secondMoving)
	s.splitSource()
	s.requireCommittedValue(1, moving.addressToTarget(), moving, staying)
	s.requireCommittedValue(2, secondMoving.addressToTarget())
}

func TestSplitMissesChangedRecord(t *testing.T) {
	s := newSplitScenario(t)
	s.commitAtA(1, moving, secondMoving)
	finishCopy := s.beginCopy()
	root := s.beginRoot(nodeA)
	root.writeRecords(2, moving)
	root.deleteRecord(secondMoving)
	root.commitTransaction()
	finishCopy()
	s.waitForPublication()
	s.requireCommittedValue(2, moving)
	s.requireCommittedValue(0, secondMoving)
}

func TestAbandonedAttemptResurrectsRecord(t *testing.T) {
	s := newSplitScenario(t)
	s.commitAtA(1, moving, secondMoving)
	finishCopy := s.beginCopy()
	root := s.beginRoot(nodeA)
	root.deleteRecord(moving)
	root.commitTransaction()
	// The next leader's scan then has no deletion.
	s.waitForCheckpoint()
	s.crashNode(nodeX)
	finishCopy()
	s.waitForPublication()
	s.requireCommittedValue(0, moving)
	s.requireCommittedValue(1, secondMoving)
}

func TestLastPagePrecedesCommitOfCut(t *testing.T) {
	s := newSplitScenario(t)
	finishDrain := s.beginDrain()
	s.runFor(deliveryDelay)
	s.partitionNode(nodeX, nodeP, nodeQ)
	s.partitionNode(nodeZ, nodeA, nodeP, nodeQ)
	for _, follower := range []ident.NodeID{nodeB, nodeY} {
		s.partitionNode(follower, nodeP, nodeQ)
	}
	finishDrain()
	s.waitForCut()
	s.runFor(deliveryDelay)
	s.crashNode(nodeX)
	s.runFor(stepTimeout)
	s.commitAtA(2, moving)
	s.restoreLinks()
	s.waitForPublication()
	s.requireCommittedValue(2, moving)
}

func TestSourceServesAfterProposedCut(t *testing.T) {
	s := newSplitScenario(t)
	finishDrain := s.beginDrain()
	writer := s.beginRoot(nodeA)
	write := writer.startAccess(moving, moving.newPut(2))
	s.runFor(deliveryDelay)
	finishDrain()
	s.requireSetup(s.waitForResult(write).err == nil, "the write failed: %v", write.err)
	writer.commitTransaction()
	s.waitForPublication()
	s.requireCommittedValue(2, moving)
}

func TestTargetServesEarlierSnapshot(t *testing.T) {
	s := newSplitScenario(t)
	finishCopy := s.beginCopy()
	snapshot := s.beginSnapshot(nodeA)
	first := snapshot.readRecord(remote)
	s.commitAtA(1, moving, remote)
	finishCopy()
	s.waitForPublication()
	s.requireSetup(snapshot.tryRead(remote).err == nil, "the snapshot has ended before the split")
	s.requireConsistentView(first, snapshot.tryRead(moving.addressToTarget()))
}

func TestSplitSurvivesFailoverAfterCut(t *testing.T) {
	for name, node := range map[string]ident.NodeID{"source": nodeX, "target": nodeZ} {
		t.Run(name, func(t *testing.T) {
			s := newSplitScenario(t)
			s.commitAtA(1, moving)
			handle := s.openHoldOn(moving.newIncrement())
			s.renewHold(handle)
			s.cutWithoutLastPage()
			s.runFor(deliveryDelay)
			s.crashNode(node)
			s.waitForPublication()
			s.runFor(2 * deadline)
			s.requireHoldCommits(handle)
			s.requireCommittedValue(2, moving)
		})
	}
}

func TestSourceKeepsItsCopy(t *testing.T) {
	s := newSplitScenario(t)
	const recordCount = 2000
	response := s.retryTransaction(progressTimeout, func(a *activity.Activity) error {
		calls := make([]*activity.Child, recordCount)
		for index := range calls {
			r := record{splitSource, strconv.Itoa(index) + strings.Repeat("n", 400)}
			calls[index] = a.StartChild(func(child *activity.Activity) ([]byte, error) { return nil, putRecords(child, false, 1, []record{r}) })
		}
		return nil
	})
	s.requireSetup(response.Err == nil, "the load failed: %v", response.Err)
	getStoredBytes := func(node ident.NodeID, shard ident.GroupID) int {
		for _, load := range s.cluster.GetNode(node).GetEngine().ListShardLoads() {
			if load.Shard == shard {
				return load.StoredBytes
			}
		}
		return 0
	}
	s.waitForCheckpoint()
	initialBytes := getStoredBytes(nodeX, splitSource)
	s.splitSource()
	s.waitForCheckpoint()
	for node, shard := range map[ident.NodeID]ident.GroupID{nodeX: splitSource, nodeZ: splitTarget} {
		if actual := getStoredBytes(node, shard); actual < initialBytes/3 || actual > initialBytes*2/3 {
			t.Errorf("shard %d stores %d bytes, expected about half of %d", shard, actual, initialBytes)
		}
	}
}

// Rule S4: the locks that move.

func TestVoteOmitsSplitTarget(t *testing.T) {
	s := newSplitScenario(t)
	s.commitAtA(1, secondMoving)
	handle := s.openHoldOn(moving.newPut(2), secondMoving.newIncrement(), staying.newPut(2))
	s.renewHold(handle)
	s.splitSource()
	s.runFor(2 * deadline)
	s.requireLocked(moving)
	s.requireHoldCommits(handle)
	s.requireCommittedValue(2, moving, secondMoving, staying)
}

func TestMovedWriteIsVisibleToItsTransaction(t *testing.T) {
	s := newSplitScenario(t)
	s.commitAtA(0, moving)
	root := s.beginRoot(nodeA)
	root.writeRecords(1, moving)
	s.splitSource()
	for _, r := range []record{moving, moving.addressToTarget()} {
		s.requireSetup(s.waitForResult(root.startAccess(r, r.newIncrement())).err == nil, "the increment failed")
	}
	root.commitTransaction()
	s.requireCommittedValue(3, moving)
}

func TestReadLockStaysAtSource(t *testing.T) {
	s := newSplitScenario(t)
	root := s.beginRoot(nodeA)
	first := root.readRecord(moving)
	s.splitSource()
	s.tryWriter(2*deadline, 1, moving, remote)
	s.requireConsistentView(first, root.readRecord(remote))
}

func TestRangeLockStaysAtSource(t *testing.T) {
	s := newSplitScenario(t)
	reader := s.beginRoot(nodeA).callShard(splitSource)
	read := s.waitForResult(s.startTask(moving, func() (protocol.Value, error) {
		_, err := reader.activity.ReadPage(&protocol.Query{Range: protocol.NewPrefixRange(protocol.Key{Name: "moving"}), Limit: 10, MaxBytes: 1 << 10})
		return protocol.Value{}, err
	}))
	s.requireSetup(read.err == nil, "the range read failed: %v", read.err)
	reader.returnFromBody(nil)
	s.splitSource()
	s.requireLocked(moving)
}

func TestAckOmitsSplitTarget(t *testing.T) {
	s := newSplitScenario(t)
	root := s.beginRoot(nodeA)
	first := root.readRecord(moving)
	finishDrain := s.beginDrain()
	for _, replica := range []ident.NodeID{nodeZ, nodeB, nodeY} {
		s.cutLink(replica, nodeA)
	}
	s.partitionNode(nodeZ, nodeP, nodeQ)
	finishDrain()
	s.waitForCut()
	s.runFor(deadline + cohortPeriod)
	s.restoreLinks()
	s.commitWriter(moving, remote)
	s.requireConsistentView(first, root.tryRead(remote))
}

func TestMovedLockExpiresBeforeAckedRelease(t *testing.T) {
	s := newSplitScenario(t)
	handle := s.openHoldOn(moving.newGet())
	stopRenewals := s.renewHold(handle)
	deliverLastPage := s.cutWithoutLastPage()
	s.runFor(deadline)
	stopRenewals()
	// The transaction leaves its cohorts, and can still be renewed.
	s.runFor(2200 * time.Millisecond)
	deliverLastPage()
	s.runFor(deliveryDelay)
	s.tryWriter(deliveryDelay, 1, moving.addressToTarget(), remote)
	second := s.submitRead(nodeA, handle, remote)()
	s.requireSetup(second.err == nil, "the hold has ended: %v", second.err)
	s.requireConsistentView(result{record: moving}, second)
}

func TestTargetVotesBeforeLastPage(t *testing.T) {
	s := newSplitScenario(t)
	handle := s.openHoldOn(moving.newPut(2))
	deliverLastPage := s.cutWithoutLastPage()
	commit := s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})
	s.runFor(2 * deliveryDelay)
	deliverLastPage()
	if response := s.waitForResponse(commit); response.Err != nil {
		t.Fatalf("the hold has not survived the split: %v", response.Err)
	}
	s.requireCommittedValue(2, moving)
}

func TestExpiredMovedLockAbortsCommit(t *testing.T) {
	s := newSplitScenario(t)
	root := s.beginRoot(nodeA)
	child := root.callShard(splitSource)
	child.writeRecords(2, moving)
	finishDrain := s.beginDrain()
	// The target's question is lost, and no round names it, because the root's view lacks the source.
	s.cutLink(nodeZ, nodeA)
	finishDrain()
	s.waitForCut()
	child.child.Cancel()
	s.runFor(deadline - 2*cohortPeriod)
	s.restoreLinks()
	s.runFor(cohortPeriod)
	releaseRounds := s.holdLinks(nodeZ, nodeA)
	root.writeRecords(2, staying)
	s.runFor(2 * cohortPeriod)
	releaseRounds()
	s.runFor(cohortPeriod)
	if response := root.tryCommit(); response.Err != nil {
		t.Fatalf("the transaction has not survived the split: %v", response.Err)
	}
	s.requireCommittedValue(0, moving)
}

func TestFailoverForgetsSplitTarget(t *testing.T) {
	s := newSplitScenario(t)
	handle := s.openHoldOn(moving.newPut(2), staying.newPut(2))
	s.renewHold(handle)
	s.splitSource()
	s.runFor(cohortPeriod)
	s.crashNode(nodeX)
	s.runFor(stepTimeout)
	s.requireHoldCommits(handle)
	s.requireCommittedValue(2, moving, staying)
}

func TestVotedLockMovesUnasked(t *testing.T) {
	s := newSplitScenario(t)
	root := s.beginRoot(nodeA)
	root.writeRecords(2, moving)
	s.splitSource()
	root.commitTransaction()
	s.requireCommittedValue(2, moving)
}

func TestCallVotesAfterItsLockHasMoved(t *testing.T) {
	s := newSplitScenario(t)
	root := s.beginRoot(nodeA)
	callee := root.callShard(splitSource)
	callee.writeRecords(2, moving)
	s.splitSource()
	callee.returnFromBody(nil)
	root.commitTransaction()
	s.requireCommittedValue(2, moving)
}

// delayDecision makes root commit. Its shards learn of that only once the result is called.
func (a *actor) delayDecision() (deliverDecision func()) {
	releaseP, releaseQ := a.s.holdLinks(nodeP, nodeA), a.s.holdLinks(nodeQ, nodeA)
	a.returnFromBody(nil)
	return func() {
		releaseP()
		releaseQ()
		response := a.s.waitForResponse(a.request)
		a.s.requireSetup(response.Err == nil, "the commit failed: %v", response.Err)
	}
}

// postponeSplit returns shortly before a drain, which no transaction blocks.
func (s splitScenario) postponeSplit() {
	s.t.Helper()
	finishDrain := s.beginDrain()
	s.waitForPhase(nodeX, "postponed")
	finishDrain()
}

func TestDecidedRootPromisesRevote(t *testing.T) {
	s := newSplitScenario(t)
	s.postponeSplit()
	s.runFor(1850 * time.Millisecond)
	root := s.beginRoot(nodeA)
	root.writeRecords(2, moving)
	deliverDecision := root.delayDecision()
	s.waitForPhase(nodeX, "draining")
	s.runFor(deliveryDelay)
	deliverDecision()
	s.waitForPublication()
	s.requireCommittedValue(2, moving)
}

func TestSourceVotesDuringDrain(t *testing.T) {
	s := newSplitScenario(t)
	root := s.beginRoot(nodeA)
	root.writeRecords(2, moving)
	finishDrain := s.beginDrain()
	s.runFor(deliveryDelay)
	deliverDecision := root.delayDecision()
	finishDrain()
	s.waitForCut()
	deliverDecision()
	s.waitForPublication()
	s.requireCommittedValue(2, moving)
}

// startWriter returns a root whose write of moving has been sent, and which commits as soon as that has a reply.
func (s splitScenario) startWriter(write func(*activity.Activity) error) (deliverDecision func()) {
	root := s.beginRoot(nodeA)
	releaseP, releaseQ := s.holdLinks(nodeP, nodeA), s.holdLinks(nodeQ, nodeA)
	s.startTask(moving, func() (protocol.Value, error) {
		root.err = write(root.activity)
		root.unparkBody()
		return protocol.Value{}, nil
	})
	s.runFor(deliveryDelay)
	return func() {
		releaseP()
		releaseQ()
		response := s.waitForResponse(root.request)
		s.requireSetup(response.Err == nil, "the commit failed: %v", response.Err)
	}
}

func TestSourceGrantsDuringDrain(t *testing.T) {
	writeDirectly := func(a *activity.Activity) error { return putRecords(a, false, 2, []record{moving}) }
	for _, isProcedure := range []bool{false, true} {
		t.Run("procedure="+strconv.FormatBool(isProcedure), func(t *testing.T) {
			s, write := newSplitScenario(t), writeDirectly
			if isProcedure {
				call := activity.Call{Shard: splitSource, Procedure: scriptProcedure, Arguments: s.registerBody(writeDirectly)}
				write = func(a *activity.Activity) error {
					_, err := a.RunCall(context.Background(), call)
					return err
				}
			}
			finishDrain := s.beginDrain()
			deliverDecision := s.startWriter(write)
			finishDrain()
			s.waitForCut()
			deliverDecision()
			s.waitForPublication()
			s.requireCommittedValue(2, moving)
		})
	}
}

func TestWaiterStaysAtSource(t *testing.T) {
	s := newSplitScenario(t)
	holder := s.beginRoot(nodeA)
	holder.writeRecords(1, moving)
	waiter := s.beginRoot(nodeA)
	increment := waiter.startAccess(moving, moving.newIncrement())
	s.runFor(deliveryDelay)
	s.splitSource()
	holder.commitTransaction()
	if err := s.waitForResult(increment).err; err != nil {
		t.Fatalf("the waiting increment has not followed the committed write: %v", err)
	}
	waiter.commitTransaction()
	s.requireCommittedValue(2, moving)
}

func TestTargetIgnoresEarlyFailure(t *testing.T) {
	s := newSplitScenario(t)
	root := s.beginRoot(nodeA)
	child := root.callShard(0)
	child.writeRecords(2, moving)
	deliverLastPage := s.cutWithoutLastPage()
	child.returnFromBody(errApplication)
	s.requireSetup(child.receiveReply() != nil, "the child has not failed")
	read := root.startAccess(moving.addressToTarget(), moving.newGet())
	s.runFor(deliveryDelay)
	deliverLastPage()
	if actual := s.waitForResult(read); actual.err != nil || actual.value != 0 {
		t.Fatalf("the read after a failed child's write gives %d and the error %v, expected 0", actual.value, actual.err)
	}
}

func TestReleaseAckOmitsSplitTarget(t *testing.T) {
	s := newSplitScenario(t)
	handle := s.openHoldOn(moving.newPut(2))
	finishDrain := s.beginDrain()
	s.partitionNode(nodeA, nodeZ)
	s.partitionNode(nodeZ, nodeP, nodeQ)
	// No round tells the root of the target before the abort.
	releaseAcks := s.holdLinks(nodeA, nodeX)
	finishDrain()
	s.waitForCut()
	release := s.abortHold(nodeA, handle)
	releaseAcks()
	s.waitForResponse(release)
	write := moving.newPut(3)
	write.NoWait = true
	if err := s.waitForResult(s.beginRoot(nodeB).startAccess(moving.addressToTarget(), write)).err; err != nil && txerror.Convert(err).Code == txerror.Conflict {
		t.Fatalf("the record is locked after its release was acknowledged: %v", err)
	}
}

func TestAbortedHoldLeavesMovedLock(t *testing.T) {
	s := newSplitScenario(t)
	handle := s.openHoldOn(moving.newPut(2))
	deliverLastPage := s.cutWithoutLastPage()
	s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAbort, Handle: handle})
	deliverLastPage()
	s.requireReleasedWithin(cohortPeriod, moving.addressToTarget())
}

func TestReplacementMissesSplitTarget(t *testing.T) {
	s := newSplitScenario(t)
	root := s.beginRoot(nodeA)
	s.requireSetup(s.waitForResult(root.startAccess(moving, moving.newInsert(acceptedAnswer))).err == nil, "the insert failed")
	root.writeRecords(2, secondMoving, staying)
	s.splitSource()
	s.requireRejectionRecorded(root)
}

func TestReplacementReachesForwardedInsert(t *testing.T) {
	s := newSplitScenario(t)
	s.splitSource()
	root := s.beginRoot(nodeA)
	s.requireSetup(s.waitForResult(root.startAccess(moving, moving.newInsert(acceptedAnswer))).err == nil, "the insert failed")
	root.writeRecords(2, secondMoving, staying)
	s.requireRejectionRecorded(root)
}

// requireRejectionRecorded makes root, which has inserted moving through the source, end with a rejection.
func (s splitScenario) requireRejectionRecorded(root *actor) {
	s.t.Helper()
	replacement := &protocol.Replacement{Shard: splitSource, Key: moving.newGet().Key, Value: []byte(rejectedAnswer)}
	err := root.activity.SetFinalAnswer(activity.FinalAnswer{Replacement: replacement, Err: txerror.Convert(errApplication)})
	s.requireSetup(err == nil, "SetFinalAnswer failed: %v", err)
	root.returnFromBody(nil)
	root.waitForRejection()
	var stored protocol.Value
	s.retryTransaction(progressTimeout, func(a *activity.Activity) (err error) {
		stored, err = a.Access(a.GetContext(), splitTarget, moving.newGet())
		return err
	})
	if string(stored.Bytes) != rejectedAnswer {
		s.t.Fatalf("the recorded answer is %q, expected %q", stored.Bytes, rejectedAnswer)
	}
	s.requireCommittedValue(0, secondMoving, staying)
}
