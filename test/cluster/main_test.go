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
	"time"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
)

const (
	moduleRoot = "../.."
	// waitTimeout bounds every wait for something that has no promised time limit.
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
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

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// waitUntil polls check until it returns nil, and fails with its last error after timeout.
func waitUntil(t *testing.T, timeout time.Duration, check func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", timeout, err)
		}
		time.Sleep(pollInterval)
	}
}

func newWaitContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// newCommand returns a command of the binary that ignores the developer's FENCETX_ variables.
func newCommand(t *testing.T, ctx context.Context, arguments ...string) *exec.Cmd {
	t.Helper()
	checkNoError(t, buildBinary())
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "FENCETX_") })
	command.Env = append(command.Env, "GORACE=halt_on_error=1 atexit_sleep_ms=0")
	return command
}

// runCommand runs the binary, checks its exit code and returns its output.
func runCommand(t *testing.T, expectedCode int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var outputText, errorText strings.Builder
	checkNoError(t, buildBinary())
	command := newCommand(t, newWaitContext(t), arguments...)
	command.Stdout, command.Stderr = &outputText, &errorText
	if err := command.Run(); command.ProcessState.ExitCode() != expectedCode {
		t.Fatalf("fencetx %q: %v; expected exit code %d\nstdout: %s\nstderr: %s", arguments, err, expectedCode, &outputText, &errorText)
	}
	return outputText.String(), errorText.String()
}

func checkContains(t *testing.T, text string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(text, expected) {
			t.Errorf("expected %q in:\n%s", expected, text)
		}
	}
}

type testCluster struct {
	*devcluster.Cluster
	t *testing.T
}

// startCluster keeps work on slow nodes. On a busy machine, one might otherwise stay unsettled for longer than waitTimeout.
func startCluster(t *testing.T, options devcluster.Options) *testCluster {
	t.Helper()
	options.Tuning.FixedPlacement = true
	return startAdaptiveCluster(t, options)
}

// startAdaptiveCluster starts a cluster with the inventory of loadInventory. Unless options.OnExit is set, a
// node that ends by itself fails the test.
func startAdaptiveCluster(t *testing.T, options devcluster.Options) *testCluster {
	t.Helper()
	checkNoError(t, buildBinary())
	options.Executable, options.DataDirectory = binaryPath, t.TempDir()
	options.Environment = []string{"GOMAXPROCS=2", "GORACE=halt_on_error=1 atexit_sleep_ms=0"}
	if options.OnExit == nil {
		options.OnExit = func(_ devcluster.Node, err error) { t.Error(err) }
	}
	t.Cleanup(func() { printLogsAfterFailure(t, options.DataDirectory) })
	cluster, err := devcluster.Start(newWaitContext(t), options)
	checkNoError(t, err)
	t.Cleanup(func() { checkNoError(t, cluster.Stop()) })
	loadInventory(t, cluster.Nodes[0].URL, cluster.GetSites())
	return &testCluster{Cluster: cluster, t: t}
}

func printLogsAfterFailure(t *testing.T, directory string) {
	if !t.Failed() {
		return
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*", "node.log"))
	checkNoError(t, err)
	for _, path := range paths {
		lines := strings.Split(readFile(t, path), "\n")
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

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	checkNoError(t, err)
	return string(content)
}

// restartNodes starts the nodes at indexes and waits until the running nodes are ready.
func (c *testCluster) restartNodes(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		checkNoError(c.t, c.Restart(index))
	}
	checkNoError(c.t, c.WaitReady(newWaitContext(c.t)))
}

func (c *testCluster) killNodes(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		checkNoError(c.t, c.Kill(index))
	}
}

func (c *testCluster) getNodeStatus(index int) *adminv1.NodeStatus {
	c.t.Helper()
	status, err := admin.NewClient(c.Nodes[index].URL).GetNodeStatus(newWaitContext(c.t))
	checkNoError(c.t, err)
	return status
}
