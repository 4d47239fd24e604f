package upgrade

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/version"
)

func loadState(directory string, minVersion, maxVersion version.Number) (*State, error) {
	return LoadState(directory, version.Range{Min: minVersion, Max: maxVersion}, slog.New(slog.DiscardHandler))
}

func checkError(t *testing.T, err error, expected string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("error = %v, expected %q", err, expected)
	}
}

func TestOldBinaryOpensNewerDirectory(t *testing.T) {
	directory := t.TempDir()
	state, err := loadState(directory, 4, 5)
	checkError(t, err, "<nil>")
	checkError(t, state.RaiseVersions(0, 6), "outside this binary's range 4 to 5")
	checkError(t, state.RaiseVersions(0, 5), "<nil>")
	_, err = loadState(directory, 4, 4)
	checkError(t, err, "needs cluster version 5")
	_, err = loadState(directory, 5, 6)
	checkError(t, err, "has cluster version 4")

	checkError(t, state.RaiseVersions(5, 0), "<nil>")
	checkError(t, state.RaiseVersions(4, 4), "<nil>")
	_, err = loadState(directory, 5, 6)
	checkError(t, err, "<nil>")
}

func TestDamagedFileActivatesNoVersion(t *testing.T) {
	directory := t.TempDir()
	content := fmt.Appendf(nil, `{"active":5,"required":5,"checksum":%d}`, newFileContent(4, 5).Checksum)
	checkError(t, os.WriteFile(filepath.Join(directory, fileName), content, 0o600), "<nil>")
	state, err := loadState(directory, 4, 5)
	checkError(t, err, "<nil>")
	if state.GetActive() != 4 {
		t.Errorf("active version = %d, expected 4", state.GetActive())
	}
}
