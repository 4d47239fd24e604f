// Package faults_test runs the scenario `faults` on real processes, and checks its history with `verify`.
// The script `run` in this directory is the long form.
package faults_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/internal/bench"
	"github.com/galloway-freight/fencetx/internal/testmode"
	"github.com/galloway-freight/fencetx/internal/verify"
	"github.com/galloway-freight/fencetx/internal/verify/verifycli"
	"github.com/galloway-freight/fencetx/test/processtest"
)

var childEnvironment = []string{"GOMAXPROCS=1", processtest.RaceDetectorVariable}

// TestMain makes the test binary serve as the fencetx binary, so that the nodes share its race detector.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		root := cli.NewCommand("fencetx", freightservice.NewApplication(), cli.Options{RegisterFaultProcedures: bench.RegisterProcedures})
		root.AddCommand(bench.NewCommand(), verifycli.NewCommand())
		os.Exit(cli.Execute(root))
	}
	os.Exit(m.Run())
}

// runCommand requires the exit code, and returns stdout and stderr.
func runCommand(t *testing.T, expectedCode int, arguments ...string) (stdout []byte, stderr string) {
	t.Helper()
	return runWithEnvironment(t, nil, expectedCode, arguments...)
}

// runWithEnvironment is runCommand with variables that override childEnvironment.
func runWithEnvironment(t *testing.T, environment []string, expectedCode int, arguments ...string) (stdout []byte, stderr string) {
	t.Helper()
	var output, diagnostics bytes.Buffer
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = slices.Concat(os.Environ(), childEnvironment, environment)
	command.Stdout, command.Stderr = &output, &diagnostics
	if err := command.Run(); command.ProcessState.ExitCode() != expectedCode {
		t.Fatalf("fencetx %q: %v, expected exit code %d\n%s%s", arguments, err, expectedCode, &output, &diagnostics)
	}
	return output.Bytes(), diagnostics.String()
}

func TestEveryFaultKeepsThePromises(t *testing.T) {
	t.Parallel()
	// Together the variants have every kind of fault.
	kindsByVariant := map[string]string{
		"hybrid": "kill,restart-all,corrupt-log,partition,monotonic-clock,link-cut",
		"eager":  "pause,wipe,backup,corrupt-checkpoint,wall-clock,one-way-partition",
		"lazy":   "rollback,wipe-two,drain,disk-stall,delay",
	}
	if runtime.GOOS == "linux" {
		kindsByVariant["lazy"] += ",full-disk"
	}
	if testing.Short() {
		kindsByVariant = map[string]string{"hybrid": "kill,partition"}
	}
	for variant, kinds := range kindsByVariant {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			path := filepath.Join(directory, "history.jsonl")
			stdout, _ := runCommand(t, 0, append(strings.Fields("bench --json --scenario faults --seed 1 --sites 4 --rtt 2ms-10ms --records-per-site 100 "+
				"--rate 40 --scale 0.4 --warm-up 1s --duration 15s --tuning checkpoint-interval='1s' --tuning drain-timeout='1s'"),
				"--orphan-elimination", variant, "--faults", kinds, "--history", path, "--data-dir", directory)...)
			var result struct {
				Details struct {
					FaultCounts map[string]int `json:"fault_counts"`
				}
			}
			processtest.RequireNoError(t, json.Unmarshal(stdout, &result))
			for kind := range strings.SplitSeq(kinds, ",") {
				if result.Details.FaultCounts[kind] == 0 {
					t.Errorf("the faults %v lack %s", result.Details.FaultCounts, kind)
				}
			}
			checkHistory(t, path)
		})
	}
}

// The other tests' nodes are too lightly loaded to run their executors on threads of their own.
func TestParallelExecutorsKeepThePromises(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, "history.jsonl")
	runWithEnvironment(t, []string{"GOMAXPROCS=3"}, 0,
		append(strings.Fields("bench --scenario faults --seed 1 --sites 4 --rtt 2ms-10ms --records-per-site 100 "+
			"--rate 40 --scale 0.4 --warm-up 1s --duration 15s --tuning checkpoint-interval='1s' --tuning drain-timeout='1s' "+
			"--tuning parallel-utilization=0.000001 --faults kill,drain,wipe,partition,disk-stall"), "--history", path, "--data-dir", directory)...)
	checkHistory(t, path)
}

