package continuous_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/builtin/continuous"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestFailoversLeaveNoGap(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{})
		// The first node is the collector.
		for index := range j.GetNodeCount() {
			j.StopNode(index)
			time.Sleep(3 * time.Second)
			j.RestartNode(index)
			j.WaitReady()
			j.waitUntilCurrent()
		}
		j.DrainNode(0)
		j.commandIndex = 1
		time.Sleep(2 * time.Second)
		j.checkWithoutGap(j.startedAt)
		if bases := j.listBases(); len(bases) != len(j.GetSites()) {
			t.Errorf("the bases are %q, expected only the first of each shard", bases)
		}
		j.checkRestore(j.startedAt.Add(5 * time.Second))
	})
}

func TestIsolatedCollectorForksNoChain(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{})
		// The first collector keeps segments in its queue, whose numbers its successor uses too.
		restoreDestination := j.hideDestination()
		time.Sleep(2 * time.Second)
		j.IsolateNode(0)
		restoreDestination()
		time.Sleep(4 * time.Second)
		j.HealLinks()
		j.WaitReady()
		j.checkWithoutGap(j.startedAt)
	})
}

func TestSplitLeavesNoGap(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{})
		for _, shard := range []string{"site-02/shard-1", "site-01/shard-1"} {
			j.runCommand(0, "serves", "topology", "split", shard)
			time.Sleep(2 * time.Second)
		}
		j.checkWithoutGap(j.startedAt)
		j.checkRestore(j.waitUntilCurrent())
	})
}

func TestReplicaWithoutChangeLogStoresBase(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{})
		// The next collector takes no point until the change log of site-02 has dropped the writes after the last one.
		restoreDestination := j.hideDestination()
		j.RestartNode(0)
		j.WaitReady()
		key, value := fencetx.Key{Site: "site-02", Name: "large"}, make([]byte, 512<<10)
		for range 70 {
			storagetest.RequireNoError(t, j.GetClient(1).RunTransaction(t.Context(), func(ctx context.Context, tx *fencetx.Tx) error { return tx.Put(ctx, key, value) }))
		}
		storagetest.RequireNoError(t, j.GetClient(1).RunTransaction(t.Context(), func(ctx context.Context, tx *fencetx.Tx) error { return tx.Delete(ctx, key) }))
		restoreDestination()
		time.Sleep(3 * time.Second)
		j.checkWithoutGap(j.waitUntilCurrent().Add(-time.Second))
		if bases := j.listBases(); len(bases) != len(j.GetSites())+1 {
			t.Errorf("the bases are %q, expected a second one of site-02 alone", bases)
		}
	})
}

func TestUnreachableDestinationStopsNoTransaction(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{})
		restoreDestination := j.hideDestination()
		time.Sleep(12 * time.Second)
		if count := j.load.CountAcknowledged(time.Now().Add(-2 * time.Second)); count < 10 {
			t.Errorf("%d transfers were acknowledged at the end of the outage, expected at least 10", count)
		}
		if status := j.getStatus(); status.Age.AsDuration() < 12*time.Second || !strings.Contains(status.Error, "store a segment") {
			t.Errorf("the status is %v, expected the age and the cause of the outage", status)
		}
		j.runCommand(0, "cannot store a segment", "status")
		if metrics := readMetrics(t, j.GetURL(0)); !regexp.MustCompile(`\nfencetx_backup_age_seconds 1[2-9]`).MatchString(metrics) {
			t.Errorf("the metrics lack the age of the backup:\n%s", metrics)
		}
		if _, err := os.Stat(j.directory); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("the collector has created the absent destination, or the error is %v", err)
		}
		restoreDestination()
		j.checkWithoutGap(j.startedAt)
	})
}

func readMetrics(t *testing.T, url string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/metrics", nil)
	storagetest.RequireNoError(t, err)
	response, err := (&http.Client{Transport: virtualtest.NewTransport(t)}).Do(request)
	storagetest.RequireNoError(t, err)
	body, err := io.ReadAll(response.Body)
	storagetest.RequireNoError(t, errors.Join(err, response.Body.Close()))
	return string(body)
}

func TestWrongClockMislabelsNoPoint(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{}, "--retain", "1h")
		j.StepClock(0, 48*time.Hour, 0)
		time.Sleep(4 * time.Second)
		j.checkWithoutGap(j.startedAt)
	})
}

