package main

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"
)

func TestCheckFailsUntilPagesAreGenerated(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.CopyFS(".", fstest.MapFS{
		"docs/internals/hazards.md": {},
		"journal/README.md":         {},
		"journal/leases.md":         {Data: []byte("# Leases\n")},
		"a/lease.mutants":           {Data: []byte("mutant no-lease\nhazard Stale read.\nin a read\ndelete check()\n")},
	}); err != nil {
		t.Fatal(err)
	}
	if err := generatePages(".", true); err == nil || strings.Count(err.Error(), "is stale") != 2 {
		t.Errorf("the check of empty pages returned %v, expected two stale pages", err)
	}
	for _, isCheck := range []bool{false, true} {
		if err := generatePages(".", isCheck); err != nil {
			t.Fatal(err)
		}
	}
	for path, expected := range map[string]string{
		"docs/internals/hazards.md": "- [a/lease](../../a/lease.mutants): no-lease\n",
		journalIndexPath:            "- [Leases](leases.md)\n\n## Bugs",
	} {
		if page, err := os.ReadFile(path); !strings.Contains(string(page), expected) {
			t.Errorf("%s is %q with error %v, expected it to contain %q", path, page, err, expected)
		}
	}
}
