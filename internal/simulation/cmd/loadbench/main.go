// Command loadbench runs the load benchmark in simulated time and prints its report. It exits with status 1 if the run fails.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/pprof"

	"github.com/galloway-freight/fencetx/internal/simulation/loadbench"
)

func main() {
	var config loadbench.Config
	config.AddFlags(flag.CommandLine)
	isJSON := flag.Bool("json", false, "print the report as JSON")
	profilePath := flag.String("profile", "", "`file` for a CPU profile of the whole run")
	flag.Parse()
	// Each collection scans the stack of every request in flight.
	debug.SetGCPercent(200)
	if err := runCommand(&config, *isJSON, *profilePath); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand(config *loadbench.Config, isJSON bool, profilePath string) (err error) {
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
	report, err := loadbench.Run(config, os.Stderr)
	if err != nil {
		return err
	}
	if isJSON {
		return json.NewEncoder(os.Stdout).Encode(report)
	}
	_, err = fmt.Print(report.FormatText())
	return err
}
