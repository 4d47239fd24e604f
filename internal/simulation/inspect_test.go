package simulation_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// The records are at dataSite, whose replicas share no node with those of the coordinator at rootNode.
const rootNode, dataSite = 1, 4

// callDataSite runs body as a child of a at the shard of dataSite, and waits for it.
func (s *scenario) callDataSite(a *activity.Activity, body activityBody) error {
	_, err := a.StartCall(activity.Call{Shard: s.getShard(dataSite), Procedure: procedureName, Arguments: s.registerBody(body)}).Wait(context.Background())
	return err
}

func findRecords(t *testing.T, s *scenario, name string, isPrefix bool, limit int) []inspection.Record {
	t.Helper()
	records, isLeader := s.GetNode(dataSite).GetEngine().FindLockedRecords(t.Context(),
		engine.RecordQuery{Shard: s.getShard(dataSite), Key: protocol.Key{Name: name}, IsPrefix: isPrefix, RecordLimit: limit, LockLimit: limit})
	if !isLeader {
		t.Fatalf("node %d does not lead its shard", dataSite)
	}
	return records
}

func sumHolders(s *scenario) (holderCount, inDoubtCount int) {
	for _, usage := range s.GetNode(dataSite).GetEngine().GetStatus().Coordinators {
		holderCount, inDoubtCount = holderCount+usage.LockHolders, inDoubtCount+usage.InDoubt
	}
	return holderCount, inDoubtCount
}

func TestAbortOfAHolderLetsItsWaiterCommit(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	var holderID, waiterID ident.TransactionID
	isHeld := false
	holder := s.submitTransaction(rootNode, func(root *activity.Activity) error {
		holderID = root.GetTransactionID()
		return s.callDataSite(root, func(child *activity.Activity) error {
			err := s.writeCounter(child, dataSite, "berth", 7)
			isHeld = true
			s.sleepUntil(func() bool { return child.GetContext().Err() != nil })
			return err
		})
	})
	s.waitUntil("the lock", func() bool { return isHeld })
	waiter := s.submitTransaction(2, func(root *activity.Activity) error {
		waiterID = root.GetTransactionID()
		_, err := s.readCounter(root, dataSite, "berth")
		return err
	})
	s.waitUntil("the waiter", func() bool { return findRecords(t, s, "berth", false, 10)[0].WaiterCount == 1 })

	record := findRecords(t, s, "berth", false, 10)[0]
	held, awaited := record.Locks[0], record.Locks[1]
	if record.HolderCount != 1 || held.Holder.ID != holderID || held.Mode != "exclusive" || held.Value.Counter != 7 || held.Owner.String() != "/0" || *held.Holder.ReleaseIn <= 0 {
		t.Errorf("record is %+v; expected an exclusive lock of activity %s/0 with the value 7", record, holderID)
	}
	if !awaited.IsWaiting || awaited.Holder.ID != waiterID || awaited.Mode != "shared" || awaited.TimeoutIn <= 0 {
		t.Errorf("second lock is %+v; expected a shared wait of %s", awaited, waiterID)
	}
	rootEngine, dataEngine := s.GetNode(rootNode).GetEngine(), s.GetNode(dataSite).GetEngine()
	if roots := rootEngine.ListRoots(10); len(roots) != 1 || roots[0].ID != holderID || roots[0].State != "running" || roots[0].Procedure == "" {
		t.Errorf("roots are %+v; expected the running transaction %s", roots, holderID)
	}
	atRoot, atShard := rootEngine.DescribeTransaction(holderID, 10), dataEngine.DescribeTransaction(holderID, 10)
	if atRoot.Root == nil || len(atRoot.Activities) != 2 || atRoot.Activities[1].State != "sent" || atRoot.Activities[1].Node != dataSite {
		t.Errorf("the root's node has %+v; expected the root and its call", atRoot)
	}
	if len(atShard.Activities) != 1 || !atShard.Activities[0].IsHosted || atShard.Activities[0].QuiesceIn > *atShard.Holders[0].ReleaseIn || len(atShard.Locks) != 1 {
		t.Errorf("the shard's node has %+v; expected one activity that quiesces before its lock is released", atShard)
	}
	if locks := dataEngine.DescribeTransaction(waiterID, 10).Locks; len(locks) != 1 || !locks[0].IsWaiting {
		t.Errorf("the waiter has the locks %+v; expected one wait", locks)
	}
	if hot := dataEngine.FindHotRecords(1); len(hot) != 1 || hot[0].Key.Name != "berth" || hot[0].ContentionRate == 0 {
		t.Errorf("hot records are %+v; expected the contended berth", hot)
	}

	if err := dataEngine.AbortTransaction(holderID); err == nil || err.Code != txerror.NotFound {
		t.Errorf("abort at a node without the root returned %v; expected not_found", err)
	}
	if err := rootEngine.AbortTransaction(holderID); err != nil {
		t.Fatal(err)
	}
	if err := s.waitForResponse(holder).Err; err == nil || !strings.Contains(err.Message, "an operator aborted") {
		t.Errorf("the holder's client got %v; expected the operator's abort", err)
	}
	if err := s.waitForResponse(waiter).Err; err != nil {
		t.Errorf("the waiter failed: %v", err)
	}
	s.waitUntil("no lock holder", func() bool { count, _ := sumHolders(s); return count == 0 })
	if counters := rootEngine.GetStatus().Counters; counters.AbortsByCode[txerror.Aborted] != 1 || counters.AbortCleanup.GetCount() != 1 {
		t.Errorf("counters are %+v; expected one abort and its cleanup", counters)
	}
}

