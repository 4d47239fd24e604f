package placement

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const planInterval = 50 * time.Millisecond

// testReports is the Monitor of every node. It is indexed by node ID.
type testReports [4]health.Report

func (r *testReports) FindReport(node ident.NodeID) *health.Report { return &r[node] }
func (r *testReports) IsResponsive(node ident.NodeID) bool {
	return r[node].SlowCause == health.CauseNone
}
func (r *testReports) IsDelayed() bool              { return true }
func (r *testReports) ExtendHoldTime(time.Duration) {}

// testShard runs the planners of the replicas 1, 2 and 3 of one shard. Like package consensus, it returns the
// shard to node 1 unless that is slow or the leader holds the shard.
type testShard struct {
	t         *testing.T
	reports   testReports
	planners  [4]*Planner
	layout    *topology.Topology
	group     *topology.Group
	now       time.Duration
	leader    ident.NodeID
	moveCount int
}

func newTestShard(t *testing.T, roundTrip time.Duration) *testShard {
	var sites []topology.SiteSpec
	for _, name := range []string{"a", "b", "c"} {
		sites = append(sites, topology.SiteSpec{Name: name, Nodes: []string{name}, ShardCount: 1, CoordinatorCount: 1})
	}
	layout, err := topology.Build(sites, func(from, to int) time.Duration {
		if from == to {
			return 0
		}
		return roundTrip
	})
	if err != nil {
		t.Fatal(err)
	}
	s := &testShard{t: t, layout: layout, group: &topology.Group{ID: 1, Replicas: []ident.NodeID{1, 2, 3}}, leader: 1}
	for _, node := range s.group.Replicas {
		s.planners[node] = NewPlanner(node, &s.reports)
	}
	return s
}

func (s *testShard) setLateness(milliseconds ...float64) {
	for index, value := range milliseconds {
		s.reports[index+1].Lateness = time.Duration(value * float64(time.Millisecond))
	}
}

func (s *testShard) runFor(duration time.Duration) {
	for range duration / planInterval {
		s.now += planInterval
		for _, node := range s.group.Replicas {
			if node != s.leader {
				s.planners[node].PlanMoves(s.now, s.layout, nil)
			}
		}
		planner := s.planners[s.leader]
		if moves := planner.PlanMoves(s.now, s.layout, []*topology.Group{s.group}); len(moves) > 0 {
			s.leader, s.moveCount = moves[0].Successor, s.moveCount+1
		} else if s.leader != 1 && s.reports[1].SlowCause == health.CauseNone && !planner.IsHeld(s.group.ID) {
			s.leader, s.moveCount = 1, s.moveCount+1
		}
	}
}

func (s *testShard) requireLeader(duration time.Duration, leader ident.NodeID, moveCount int) {
	s.t.Helper()
	if s.runFor(duration); s.leader != leader || s.moveCount != moveCount {
		s.t.Fatalf("at %s, node %d leads after %d moves; expected node %d after %d", s.now, s.leader, s.moveCount, leader, moveCount)
	}
}

func TestShardMovesToBestReplicaAndReturns(t *testing.T) {
	s := newTestShard(t, 10*time.Millisecond)
	s.setLateness(15, 5, 3)
	s.requireLeader(time.Minute, 3, 1)
	// Node 1 is still later than node 3, but would not have lost the shard with this value.
	s.setLateness(6)
	s.requireLeader(time.Minute, 3, 1)
	s.setLateness(3)
	s.requireLeader(minTenure-time.Second, 3, 1)
	s.requireLeader(time.Minute, 1, 2)
}

func TestSharedLatenessRaisesTheMarginOfMoves(t *testing.T) {
	s := newTestShard(t, 10*time.Millisecond)
	for node := range s.reports {
		s.reports[node].SharedLateness = 16 * time.Millisecond
	}
	s.setLateness(12, 5, 2)
	s.requireLeader(time.Minute, 1, 0)
	s.setLateness(20)
	s.requireLeader(time.Minute, 3, 1)
}

