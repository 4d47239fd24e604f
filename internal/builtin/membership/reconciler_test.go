package membership

import (
	"testing"
	"time"
)

func TestLiveReplicaGoesAfterTheNewOneVotes(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c")
	c.takeStep(newMoveGoal("a2"))
	c.lagging = "a2"
	c.requireSteps("a/shard-1", "a1 b1 c1 +a2", "the replica on a2 is catching up")
	c.lagging = "c1"
	c.requireSteps("a/shard-1", "the replica on c1 is catching up")
	c.lagging = ""
	c.requireSteps("a/shard-1", "handover", "a2 b1 c1 a1", "a2 b1 c1 +a1", "a2 b1 c1", "")
}

func TestMoveWhoseSourceIsLostFinishes(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c")
	c.takeStep(newMoveGoal("a2"))
	c.reconcileGroup(1)
	c.silences["a1"] = shortSilence
	c.requireSteps("a/shard-1", "a2 b1 c1 a1", "a2 b1 c1 +a1", "a2 b1 c1", "")
}

func TestMoveWhoseTargetIsLostIsUndoneUntilItReturns(t *testing.T) {
	for stepCount, expected := range map[int][]string{
		1: {"a1 b1 c1", "node a2 does not answer"},
		3: {"b1 c1 a1 +a2", "b1 c1 a1", "a1 b1 c1", "node a2 does not answer"},
	} {
		c := newFakeCluster(t, "a", "b", "c")
		c.takeStep(newMoveGoal("a2"))
		for range stepCount {
			c.reconcileGroup(1)
		}
		c.silences["a2"] = shortSilence
		c.requireSteps("a/shard-1", expected...)
		clear(c.silences)
		c.reachGoal(newMoveGoal("a2"))
	}
}

func TestLeaderStaysWhileItsTargetOnAnotherSiteIsSilent(t *testing.T) {
	c, goal := newFakeCluster(t, "a", "b", "c", "d"), newMoveGoal("d1")
	goal.Source = "a1"
	c.takeStep(goal)
	c.silences["d1"] = shortSilence
	c.requireSteps("a/shard-1", "node d1 does not answer")
}

func TestDeadVoterIsReplacedAfterTheDelayAndReturns(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c", "d", "e")
	c.silences["b1"] = longSilence - 1
	c.requireSteps("b/shard-1", "")
	c.silences["b1"] = longSilence
	c.requireSteps("b/shard-1", "b1 c1 a1 +d1", "c1 a1 d1 b1", "c1 a1 d1 +b1", "c1 a1 d1", "node b1 does not answer")
	clear(c.silences)
	c.requireSteps("b/shard-1", "c1 a1 d1 +b1", "b1 c1 a1 d1", "b1 c1 a1 +d1", "b1 c1 a1", "")
}

func TestSubstituteIsOnTheSameSiteIfOneAnswers(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c", "d")
	c.silences["a1"], c.silences["a2"] = longSilence, time.Second
	c.requireSteps("a/shard-1", "no node on a third site answers that could replace a1")
	c.silences["a2"] = shortSilence
	c.requireSteps("a/shard-1", "a1 b1 c1 +a3", "a3 b1 c1 a1", "a3 b1 c1 +a1", "a3 b1 c1", "node a1 does not answer")
}

func TestDeadVoterStaysWithoutAThirdSite(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c")
	c.silences["b1"] = time.Hour
	c.requireSteps("a/shard-1", "no node on a third site answers that could replace b1")
}

func TestLearnerWaitsForTheLimitOnCopies(t *testing.T) {
	c := newFakeCluster(t, "a", "b", "c")
	c.takeStep(newMoveGoal("a2"))
	r := c.newReconciler(1)
	r.MayAddLearner = false
	if step := r.PlanStep(); step.Next != nil || step.WaitReason != "node a1 is copying other groups" {
		t.Errorf("step = %+v, expected a wait for the other copies", step)
	}
}
