package continuous_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

const ownerName = "continuous-backup.json"

// checkListedPeriods requires that restore --list offers expectedCount periods, and that all their moments restore exactly.
func (j *job) checkListedPeriods(expectedCount int) {
	j.t.Helper()
	var listing struct {
		Periods []struct{ EarliestTime, LatestTime time.Time }
	}
	output := j.runCommand(0, "", "restore", "--list", "--json", j.getURL())
	if storagetest.RequireNoError(j.t, json.Unmarshal([]byte(output), &listing)); len(listing.Periods) != expectedCount {
		j.t.Fatalf("the listing is %s, expected %d periods", output, expectedCount)
	}
	for _, period := range listing.Periods {
		if refusals := j.load.CheckPeriod(j.destination, period.EarliestTime, period.LatestTime.Add(1), checkStep); len(refusals) > 0 {
			j.t.Errorf("the listing is %s, but these times are refused: %v", output, refusals)
		}
	}
}

func (j *job) stepAllClocks(step time.Duration) {
	for index := range j.GetNodeCount() {
		j.StepClock(index, step, 0)
	}
}

func TestSplitsDuringOutageLeaveNoGap(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{})
		restoreDestination := j.hideDestination()
		for range 2 {
			time.Sleep(2 * time.Second)
			j.runCommand(0, "serves", "topology", "split", "site-02/shard-1")
		}
		time.Sleep(3 * time.Second)
		restoreDestination()
		time.Sleep(3 * time.Second)
		j.checkWithoutGap(j.startedAt)
		j.checkListedPeriods(1)
	})
}

func TestFailedUploadOfBaseLeavesNoGap(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{})
		path := filepath.Join(j.directory, "bases")
		storagetest.RequireNoError(t, errors.Join(os.Rename(path, path+".hidden"), os.WriteFile(path, nil, 0o600)))
		j.runCommand(0, "serves", "topology", "split", "site-02/shard-1")
		j.waitForCommand("cannot store a base", "backup", "--status")
		time.Sleep(2 * time.Second)
		storagetest.RequireNoError(t, errors.Join(os.Remove(path), os.Rename(path+".hidden", path)))
		j.checkWithoutGap(j.startedAt)
	})
}

func TestFailoverDuringBaseLeavesNoGap(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{})
		restoreDestination := j.hideDestination()
		j.runCommand(0, "serves", "topology", "split", "site-02/shard-1")
		time.Sleep(2 * time.Second)
		j.RestartNode(1)
		j.WaitReady()
		restoreDestination()
		j.checkWithoutGap(j.startedAt)
		j.checkListedPeriods(1)
	})
}

// Two splits of one shard between two points leave no chain that their shards could continue.
func TestFailoverAfterLostChangesLeavesNoGap(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{}, "--interval", "5s")
		restoreDestination := j.hideDestination()
		for range 2 {
			j.runCommand(0, "serves", "topology", "split", "site-02/shard-1")
		}
		time.Sleep(6 * time.Second)
		j.RestartNode(1)
		j.WaitReady()
		restoreDestination()
		time.Sleep(6 * time.Second)
		refusals := j.load.CheckPeriod(j.destination, j.startedAt, j.waitUntilCurrent(), checkStep)
		knownbug.ExpectFailure(t, "interrupted-base-loses-points", errors.Join(refusals...))
		j.checkListedPeriods(2)
	})
}

// The second and third splits divide a source and a target that have no base yet. The test then removes all later bases.
func TestPointsAfterSplitsNeedNoNewBase(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startBusyJob(t, 15*time.Millisecond, fencetxtest.Options{})
		firstBases, restoreDestination := j.listBases(), j.hideDestination()
		for _, shard := range []string{"site-02/shard-1", "site-02/shard-1", "site-02/shard-2"} {
			time.Sleep(1700 * time.Millisecond)
			j.runCommand(0, "serves", "topology", "split", shard)
		}
		time.Sleep(2 * time.Second)
		endedAt := time.Now()
		j.load.Stop()
		restoreDestination()
		j.waitUntilCurrent()
		j.runCommand(0, "stopped", "backup", "--stop")
		for _, path := range j.listBases() {
			if !slices.Contains(firstBases, path) {
				storagetest.RequireNoError(t, os.Remove(path))
			}
		}
		if refusals := j.load.CheckPeriod(j.destination, j.startedAt, endedAt, checkStep); len(refusals) > 0 {
			t.Fatalf("%d times are refused: %v", len(refusals), refusals)
		}
		j.checkListedPeriods(1)
		j.checkRestore(endedAt)
	})
}

