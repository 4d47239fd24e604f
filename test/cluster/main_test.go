// Package cluster_test checks the built binary from the outside: real processes, signals, data
// directories and the HTTP/JSON API.
package cluster_test

import (
	"context"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/test/processtest"
)

const (
	moduleRoot = "../.."
	// logTailLineCount is how much of each node's log a failed test prints.
	logTailLineCount = 40
)

var binaryPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "fencetx-binary")
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = os.RemoveAll(directory) }()
	binaryPath = filepath.Join(directory, "fencetx")
	m.Run()
}

// buildBinary builds the binary once, with the race detector if this test has it.
var buildBinary = sync.OnceValue(func() error {
	// Reading the source directories makes `go test` discard its cached result when a file in them changes.
	err := filepath.WalkDir(moduleRoot, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.Name() == ".git" || entry.Name() == "fencetx-data") && entry.IsDir() {
			return fs.SkipDir
		}
		return err
	})
	if err != nil {
		return err
	}
	info, _ := debug.ReadBuildInfo()
	hasRaceDetector := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	command := exec.Command("go", "build", fmt.Sprint("-race=", hasRaceDetector), "-buildvcs=false", "-o", binaryPath, moduleRoot+"/cmd/fencetx")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
})

// newCommand returns a command of the binary that ignores the developer's FENCETX_ variables.
func newCommand(t *testing.T, ctx context.Context, arguments ...string) *exec.Cmd {
	t.Helper()
	processtest.RequireNoError(t, buildBinary())
	return processtest.NewCommand(ctx, binaryPath, arguments...)
}

// runCommand runs the binary, checks its exit code and returns its output.
func runCommand(t *testing.T, expectedCode int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var outputText, errorText strings.Builder
	processtest.RequireNoError(t, buildBinary())
	command := newCommand(t, processtest.NewWaitContext(t), arguments...)
	command.Stdout, command.Stderr = &outputText, &errorText
	if err := command.Run(); command.ProcessState.ExitCode() != expectedCode {
		t.Fatalf("fencetx %q: %v; expected exit code %d\nstdout: %s\nstderr: %s", arguments, err, expectedCode, &outputText, &errorText)
	}
	return outputText.String(), errorText.String()
}

type testCluster struct {
	*devcluster.Cluster
	t *testing.T
}

// startCluster keeps work on slow nodes. On a busy machine, one might otherwise stay unsettled for longer than processtest.WaitTimeout.
func startCluster(t *testing.T, options devcluster.Options) *testCluster {
	t.Helper()
	options.Tuning.FixedPlacement = true
	return startAdaptiveCluster(t, options)
}

// startAdaptiveCluster starts a cluster with the inventory of loadInventory.
func startAdaptiveCluster(t *testing.T, options devcluster.Options) *testCluster {
	t.Helper()
	c := startEmptyCluster(t, options)
	loadInventory(t, c.Nodes[0].URL, c.GetSites())
	return c
}

// startEmptyCluster fails the test if a node ends by itself, unless options.OnExit is set.
func startEmptyCluster(t *testing.T, options devcluster.Options) *testCluster {
	t.Helper()
	processtest.RequireNoError(t, buildBinary())
	options.Executable, options.DataDirectory = binaryPath, t.TempDir()
	options.Environment = []string{"GOMAXPROCS=2", processtest.RaceDetectorVariable}
	if options.OnExit == nil {
		options.OnExit = func(_ devcluster.Node, err error) { t.Error(err) }
	}
	t.Cleanup(func() { printLogsAfterFailure(t, options.DataDirectory) })
	cluster, err := devcluster.Start(processtest.NewWaitContext(t), options)
	processtest.RequireNoError(t, err)
	t.Cleanup(func() { processtest.RequireNoError(t, cluster.Stop()) })
	return &testCluster{Cluster: cluster, t: t}
}

func printLogsAfterFailure(t *testing.T, directory string) {
	if !t.Failed() {
		return
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*", "node.log"))
	processtest.RequireNoError(t, err)
	for _, path := range paths {
		lines := strings.Split(processtest.ReadFile(t, path), "\n")
		// A crash report starts with its cause and may be long.
		first := slices.IndexFunc(lines, func(line string) bool {
			return strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") || line == "WARNING: DATA RACE"
		})
		if first < 0 {
			first = max(len(lines)-logTailLineCount, 0)
		}
		t.Logf("%s:\n%s", path, strings.Join(lines[first:min(first+logTailLineCount, len(lines))], "\n"))
	}
}

// restartNodes starts the nodes at indexes and waits until the running nodes are ready.
func (c *testCluster) restartNodes(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		processtest.RequireNoError(c.t, c.Restart(index))
	}
	processtest.RequireNoError(c.t, c.WaitReady(processtest.NewWaitContext(c.t)))
}

func (c *testCluster) killNodes(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		processtest.RequireNoError(c.t, c.Kill(index))
	}
}

func (c *testCluster) getNodeStatus(index int) *adminv1.NodeStatus {
	c.t.Helper()
	status, err := admin.NewClient(c.Nodes[index].URL).GetNodeStatus(processtest.NewWaitContext(c.t))
	processtest.RequireNoError(c.t, err)
	return status
}