func TestSaturatedLeaderReturnsShard(t *testing.T) {
	s := newTestShard(t, 10*time.Millisecond)
	s.setLateness(15, 15, 3)
	s.requireLeader(time.Minute, 3, 1)
	s.reports[3].ShardUtilization = 0.9
	s.requireLeader(time.Minute, 1, 2)
}

func TestBriefLatenessMovesNoShard(t *testing.T) {
	s := newTestShard(t, 10*time.Millisecond)
	for range 10 {
		s.setLateness(3, 3, 3)
		s.runFor(10 * time.Second)
		s.setLateness(15)
		s.requireLeader(confirmationTime/2, 1, 0)
	}
}

func TestNoisyLatenessMovesNoShard(t *testing.T) {
	s, random := newTestShard(t, 10*time.Millisecond), rand.New(rand.NewPCG(1, 2))
	for range 200 {
		s.setLateness(7+5*random.Float64(), 7+5*random.Float64(), 7+5*random.Float64())
		s.requireLeader(3*time.Second, 1, 0)
	}
}

func TestLatenessThatFollowsTheShardCausesFewMoves(t *testing.T) {
	s := newTestShard(t, 10*time.Millisecond)
	for s.now < 20*time.Minute {
		s.setLateness(2, 2, 2)
		s.reports[s.leader].Lateness = 15 * time.Millisecond
		s.runFor(planInterval)
	}
	// A constant tenure would cause 150.
	if s.moveCount > 20 {
		t.Errorf("the shard moved %d times in 20 minutes, expected at most 20", s.moveCount)
	}
}

func TestFaultsDoNotLengthenTheTenure(t *testing.T) {
	s := newTestShard(t, 10*time.Millisecond)
	for faultIndex := range 3 {
		s.reports[1].SlowCause = health.CauseProcessor
		s.requireLeader(time.Second, 2, 2*faultIndex+1)
		s.reports[1].SlowCause = health.CauseNone
		s.requireLeader(time.Second, 1, 2*faultIndex+2)
	}
	s.setLateness(15, 3, 3)
	s.requireLeader(minTenure, 2, 7)
}

func TestUnsuitableFollowerGetsNoShard(t *testing.T) {
	for name, report := range map[string]health.Report{
		"unknown lateness": {},
		"slow":             {Lateness: time.Millisecond, SlowCause: health.CauseDisk},
		"busy shards":      {Lateness: time.Millisecond, ShardLoad: 0.75},
		"busy processors":  {Lateness: time.Millisecond, ProcessorUtilization: 0.75},
		"busy roots":       {Lateness: time.Millisecond, OffloadRatio: 0.8},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 10*time.Millisecond)
			s.setLateness(15, 4)
			s.reports[3] = report
			s.requireLeader(time.Minute, 2, 1)
		})
	}
}

func TestFollowerWithIdleThreadGetsShard(t *testing.T) {
	for threadCount, expectedLeader := range map[int]ident.NodeID{1: 1, 3: 3} {
		s := newTestShard(t, 10*time.Millisecond)
		for _, node := range s.group.Replicas {
			s.reports[node] = newReport(health.CauseNone, 0.45, 1000)
			s.reports[node].ShardThreadCount = threadCount
		}
		s.setLateness(15, 15, 3)
		s.reports[3].OffloadRatio = maxOffloadRatio
		if s.runFor(time.Minute); s.leader != expectedLeader {
			t.Errorf("with %d threads node %d leads, expected node %d", threadCount, s.leader, expectedLeader)
		}
	}
}

func TestDistantFollowerGetsNoShard(t *testing.T) {
	s := newTestShard(t, 150*time.Millisecond)
	s.setLateness(15, 3, 3)
	s.requireLeader(time.Minute, 1, 0)
}

