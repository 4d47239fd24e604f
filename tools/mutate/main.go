// Command mutate removes each safety clause of the engine in turn, and reports whether the hazard's
// test and the random simulator detect it. Run it in the module's root directory:
//
//	go run ./tools/mutate [flags] [directory ...]
//
// A directory, which may end in "/...", selects the mutants that have their test or an edit there.
// A mutant exists only in a build overlay, so the engine has no switch that disables a rule. The exit
// status is 1 unless every test detects its mutant.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/tools/internal/mutation"
)

type options struct {
	pattern                                  string
	directories                              []string
	isStaleCheck                             bool
	workerCount, seedCount, programSeedCount int
}

func main() {
	var o options
	flag.StringVar(&o.pattern, "run", "", "regular expression that selects mutants by name")
	flag.BoolVar(&o.isStaleCheck, "stale", false, "only list the mutants whose test, function or anchor is missing")
	flag.IntVar(&o.workerCount, "workers", runtime.GOMAXPROCS(0), "number of mutants that run in parallel")
	flag.IntVar(&o.seedCount, "seeds", 0, "also run the simulator on each mutant, on seeds 1 to this number")
	flag.IntVar(&o.programSeedCount, "program-seeds", 0,
		"also run the random programs of test/nesting on each mutant, on seeds 1 to this number")
	flag.Parse()
	o.directories = flag.Args()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := checkMutants(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

func checkMutants(ctx context.Context, o options) error {
	if o.workerCount < 1 {
		return fmt.Errorf("-workers is %d, expected at least 1", o.workerCount)
	}
	module := os.DirFS(".")
	mutants, err := mutation.LoadMutants(module)
	if err != nil {
		return err
	}
	mutants, err = selectMutants(mutants, o)
	if err != nil {
		return err
	}
	sources := mutation.NewSourceIndex(module)
	var applicable []mutation.Mutant
	for _, m := range mutants {
		if err := sources.CheckMutant(m); err != nil {
			printStaleMutant(m, err.Error())
		} else {
			applicable = append(applicable, m)
		}
	}
	if len(applicable) < len(mutants) {
		err = fmt.Errorf("%d of %d mutants are stale", len(mutants)-len(applicable), len(mutants))
	}
	if o.isStaleCheck || len(applicable) == 0 {
		return err
	}
	return errors.Join(err, runMutants(ctx, sources, applicable, o))
}

func selectMutants(mutants []mutation.Mutant, o options) (selected []mutation.Mutant, err error) {
	pattern, err := regexp.Compile(o.pattern)
	if err != nil {
		return nil, fmt.Errorf("-run: %w", err)
	}
	for _, m := range mutants {
		isInDirectory := len(o.directories) == 0 || matchDirectory(o.directories, m.GetTestDirectory()) ||
			slices.ContainsFunc(m.Edits, func(e mutation.Edit) bool { return matchDirectory(o.directories, e.Directory) })
		if isInDirectory && pattern.MatchString(m.Name) {
			selected = append(selected, m)
		}
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("-run %q and the directories %q select no mutant", o.pattern, o.directories)
	}
	return selected, nil
}

func matchDirectory(patterns []string, directory string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, isRecursive := strings.CutSuffix(path.Clean(pattern), "...")
		return prefix == directory || isRecursive && strings.HasPrefix(directory+"/", prefix)
	})
}

func runMutants(ctx context.Context, sources *mutation.SourceIndex, mutants []mutation.Mutant, o options) (err error) {
	outputDirectory, err := os.MkdirTemp("", "fencetx-mutants")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(outputDirectory)) }()
	r := runner{options: o, outputDirectory: outputDirectory}
	compiled, err := r.buildMutants(ctx, sources, mutants)
	if err != nil {
		return err
	}
	if err := r.checkRandomBaselines(ctx); err != nil {
		return err
	}
	caughtCount, foundCount := 0, 0
	for m, result := range mapInParallel(ctx, o.workerCount, compiled, r.runMutant) {
		printReport(m, result, o)
		if result.err == nil {
			caughtCount++
		}
		if result.simulatorFailure != "" {
			foundCount++
		}
	}
	fmt.Printf("tests caught %d of %d mutants\n", caughtCount, len(mutants))
	if o.seedCount > 0 {
		fmt.Printf("the simulator found %d of %d mutants within %d seeds\n", foundCount, len(mutants), o.seedCount)
	}
	if caughtCount < len(mutants) {
		return fmt.Errorf("%d mutants were not caught", len(mutants)-caughtCount)
	}
	return nil
}

func printStaleMutant(m mutation.Mutant, reason string) {
	fmt.Printf("%s:%d: %s is STALE: %s\n", m.Path, m.Line, m.Name, reason)
}

func printReport(m mutation.Mutant, r report, o options) {
	if r.err != nil {
		fmt.Printf("%-40s NOT CAUGHT: %v\n", m.Name, r.err)
	} else {
		fmt.Printf("%-40s caught: %s\n", m.Name, r.testFailure)
	}
	if o.seedCount > 0 {
		fmt.Printf("%-40s simulator: %s\n", "", cmp.Or(r.simulatorFailure, "not found"))
	}
	if o.programSeedCount > 0 {
		fmt.Printf("%-40s random programs: %.200s\n", "", cmp.Or(r.programFailure, "not found"))
	}
}
