// Command mutate removes each safety clause of the engine in turn, and reports whether the hazard's
// test and the random simulator detect it. Run it in the module's root directory.
//
// A mutant exists only in a build overlay, so the engine has no switch that disables a rule. The exit
// status is 1 unless every test detects its mutant.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"sync"
)

// quickDirectoryPattern matches the test directories that import no server.
var quickDirectoryPattern = regexp.MustCompile(`^(test/hazards|internal/(consensus|engine|simulation))`)

type options struct {
	pattern                                  string
	workerCount, seedCount, programSeedCount int
}

func main() {
	var o options
	flag.StringVar(&o.pattern, "run", "", "regular expression that selects mutants by name")
	flag.IntVar(&o.workerCount, "workers", runtime.GOMAXPROCS(0), "number of mutants that run in parallel, on one core each")
	flag.IntVar(&o.seedCount, "seeds", 0, "also run the simulator on each mutant, on seeds 1 to this number")
	flag.IntVar(&o.programSeedCount, "program-seeds", 0, "also run the random programs of test/nesting on each mutant, on seeds 1 to this number")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runMutants(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

func runMutants(ctx context.Context, o options) error {
	pattern, err := regexp.Compile(o.pattern)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	selected := slices.DeleteFunc(listMutants(), func(m mutant) bool { return !pattern.MatchString(m.name) })
	if len(selected) == 0 || o.workerCount < 1 {
		return fmt.Errorf("-run %q selects %d mutants and -workers is %d; both must be positive", o.pattern, len(selected), o.workerCount)
	}
	if err := checkBaseline(ctx, selected, o); err != nil {
		return err
	}

	reports, queue := make([]chan report, len(selected)), make(chan int, len(selected))
	for index := range selected {
		reports[index] = make(chan report, 1)
	}
	// The mutants that rebuild a whole node start first, so that they do not run alone at the end.
	for _, isQuick := range []bool{false, true} {
		for index, m := range selected {
			if quickDirectoryPattern.MatchString(m.testDirectory) == isQuick {
				queue <- index
			}
		}
	}
	close(queue)
	var workers sync.WaitGroup
	defer workers.Wait()
	for range o.workerCount {
		workers.Go(func() {
			for index := range queue {
				reports[index] <- runMutant(ctx, selected[index], o)
			}
		})
	}

	caughtCount, foundCount := 0, 0
	for index, m := range selected {
		r := <-reports[index]
		printReport(m, r, o)
		if r.err == nil {
			caughtCount++
		}
		if r.simulatorFailure != "" {
			foundCount++
		}
	}
	fmt.Printf("tests caught %d of %d mutants\n", caughtCount, len(selected))
	if o.seedCount > 0 {
		fmt.Printf("the simulator found %d of %d mutants within %d seeds\n", foundCount, len(selected), o.seedCount)
	}
	if caughtCount < len(selected) {
		return fmt.Errorf("%d mutants were not caught", len(selected)-caughtCount)
	}
	return nil
}

func printReport(m mutant, r report, o options) {
	if r.err != nil {
		fmt.Printf("%-40s NOT CAUGHT: %v\n", m.name, r.err)
	} else {
		fmt.Printf("%-40s caught: %s\n", m.name, r.testFailure)
	}
	if o.seedCount > 0 {
		fmt.Printf("%-40s simulator: %s\n", "", cmp.Or(r.simulatorFailure, "not found"))
	}
	if o.programSeedCount > 0 {
		fmt.Printf("%-40s random programs: %.200s\n", "", cmp.Or(r.programFailure, "not found"))
	}
}