func TestAbortIsRefusedOnceTheCommitIsProposed(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	call := s.submitTransaction(rootNode, func(root *activity.Activity) error { return s.writeCounter(root, dataSite, "berth", 1) })
	rootEngine := s.GetNode(rootNode).GetEngine()
	s.waitUntil("the proposal", func() bool {
		return slices.ContainsFunc(rootEngine.ListRoots(1), func(root inspection.Root) bool { return root.State == "committing" })
	})
	if err := rootEngine.AbortTransaction(rootEngine.ListRoots(1)[0].ID); err == nil || err.Code != txerror.OutcomeUnknown {
		t.Errorf("abort returned %v; expected outcome_unknown", err)
	}
	if err := s.waitForResponse(call).Err; err != nil {
		t.Fatal(err)
	}
	if counters := rootEngine.GetStatus().Counters; counters.OneShotDuration.GetCount() != 1 || counters.OneShotDuration.SumSeconds < 0.004 {
		t.Errorf("durations are %+v; expected one of at least a round trip", counters.OneShotDuration)
	}
}

func TestOrphanIsListedWhileInDoubtAndCountedAtItsRelease(t *testing.T) {
	t.Parallel()
	s := startScenario(t, protocol.NewSettings())
	isPrepared := false
	s.submitTransaction(rootNode, func(root *activity.Activity) error {
		err := s.writeCounter(root, dataSite, "berth", 1)
		isPrepared = true
		s.sleepUntil(func() bool { return root.GetContext().Err() != nil })
		return err
	})
	s.waitUntil("the vote", func() bool { return isPrepared })
	coordinatorNodes, others := []ident.NodeID{7, 1, 2}, []ident.NodeID{3, 4, 5, 6}
	for _, node := range coordinatorNodes {
		s.cutLinks(node, others...)
	}
	dataEngine := s.GetNode(dataSite).GetEngine()
	listOrphans := func(isOrphaned bool) []inspection.Holder {
		return dataEngine.ListOrphans(func(ident.GroupID, uint32) bool { return isOrphaned }, 10)
	}
	if selected, unselected := listOrphans(true), listOrphans(false); len(selected) != 1 || selected[0].State != "prepared" || len(unselected) != 0 {
		t.Errorf("orphans are %+v of an orphaned term and %+v of a current one; expected one and none", selected, unselected)
	}
	s.waitUntil("an in-doubt intent", func() bool { _, count := sumHolders(s); return count == 1 })
	if selected, unselected := listOrphans(true), listOrphans(false); len(selected) != 1 || len(unselected) != 1 || unselected[0].State != "in-doubt" {
		t.Errorf("orphans are %+v and %+v; expected the in-doubt holder once in each", selected, unselected)
	}
	for _, node := range coordinatorNodes {
		for _, other := range others {
			s.GetLink(node, other).Restore()
			s.GetLink(other, node).Restore()
		}
	}
	s.waitUntil("the release", func() bool { holderCount, inDoubtCount := sumHolders(s); return holderCount == 0 && inDoubtCount == 0 })
	if cleanup := dataEngine.GetStatus().Counters.OrphanCleanup; cleanup.GetCount() != 1 || cleanup.SumSeconds < 3 {
		t.Errorf("cleanup durations are %+v; expected one of at least the deadline", cleanup)
	}
}

