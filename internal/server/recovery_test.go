package server

import (
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery/fanout"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/diskspace"
)

// The plan has the highest number of groups and no token, so the node must read all of it and then refuse it.
func TestLargeRecoveryPlanFitsAdminRequest(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector needs half a minute for the plan's JSON")
	}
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
	_, err := server.newAdminClient(server.config.ID).RunRecoveryStep(t.Context(), &adminv1.RunRecoveryStepRequest{
		Target: &adminv1.Target{ClusterId: server.config.Cluster.ID, Node: server.config.Name}, Step: fanout.EncodeStep(recovery.Step{Plan: plan})})
	if err == nil || !strings.Contains(err.Error(), generation.ErrRefused.Error()) {
		t.Errorf("the error is %v, expected %v", err, generation.ErrRefused)
	}
}

func TestRecoveryReportShowsWaitingWrite(t *testing.T) {
	server := startServer(t, newLayout(t, false), 0)
	checkReport := func(expected bool) {
		report, err := server.runRecoveryStep(t.Context(), recovery.Step{})
		if err != nil || report.IsOutOfSpace != expected {
			t.Errorf("IsOutOfSpace = %t with the error %v, expected %t", report.IsOutOfSpace, err, expected)
		}
	}
	space := server.directory.Space
	checkNoError(t, space.RunWrite(server.config.DataDirectory, diskspace.PriorityData, func() error {
		if !space.IsWaiting() {
			return syscall.ENOSPC
		}
		checkReport(true)
		return nil
	}))
	checkReport(false)
}