func TestForcedRecoveryIsRefusedUntilGapsAreDiscarded(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{SiteCount: 5})
		time.Sleep(2 * time.Second)
		lostAt := j.waitUntilCurrent()
		j.load.Stop()
		// These nodes have all replicas of the groups of site-02.
		for index := range 3 {
			j.WipeNode(index)
		}
		for index := range 3 {
			j.RestartNode(index)
		}
		j.commandIndex = 4
		const emptyGroups = "site-02/shard-1,site-02/coordinator-1"
		j.waitForCommand("--accept-empty "+emptyGroups, "status")
		j.runCommand(0, "", "recover", "--accept-loss", "--accept-empty", emptyGroups)
		// The export succeeds once every shard has finished its search for gaps.
		j.waitForCommand("", "export-gaps", filepath.Join(t.TempDir(), "gaps.jsonl"))
		time.Sleep(4 * time.Second)
		j.runCommand(0, "until its gaps are discarded", "backup", "--status")
		recoveredAt := time.Now()
		j.waitForCommand("", "discard", "--gaps", "--accept-loss")
		resumedAt := j.waitUntilCurrent().Add(2 * time.Second)
		time.Sleep(4 * time.Second)

		if refusals := j.load.CheckPeriod(j.destination, j.startedAt, lostAt, checkStep); len(refusals) > 0 {
			t.Errorf("times before the loss are refused: %v", refusals)
		}
		j.runCommand(cli.ExitUsage, "a forced recovery has interrupted", "restore", "--check", j.getURL(), "--at", recoveredAt.Format(time.RFC3339Nano))
		// The new generation's points have its state alone, without the records that it has lost.
		expected := regexp.MustCompile(`\d+ records`).FindString(j.runCommand(0, "", "backup", filepath.Join(t.TempDir(), "full.backup")))
		j.runCommand(0, " "+expected, "restore", "--check", j.getURL(), "--at", resumedAt.Format(time.RFC3339Nano))
	})
}

func TestRetentionKeepsItsPeriod(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		const retention = 4 * time.Second
		j := startJob(t, fencetxtest.Options{}, "--retain", retention.String(), "--interval", "500ms")
		time.Sleep(4 * retention)
		j.runCommand(0, "stopped", "backup", "--stop")
		latest, err := j.destination.SelectLatest(t.Context())
		storagetest.RequireNoError(t, err)
		if refusals := j.load.CheckPeriod(j.destination, latest.Time.Add(-retention), latest.Time, checkStep); len(refusals) > 0 {
			t.Errorf("times within the retained period are refused: %v", refusals)
		}
		j.runCommand(cli.ExitUsage, "precedes the first", "restore", "--check", j.getURL(), "--at", j.startedAt.Add(time.Second).Format(time.RFC3339Nano))
		if bases := j.listBases(); len(bases) > 3*len(j.GetSites()) {
			t.Errorf("the bases are %q, expected those of at most three rounds", bases)
		}
	})
}

func TestRemovedBaseIsReplaced(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{}, "--retain", "20s")
		storagetest.RequireNoError(t, os.Remove(j.listBases()[0]))
		j.runCommand(cli.ExitUsage, "is incomplete", "restore", "--check", j.getURL())
		time.Sleep(8 * time.Second)
		j.checkWithoutGap(time.Now().Add(-time.Second))
	})
}

func TestRemovedSegmentIsFollowedByBases(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{}, "--retain", "20s")
		storagetest.RequireNoError(t, os.Remove(j.listSegments()[1]))
		j.waitUntilCurrent()
		j.runCommand(cli.ExitUsage, "is missing", "restore", "--check", j.getURL())
		time.Sleep(12 * time.Second)
		j.checkWithoutGap(time.Now().Add(-time.Second))
		if bases := j.listBases(); len(bases) != 2*len(j.GetSites()) {
			t.Errorf("the bases are %q, expected two of each shard", bases)
		}
	})
}

// Old disks are a clone as far as the destination can tell.
func TestCloneExtendsNoChainOfAnotherJob(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{})
		j.load.Stop()
		rollBack := j.copyDisks()
		j.runCommand(0, "stopped", "backup", "--stop")
		j.runCommand(0, "restorable up to", "backup", "--continuous", j.getURL())
		j.runCommand(0, "stopped", "backup", "--stop")
		time.Sleep(time.Second)
		expectedCount := len(j.listSegments())
		rollBack()
		time.Sleep(4 * time.Second)
		j.runCommand(0, "has started from old disks", "backup", "--status")
		j.runCommand(0, "stopped", "backup", "--stop")
		j.runCommand(cli.ExitUsage, "has started from old disks", "backup", "--continuous", j.getURL(), "--retain", "1s")
		if count := len(j.listSegments()); count != expectedCount {
			t.Errorf("the destination has %d segments, expected %d", count, expectedCount)
		}
		j.runCommand(0, "restorable up to", "backup", "--continuous", "file://"+t.TempDir())
		j.runCommand(0, "stopped", "backup", "--stop")
	})
}