func newReport(cause health.Cause, utilization, rate float64) health.Report {
	return health.Report{SlowCause: cause, ShardUtilization: utilization, ShardLoad: utilization, ShardCallRate: rate}
}

func TestSlowNodeCountsTheSuccessorsLoad(t *testing.T) {
	idle, loaded := newReport(health.CauseNone, 0.25, 1000), newReport(health.CauseNone, 0.35, 1000)
	late := idle
	late.IsLate = true
	for _, test := range []struct {
		name               string
		own, second, third health.Report
		expected           ident.NodeID
	}{
		{"starved machine", newReport(health.CauseOverload, 1, 1000), loaded, idle, 3},
		{"no follower has capacity", newReport(health.CauseOverload, 1, 1000), loaded, loaded, 1},
		{"shard that would saturate any machine", newReport(health.CauseOverload, 1, 4000), idle, idle, 1},
		{"overload of the other executor", newReport(health.CauseOverload, 0.3, 1000), idle, idle, 1},
		{"fault", newReport(health.CauseDisk, 0.5, 1000), loaded, loaded, 2},
		{"slow follower", newReport(health.CauseDisk, 0.5, 1000), newReport(health.CauseNetwork, 0, 0), loaded, 3},
		{"late follower", newReport(health.CauseDisk, 0.5, 1000), late, loaded, 3},
		{"healthy node", newReport(health.CauseNone, 1, 1000), idle, idle, 1},
	} {
		s := newTestShard(t, 10*time.Millisecond)
		s.reports = testReports{1: test.own, 2: test.second, 3: test.third}
		if s.runFor(planInterval); s.leader != test.expected {
			t.Errorf("%s: leader = %d; expected %d", test.name, s.leader, test.expected)
		}
	}
}

func TestShardThatOverloadsItsSuccessorReturnsAndStays(t *testing.T) {
	s := newTestShard(t, 10*time.Millisecond)
	overloaded, idle := newReport(health.CauseOverload, 1, 1000), newReport(health.CauseNone, 0.2, 1000)
	s.reports = testReports{1: overloaded, 2: idle, 3: idle}
	s.requireLeader(planInterval, 2, 1)
	s.reports[2] = overloaded
	s.requireLeader(planInterval, 1, 2)
	s.requireLeader(time.Minute, 1, 2)
}

func TestBacklogMovesShard(t *testing.T) {
	s := newTestShard(t, 10*time.Millisecond)
	s.reports = testReports{1: {SlowCause: health.CauseDisk}, 2: newReport(health.CauseOverload, 1, 1000),
		3: newReport(health.CauseNone, 0.2, 1000)}
	s.leader = 2
	s.requireLeader(backlogTime-time.Second, 2, 0)
	s.requireLeader(2*time.Second, 3, 1)
}

func TestLateNodeMovesOnlyShardsThatItsFollowerCanServe(t *testing.T) {
	const shardCount, utilization = 8, 0.6
	s := newTestShard(t, 10*time.Millisecond)
	s.setLateness(15, 3, 3)
	for _, node := range s.group.Replicas {
		s.reports[node].ShardLoad, s.reports[node].ShardCallRate = utilization, 10_000
	}
	var shards []*topology.Group
	for id := range ident.GroupID(shardCount) {
		shards = append(shards, &topology.Group{ID: id + 1, Replicas: s.group.Replicas})
	}
	var moves []Move
	for ; len(moves) == 0; s.now += planInterval {
		if s.now > time.Minute {
			t.Fatal("the late node has moved no shard")
		}
		moves = s.planners[1].PlanMoves(s.now, s.layout, shards)
	}
	for _, move := range moves {
		target := &s.reports[move.Successor]
		if target.ShardLoad += utilization / shardCount; target.ShardLoad > maxUtilization {
			t.Errorf("%d moves raise the utilization of node %d to %.2f, above %.2f", len(moves), move.Successor, target.ShardLoad, maxUtilization)
		}
	}
}
