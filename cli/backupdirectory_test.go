package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

func startEmptyCluster(t *testing.T) *fencetxtest.Cluster {
	return fencetxtest.Start(t, fencetx.Application{Registry: fencetx.NewRegistry()}, fencetxtest.Options{StableLeaders: true})
}

// runAtCluster requires expectedCode, and returns stdout followed by stderr.
func runAtCluster(t *testing.T, cluster *fencetxtest.Cluster, expectedCode int, arguments ...string) string {
	t.Helper()
	code, stdout, stderr := executeArguments(nil, append(arguments, "--url", cluster.GetURL(0))...)
	if code != expectedCode {
		t.Fatalf("%q: exit code %d with output %q, expected %d", arguments, code, stdout+stderr, expectedCode)
	}
	return stdout + stderr
}

func TestRestoreSelectsEarlierSnapshot(t *testing.T) {
	cluster, directory := startEmptyCluster(t), t.TempDir()
	var paths []string
	// The names are in the order of the snapshots. The commands with the number 2 have overlapped all later ones.
	for index, name := range []string{"000001-AAAAAAAA", "000002-ZZZZZZZZ", "000002-BBBBBBBB", "000003-AAAAAAAA", "000002-CCCCCCCC"} {
		path := filepath.Join(directory, name+".backup")
		summary, err := backupStorage{}.writeBackup(t.Context(), &cobra.Command{}, cluster.GetClient(0), backupPlan{path: path, baseChain: paths[:min(index, 1)]})
		storagetest.RequireNoError(t, err)
		paths = append(paths, path)
		for _, at := range []string{"", summary.CreatedAt.Format(backupTimeFormat)} {
			if chain, err := (backupStorage{}).resolveChain(t.Context(), directory, at); err != nil || chain[len(chain)-1] != path {
				t.Errorf("--at %q selects %q with error %v, expected %s", at, chain, err, path)
			}
		}
	}
	plan, err := backupStorage{}.planIncrement(t.Context(), directory)
	path, chain := plan.path, plan.baseChain
	if expected := []string{paths[0], paths[4]}; err != nil || !strings.HasPrefix(filepath.Base(path), "000004-") || !slices.Equal(chain, expected) {
		t.Errorf("the next backup is %s on %q with error %v, expected number 4 on %q", path, chain, err, expected)
	}
}

func TestOrderOfBackupsWithoutAnInstance(t *testing.T) {
	newPoint := func(number int, timestamp, createdAt int64) backupPoint {
		return backupPoint{number: number, Header: backup.Header{ID: fmt.Sprint(timestamp), Timestamp: timestamp, CreatedAt: time.Unix(createdAt, 0)}}
	}
	for name, test := range map[string]struct {
		point    backupPoint
		expected bool
	}{
		"overlap with a fast clock":       {newPoint(2, 49, 51), true},
		"overlap with a slow clock":       {newPoint(2, 51, 49), false},
		"the other command started again": {newPoint(3, 49, 49), true},
		"restored cluster":                {newPoint(3, 1, 51), false},
		"slow clock":                      {newPoint(3, 51, 49), false},
	} {
		if actual := test.point.isBefore(newPoint(2, 50, 50)); actual != test.expected {
			t.Errorf("%s: isBefore is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestIncrementKeepsAbandonedFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, content := range map[string]string{"000001-AAAAAAAA.backup.1.partial": "records", "000001-BBBBBBBB.backup.2.partial": "", "other.3.partial": "text"} {
		storagetest.RequireNoError(t, os.WriteFile(name, []byte(content), 0o600))
	}
	_, err := backupStorage{}.planIncrement(t.Context(), ".")
	storagetest.RequireNoError(t, err)
	if names, err := filepath.Glob("*"); err != nil || !slices.Equal(names, []string{"other.3.partial"}) {
		t.Errorf("the directory has %q with error %v, expected only the unrelated file", names, err)
	}
}
