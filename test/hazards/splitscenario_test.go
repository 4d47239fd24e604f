package hazards

import (
	"strconv"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// In a splitScenario every site has a shard and a coordinator. The shard of X, the source, gives the upper half of its
// hashes to a target that Z leads. P and Q follow every group but the target, which B and Y follow.
const (
	splitSource ident.GroupID = 5
	splitOther  ident.GroupID = 7
	splitTarget ident.GroupID = 15
)

var (
	moving, secondMoving = newSplitRecord("moving", true), newSplitRecord("second", true)
	// blocked is the record of the transaction that keeps a drain open.
	blocked = newSplitRecord("blocked", true)
	staying = newSplitRecord("staying", false)
	remote  = record{splitOther, "remote"}
)

// newSplitRecord returns a record that is addressed to the source, which forwards it once it has moved.
func newSplitRecord(prefix string, isMoving bool) record {
	for number := 0; ; number++ {
		if name := prefix + strconv.Itoa(number); shardmap.GetEvenRange(1, 2).Contains(shardmap.HashName(name)) == isMoving {
			return record{splitSource, name}
		}
	}
}

func (r record) addressToTarget() record { return record{splitTarget, r.name} }

type splitScenario struct{ *scenario }

func newSplitScenario(t *testing.T, options ...option) splitScenario {
	t.Helper()
	useWholeSites := func(config *harness.Config) {
		var sites []topology.SiteSpec
		for _, name := range []string{"A", "B", "X", "Y", "Z", "P", "Q"} {
			sites = append(sites, topology.SiteSpec{Name: name, Nodes: []string{name}})
		}
		layout, err := topology.Build(sites, getRoundTrip)
		if err != nil {
			t.Fatal(err)
		}
		for index := range layout.Groups {
			if group := &layout.Groups[index]; group.Replicas[0] < nodeP {
				group.SetInitial([]ident.NodeID{group.Replicas[0], nodeP, nodeQ}, 0)
			}
		}
		config.Topology, config.Procedures[membership.ProcedureName] = layout, membership.RunProcedure
	}
	return splitScenario{newScenario(t, append([]option{useWholeSites, withFixedPlacement}, options...)...)}
}

// addTarget commits the change that starts the split.
func (s splitScenario) addTarget() {
	s.t.Helper()
	s.addTargetFor(splitSource)
}

func (s splitScenario) addTargetFor(source ident.GroupID) {
	s.t.Helper()
	current := s.getStatus(nodeA).Topology
	change := topology.NewSplitGoal(current.Changes, current.GetGroup(source).Name)
	for index, node := range []ident.NodeID{nodeZ, nodeB, nodeY} {
		change.Creators[index] = s.getStatus(node).Creator
	}
	next, err := current.ApplyChanges(change)
	s.requireSetup(err == nil, "the target cannot be added: %v", err)
	s.executeRequest(nodeA, *membership.NewCommitRequest(current, next))
}

func (s splitScenario) waitForPhase(leader ident.NodeID, phase string) {
	s.t.Helper()
	getPhase := func() string { return s.getStatus(leader).Steps[splitSource].WaitReason }
	isReached := s.runUntil(progressTimeout, func() bool { return strings.Contains(getPhase(), phase) })
	s.requireSetup(isReached, "the source reports %q, expected %q", getPhase(), phase)
}

func (s splitScenario) waitForCut() { s.t.Helper(); s.waitForPhase(nodeX, "publish") }

func (s splitScenario) isPublished() bool {
	return s.getStatus(nodeA).Topology.GetOwnershipEpoch(splitSource) > 0
}

func (s splitScenario) waitForPublication() {
	s.t.Helper()
	s.requireSetup(s.runUntil(2*progressTimeout, s.isPublished), "the split has not finished after %s", 2*progressTimeout)
}

func (s splitScenario) splitSource() {
	s.t.Helper()
	s.addTarget()
	s.waitForPublication()
}

// beginDrain starts a split whose drain waits for a transaction of B, until the result is called or the drain times out.
func (s splitScenario) beginDrain() (finishDrain func()) {
	s.t.Helper()
	s.beginRoot(nodeB).writeRecords(1, blocked)
	releaseLinks := s.holdLinks(nodeX, nodeB)
	s.addTarget()
	s.waitForPhase(nodeX, "draining")
	return releaseLinks
}

// cutWithoutLastPage returns after the cut. The target gets nothing more from the source until the result is called.
func (s splitScenario) cutWithoutLastPage() (deliverLastPage func()) {
	s.t.Helper()
	finishDrain := s.beginDrain()
	deliverLastPage = s.holdLinks(nodeZ, nodeX)
	finishDrain()
	s.waitForCut()
	return deliverLastPage
}

// beginCopy returns once the source has sent its stored records, and starts no drain until the result is called.
func (s splitScenario) beginCopy() (finishCopy func()) {
	s.t.Helper()
	releaseLinks := s.holdLinks(nodeX, nodeZ, nodeB, nodeY)
	s.addTarget()
	s.waitForPhase(nodeX, "acknowledges no page")
	s.runFor(stepTimeout)
	return releaseLinks
}

// openHoldOn returns an interactive transaction at A that has executed operations at the source.
func (s splitScenario) openHoldOn(operations ...protocol.Operation) protocol.Handle {
	s.t.Helper()
	handle := s.beginSession("")
	for _, operation := range operations {
		s.executeRequest(nodeA, protocol.Request{Kind: protocol.RequestAccess, Handle: handle, Shard: splitSource, Operation: operation})
	}
	return handle
}

// renewHold renews the transaction of handle twice a second, until the result is called.
func (s splitScenario) renewHold(handle protocol.Handle) (stop func()) {
	isStopped := false
	var renew func()
	renew = func() {
		if !isStopped && s.cluster.GetNode(nodeA).IsRunning() {
			s.submitRequest(nodeA, newRenewal(handle))
			s.cluster.Schedule(cohortPeriod, renew)
		}
	}
	renew()
	s.t.Cleanup(func() { isStopped = true })
	return func() { isStopped = true }
}

// requireHoldCommits fails if the split has aborted the transaction of handle.
func (s splitScenario) requireHoldCommits(handle protocol.Handle) {
	s.t.Helper()
	if response := s.waitForResponse(s.submitRequest(nodeA, protocol.Request{Kind: protocol.RequestCommit, Handle: handle})); response.Err != nil {
		s.t.Fatalf("the hold has not survived the split: %v", response.Err)
	}
}

// commitAtA commits value to records without any use of B, whose links a test may hold.
func (s splitScenario) commitAtA(value int64, records ...record) {
	s.t.Helper()
	root := s.beginRoot(nodeA)
	root.writeRecords(value, records...)
	root.commitTransaction()
}

// requireLocked fails if a writer can take r.
func (s splitScenario) requireLocked(r record) {
	s.t.Helper()
	if response := s.tryWriter(deliveryDelay, 9, r); response.Err == nil {
		s.t.Fatalf("a writer has committed to %s, on which an open transaction has a lock", r.name)
	}
}
