package hazards

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// Rules S3 to S5: every kind of open transaction spans two splits, and one fault occurs around the first cut.

// newQuarterRecords returns a record of the source in each quarter of the hashes.
func newQuarterRecords(prefix string) (records []record) {
	for number := 0; len(records) < 4; number++ {
		if name := prefix + strconv.Itoa(number); shardmap.GetEvenRange(len(records), 4).Contains(shardmap.HashName(name)) {
			records = append(records, record{splitSource, name})
		}
	}
	return records
}

// spanningTransaction has locks on records, which are 1 before it.
type spanningTransaction struct {
	name    string
	records []record
	// expected is the value of records after a commit.
	expected int64
	// isHold marks one that must survive a fault.
	isHold bool
	finish func() protocol.Response
}

func (s splitScenario) openSpanningTransactions() (all []spanningTransaction) {
	add := func(name string, expected int64, isHold bool, open func([]record) func() protocol.Response) {
		records := newQuarterRecords(name)
		s.commitAtA(1, records...)
		all = append(all, spanningTransaction{name: name, records: records, expected: expected, isHold: isHold, finish: open(records)})
	}
	addHold := func(name string, expected int64, newOperation func(record) protocol.Operation) {
		add(name, expected, true, func(records []record) func() protocol.Response {
			var operations []protocol.Operation
			for _, r := range records {
				operations = append(operations, newOperation(r))
			}
			handle := s.openHoldOn(operations...)
			s.renewHold(handle)
			return func() protocol.Response {
				return s.waitForResponse(s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle}))
			}
		})
	}
	addHold("put", 2, func(r record) protocol.Operation { return r.newPut(2) })
	addHold("add", 2, record.newIncrement)
	addHold("get", 1, record.newGet)
	incrementAll := func(a *actor, records []record) {
		for _, r := range records {
			a.executeAccess(r, r.newIncrement())
		}
	}
	add("voted", 2, false, func(records []record) func() protocol.Response {
		root := s.beginTimedRoot(nodeA, time.Minute)
		incrementAll(root, records)
		return root.tryCommit
	})
	add("long", 2, false, func(records []record) func() protocol.Response {
		root := s.beginTimedRoot(nodeA, time.Minute)
		outer := root.callLongRunning(splitOther)
		incrementAll(outer, records)
		return func() protocol.Response {
			outer.returnFromBody(nil)
			return root.tryCommit()
		}
	})
	// The parent's increments commit, and those of its local child at the source do not.
	add("nested", 2, false, func(records []record) func() protocol.Response {
		root := s.beginTimedRoot(nodeA, time.Minute)
		parent := root.callLongRunning(splitSource)
		incrementAll(parent, records)
		child := parent.callShard(0)
		incrementAll(child, records)
		return func() protocol.Response {
			child.returnFromBody(errApplication)
			_ = child.receiveReply()
			for _, r := range records {
				if read := parent.tryRead(r); read.err == nil && read.value != 2 {
					s.t.Errorf("the parent reads %s=%d after its child has failed, expected 2", r.name, read.value)
				}
			}
			parent.returnFromBody(nil)
			return root.tryCommit()
		}
	})
	return all
}

// startRivals submits a write of one of records every rivalInterval. The result stops that, and reports whether one has committed.
func (s splitScenario) startRivals(records []record) (stop func() (hasCommitted bool)) {
	const rivalInterval = 200 * time.Millisecond
	var calls []*harness.Call
	isStopped := false
	var submit func()
	submit = func() {
		if !isStopped {
			written := []record{records[len(calls)%len(records)]}
			calls = append(calls, s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun, Timeout: attemptTimeout},
				func(a *activity.Activity) error { return putRecords(a, true, 9, written) }))
			s.cluster.Schedule(rivalInterval, submit)
		}
	}
	submit()
	s.t.Cleanup(func() { isStopped = true })
	return func() (hasCommitted bool) {
		isStopped = true
		return slices.ContainsFunc(calls, func(call *harness.Call) bool { return s.waitForResponse(call).Err == nil })
	}
}

// checkSplitsUnderFault calls injectFault, unless that is nil, at offset after the start of the first split's drain.
func (s splitScenario) checkSplitsUnderFault(offset time.Duration, injectFault func(splitScenario), secondSource ident.GroupID) {
	transactions := s.openSpanningTransactions()
	s.addTarget()
	s.waitForPhase(nodeX, "draining")
	s.runFor(offset)
	if injectFault != nil {
		injectFault(s)
	}
	var stops []func() bool
	for _, transaction := range transactions {
		stops = append(stops, s.startRivals(transaction.records))
	}
	s.waitForPublication()
	s.runFor(2 * deadline)
	s.addTargetFor(secondSource)
	isFinished := func() bool { return s.getStatus(nodeA).Topology.GetOwnershipEpoch(splitTarget+1) > 0 }
	s.requireSetup(s.runUntil(2*progressTimeout, isFinished), "the second split has not finished")
	for index, transaction := range transactions {
		hasRivalCommitted := stops[index]()
		switch response := transaction.finish(); {
		case response.Err == nil && hasRivalCommitted:
			s.t.Errorf("transaction %q has committed although a rival has written its record", transaction.name)
		case response.Err == nil:
			s.requireCommittedValue(transaction.expected, transaction.records...)
		case transaction.isHold || injectFault == nil:
			s.t.Errorf("transaction %q has not survived: %v", transaction.name, response.Err)
		case !hasRivalCommitted:
			s.requireCommittedValue(1, transaction.records...)
		}
	}
}

func TestTransactionsSpanTwoSplits(t *testing.T) {
	crashNode := func(node ident.NodeID) func(splitScenario) {
		return func(s splitScenario) {
			s.cluster.GetNode(node).Crash(true)
			s.cluster.Schedule(time.Second, s.cluster.GetNode(node).Start)
		}
	}
	faults := map[string]func(splitScenario){
		"none":            nil,
		"source crash":    crashNode(nodeX),
		"target crash":    crashNode(nodeZ),
		"source handover": func(s splitScenario) { s.cluster.GetNode(nodeX).GetEngine().YieldLeadership(splitSource) },
		"source pause": func(s splitScenario) {
			s.cluster.GetNode(nodeX).Pause()
			s.cluster.Schedule(deadline/2, s.cluster.GetNode(nodeX).Resume)
		},
	}
	// The cut is proposed one round trip after the start of the drain, and the last page leaves after another.
	variants := []struct {
		elimination  protocol.Elimination
		offset       time.Duration
		secondSource ident.GroupID
	}{
		{protocol.EliminationHybrid, 3 * roundTrip / 2, splitSource},
		{protocol.EliminationEager, 3 * roundTrip, splitSource},
		{protocol.EliminationLazy, 2 * roundTrip, splitTarget},
	}
	for name, injectFault := range faults {
		for _, variant := range variants {
			t.Run(fmt.Sprintf("%s/%+v", name, variant), func(t *testing.T) {
				s := newSplitScenario(t, func(config *harness.Config) { config.Settings.Elimination = variant.elimination })
				s.checkSplitsUnderFault(variant.offset, injectFault, variant.secondSource)
			})
		}
	}
}
