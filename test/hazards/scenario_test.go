package hazards

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/testmode"
)

// Each of the first five nodes is the home of one group. By default P and Q follow every group, and
// P is the first successor.
const (
	nodeA ident.NodeID = iota + 1
	nodeB
	nodeX
	nodeY
	nodeZ
	nodeP
	nodeQ
)

const (
	coordinatorA ident.GroupID = iota + 1
	coordinatorB
	shardX
	shardY
	shardZ
)

const (
	roundTrip = 2 * time.Millisecond
	// deliveryDelay lets a few messages and log entries complete, and no protocol timeout pass.
	deliveryDelay = 50 * time.Millisecond
	// stepTimeout bounds a step that needs no deadline to pass, and progressTimeout any other.
	stepTimeout     = 2 * time.Second
	progressTimeout = 10 * time.Second
	// scriptProcedure runs the element of scenario.bodies whose index is its argument.
	scriptProcedure = "script"
)

// The tests' timing is relative to the default deadline and cohort period.
var (
	deadline     = protocol.NewSettings().Deadline
	cohortPeriod = protocol.NewSettings().CohortPeriod
)

// scenario is a cluster that one test drives. Simulated time passes only inside its methods.
type scenario struct {
	t       *testing.T
	cluster *harness.Cluster
	bodies  []func(*activity.Activity) error
	actors  []*actor
	// cutLinks has one element for each Cut that has not been restored.
	cutLinks []*harness.Link
	// clockOrigin is the simulated time at which the fence clocks read 0. They start at the bootstrap.
	clockOrigin time.Duration
}

type option func(*harness.Config)

// withReplicas places group on nodes, of which the first is its home.
func withReplicas(group ident.GroupID, nodes ...ident.NodeID) option {
	return func(config *harness.Config) { config.Topology.GetGroup(group).SetInitial(nodes, 0) }
}

// withFixedPlacement is for a test whose interleaving needs a cut or held link that no detour bypasses.
func withFixedPlacement(config *harness.Config) { config.Settings.IsPlacementFixed = true }

func withLease(lease time.Duration) option {
	return func(config *harness.Config) { config.Settings.Lease = lease }
}

func getRoundTrip(int, int) time.Duration { return roundTrip }

// buildTopology adds spareNodes to the site of Q.
func buildTopology(t *testing.T, spareNodes ...string) *topology.Topology {
	var sites []topology.SiteSpec
	for _, name := range []string{"A", "B", "X", "Y", "Z", "P", "Q"} {
		sites = append(sites, topology.SiteSpec{Name: name, Nodes: []string{name}})
	}
	last := &sites[len(sites)-1]
	last.Nodes = append(last.Nodes, spareNodes...)
	layout, err := topology.Build(sites, getRoundTrip)
	if err != nil {
		t.Fatal(err)
	}
	// The groups are replaced, so that a fault of one node concerns one leader.
	layout.Groups = nil
	for index := range layout.Sites {
		site, id, role := &layout.Sites[index], ident.GroupID(index+1), topology.RoleShard
		site.Shards, site.Coordinators = nil, nil
		if id <= coordinatorB {
			site.Coordinators, role = []ident.GroupID{id}, topology.RoleCoordinator
		}
		if id <= shardZ {
			layout.Groups = append(layout.Groups, topology.Group{ID: id, Name: site.Name, Role: role, Site: index})
			layout.GetGroup(id).SetInitial([]ident.NodeID{site.Nodes[0], nodeP, nodeQ}, 0)
		}
	}
	return layout
}

// newScenario returns a cluster in which every group is led by its home node.
func newScenario(t *testing.T, options ...option) *scenario {
	t.Helper()
	t.Parallel()
	s := &scenario{t: t}
	config := harness.Config{
		Seed: 1, Topology: buildTopology(t), Settings: protocol.NewSettings(),
		Procedures:   map[string]activity.Procedure{scriptProcedure: s.runBody},
		GetRoundTrip: getRoundTrip,
		DiskLatency:  200 * time.Microsecond, TaskLatency: 50 * time.Microsecond,
	}
	config.Settings.IsPlacementFixed = !testmode.IsStrict()
	for _, apply := range options {
		apply(&config)
	}
	s.cluster = harness.New(config)
	t.Cleanup(s.closeCluster)
	for _, node := range s.cluster.GetNodes() {
		node.Start()
	}
	s.measureClockOrigin()
	s.waitUntilSettled()
	return s
}

// runAtTimerOffsets repeats check, whose interleaving depends on the phase of the nodes' periodic timers.
func runAtTimerOffsets(t *testing.T, check func(*scenario)) {
	for offset := time.Duration(0); offset < cohortPeriod; offset += 23 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			s := newScenario(t)
			s.runFor(offset)
			check(s)
		})
	}
}