func TestAnswersStopAtTheirLimits(t *testing.T) {
	t.Parallel()
	const holderCount, limit, writeCount = 12, 5, 3000
	s := startScenario(t, protocol.NewSettings())
	s.commitTransaction(rootNode, func(root *activity.Activity) error { return s.writeCounter(root, dataSite, "slots", 100) })
	var lastID ident.TransactionID
	heldCount, isDone := 0, false
	for index := range holderCount {
		s.submitTransaction(rootNode, func(root *activity.Activity) error {
			return s.callDataSite(root, func(child *activity.Activity) error {
				_, err := child.Access(context.Background(), s.getShard(dataSite),
					protocol.Operation{Kind: protocol.OperationAdd, Key: protocol.Key{Name: "slots"}, Delta: -1, Ceiling: 100})
				for number := 0; index == 0 && number < writeCount && err == nil; number++ {
					lastID, err = child.GetTransactionID(), s.writeCounter(child, dataSite, fmt.Sprintf("window/%04d", number), 1)
				}
				heldCount++
				s.sleepUntil(func() bool { return isDone })
				return err
			})
		})
	}
	s.waitUntil("all locks", func() bool { return heldCount == holderCount })
	if record := findRecords(t, s, "slots", false, limit)[0]; record.HolderCount != holderCount || len(record.Locks) != limit || record.Locks[0].Mode != "escrow" || record.Locks[0].Delta != -1 {
		t.Errorf("record is %+v; expected %d of %d escrow locks", record, limit, holderCount)
	}
	if count := len(findRecords(t, s, "window/", true, limit)); count != limit {
		t.Errorf("the search found %d records; expected %d", count, limit)
	}
	// These records are past the first scan budget.
	if records := findRecords(t, s, "window/299", true, 100); len(records) != 10 || records[0].Key.Name != "window/2990" {
		t.Errorf("the search found %+v; expected window/2990 to window/2999", records)
	}
	if part := s.GetNode(dataSite).GetEngine().DescribeTransaction(lastID, limit); !part.IsTruncated || len(part.Locks) != limit || part.Holders[0].RecordCount != writeCount+1 {
		t.Errorf("transaction is %+v; expected %d of %d locks", part, limit, writeCount+1)
	}
	if count, _ := sumHolders(s); count != holderCount || len(s.GetNode(rootNode).GetEngine().ListRoots(limit)) != limit {
		t.Errorf("status has %d lock holders; expected %d, and %d listed roots", count, holderCount, limit)
	}
	isDone = true
	s.RunFor(time.Second)
}

func TestReadLocksAreReleasedWithoutAnInquiry(t *testing.T) {
	t.Parallel()
	for _, bodyErr := range []error{nil, txerror.New(txerror.Application, "rejected")} {
		s := startScenario(t, protocol.NewSettings())
		s.waitForResponse(s.submitTransaction(rootNode, func(root *activity.Activity) error {
			_, err := s.readCounter(root, dataSite, "berth")
			if count, _ := sumHolders(s); err != nil || count != 1 {
				t.Errorf("the read gave %v and left %d lock holders; expected 1", err, count)
			}
			return bodyErr
		}))
		endedAt := s.GetTime()
		s.waitUntil("no lock holder", func() bool { count, _ := sumHolders(s); return count == 0 })
		if delay, limit := s.GetTime()-endedAt, protocol.NewSettings().Deadline/10; delay > limit {
			t.Errorf("the lock was released %s after the result %v; expected at most %s", delay, bodyErr, limit)
		}
	}
}
