package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/galloway-freight/fencetx/tools/internal/mutation"
)

const simulatorDirectory, nestingDirectory = "internal/simulation/cmd/simulate", "test/nesting"

// setupPrefix starts the failure of a hazard test whose interleaving did not take place.
const setupPrefix = "setup:"

// noMutant is the mutant name that selects the unchanged engine.
const noMutant = ""

var (
	testFailurePattern      = regexp.MustCompile(`(?m)^\s+\w+_test\.go:\d+: (.*)$`)
	simulatorFailurePattern = regexp.MustCompile(`(?m)^(?:FAIL|panic:) (.{1,160})`)
)

// runner builds binaries into outputDirectory, and runs them.
type runner struct {
	options
	outputDirectory string
}

// report is the result of one mutant.
type report struct {
	// err is nil if the test failed on its own assertion, whose message is testFailure.
	err         error
	testFailure string
	// Each of these is empty if the simulator, or the random programs, did not run or found nothing.
	simulatorFailure, programFailure string
}

// mapInParallel calls transform on workerCount goroutines, and yields each input with its result, in order.
func mapInParallel[Input, Result any](
	ctx context.Context, workerCount int, inputs []Input, transform func(context.Context, Input) Result,
) iter.Seq2[Input, Result] {
	return func(yield func(Input, Result) bool) {
		results, queue := make([]chan Result, len(inputs)), make(chan int, len(inputs))
		for index := range inputs {
			results[index] = make(chan Result, 1)
			queue <- index
		}
		close(queue)
		var workers sync.WaitGroup
		defer workers.Wait()
		for range workerCount {
			workers.Go(func() {
				for index := range queue {
					results[index] <- transform(ctx, inputs[index])
				}
			})
		}
		for index, input := range inputs {
			if !yield(input, <-results[index]) {
				return
			}
		}
	}
}

// newCommand returns a command that uses coreCount cores.
func newCommand(ctx context.Context, coreCount int, name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, name, arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(coreCount))
	return command
}

// runBinary runs the binary of the package in directory on one core, and returns its combined output.
func (r runner) runBinary(ctx context.Context, mutantName, directory string, arguments ...string) (string, error) {
	command := newCommand(ctx, 1, r.getOutputPath(directory), arguments...)
	command.Dir = directory
	command.Env = append(command.Env, mutation.SelectorVariable+"="+mutantName)
	output, err := command.CombinedOutput()
	return string(output), err
}

func (r runner) runMutant(ctx context.Context, m mutation.Mutant) report {
	arguments := []string{"-test.timeout=5m", "-test.run=^" + m.TestName + "$"}
	if output, err := r.runBinary(ctx, noMutant, m.GetTestDirectory(), arguments...); err != nil {
		return report{err: fmt.Errorf("%s fails without a mutant: %w\n%s", m.TestName, err, output)}
	}
	failure, err := interpretTest(r.runBinary(ctx, m.Name, m.GetTestDirectory(), arguments...))
	result := r.runRandomTests(ctx, m.Name)
	result.testFailure = failure
	result.err = errors.Join(err, result.err)
	return result
}

// checkRandomBaselines runs the unchanged engine, since a failure there would count for every mutant.
func (r runner) checkRandomBaselines(ctx context.Context) error {
	result := r.runRandomTests(ctx, noMutant)
	if failure := result.simulatorFailure + result.programFailure; failure != "" {
		return fmt.Errorf("the engine fails without a mutant: %s", failure)
	}
	return result.err
}

func (r runner) runRandomTests(ctx context.Context, mutantName string) report {
	simulatorFailure, simulatorErr := r.runSimulator(ctx, mutantName)
	programFailure, programErr := r.runRandomPrograms(ctx, mutantName)
	err := errors.Join(simulatorErr, programErr)
	return report{err: err, simulatorFailure: simulatorFailure, programFailure: programFailure}
}

func (r runner) runRandomPrograms(ctx context.Context, mutantName string) (failure string, err error) {
	if r.programSeedCount <= 0 {
		return "", nil
	}
	output, err := r.runBinary(ctx, mutantName, nestingDirectory,
		"-test.timeout=10m", "-test.run=^TestRandomPrograms$", "-seeds="+strconv.Itoa(r.programSeedCount))
	if err == nil {
		return "", nil
	}
	return interpretTest(output, err)
}

func (r runner) runSimulator(ctx context.Context, mutantName string) (failure string, err error) {
	if r.seedCount <= 0 {
		return "", nil
	}
	output, err := r.runBinary(ctx, mutantName, simulatorDirectory,
		"-first-seed=1", "-count="+strconv.Itoa(r.seedCount), "-max-failures=1")
	if err == nil {
		return "", nil
	}
	if match := simulatorFailurePattern.FindStringSubmatch(output); match != nil {
		return match[1], nil
	}
	return "", fmt.Errorf("run the simulator: %w\n%s", err, output)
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
