// Command loadbench runs the load benchmark in simulated time and prints its report. It exits with status 1 if the run fails,
// or if a check misses a threshold.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"

	"github.com/galloway-freight/fencetx/internal/simulation/loadbench"
)

func main() {
	var config loadbench.Config
	config.AddFlags(flag.CommandLine)
	isJSON := flag.Bool("json", false, "print the report as JSON")
	profilePath := flag.String("profile", "", "`file` for a CPU profile of the whole run")
	checkNames := flag.String("checks", "", fmt.Sprint("compare runs with their thresholds; a comma-separated list of ", loadbench.ListChecks()))
	flag.Parse()
	// Each collection scans the stack of every request in flight.
	debug.SetGCPercent(200)
	if err := runCommand(&config, *isJSON, *profilePath, *checkNames); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand(config *loadbench.Config, isJSON bool, profilePath, checkNames string) (err error) {
	if flag.NArg() > 0 {
		return fmt.Errorf("argument %q is not a flag", flag.Arg(0))
	}
	if profilePath != "" {
		file, createErr := os.Create(profilePath)
		if createErr != nil {
			return createErr
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	if checkNames != "" {
		return runChecks(config, isJSON, strings.Split(checkNames, ","))
	}
	report, err := loadbench.Run(config, os.Stderr)
	if err != nil {
		return err
	}
	return printResult(isJSON, report, report.FormatText())
}

func runChecks(config *loadbench.Config, isJSON bool, names []string) error {
	verdicts, err := loadbench.RunChecks(config, names, os.Stderr)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(verdicts, func(verdict loadbench.Verdict) bool { return verdict.IsMissed() }) {
		err = errors.New("a threshold was missed")
	}
	return errors.Join(err, printResult(isJSON, verdicts, loadbench.FormatVerdicts(verdicts)))
}

func printResult(isJSON bool, result any, text string) error {
	if isJSON {
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	_, err := fmt.Print(text)
	return err
}