func TestMovesAndReplacementsKeepThePromises(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, "history.jsonl")
	stdout, _ := runCommand(t, 0, append(strings.Fields("bench --json --scenario faults --seed 1 --sites 4 --rtt 2ms-10ms --records-per-site 100 "+
		"--rate 40 --scale 0.4 --warm-up 1s --duration 15s --tuning checkpoint-interval='1s' --faults move,replace,link-cut"),
		"--history", path, "--data-dir", directory)...)
	for _, expected := range []string{" wiped=", " restarted="} {
		if !bytes.Contains(stdout, []byte(expected)) {
			t.Errorf("no fault's description has %q:\n%s", expected, stdout)
		}
	}
	checkHistory(t, path)
}

func TestSplitsKeepThePromises(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, "history.jsonl")
	stdout, _ := runCommand(t, 0, append(strings.Fields("bench --json --scenario faults --seed 1 --sites 4 --rtt 2ms-10ms --records-per-site 100 "+
		"--rate 40 --scale 0.4 --warm-up 1s --duration 15s --tuning checkpoint-interval='1s' --faults split,backup,link-cut"),
		"--history", path, "--data-dir", directory)...)
	if !bytes.Contains(stdout, []byte("/shard-1 to=")) {
		t.Errorf("no fault describes a split:\n%s", stdout)
	}
	checkHistory(t, path)
}

// The cluster has 44 machines, so the frames between its sites pass relays.
func TestRelayedClusterKeepsThePromises(t *testing.T) {
	const nodeCount = 44
	if !testmode.IsStrict() || runtime.GOOS != "linux" || runtime.NumCPU() < 16 {
		t.Skip("the nodes need the strict mode's idle machine, 16 processors and the loopback hosts of Linux")
	}
	directory := t.TempDir()
	path := filepath.Join(directory, "history.jsonl")
	stdout, _ := runCommand(t, 0, append(strings.Fields("bench --json --scenario faults --seed 1 --sites 4 --nodes-per-site 11 --rtt 2ms-10ms "+
		"--records-per-site 100 --rate 40 --scale 0.4 --warm-up 1s --duration 15s --tuning checkpoint-interval='1s' --faults kill,pause,partition,link-cut"),
		"--history", path, "--data-dir", directory)...)
	var result struct {
		Resources struct {
			MaxConnections int `json:"max_node_connections"`
		}
	}
	processtest.RequireNoError(t, json.Unmarshal(stdout, &result))
	if count := result.Resources.MaxConnections; count == 0 || count >= nodeCount-1 {
		t.Errorf("the node with the most connections has %d, expected fewer than one to each of the %d others", count, nodeCount-1)
	}
	checkHistory(t, path)
}

// checkHistory requires that the history at path has something of each kind to check, and that `verify`
// fails once a commit in it has no effect.
func checkHistory(t *testing.T, path string) {
	stdout, _ := runCommand(t, 0, "verify", "--json", path)
	var report verify.Report
	processtest.RequireNoError(t, json.Unmarshal(stdout, &report))
	if t.Log(report.FormatText()); !report.IsVerified ||
		min(report.CommitCount, report.QuoteCount, report.RejectionCount, report.AbortedViewCount, report.RefusalCount, report.ChangeCount) == 0 {
		t.Error("expected a verified history with commits, quotes, rejections, views of aborted activities, refused operations and changes")
	}
	if min(report.AmendmentCount, report.ExpiryCount, report.ArchivedCount, report.ExpiredIDCount) == 0 {
		t.Error("expected amendments, expired reservations, archived bookings and repeats of expired IDs")
	}
	content, err := os.ReadFile(path)
	processtest.RequireNoError(t, err)
	finalStart := bytes.Index(content, []byte(`"stored":`))
	changed := string(content[:finalStart]) + strings.Replace(string(content[finalStart:]), `"committed"`, `"absent"`, 1)
	processtest.RequireNoError(t, os.WriteFile(path, []byte(changed), 0o644))
	if stdout, _ := runCommand(t, cli.ExitFailure, "verify", path); !bytes.Contains(stdout, []byte("durability violation at line")) {
		t.Errorf("a lost booking gives:\n%s", stdout)
	}
}

func TestBadArgumentsAreUsageErrors(t *testing.T) {
	for expected, arguments := range map[string]string{
		"no such file":                     "verify absent.jsonl",
		"line 1 is not a history entry":    "verify faults_test.go",
		`--faults has "fire"`:              "bench --scenario faults --faults fire",
		"--faults needs --scenario faults": "bench --faults kill",
	} {
		if _, stderr := runCommand(t, cli.ExitUsage, strings.Fields(arguments)...); !strings.Contains(stderr, expected) {
			t.Errorf("fencetx %s prints %q, expected %q", arguments, stderr, expected)
		}
	}
}