func TestOmittedFlagKeepsRetention(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{}, "--retain", "8760h")
		j.load.Stop()
		j.runCommand(0, "retained for 8760h", "backup", "--continuous", j.getURL(), "--interval", "500ms")
		j.runCommand(0, "retained for 9000h", "backup", "--continuous", j.getURL(), "--retain", "9000h")
		if interval := j.getStatus().Job.Interval.AsDuration(); interval != 500*time.Millisecond {
			t.Errorf("the interval is %v, expected 500ms", interval)
		}
		// A job in another destination leaves the first one to the cluster.
		j.runCommand(0, "stopped", "backup", "--stop")
		j.runCommand(0, "retained for 720h", "backup", "--continuous", "file://"+t.TempDir())
		j.runCommand(0, "stopped", "backup", "--stop")
		j.runCommand(0, "retained for 9000h", "backup", "--continuous", j.getURL())
	})
}

func TestLatestPointCanBeSelectedAgain(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{})
		output := startCluster(t, fencetxtest.Options{}).runCommand(0, "to repeat an interrupted restore", "restore", j.getURL())
		j.waitUntilCurrent()
		at := regexp.MustCompile(`--at (\S+)`).FindStringSubmatch(output)[1]
		j.runCommand(0, regexp.MustCompile(`point \w+ with`).FindString(output), "restore", "--check", j.getURL(), "--at", at)
	})
}

func TestStopStoresLastCommitsAndRestartContinues(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j := startJob(t, fencetxtest.Options{}, "--interval", "5s")
		stoppedAt := time.Now()
		j.runCommand(0, "stopped", "backup", "--stop")
		j.runCommand(cli.ExitFailure, "no continuous backup", "backup", "--status")
		latest, err := j.destination.SelectLatest(t.Context())
		if err != nil || latest.Time.Before(stoppedAt) {
			t.Fatalf("the latest point is %+v with error %v, expected one after %s", latest, err, stoppedAt)
		}
		time.Sleep(2 * time.Second)
		pausedAt := time.Now()
		j.runCommand(0, "restorable up to", "backup", "--continuous", j.getURL())
		restartedAt := time.Now()
		j.runCommand(0, "retained for 1h", "backup", "--continuous", j.getURL(), "--retain", "1h")
		time.Sleep(2 * time.Second)
		j.checkWithoutGap(restartedAt)
		j.runCommand(cli.ExitUsage, "the backup was stopped", "restore", "--check", j.getURL(), "--at", pausedAt.Format(time.RFC3339Nano))
		j.runCommand(0, "from "+j.startedAt.UTC().Format("2006"), "restore", "--list", j.getURL())
	})
}

func TestEncryptedContinuousBackup(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		identity, err := age.GenerateX25519Identity()
		storagetest.RequireNoError(t, err)
		keyPath := filepath.Join(t.TempDir(), "key.txt")
		storagetest.RequireNoError(t, os.WriteFile(keyPath, []byte(identity.String()), 0o600))
		j := startJob(t, fencetxtest.Options{}, "--recipient", identity.Recipient().String())
		time.Sleep(2 * time.Second)
		j.checkRestore(j.waitUntilCurrent(), "--identity-file", keyPath)
		j.runCommand(0, "stopped", "backup", "--stop")
		j.runCommand(cli.ExitUsage, "--identity-file", "restore", "--check", j.getURL())
		j.runCommand(cli.ExitUsage, "give --recipient", "backup", "--continuous", j.getURL())
		storagetest.RequireNoError(t, filepath.WalkDir(j.directory, func(path string, _ fs.DirEntry, err error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("receipt/")) {
				t.Errorf("%s has the name of a record", path)
			}
			return err
		}))
	})
}

func TestInvalidCommandsAreRefused(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		j, other := startJob(t, fencetxtest.Options{}), t.TempDir()
		for expectedText, arguments := range map[string][]string{
			"stop it before":           {"backup", "--continuous", "file://" + other},
			"all nodes share":          {"backup", "--continuous", other},
			"outside the range":        {"backup", "--continuous", j.getURL(), "--interval", (continuous.MaxInterval + 1).String()},
			"must be positive":         {"backup", "--continuous", j.getURL(), "--retain", "0s"},
			"age public key":           {"backup", "--continuous", j.getURL(), "--recipient", "secret"},
			"--incremental does not":   {"backup", "--continuous", "--incremental", j.getURL()},
			"--retain does not":        {"backup", "--retain", "1h", filepath.Join(other, "full.backup")},
			"--stop does not":          {"backup", "--status", "--stop"},
			"has a continuous backup":  {"backup", "--incremental", j.directory},
			"not an RFC 3339 time":     {"restore", j.getURL(), "--at", "yesterday"},
			"follows the last":         {"restore", j.getURL(), "--at", time.Now().Add(time.Hour).Format(time.RFC3339)},
			"one file of a continuous": {"restore", "--check", j.listBases()[0]},
			"not empty":                {"restore", j.getURL()},
		} {
			j.runCommand(cli.ExitUsage, expectedText, arguments...)
		}
		j.runCommand(0, "stopped", "backup", "--stop")
		j.runCommand(cli.ExitUsage, "choose an empty one", "backup", "--continuous", "file://"+filepath.Dir(j.directory))
	})
}
