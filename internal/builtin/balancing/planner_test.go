package balancing

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// The site a has three nodes, and the first leads its shard and its coordinator. The sites b and c have one each.
const (
	firstNode, secondNode, remoteNode ident.NodeID  = 1, 2, 4
	shardID, coordinatorID            ident.GroupID = 1, 2
)

// fakeCluster finishes each operation at once. A node's machine is busy with the groups that prefer it.
type fakeCluster struct {
	t       *testing.T
	layout  *topology.Topology
	service Service
	now     time.Duration
	// leaderCores is the load of each group. A split does not change it.
	leaderCores map[ident.GroupID]float64
	// editReport, unless nil, returns the answer of a node, or nil.
	editReport func(node ident.NodeID, report *Report) *Report
	commitErr  *txerror.Error
	// defersMoves makes RequestPlacement change only the placement, and not the voters.
	defersMoves bool
}

func newFakeCluster(t *testing.T, leaderCores map[ident.GroupID]float64) *fakeCluster {
	layout, err := topology.Build([]topology.SiteSpec{{Name: "a", Nodes: []string{"a1", "a2", "a3"}, ShardCount: 1, CoordinatorCount: 1},
		{Name: "b", Nodes: []string{"b1"}}, {Name: "c", Nodes: []string{"c1"}}}, func(int, int) time.Duration { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	return &fakeCluster{t: t, layout: layout, leaderCores: leaderCores, service: Service{Logger: slog.New(slog.DiscardHandler)}}
}

func (c *fakeCluster) FetchState(node ident.NodeID) *membership.NodeState {
	return &membership.NodeState{Version: c.layout.GetVersion(), Creator: topology.Creator{Node: c.layout.GetNode(node).Name, Token: 1}}
}

func (c *fakeCluster) ProbeNode(ident.NodeID) consensus.Liveness {
	return consensus.Liveness{IsAnswering: true}
}

func (c *fakeCluster) editDescriptor(id ident.GroupID, edit func(*topology.Descriptor)) {
	next := *c.layout.FindDescriptor(id)
	next.Epoch++
	edit(&next)
	c.layout = c.layout.MergeDescriptors(func(group ident.GroupID) *topology.Descriptor {
		return map[ident.GroupID]*topology.Descriptor{id: &next}[group]
	})
}

func (c *fakeCluster) RequestPlacement(request consensus.PlacementRequest) {
	c.editDescriptor(request.Group, func(d *topology.Descriptor) {
		if d.Placement = request.Next; !c.defersMoves {
			d.Voters = request.Next
		}
	})
}

func (c *fakeCluster) RunTransaction(request *protocol.Request) *txerror.Error {
	if c.commitErr != nil {
		return c.commitErr
	}
	r := wire.Reader{Data: request.Arguments}
	// The version and the source of a split precede the changes.
	r.GetUint()
	r.GetUint()
	changes, err := topologyrecord.DecodeChanges(r.Data)
	if err == nil {
		c.layout, err = c.layout.MergeChanges(changes)
	}
	if added := &c.layout.Groups[len(c.layout.Groups)-1]; err == nil && c.layout.IsSplitUnfinished(added.ID) {
		owned := c.layout.GetOwnership(added.Source).Range
		owned.Lower = (owned.Lower + owned.Upper) / 2
		c.layout, err = c.layout.ApplyChanges(c.layout.NewMoveChange(shardmap.Move{Source: added.Source, Target: added.ID, Range: owned}))
	}
	if err != nil {
		c.t.Fatal(err)
	}
	return nil
}

func (c *fakeCluster) FetchReports(nodes []ident.NodeID) map[ident.NodeID]*Report {
	reports := map[ident.NodeID]*Report{}
	for _, node := range nodes {
		report := &Report{CoreCount: 1, IsReady: true, Lateness: time.Millisecond}
		for _, group := range c.layout.ListHostedGroups(node) {
			replica := ReplicaReport{Group: group.ID, Leader: group.Replicas[0]}
			if replica.Leader == node {
				replica.BusyCores = c.leaderCores[group.ID]
			}
			report.Replicas, report.BusyCores = append(report.Replicas, replica), report.BusyCores+replica.BusyCores
		}
		if c.editReport != nil {
			report = c.editReport(node, report)
		}
		if report != nil {
			reports[node] = report
		}
	}
	return reports
}

// runFor returns the operations of the next duration.
func (c *fakeCluster) runFor(duration time.Duration) (records []Record) {
	start := c.now
	for c.now < start+duration {
		c.now += c.service.Advance(c.now, membership.Controller{Self: firstNode, Topology: c.layout}, c)
	}
	return slices.DeleteFunc(c.service.GetStatus().Records, func(record Record) bool { return record.SelectedAt < start })
}

func (c *fakeCluster) requireOperations(duration time.Duration, expected ...string) {
	c.t.Helper()
	records := c.runFor(duration)
	if !slices.EqualFunc(records, expected, func(record Record, text string) bool { return record.String()+": "+record.State == text }) {
		c.t.Fatalf("the operations until %s are %+v, expected %q", c.now, records, expected)
	}
}

const firstSplit = "split a/shard-1 onto a2: finished"

// The window's mean still shows the load for some surveys after its end.
func TestEndedLoadStartsNoOperation(t *testing.T) {
	c := newFakeCluster(t, map[ident.GroupID]float64{shardID: 1})
	c.requireOperations(outageDelay - SurveyInterval)
	c.leaderCores[shardID] = 0.1
	c.requireOperations(time.Minute)
	c.leaderCores[shardID] = 1
	c.requireOperations(30*time.Second, firstSplit)
}

func TestPlannerWaitsAfterDisturbance(t *testing.T) {
	editNode := func(edited ident.NodeID, edit func(*Report)) func(*fakeCluster) {
		return func(c *fakeCluster) {
			c.editReport = func(node ident.NodeID, report *Report) *Report {
				if node == edited && edit == nil {
					return nil
				} else if node == edited {
					edit(report)
				}
				return report
			}
		}
	}
	for name, disturbCluster := range map[string]func(*fakeCluster){
		"silent voter":        editNode(secondNode, nil),
		"silent remote voter": editNode(firstNode, func(r *Report) { r.SilentPeers = []ident.NodeID{remoteNode} }),
		"recovery or restore": editNode(secondNode, func(r *Report) { r.IsReady = false }),
	} {
		t.Run(name, func(t *testing.T) {
			c := newFakeCluster(t, map[ident.GroupID]float64{shardID: 0.9})
			disturbCluster(c)
			c.requireOperations(5 * time.Minute)
			if c.service.GetStatus().WaitReason == "" {
				t.Error("the paused planner has no WaitReason")
			}
			c.editReport = nil
			c.requireOperations(50 * time.Second)
			c.requireOperations(20*time.Second, firstSplit)
		})
	}
}

func TestPlannerWaitsForRepair(t *testing.T) {
	c := newFakeCluster(t, map[ident.GroupID]float64{shardID: 0.9})
	remoteShard := c.layout.FindGroup("b/shard-1").ID
	c.editDescriptor(remoteShard, func(d *topology.Descriptor) { d.Learners = []ident.NodeID{firstNode} })
	c.requireOperations(5 * time.Minute)
	c.editDescriptor(remoteShard, func(d *topology.Descriptor) { d.Learners = nil })
	c.requireOperations(45*time.Second, firstSplit)
}

func TestUnstartedNodeDoesNotPausePlanner(t *testing.T) {
	c := newFakeCluster(t, map[ident.GroupID]float64{shardID: 0.9})
	c.layout, _ = c.layout.ApplyChanges(topology.Change{Kind: topology.ChangeAddNode, Site: "a", Node: "a4"})
	c.editReport = func(node ident.NodeID, report *Report) *Report {
		if node == c.layout.FindNode("a4").ID {
			return nil
		}
		return report
	}
	c.requireOperations(75*time.Second, firstSplit)
}

func TestBurstCausesNoOperation(t *testing.T) {
	c := newFakeCluster(t, map[ident.GroupID]float64{})
	for range 5 {
		c.leaderCores[shardID] = 1
		c.requireOperations(10 * time.Second)
		c.leaderCores[shardID] = 0.1
		c.requireOperations(time.Minute)
	}
}

// A record that is only read can saturate a shard, and HottestShare does not show it.
func TestSplitWithoutYieldIsNotRepeated(t *testing.T) {
	c := newFakeCluster(t, map[ident.GroupID]float64{shardID: 0.9})
	c.requireOperations(50*time.Minute, firstSplit)
}

func TestRefusedOperationIsRepeatedLater(t *testing.T) {
	c := newFakeCluster(t, map[ident.GroupID]float64{shardID: 0.9})
	c.commitErr = txerror.New(txerror.Overloaded, "refused")
	if records := c.runFor(90 * time.Second); len(records) != 1 || !strings.HasPrefix(records[0].State, "not started") {
		t.Fatalf("the operations are %+v, expected one that has not started", records)
	}
	c.commitErr = nil
	c.requireOperations(45*time.Second, firstSplit)
}

// setLateNode makes lateNode late, and silentNode, unless it is 0, silent.
func (c *fakeCluster) setLateNode(lateNode, silentNode ident.NodeID) {
	c.editReport = func(node ident.NodeID, report *Report) *Report {
		if node == silentNode {
			return nil
		}
		if node == lateNode {
			report.IsLate, report.Lateness = true, 10*time.Millisecond
		}
		return report
	}
}

func (c *fakeCluster) requireShardPlacement(expected ident.NodeID) {
	c.t.Helper()
	if actual := c.layout.FindDescriptor(shardID).Placement[0]; actual != expected {
		c.t.Fatalf("the shard is placed on node %d at %s, expected %d; status: %+v", actual, c.now, expected, c.service.GetStatus())
	}
}

func TestRefusedOperationDoesNotBlockOthers(t *testing.T) {
	c := newFakeCluster(t, map[ident.GroupID]float64{shardID: 0.5})
	c.commitErr = txerror.New(txerror.Overloaded, "refused")
	c.setLateNode(firstNode, 0)
	if records := c.runFor(5 * time.Minute); len(records) == 0 || records[0].Kind != KindSplit {
		t.Fatalf("the operations are %+v, expected a split first", records)
	}
	c.requireShardPlacement(secondNode)
}

func TestOperatorMoveDelaysNextMove(t *testing.T) {
	for _, copyDuration := range []time.Duration{0, 10 * time.Minute} {
		t.Run(copyDuration.String(), func(t *testing.T) {
			c := newFakeCluster(t, map[ident.GroupID]float64{shardID: 0.1})
			c.setLateNode(secondNode, 0)
			c.runFor(20 * time.Minute)
			c.editDescriptor(shardID, func(d *topology.Descriptor) {
				d.Placement = slices.Concat([]ident.NodeID{secondNode}, d.Placement[1:])
			})
			c.runFor(copyDuration)
			c.editDescriptor(shardID, func(d *topology.Descriptor) { d.Voters = d.Placement })
			c.runFor(290 * time.Second)
			c.requireShardPlacement(secondNode)
			c.runFor(30 * time.Second)
			if c.layout.FindDescriptor(shardID).Placement[0] == secondNode {
				t.Error("the shard is still on the late node after minMoveInterval")
			}
		})
	}
}

func TestMoveToSilentTargetIsUndone(t *testing.T) {
	c := newFakeCluster(t, map[ident.GroupID]float64{shardID: 0.1})
	c.layout, _ = c.layout.ApplyChanges(topology.Change{Kind: topology.ChangeAddNode, Site: "a", Node: "a4"})
	target := c.layout.FindNode("a4").ID
	// The other nodes get additional load, so that the empty node is the least utilized target.
	setSilentNode := func(silentNode ident.NodeID) {
		c.setLateNode(firstNode, silentNode)
		editReport := c.editReport
		c.editReport = func(node ident.NodeID, report *Report) *Report {
			if node != target {
				report.BusyCores += 0.1
			}
			return editReport(node, report)
		}
	}
	c.defersMoves = true
	setSilentNode(0)
	c.requireOperations(5*time.Minute, "move a/shard-1 from a1 to a4: running")
	for range 2 {
		setSilentNode(0)
		c.runFor(10 * time.Second)
		setSilentNode(target)
		c.runFor(50 * time.Second)
		c.requireShardPlacement(target)
		if reason := c.service.GetStatus().WaitReason; reason != "node a4 does not answer" {
			t.Errorf("WaitReason is %q, expected the silent target", reason)
		}
	}
	c.runFor(20 * time.Second)
	c.requireShardPlacement(firstNode)
	if state := c.service.GetStatus().Records[0].State; state != "undone, because node a4 does not answer" {
		t.Errorf("the move's State is %q, expected that it is undone", state)
	}
	c.defersMoves = false
	c.runFor(11 * time.Minute)
	c.requireShardPlacement(secondNode)
}

func TestBusyCoordinatorGetsAnotherAndStays(t *testing.T) {
	c := newFakeCluster(t, map[ident.GroupID]float64{coordinatorID: 0.9})
	c.requireOperations(time.Hour, "add a coordinator on a2: finished")
}

func TestLatenessThatFollowsShardCausesFewMoves(t *testing.T) {
	c := newFakeCluster(t, map[ident.GroupID]float64{shardID: 0.1})
	c.editReport = func(node ident.NodeID, report *Report) *Report {
		if node == c.layout.GetGroup(shardID).Replicas[0] {
			report.IsLate, report.Lateness = true, 10*time.Millisecond
		}
		return report
	}
	c.requireOperations(110 * time.Second)
	c.runFor(2 * time.Hour)
	if moveCount := c.layout.FindDescriptor(shardID).Epoch; moveCount < 2 || moveCount > 5 {
		t.Errorf("the shard has moved %d times, expected 2 to 5", moveCount)
	}
	if leader := c.layout.GetGroup(coordinatorID).Replicas[0]; leader != firstNode {
		t.Errorf("the coordinator has moved to node %d", leader)
	}
}

func TestLoadOfDisplacedShardCountsAtItsSite(t *testing.T) {
	c := newFakeCluster(t, nil)
	c.editReport = func(node ident.NodeID, report *Report) *Report {
		if len(report.Replicas) > 0 && report.Replicas[0].Group == shardID {
			report.Replicas[0].Leader = remoteNode
			if node == remoteNode {
				report.Replicas[0].BusyCores = 0.9
			}
		}
		return report
	}
	c.requireOperations(75*time.Second, firstSplit)
}

func TestFirstAnsweringNodeOfLargerSitePlans(t *testing.T) {
	c := newFakeCluster(t, nil)
	listPlanners := func() (nodes []ident.NodeID) {
		for _, node := range c.layout.Nodes {
			if c.service.Advance(0, membership.Controller{Self: node.ID, Topology: c.layout}, c); c.service.GetStatus() != nil {
				nodes = append(nodes, node.ID)
			}
		}
		return nodes
	}
	if nodes := listPlanners(); !slices.Equal(nodes, []ident.NodeID{firstNode}) {
		t.Errorf("the planners are %v, expected only %d", nodes, firstNode)
	}
	c.editReport = func(node ident.NodeID, report *Report) *Report {
		return map[bool]*Report{true: report}[node != firstNode]
	}
	if nodes := listPlanners(); !slices.Equal(nodes, []ident.NodeID{firstNode, secondNode}) {
		t.Errorf("the planners are %v, expected %d beside the silent node", nodes, secondNode)
	}
}

func TestMeterDerivesRates(t *testing.T) {
	var meter Meter
	addReading := func(seconds int, counters ShardCounters) *Report {
		elapsed := time.Duration(seconds) * time.Second
		return meter.AddReading(Reading{Report: Report{CoreCount: 2, Replicas: []ReplicaReport{{Group: shardID}, {Group: coordinatorID}}},
			Elapsed: elapsed, IdleTime: elapsed / 2, RootBusyTime: elapsed / 4, Coordinators: []ident.GroupID{coordinatorID},
			Shards: map[ident.GroupID]ShardCounters{shardID: counters}})
	}
	if report := addReading(1, ShardCounters{Term: 1, CallCount: 100, BusyTime: time.Second}); report != nil {
		t.Errorf("the first reading gives %+v, expected nil", report)
	}
	expected := []ReplicaReport{{Group: shardID, CallRate: 25, BusyCores: 0.5}, {Group: coordinatorID, BusyCores: 0.25}}
	sameTerm, laterTerm := addReading(5, ShardCounters{1, 200, 3 * time.Second}), addReading(9, ShardCounters{2, 100, 2 * time.Second})
	for _, report := range []*Report{sameTerm, laterTerm} {
		if report.BusyCores != 1.5 || !slices.Equal(report.Replicas, expected) {
			t.Errorf("the report is %+v, expected 1.5 busy cores and %+v", report, expected)
		}
	}
}
