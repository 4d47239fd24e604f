package simulation_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/consensus/directory"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
	"github.com/galloway-freight/fencetx/txerror"
)

var (
	firstRecoverySeed = flag.Uint64("first-recovery-seed", 1, "the first seed of TestRecoveryKeepsOrReportsEveryOutcome")
	recoverySeedCount = flag.Uint64("recovery-seeds", 12, "the number of its seeds")
)

// settlingTime exceeds the timeout of a transaction, so that none commits while the counters are read.
const settlingTime = 12 * time.Second

// recoverySweep loses nodes of one group in the middle of an election, a move or a partition, and runs recover.
type recoverySweep struct {
	*rollbackSweep
	group ident.GroupID
	// lost has the nodes that stay down, and oldDisks those that have restarted on earlier disks.
	lost, oldDisks []ident.NodeID
	// committedIndex is an entry that group has committed, or 0.
	committedIndex uint64
	// losesSecondVoter lets the planned second voter of group fail during the command.
	losesSecondVoter bool
	// assumed has the nodes that any applied plan has named, and hasAcceptedLoss reports one that may lose commits.
	assumed         []ident.NodeID
	hasAcceptedLoss bool
}

func TestRecoveryKeepsOrReportsEveryOutcome(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes some seconds")
	}
	t.Parallel()
	for seed := *firstRecoverySeed; seed < *firstRecoverySeed+*recoverySeedCount; seed++ {
		disaster := disasters[seed%uint64(len(disasters))]
		t.Run(fmt.Sprint(disaster.name, "/", seed), func(t *testing.T) {
			t.Parallel()
			s := &recoverySweep{rollbackSweep: startRollbackSweep(t, seed)}
			disaster.inject(s)
			s.runRecovery()
			for _, id := range s.lost {
				s.GetNode(id).ReplaceDisk(memdisk.New())
				s.GetNode(id).Start()
			}
			s.runLoad(time.Second)
			s.RunFor(settlingTime)
			s.checkOutcomes()
			s.checkDescriptorRepair()
		})
	}
}

func (s *recoverySweep) findGateway() *harness.Node {
	return s.GetNodes()[slices.IndexFunc(s.GetNodes(), (*harness.Node).IsRunning)]
}

// runCommand loses the requests that follow the first stepCount plans. It returns the plan that the command has applied anywhere.
func (s *recoverySweep) runCommand(request recovery.Request, stepCount int) (applied *recovery.Plan, err error) {
	gateway := s.findGateway()
	_, err = recovery.Run(gateway.GetEngine().GetTopology(), request, func(nodes []ident.NodeID, step recovery.Step) (answers []recovery.Answer) {
		for _, node := range nodes {
			if step.Plan != nil {
				if stepCount--; stepCount < 0 {
					answers = append(answers, recovery.Answer{Err: context.Canceled})
					continue
				}
				applied = step.Plan
			}
			answers = append(answers, gateway.BroadcastWithFaults([]ident.NodeID{node}, step)...)
		}
		return answers
	})
	if applied != nil {
		s.assumed = append(s.assumed, applied.ListAssumedNodes()...)
		s.hasAcceptedLoss = s.hasAcceptedLoss || applied.MayLoseCommits()
		if planned := applied.GetNodeGroups(0)[s.group].Descriptor; planned.MinTerm == 0 && planned.MinLog.Index < s.committedIndex {
			s.t.Errorf("the plan has no loss and no assumption, and its source lacks entry %d: %+v", s.committedIndex, planned)
		}
		if applied.MayLoseCommits() && !request.AcceptsLoss {
			s.t.Errorf("--apply has applied a plan that may lose commits: %+v", applied)
		}
	}
	return applied, err
}

func (s *recoverySweep) hasFrozenNode() bool {
	return slices.ContainsFunc(s.GetNodes(), func(node *harness.Node) bool { return node.IsRunning() && node.GetPhase() == generation.PhaseFrozen })
}

// runOperator tries --apply before --accept-loss, and returns the applied plan or nil.
func (s *recoverySweep) runOperator(stepCount int) *recovery.Plan {
	// Its frozen nodes may allow only a plan that needs --accept-loss.
	applied, err := s.runCommand(recovery.Request{Lost: s.lost, AllowsApply: true}, stepCount)
	if applied == nil {
		applied, err = s.runCommand(s.findGateway().NewAcceptingRequest(s.lost), stepCount)
	}
	if err != nil && applied == nil {
		s.t.Fatalf("recover without the nodes %v: %v", s.lost, err)
	}
	return applied
}

