package main

import (
	"errors"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const moduleDirectory = "../.."

func readFiles(t *testing.T, pattern string) string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(moduleDirectory, pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("pattern %s matches %d files, with error %v", pattern, len(paths), err)
	}
	var text strings.Builder
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		text.Write(content)
	}
	return text.String()
}

// After a change of the engine, move the anchor in table.go to the clause's new text, and confirm the
// mutant with: go run ./tools/mutate -run NAME.
func TestEveryMutantAppliesToTheSource(t *testing.T) {
	for _, m := range listMutants() {
		sources, err := m.applyEdits(moduleDirectory)
		if err != nil {
			t.Errorf("mutant %s: %v", m.name, err)
		}
		for path, source := range sources {
			if _, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution); err != nil {
				t.Errorf("mutant %s: %v", m.name, err)
			}
		}
	}
}

func TestMutantsMatchTestsAndDocumentation(t *testing.T) {
	documentation, mutatedTests := readFiles(t, "docs/hazards.md"), map[string]bool{}
	for _, m := range listMutants() {
		name := m.getTestName()
		if mutatedTests[name] {
			t.Errorf("mutant %s is listed twice", m.name)
		}
		mutatedTests[name] = true
		if !strings.Contains(readFiles(t, m.testDirectory+"/*_test.go"), "\nfunc "+name+"(") {
			t.Errorf("mutant %s: %s has no %s", m.name, m.testDirectory, name)
		}
		if !strings.Contains(documentation, "| `"+m.name+"` |") {
			t.Errorf("mutant %s has no row in docs/hazards.md", m.name)
		}
	}
	testNamePattern := regexp.MustCompile(`^(Test\w+)\(`)
	for function := range strings.SplitSeq(readFiles(t, "test/hazards/*_test.go"), "\nfunc ") {
		// An open bug has no clause to remove.
		match := testNamePattern.FindStringSubmatch(function)
		if match != nil && !mutatedTests[match[1]] && !strings.Contains(function, "knownbug.ExpectFailure") {
			t.Errorf("%s in test/hazards has no mutant", match[1])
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
