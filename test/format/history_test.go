package format

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/verify"
)

// TestStoredHistory requires the counts that the release which wrote the history reported.
func TestStoredHistory(t *testing.T) {
	reader, err := gzip.NewReader(bytes.NewReader(readFile(t, "testdata/history-3.jsonl.gz")))
	requireNoError(t, err)
	content, err := io.ReadAll(reader)
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "history.jsonl")
	requireNoError(t, os.WriteFile(path, content, 0o644))
	report, err := verify.CheckFile(t.Context(), path)
	requireNoError(t, err)
	for _, expected := range []string{
		"verified: true, 4098 operations and 4 fault events",
		"732 commits (0 without a timestamp), 255 quotes, 255 rejections, 0 windows unchecked, 970 feed changes",
		"1401 transactions, 25059 views (6234 in failed transactions, 13 of orphans), 1458 operations refused",
		"277 lock tests (0 in doubt)",
		"56 groups, 61 amendments, 29 expiries, 23 archived, 42 repeats of expired IDs",
	} {
		if text := report.FormatText(); !strings.Contains(text, expected) {
			t.Errorf("the report lacks %q:\n%s", expected, text)
		}
	}
}