func (s *scenario) closeCluster() {
	if s.t.Failed() {
		return
	}
	for _, node := range s.cluster.GetNodes() {
		node.Crash(false)
	}
	for _, a := range s.actors {
		a.unparkBody()
	}
	if err := s.cluster.Close(stepTimeout); err != nil {
		s.t.Error(err)
	}
}

func (s *scenario) runBody(a *activity.Activity, arguments []byte) ([]byte, error) {
	defer s.cluster.CatchPanic()
	return nil, s.bodies[binary.LittleEndian.Uint32(arguments)](a)
}

// registerBody returns the arguments with which scriptProcedure runs body.
func (s *scenario) registerBody(body func(*activity.Activity) error) []byte {
	s.bodies = append(s.bodies, body)
	return binary.LittleEndian.AppendUint32(nil, uint32(len(s.bodies)-1))
}

// requireSetup fails a test whose interleaving did not take place.
func (s *scenario) requireSetup(isMet bool, format string, arguments ...any) {
	s.t.Helper()
	if !isMet {
		s.t.Fatalf("setup: %s", fmt.Sprintf(format, arguments...))
	}
}

// runUntil reports whether isDone became true within timeout.
func (s *scenario) runUntil(timeout time.Duration, isDone func() bool) bool {
	s.t.Helper()
	isMet := s.cluster.PollUntil(timeout, time.Millisecond, isDone)
	if err := s.cluster.GetFailure(); err != nil {
		s.t.Fatal(err)
	}
	return isMet
}

func (s *scenario) runFor(duration time.Duration) {
	s.t.Helper()
	s.runUntil(duration, func() bool { return false })
}

func (s *scenario) waitUntilSettled() {
	s.t.Helper()
	isUnsettled := func(node *harness.Node) bool { return !node.GetEngine().GetStatus().IsSettled }
	isSettled := s.runUntil(progressTimeout, func() bool { return !slices.ContainsFunc(s.cluster.GetNodes(), isUnsettled) })
	s.requireSetup(isSettled, "a group is not led by its home node after %s", progressTimeout)
}

// measureClockOrigin runs until a node has settled. A node's reading is current only right after that node has run.
func (s *scenario) measureClockOrigin() {
	s.clockOrigin = progressTimeout
	s.runUntil(progressTimeout, func() (isSettled bool) {
		for _, node := range s.cluster.GetNodes() {
			if status := s.getStatus(node.GetID()); status.Instance.IsValid() {
				s.clockOrigin = min(s.clockOrigin, s.cluster.GetTime()-time.Duration(status.Now))
				isSettled = isSettled || status.IsSettled
			}
		}
		return isSettled
	})
}

func (s *scenario) getStatus(node ident.NodeID) engine.Status {
	return s.cluster.GetNode(node).GetEngine().GetStatus()
}

func (s *scenario) getNow(node ident.NodeID) clock.Timestamp { return s.getStatus(node).Now }

func (s *scenario) setClockRate(node ident.NodeID, rate float64) {
	s.cluster.GetNode(node).GetClock().SetRate(rate)
}

func (s *scenario) crashNode(node ident.NodeID) { s.cluster.GetNode(node).Crash(false) }

func (s *scenario) restartNode(node ident.NodeID) {
	s.crashNode(node)
	s.cluster.GetNode(node).Start()
}

// cutLink silently drops the frames in one direction, until restoreLinks.
func (s *scenario) cutLink(from, to ident.NodeID) {
	link := s.cluster.GetLink(from, to)
	link.Cut()
	s.cutLinks = append(s.cutLinks, link)
}

// partitionNode cuts both directions between node and each of peers.
func (s *scenario) partitionNode(node ident.NodeID, peers ...ident.NodeID) {
	for _, peer := range peers {
		s.cutLink(node, peer)
		s.cutLink(peer, node)
	}
}

func (s *scenario) restoreLinks() {
	for _, link := range s.cutLinks {
		link.Restore()
	}
	s.cutLinks = nil
}

// holdLinks delays the frames from each of senders to receiver, until the result is called. It
// delivers them in the order of senders, with no iteration of the receiver's loop in between.
func (s *scenario) holdLinks(receiver ident.NodeID, senders ...ident.NodeID) (releaseLinks func()) {
	for _, sender := range senders {
		s.cluster.GetLink(sender, receiver).Hold()
	}
	return func() {
		for _, sender := range senders {
			s.cluster.GetLink(sender, receiver).Release()
		}
	}
}

// interceptFrames takes the frames that send causes on one link out of the network. Later frames
// overtake them, and each call of the result delivers a copy.
func (s *scenario) interceptFrames(from, to ident.NodeID, send func()) (deliverFrames func()) {
	s.t.Helper()
	link := s.cluster.GetLink(from, to)
	link.Hold()
	send()
	s.runFor(deliveryDelay)
	return link.TakeHeld()
}
