// Package knownbug marks a test as expected to fail while an issue of docs/reference/known-issues.md is open.
package knownbug

// Reporter is the part of testing.TB that ExpectFailure uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// ExpectFailure fails the test if violation, the result of a check of the correct behaviour, is nil. issue is the
// label of the known issue. A test reports a failure of its set-up in the usual way.
func ExpectFailure(t Reporter, issue string, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("known issue %s no longer shows: make this an ordinary test, and delete it from known-issues.md", issue)
		return
	}
	t.Logf("expected failure, known issue %s: %v", issue, violation)
}
