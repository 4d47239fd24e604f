package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"github.com/galloway-freight/fencetx/tools/internal/mutation"
)

// buildMutants builds each test binary once, with all mutants in it, and returns the mutants that compile.
func (r runner) buildMutants(
	ctx context.Context, sources *mutation.SourceIndex, mutants []mutation.Mutant,
) ([]mutation.Mutant, error) {
	overlay, err := sources.BuildOverlay(mutants)
	if err != nil {
		return nil, err
	}
	overlayPath, err := r.writeOverlay(overlay)
	if err != nil {
		return nil, err
	}
	err = r.buildBinaries(ctx, "-overlay="+overlayPath, mutants)
	if err == nil {
		return mutants, nil
	}
	messages := mutation.FindCompileErrors(err.Error())
	var remaining []mutation.Mutant
	for _, m := range mutants {
		if message, hasFailed := messages[m.Name]; hasFailed {
			printStaleMutant(m, message)
		} else {
			remaining = append(remaining, m)
		}
	}
	if len(remaining) == len(mutants) {
		return nil, err
	}
	return r.buildMutants(ctx, sources, remaining)
}

// getOutputPath returns the path of the file that is generated from sourcePath, a Go file or a package directory.
func (r runner) getOutputPath(sourcePath string) string {
	return filepath.Join(r.outputDirectory, "mutated-"+url.PathEscape(sourcePath))
}

// writeOverlay writes the files of overlay, and the argument of the go command's -overlay flag.
func (r runner) writeOverlay(overlay map[string]string) (overlayPath string, err error) {
	replacements := map[string]string{}
	for sourcePath, content := range overlay {
		replacements[sourcePath] = r.getOutputPath(sourcePath)
		if err := os.WriteFile(replacements[sourcePath], []byte(content), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(r.outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o600)
}

func (r runner) buildBinaries(ctx context.Context, overlayFlag string, mutants []mutation.Mutant) error {
	var testDirectories, mutatedPackages []string
	for _, m := range mutants {
		testDirectories = append(testDirectories, m.GetTestDirectory())
		for _, edit := range m.Edits {
			mutatedPackages = append(mutatedPackages, "./"+edit.Directory)
		}
	}
	if r.programSeedCount > 0 {
		testDirectories = append(testDirectories, nestingDirectory)
	}
	// This fills the build cache, so that the parallel commands below do not each compile the mutated packages.
	if err := r.runGo(ctx, append([]string{"build", overlayFlag}, sortDistinct(mutatedPackages)...)); err != nil {
		return err
	}
	var commands [][]string
	for _, directory := range sortDistinct(testDirectories) {
		commands = append(commands,
			[]string{"test", "-c", "-vet=off", "-ldflags=-w", overlayFlag, "-o", r.getOutputPath(directory), "./" + directory})
	}
	if r.seedCount > 0 {
		commands = append(commands,
			[]string{"build", overlayFlag, "-o", r.getOutputPath(simulatorDirectory), "./" + simulatorDirectory})
	}
	for _, err := range mapInParallel(ctx, r.workerCount, commands, r.runGo) {
		if err != nil {
			return err
		}
	}
	return nil
}

func (r runner) runGo(ctx context.Context, arguments []string) error {
	output, err := newCommand(ctx, r.workerCount, "go", arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("go %s: %w\n%s", arguments[0], err, output)
	}
	return nil
}

func sortDistinct(values []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}
