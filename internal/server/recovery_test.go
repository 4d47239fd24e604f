package server

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// The plan has the highest number of groups and no token, so the node must read all of it and then refuse it.
func TestLargeRecoveryPlanFitsAdminRequest(t *testing.T) {
	plan, random := &recovery.Plan{}, rand.New(rand.NewPCG(1, 1))
	drawNode := func() ident.NodeID { return ident.NodeID(1 + random.IntN(3000)) }
	for id := range ident.GroupID(topology.MaxGroupCount) {
		voters, term := []ident.NodeID{drawNode(), drawNode(), drawNode()}, 1024+random.Uint64N(100)
		descriptor := topology.NewDescriptor(voters...)
		descriptor.MinLog = topology.LogPosition{Term: term - 1024, Index: random.Uint64N(1e9)}
		plan.Groups = append(plan.Groups, recovery.GroupPlan{ID: id + 1, Descriptor: descriptor, StartTerm: term, Kept: voters[:2], MayLoseCommits: true,
			Losses: gap.PlannedLosses{{MinTerm: term, Causes: gap.AcceptedLoss, From: clock.Timestamp(random.Int64N(1e16))}}})
	}
	server := startServer(t, newLayout(t, false), 0)
	err := server.broadcastRecoveryStep(t.Context(), []ident.NodeID{server.config.ID}, nil, recovery.Step{Plan: plan})[0].Err
	if err == nil || !strings.Contains(err.Error(), generation.ErrRefused.Error()) {
		t.Errorf("the error is %v, expected %v", err, generation.ErrRefused)
	}
}
