package main

import (
	"errors"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/tools/internal/mutation"
)

func TestNoMutantIsStale(t *testing.T) {
	t.Chdir("../..")
	if err := checkMutants(t.Context(), options{isStaleCheck: true, workerCount: 1}); err != nil {
		t.Error(err)
	}
}

func TestEveryHazardTestHasAMutant(t *testing.T) {
	module := os.DirFS("../..")
	mutants, err := mutation.LoadMutants(module)
	if err != nil {
		t.Fatal(err)
	}
	paths, err := fs.Glob(module, "test/hazards/*_test.go")
	if err != nil || len(paths) == 0 {
		t.Fatalf("test/hazards has %d test files, with error %v", len(paths), err)
	}
	testNamePattern := regexp.MustCompile(`^(Test\w+)\(`)
	for _, path := range paths {
		content, err := fs.ReadFile(module, path)
		if err != nil {
			t.Fatal(err)
		}
		for function := range strings.SplitSeq(string(content), "\nfunc ") {
			match := testNamePattern.FindStringSubmatch(function)
			// An open bug has no clause to remove.
			if match == nil || strings.Contains(function, "knownbug.ExpectFailure") {
				continue
			}
			if !slices.ContainsFunc(mutants, func(m mutation.Mutant) bool { return m.TestName == match[1] }) {
				t.Errorf("%s in %s has no mutant", match[1], path)
			}
		}
	}
}

func TestOnlyAFailedAssertionCatchesAMutant(t *testing.T) {
	errExit := errors.New("exit status 1")
	for _, test := range []struct {
		name, output string
		exitErr      error
		expected     string
	}{
		{"assertion", "--- FAIL: TestNoLease\n    lease_test.go:21: one view has y=1 and then x=0\n", errExit, "one view has y=1 and then x=0"},
		{"survivor", "ok\n", nil, ""},
		{"build error", "0.go:12:3: undefined: lease\nFAIL [build failed]\n", errExit, ""},
		{"setup", "--- FAIL: TestNoLease\n    lease_test.go:21: setup: the read of x failed\n", errExit, ""},
		{"panic", "--- FAIL: TestNoLease\n    lease_test.go:21: at 1s: panic: nil dereference\n", errExit, ""},
	} {
		if failure, err := interpretTest(test.output, test.exitErr); failure != test.expected || (err == nil) != (test.expected != "") {
			t.Errorf("%s: interpretTest returned %q and error %v, expected %q", test.name, failure, err, test.expected)
		}
	}
}
