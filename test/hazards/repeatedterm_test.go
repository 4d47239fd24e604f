package hazards

import (
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// P leads coordinator A for a moment, and begins a transaction before its leadership has a mark. P and Q then roll back.
func TestLostTermRepeatsTransactionID(t *testing.T) {
	s := newScenario(t, withFixedPlacement,
		withReplicas(shardX, nodeX, nodeY, nodeZ), withReplicas(shardY, nodeY, nodeX, nodeZ), withReplicas(shardZ, nodeZ, nodeX, nodeY),
		withReplicas(coordinatorB, nodeB, nodeX, nodeY),
		func(config *harness.Config) {
			config.Topology.Sites[nodeP-1].Coordinators = []ident.GroupID{coordinatorA}
		})
	s.runFor(stepTimeout)
	rollBack := s.cloneDisks(nodeP, nodeQ)
	s.partitionNode(nodeA, nodeB, nodeX, nodeY, nodeZ, nodeP, nodeQ)
	isLeading := func(status consensus.GroupStatus) bool {
		return status.Group == coordinatorA && status.Role == consensus.RoleLeader
	}
	var firstIndex uint64
	hasAppliedFirstEntry := func(status consensus.GroupStatus) bool {
		if isLeading(status) && firstIndex == 0 {
			firstIndex = status.LastIndex
		}
		return isLeading(status) && status.AppliedIndex >= firstIndex && status.LastIndex > firstIndex
	}
	s.requireSetup(s.cluster.RunUntil(progressTimeout, func() bool { return slices.ContainsFunc(s.getStatus(nodeP).Groups, hasAppliedFirstEntry) }), "P does not lead")
	s.partitionNode(nodeP, nodeQ)
	writeAll := func(records ...record) func(*activity.Activity) error {
		return func(a *activity.Activity) error {
			for _, r := range records {
				if _, err := a.Access(a.GetContext(), r.shard, r.newPut(1)); err != nil {
					return err
				}
			}
			return nil
		}
	}
	s.submitBody(nodeP, protocol.Request{Kind: protocol.RequestRun}, writeAll(x, y))
	s.runFor(deliveryDelay)
	rollBack()
	s.restoreLinks()
	s.runUntil(progressTimeout, func() bool {
		return slices.ContainsFunc(s.getStatus(nodeA).Groups, func(g consensus.GroupStatus) bool { return isLeading(g) && g.Term > 1 })
	})
	s.runFor(deliveryDelay)
	s.waitForResponse(s.submitBody(nodeA, protocol.Request{Kind: protocol.RequestRun}, writeAll(x2, z)))
	s.runFor(progressTimeout)
	if s.hasLoss(nodeA, coordinatorA) {
		return
	}
	s.requireCommittedValue(0, x, y)
}
