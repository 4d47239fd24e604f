package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const simulatorPackage, nestingDirectory = "./internal/simulation/cmd/simulate", "test/nesting"

// setupPrefix starts the failure of a hazard test whose interleaving did not take place.
const setupPrefix = "setup:"

var (
	testFailurePattern      = regexp.MustCompile(`(?m)^\s+\w+_test\.go:\d+: (.*)$`)
	simulatorFailurePattern = regexp.MustCompile(`(?m)^(?:FAIL|panic:) (.{1,160})`)
)

// fastBuildFlags halve the CPU time of a mutant, nearly all of which is compilation.
var fastBuildFlags = []string{"-gcflags=./...=-N -l -dwarf=false", "-toolexec=env GOGC=400"}

// report is the result of one mutant.
type report struct {
	// err is nil if the test failed on its own assertion, whose message is testFailure.
	err         error
	testFailure string
	// Each of these is empty if the simulator, or the random programs, did not run or found nothing.
	simulatorFailure, programFailure string
}

// runCommand returns the combined output of a command that uses coreCount cores.
func runCommand(ctx context.Context, coreCount int, name string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, name, arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(coreCount))
	output, err := command.CombinedOutput()
	return string(output), err
}

func getTestArguments(mutants ...mutant) []string {
	var names, packages []string
	for _, m := range mutants {
		names, packages = append(names, m.getTestName()), append(packages, "./"+m.testDirectory)
	}
	slices.Sort(packages)
	testFlags := []string{"-count=1", "-vet=off", "-timeout=5m", "-run=^(" + strings.Join(names, "|") + ")$"}
	return slices.Concat(fastBuildFlags, testFlags, slices.Compact(packages))
}

func getSimulatorArguments(seedCount int) []string {
	return []string{"-first-seed=1", "-count=" + strconv.Itoa(seedCount), "-max-failures=1"}
}

// checkBaseline runs the unchanged engine, since a failure there would count for every mutant.
func checkBaseline(ctx context.Context, mutants []mutant, o options) error {
	output, err := runCommand(ctx, o.workerCount, "go", append([]string{"test"}, getTestArguments(mutants...)...)...)
	if err == nil && o.seedCount > 0 {
		output, err = runCommand(ctx, o.workerCount, "go", append([]string{"run", simulatorPackage}, getSimulatorArguments(o.seedCount)...)...)
	}
	if err != nil {
		return fmt.Errorf("the engine fails without a mutant: %w\n%s", err, output)
	}
	return nil
}

func runMutant(ctx context.Context, m mutant, o options) (r report) {
	directory, err := os.MkdirTemp("", "fencetx-mutant")
	if err != nil {
		return report{err: err}
	}
	defer func() { r.err = errors.Join(r.err, os.RemoveAll(directory)) }()
	overlayPath, err := m.writeOverlay(".", directory)
	if err != nil {
		return report{err: err}
	}
	r.testFailure, r.err = interpretTest(runCommand(ctx, 1, "go", append([]string{"test", "-overlay", overlayPath}, getTestArguments(m)...)...))
	if o.seedCount > 0 {
		r.simulatorFailure, err = runSimulator(ctx, overlayPath, o.seedCount)
		r.err = errors.Join(r.err, err)
	}
	if o.programSeedCount > 0 {
		r.programFailure, err = runRandomPrograms(ctx, overlayPath, o.programSeedCount)
		r.err = errors.Join(r.err, err)
	}
	return r
}

func runRandomPrograms(ctx context.Context, overlayPath string, seedCount int) (failure string, err error) {
	output, err := runCommand(ctx, 1, "go", "test", "-overlay", overlayPath, "-count=1", "-vet=off", "-run=^TestRandomPrograms$",
		"./"+nestingDirectory, "-seeds="+strconv.Itoa(seedCount))
	if err == nil {
		return "", nil
	}
	return interpretTest(output, err)
}

// interpretTest accepts only the failure of an assertion. A build error, a panic or a failed setup
// does not show that the test detects the anomaly.
func interpretTest(output string, exitErr error) (failure string, err error) {
	match := testFailurePattern.FindStringSubmatch(output)
	switch {
	case exitErr == nil:
		return "", errors.New("the test passes")
	case match == nil || strings.HasPrefix(match[1], setupPrefix) || strings.Contains(output, "panic:"):
		return "", fmt.Errorf("the test did not reach its assertion: %w\n%s", exitErr, output)
	default:
		return match[1], nil
	}
}

func runSimulator(ctx context.Context, overlayPath string, seedCount int) (failure string, err error) {
	executable := filepath.Join(filepath.Dir(overlayPath), "simulate")
	if output, err := runCommand(ctx, 1, "go", "build", "-overlay", overlayPath, "-o", executable, simulatorPackage); err != nil {
		return "", fmt.Errorf("build the simulator: %w\n%s", err, output)
	}
	output, err := runCommand(ctx, 1, executable, getSimulatorArguments(seedCount)...)
	if err == nil {
		return "", nil
	}
	if match := simulatorFailurePattern.FindStringSubmatch(output); match != nil {
		return match[1], nil
	}
	return "", fmt.Errorf("run the simulator: %w\n%s", err, output)
}