func TestListingOmitsMomentsWithoutBase(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{})
		j.runCommand(0, "serves", "topology", "split", "site-02/shard-1")
		j.waitUntilCurrent()
		storagetest.RequireNoError(t, os.Remove(j.listBases()[len(j.GetSites())]))
		time.Sleep(2 * time.Second)
		j.runCommand(0, "serves", "topology", "split", "site-02/shard-1")
		j.waitUntilCurrent()
		j.runCommand(0, "stopped", "backup", "--stop")
		time.Sleep(2 * time.Second)
		j.runCommand(0, "restorable up to", "backup", "--continuous", j.getURL())
		j.checkListedPeriods(3)
	})
}

// An S3 server accepts further segments after the deletion, as this directory does.
func TestEmptiedDestinationIsFilledAgain(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{}, "--retain", "20s")
		for _, path := range append(append(j.listBases(), j.listSegments()...), filepath.Join(j.directory, ownerName)) {
			storagetest.RequireNoError(t, os.Remove(path))
		}
		time.Sleep(8 * time.Second)
		j.checkWithoutGap(time.Now().Add(-time.Second))
		j.checkListedPeriods(1)
	})
}

func TestEmptiedDirectoryIsNotRestorable(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{}, "--retain", "20s")
		storagetest.RequireNoError(t, os.RemoveAll(j.directory))
		time.Sleep(6 * time.Second)
		j.runCommand(0, "no point is known", "backup", "--status")
		j.runCommand(0, "restorable up to", "backup", "--continuous", j.getURL())
		j.runCommand(0, "checked point", "restore", "--check", j.getURL())
	})
}

func TestExpiredOwnerFileIsReplaced(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{}, "--retain", "20s")
		path := filepath.Join(j.directory, ownerName)
		storagetest.RequireNoError(t, os.Remove(path))
		j.RestartNode(0)
		j.WaitReady()
		time.Sleep(8 * time.Second)
		j.checkWithoutGap(j.startedAt)
		j.runCommand(0, "stopped", "backup", "--stop")
		storagetest.RequireNoError(t, os.Remove(path))
		startCluster(t, fencetxtest.Options{}).runCommand(cli.ExitUsage, "another cluster", "backup", "--continuous", j.getURL())
		j.runCommand(0, "restorable up to", "backup", "--continuous", j.getURL())
	})
}

func TestWrongClockInBareMajorityMislabelsNoPoint(t *testing.T) {
	for name, step := range map[string]time.Duration{"ahead": 24 * time.Hour, "behind": -24 * time.Hour} {
		virtualtest.RunSubtest(t, name, func(t *testing.T) {
			j := startJob(t, fencetxtest.Options{})
			j.StepClock(1, step, 0)
			j.StopNode(2)
			time.Sleep(12 * time.Second)
			j.runCommand(0, "clocks", "backup", "--status")
			j.RestartNode(2)
			j.StepClock(1, -step, 0)
			j.WaitReady()
			resumedAt := j.waitUntilCurrent().Add(2 * time.Second)
			time.Sleep(4 * time.Second)
			j.checkWithoutGap(resumedAt)
			j.checkListedPeriods(2)
		})
	}
}

func TestCorrectedClocksOfAllSitesLoseNoOtherMoment(t *testing.T) {
	for name, step := range map[string]time.Duration{"ahead": 24 * time.Hour, "behind": -24 * time.Hour} {
		virtualtest.RunSubtest(t, name, func(t *testing.T) {
			j := startJob(t, fencetxtest.Options{}, "--retain", "20s")
			time.Sleep(time.Second)
			steppedAt := j.waitUntilCurrent()
			j.stepAllClocks(step)
			time.Sleep(6 * time.Second)
			j.stepAllClocks(-step)
			time.Sleep(3 * time.Second)
			correctedAt := time.Now()
			time.Sleep(3 * time.Second)
			j.checkWithoutGap(correctedAt)
			if refusals := j.load.CheckPeriod(j.destination, j.startedAt, steppedAt, checkStep); len(refusals) > 0 {
				t.Errorf("times before the step are refused: %v", refusals)
			}
			if step > 0 {
				j.runCommand(cli.ExitUsage, "clocks", "restore", "--check", j.getURL(), "--at", steppedAt.Add(step+4*time.Second+1).Format(time.RFC3339Nano))
			}
		})
	}
}
