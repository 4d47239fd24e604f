package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/fstest"
)

const sampleSource = `package sample
func isValid[T int](_ string, values ...T) bool {
	if values[0] < 0 { return false }
	return true
}`

const sampleTest = `package sample
import "testing"
func TestNegative(t *testing.T) { if isValid("", -1) { t.Error("-1 is valid") } }
func TestFailure(t *testing.T) { t.Error("unconditional failure") }`

const sampleMutants = `mutant negative
hazard A negative value is valid.
in . isValid
disable values[0]<0

mutant second
hazard Each test case appends an edit.
test TestNegative
in . isValid
`

func TestOnlyCaughtMutantsPass(t *testing.T) {
	const notCaught, stale = "1 mutants were not caught", "1 of 2 mutants are stale"
	for _, test := range []struct{ name, lines, expected string }{
		{"caught", "replace return false\nwith $0 || true", "<nil>"},
		{"survivor", "replace < 0\nwith <= 0", notCaught},
		{"type error", "prepend undefinedFunction()", notCaught},
		{"failing baseline", "test TestFailure\nprepend return true", notCaught},
		{"missing test", "test TestAbsent\nprepend return true", stale},
		{"missing anchor", "delete absent", stale},
		{"ambiguous anchor", "delete return", stale},
		{"missing replacement", "replace true", `has no "with" line`},
		{"unknown keyword", "remove true", "sample.mutants:10: unknown keyword"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			if err := os.CopyFS(".", fstest.MapFS{
				"go.mod":         {Data: []byte("module sample\ngo 1.26\n")},
				"sample.go":      {Data: []byte(sampleSource)},
				"sample_test.go": {Data: []byte(sampleTest)},
				"sample.mutants": {Data: []byte(sampleMutants + test.lines)},
			}); err != nil {
				t.Fatal(err)
			}
			if err := checkMutants(t.Context(), options{workerCount: 2}); !strings.Contains(fmt.Sprint(err), test.expected) {
				t.Errorf("checkMutants returned %v, expected %q", err, test.expected)
			}
		})
	}
}
