//go:build !race

package manual

import (
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	issueHeadingPattern    = regexp.MustCompile("(?m)^## `([^`]+)`$")
	expectedFailurePattern = regexp.MustCompile(`knownbug\.ExpectFailure\([^,]+,\s*"?([^",]+)`)
)

// findLabels returns the sorted, distinct values of the first capture group of pattern in text.
func findLabels(pattern *regexp.Regexp, text string) (labels []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		labels = append(labels, match[1])
	}
	slices.Sort(labels)
	return slices.Compact(labels)
}

func TestKnownIssuesMatchExpectedFailures(t *testing.T) {
	var testSources strings.Builder
	checkNoError(t, filepath.WalkDir(moduleRoot, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != moduleRoot && (entry.Name() == "node_modules" || strings.HasPrefix(entry.Name(), ".")):
			return filepath.SkipDir
		case strings.HasSuffix(path, "_test.go"):
			testSources.WriteString(readText(t, path))
		}
		return nil
	}))
	actual := findLabels(issueHeadingPattern, readText(t, filepath.Join(moduleRoot, "docs", "reference", "known-issues.md")))
	expected := findLabels(expectedFailurePattern, testSources.String())
	if !slices.Equal(actual, expected) {
		t.Errorf("docs/reference/known-issues.md has the labels %q; expected those of the tests, %q", actual, expected)
	}
}
