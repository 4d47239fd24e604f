// Package knownbug marks a test as expected to fail while a known issue of the README is open.
package knownbug

// Reporter is the part of testing.TB that ExpectFailure uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// ExpectFailure fails the test if violation, the result of a check of the correct behaviour, is nil. issue is the
// label of the known issue in the README. A test reports a failure of its set-up in the usual way.
func ExpectFailure(t Reporter, issue string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("known issue %s no longer shows: make this an ordinary test, and remove the issue from README.md", issue)
		return
	}
	t.Logf("expected failure, known issue %s: %v", issue, violation)
}
