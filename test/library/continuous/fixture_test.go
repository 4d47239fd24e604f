// Tests of the continuous backup and its restore, through the commands and in virtual time.
package continuous_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/builtin/continuous"
	"github.com/galloway-freight/fencetx/internal/builtin/continuous/continuoustest"
	"github.com/galloway-freight/fencetx/internal/objectstore"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

const (
	transferPause = 150 * time.Millisecond
	checkStep     = 500 * time.Millisecond
)

// cluster runs commands at the node commandIndex.
type cluster struct {
	*fencetxtest.Cluster
	t             *testing.T
	commandIndex  int
	nodeDirectory string
}

// directoryTB gives fencetxtest.Start a directory that the test knows.
type directoryTB struct {
	*testing.T
	directory string
}

func (d directoryTB) TempDir() string { return d.directory }

func startCluster(t *testing.T, options fencetxtest.Options) *cluster {
	options.RoundTrip, options.FixedPlacement = 10*time.Millisecond, true
	c := &cluster{t: t, nodeDirectory: t.TempDir()}
	c.Cluster = fencetxtest.Start(directoryTB{t, c.nodeDirectory}, fencetx.Application{Registry: fencetx.NewRegistry()}, options)
	return c
}

// copyDisks restarts all nodes. Its result restarts them on the disks that they had in between.
func (c *cluster) copyDisks() (rollBack func()) {
	restartNodes := func(modifyDisk func(path string) error) {
		for index := range c.GetNodeCount() {
			c.StopNode(index)
		}
		paths, err := filepath.Glob(filepath.Join(c.nodeDirectory, "*", "data"))
		storagetest.RequireNoError(c.t, err)
		for _, path := range paths {
			storagetest.RequireNoError(c.t, modifyDisk(path))
		}
		for index := range c.GetNodeCount() {
			c.RestartNode(index)
		}
		c.WaitReady()
	}
	restartNodes(func(path string) error { return os.CopyFS(path+".copy", os.DirFS(path)) })
	return func() {
		restartNodes(func(path string) error { return errors.Join(os.RemoveAll(path), os.Rename(path+".copy", path)) })
	}
}

// tryCommand returns stdout followed by stderr.
func (c *cluster) tryCommand(arguments ...string) (exitCode int, _ string) {
	root := cli.NewCommand("app", fencetx.Application{Registry: fencetx.NewRegistry()}, cli.Options{})
	var stdout, stderr strings.Builder
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	root.SetArgs(append(arguments, "--url", c.GetURL(c.commandIndex)))
	exitCode = cli.Execute(root)
	return exitCode, stdout.String() + stderr.String()
}

func (c *cluster) runCommand(expectedCode int, expectedText string, arguments ...string) string {
	c.t.Helper()
	exitCode, output := c.tryCommand(arguments...)
	if exitCode != expectedCode || !strings.Contains(output, expectedText) {
		c.t.Fatalf("%q: exit code %d with output %q, expected %d and %q", arguments, exitCode, output, expectedCode, expectedText)
	}
	return output
}

// waitForCommand repeats a command until it succeeds with expectedText.
func (c *cluster) waitForCommand(expectedText string, arguments ...string) {
	c.t.Helper()
	for startedAt := time.Now(); time.Since(startedAt) < time.Minute; time.Sleep(checkStep) {
		if exitCode, output := c.tryCommand(arguments...); exitCode == 0 && strings.Contains(output, expectedText) {
			return
		}
	}
	c.runCommand(0, expectedText, arguments...)
}

// job is a continuous backup of a cluster under load.
type job struct {
	*cluster
	load        *continuoustest.Load
	directory   string
	destination *continuous.Destination
	startedAt   time.Time
}

func startJob(t *testing.T, options fencetxtest.Options, flags ...string) *job {
	return startBusyJob(t, transferPause, options, flags...)
}

func startBusyJob(t *testing.T, pause time.Duration, options fencetxtest.Options, flags ...string) *job {
	j := &job{cluster: startCluster(t, options), directory: filepath.Join(t.TempDir(), "backup")}
	j.destination = &continuous.Destination{Tree: objectstore.NewTree(nil, j.directory)}
	j.load = continuoustest.StartLoad(t, j.Dial(), j.GetSites(), pause)
	time.Sleep(time.Second)
	j.runCommand(0, "restorable up to", append([]string{"backup", "--continuous", j.getURL()}, flags...)...)
	j.startedAt = time.Now()
	return j
}

func (j *job) getURL() string { return "file://" + j.directory }

func (j *job) getStatus() *adminv1.BackupStatus {
	j.t.Helper()
	status := &adminv1.BackupStatus{}
	storagetest.RequireNoError(j.t, protojson.Unmarshal([]byte(j.runCommand(0, "", "backup", "--status", "--json")), status))
	return status
}

// waitUntilCurrent returns the time of the call once that can be restored.
func (j *job) waitUntilCurrent() time.Time {
	j.t.Helper()
	now := time.Now()
	for ; !j.getStatus().RestorableTime.AsTime().After(now); time.Sleep(checkStep) {
		if time.Since(now) > continuous.MaxPointAge {
			j.t.Fatalf("after %v the backup has the status %v", continuous.MaxPointAge, j.getStatus())
		}
	}
	return now
}

// checkWithoutGap requires that every moment from start until now restores exactly.
func (j *job) checkWithoutGap(start time.Time) {
	j.t.Helper()
	if refusals := j.load.CheckPeriod(j.destination, start, j.waitUntilCurrent(), checkStep); len(refusals) > 0 {
		j.t.Fatalf("%d times are refused: %v", len(refusals), refusals)
	}
	if count := j.load.CountAcknowledged(start); count < 10 {
		j.t.Fatalf("setup: only %d transfers were acknowledged", count)
	}
}

func (j *job) listBases() []string {
	paths, err := filepath.Glob(filepath.Join(j.directory, "bases", "*.base"))
	storagetest.RequireNoError(j.t, err)
	return paths
}

func (j *job) listSegments() []string {
	paths, err := filepath.Glob(filepath.Join(j.directory, "segments", "*", "*.segment"))
	storagetest.RequireNoError(j.t, err)
	return paths
}

// hideDestination makes the destination unreachable, as an absent mount does, until the result is called.
func (j *job) hideDestination() (restore func()) {
	storagetest.RequireNoError(j.t, os.Rename(j.directory, j.directory+".hidden"))
	return func() { storagetest.RequireNoError(j.t, os.Rename(j.directory+".hidden", j.directory)) }
}

// checkRestore restores the time at into a new cluster.
func (j *job) checkRestore(at time.Time, flags ...string) {
	j.t.Helper()
	target := startCluster(j.t, fencetxtest.Options{SiteCount: len(j.GetSites())})
	output := target.runCommand(0, "", append([]string{"restore", j.getURL(), "--json", "--at", at.Format(time.RFC3339Nano)}, flags...)...)
	var result struct{ RestoredTime, CreatedAt time.Time }
	storagetest.RequireNoError(j.t, json.Unmarshal([]byte(output), &result))
	if result.CreatedAt.After(at) || at.Sub(result.RestoredTime) > continuous.MaxPointAge {
		j.t.Errorf("--at %s has restored %s", at, output)
	}
	j.load.CheckState(continuoustest.ReadState(j.t, target.GetClient(0), j.GetSites()), result.RestoredTime, result.CreatedAt)
	target.runCommand(cli.ExitUsage, "another cluster", "backup", "--continuous", j.getURL())
}
