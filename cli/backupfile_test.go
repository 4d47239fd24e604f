package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

func putRecord(t *testing.T, cluster *fencetxtest.Cluster, name string) {
	t.Helper()
	storagetest.RequireNoError(t, cluster.GetClient(0).RunTransaction(t.Context(), func(ctx context.Context, tx *fencetx.Tx) error {
		return tx.PutCounter(ctx, fencetx.Key{Name: name}, 1)
	}))
}

func TestEarlierSnapshotReplacesBackup(t *testing.T) {
	cluster, path := startEmptyCluster(t), filepath.Join(t.TempDir(), "cluster.backup")
	earlier, err := cluster.GetClient(0).WriteBackup(t.Context(), io.Discard, nil)
	storagetest.RequireNoError(t, err)
	putRecord(t, cluster, "paid")
	runAtCluster(t, cluster, 0, "backup", path)
	if (backupStorage{}).prepareReplacement(t.Context(), &cobra.Command{}, path, earlier.Header) == nil {
		t.Error("a command that finishes late may replace a later snapshot")
	}
	runAtCluster(t, cluster, 0, "backup", path)
}

func TestRebuiltClusterReplacesBackup(t *testing.T) {
	t.Chdir(t.TempDir())
	targets := [][]string{{"first.backup"}, {"second.backup"}, {"chain", "--incremental"}}
	runBackups := func(cluster *fencetxtest.Cluster, expectedCode int, expectedContent string) {
		t.Helper()
		for _, target := range targets {
			runAtCluster(t, cluster, expectedCode, append([]string{"backup"}, target...)...)
			if output := runAtCluster(t, cluster, 0, "restore", "--check", target[0]); !strings.Contains(output, expectedContent) {
				t.Fatalf("the check of %s printed %q, expected %q", target[0], output, expectedContent)
			}
		}
	}
	source, rebuilt, used := startEmptyCluster(t), startEmptyCluster(t), startEmptyCluster(t)
	putRecord(t, source, "paid")
	putRecord(t, source, "shipped")
	runBackups(source, 0, " 2 records")
	runBackups(rebuilt, ExitUsage, " 2 records")
	putRecord(t, used, "rejected")
	runBackups(used, ExitUsage, " 2 records")

	runAtCluster(t, rebuilt, 0, "backup", "empty.backup")
	runAtCluster(t, rebuilt, 0, "restore", "empty.backup")
	runAtCluster(t, rebuilt, 0, "restore", "first.backup")
	putRecord(t, rebuilt, "delivered")
	runBackups(rebuilt, 0, " 3 records")
	runBackups(source, ExitUsage, " 3 records")
	kept, err := filepath.Glob("*.backup.*")
	if err != nil || len(kept) != 1 || !strings.HasPrefix(kept[0], "second.") ||
		!strings.Contains(runAtCluster(t, rebuilt, 0, "restore", "--check", kept[0]), " 2 records") {
		t.Errorf("further files are %q with error %v, expected the backup that was not restored", kept, err)
	}
}

func TestBackupAfterEmptyRestore(t *testing.T) {
	t.Chdir(t.TempDir())
	source, restored := startEmptyCluster(t), startEmptyCluster(t)
	commands := [][]string{{"backup", "cluster.backup"}, {"backup", "chain", "--incremental"}}
	for _, arguments := range commands {
		runAtCluster(t, source, 0, arguments...)
		runAtCluster(t, restored, 0, "restore", arguments[1])
	}
	putRecord(t, restored, "paid")
	for _, arguments := range commands {
		runAtCluster(t, restored, 0, arguments...)
		// The second increment has no records of its own, but its chain has.
		runAtCluster(t, restored, 0, arguments...)
		runAtCluster(t, source, ExitUsage, arguments...)
	}
}

func TestOutputReplacesOnlyCopy(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"000001-AAAAAAAA.backup", "orders_20270101T000000Z_AAAAAAAA_" + strings.Repeat("0", 64) + ".jsonl"} {
		storagetest.RequireNoError(t, os.WriteFile(name, []byte("content"), 0o600))
		storagetest.RequireNoError(t, os.Symlink(name, name+".link"))
		for _, path := range []string{name, name + ".link"} {
			if err := CheckFileKind(path, "an export", "content"); GetExitCode(err) != ExitUsage {
				t.Errorf("the check of %s returned %v, expected a usage error", path, err)
			}
		}
	}
}

func TestOvertakenSnapshotStartsAgain(t *testing.T) {
	t.Chdir(t.TempDir())
	command, attemptCount := &cobra.Command{}, 0
	command.SetErr(io.Discard)
	storagetest.RequireNoError(t, RetryLostSnapshot(command, func() error {
		if _, err := os.Stat("first"); err == nil {
			t.Error("the overtaken attempt has replaced one of its files")
		}
		return WriteSnapshotFiles(t.Context(), []string{"first", "second"}, func([]io.Writer) error {
			if attemptCount++; attemptCount > 1 {
				return nil
			}
			return WriteSnapshotFiles(t.Context(), []string{"second"}, func([]io.Writer) error { return nil })
		})
	}))
	if attemptCount != 2 {
		t.Errorf("%d attempts, expected 2", attemptCount)
	}
}
