package durablefile

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestReplaceRemovesOnlyAbandonedPartialFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	expected := []string{"backup", "backup.notes.partial", "other.123.partial"}
	for _, name := range append([]string{"backup.123.partial"}, expected...) {
		if err := os.WriteFile(name, []byte("records"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	err := Replace("backup", 0o600, func(output io.Writer) error {
		if _, err := output.Write(make([]byte, 2*bufferBytes)); err != nil {
			return err
		}
		// This replacement must keep the partial file of the outer one.
		return ReplaceContent("backup", 0o600, []byte("concurrent"))
	})
	if err != nil {
		t.Fatal(err)
	}
	if names, err := filepath.Glob("*"); err != nil || !slices.Equal(names, expected) {
		t.Errorf("the directory has %q with error %v, expected %q", names, err, expected)
	}
}