func (s *recoverySweep) runRecovery() {
	const allSteps = 1 << 10
	s.RunFor(s.DrawDuration(time.Second))
	if s.random.IntN(2) == 0 {
		s.runOperator(1)
	}
	if s.losesSecondVoter {
		preview, err := s.findGateway().Recover(recovery.Request{Lost: s.lost})
		if err != nil {
			s.t.Fatal(err)
		}
		second := s.GetNode(preview.Plan.GetNodeGroups(0)[s.group].Descriptor.Voters[1])
		// The second voter applies the plan, and then answers no other node.
		second.StallStore(time.Hour)
		s.runOperator(allSteps)
		s.RunFor(time.Second)
		second.StallStore(0)
		s.loseNodes(second.GetID())
	}
	for attempt := 0; attempt == 0 || s.hasFrozenNode(); attempt++ {
		if s.runOperator(allSteps); attempt > 1 {
			s.t.Fatal("nodes stay frozen after three commands")
		}
	}
}

func (s *recoverySweep) loseNodes(nodes ...ident.NodeID) {
	for _, id := range nodes {
		s.GetNode(id).Crash(s.random.IntN(2) == 0)
	}
	s.lost = append(s.lost, nodes...)
}

// checkOutcomes requires that each transaction is installed as its client was told, unless a gap or a named disk excuses it.
func (s *recoverySweep) checkOutcomes() {
	counts, reports, names := s.countInstalledWrites(), s.waitForGapReports(), map[ident.TransactionID]string{}
	isDiskNamed := slices.ContainsFunc(s.oldDisks, func(id ident.NodeID) bool { return slices.Contains(s.assumed, id) })
	for _, write := range s.writes {
		count, expected := counts[write.name], -1
		if call := write.call; call.IsDone() && call.WaitForResponse().Err == nil {
			expected = len(write.sites)
		} else if call.IsDone() && call.WaitForResponse().Err.Code != txerror.OutcomeUnknown {
			expected = 0
		}
		isPartial, isChanged := count != 0 && count != len(write.sites), expected >= 0 && count != expected
		isReported := s.isInGap(write, reports)
		isExcused := isDiskNamed || isReported && s.hasAcceptedLoss
		if isPartial && !isReported || isChanged && !isExcused {
			s.t.Errorf("transaction %s at %d is installed at %d of the sites %v, expected %d; in a gap: %t, loss accepted: %t",
				write.id, s.timestamps[write.id], count, write.sites, expected, isReported, s.hasAcceptedLoss)
		}
		if earlier, exists := names[write.id]; exists && earlier != write.name {
			s.t.Errorf("%s and %s have the ID %s", earlier, write.name, write.id)
		}
		names[write.id] = write.name
	}
	for _, report := range reports {
		if len(report.Gaps) > 0 && !s.hasAcceptedLoss && len(s.oldDisks) == 0 {
			s.t.Errorf("false alarm: shard %d has the gaps %+v", report.Shard, report.Gaps)
		}
	}
}

// checkDescriptorRepair damages the stored descriptors of a third voter of the group. Its peers must repair them.
func (s *recoverySweep) checkDescriptorRepair() {
	plan, err := recovery.ReadPlan(s.GetNodes()[slices.IndexFunc(s.GetNodes(), s.isRemaining)].GetDisk().GetState())
	if err != nil {
		s.t.Fatal(err)
	}
	for _, group := range plan.Groups {
		node := s.GetNode(group.Descriptor.Voters[1])
		if slices.Contains(group.Kept, node.GetID()) || !node.HasStoredGroup(group.ID) {
			continue
		}
		s.RunFor(2 * time.Second)
		count := len(node.GetDisk().ListSetAside())
		node.Crash(true)
		node.GetDisk().DamageRange(storage.GetPointRange(directory.GetKey(group.ID)))
		node.Start()
		if s.RunFor(2 * time.Second); len(node.GetDisk().ListSetAside()) > count {
			s.t.Errorf("node %d has set its replica of group %d aside after the loss of the descriptor", node.GetID(), group.ID)
		}
		return
	}
}

func (s *recoverySweep) isRemaining(node *harness.Node) bool {
	return !slices.Contains(s.lost, node.GetID())
}
