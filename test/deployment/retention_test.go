package deployment_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/test/processtest"
)

func TestPruneKeysNeedsOperatorRightAndMinimumAge(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, stableLeaderTuning, 0)
	runPrune := func(expectedCode int, right, age string) string {
		t.Helper()
		return runCommand(t, expectedCode, "prune-keys", "--older-than", age, "--url", d.getURL(0), "--ca-file",
			d.getCAFile(), "--token-file", d.getTokenFile(right))
	}
	processtest.CheckContains(t, runPrune(0, "operator", "720h"), "Deleted 0 idempotency keys")
	processtest.CheckContains(t, runPrune(2, "operator", "720s"), "below the minimum")
	processtest.CheckContains(t, runPrune(1, "application", "720h"), "operator")
}

func TestRetentionAndIncrementalBackups(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, stableLeaderTuning+"[retention]\nfreight-rejections = '8s'\n", 0)
	ctx, client := processtest.NewWaitContext(t), freight.NewClient(d.dialNode(0, "application"))
	archiveDirectory, backupDirectory := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "backups")
	cancelled, rejected := newBooking(1), newBooking(2)
	cancelled.ID, rejected.ID = "01500000-0000-7000-8000-000000000001", "01500000-0000-7000-8000-000000000002"
	rejected.Slots[0].Count = initialQuantity + 1
	_, bookErr := client.Book(ctx, cancelled)
	_, cancelErr := client.Cancel(ctx, cancelled.ID)
	processtest.RequireNoError(t, errors.Join(bookErr, cancelErr))
	processtest.WaitUntil(t, func() error {
		if result, err := client.Book(ctx, rejected); !errors.Is(err, fencetx.ErrIDExpired) {
			return fmt.Errorf("the rejected booking has the status %s and error %v, expected an expired ID", result.Status, err)
		}
		return nil
	})

	var first, second fencetx.BackupSummary
	processtest.RequireNoError(t, json.Unmarshal([]byte(d.runAsOperator(0, "backup", "--json", "--incremental", backupDirectory)), &first))
	processtest.CheckContains(t, d.runAsOperator(2, "archive", archiveDirectory), "--older-than")
	processtest.CheckContains(t, d.runAsOperator(2, "free", "--older-than", "1d", freight.BookingRule), "directory")
	processtest.CheckContains(t, d.runAsOperator(0, "archive", "--older-than", "1d", "--dry-run", archiveDirectory), "bookings: 1 finished, 0 deleted")
	processtest.CheckContains(t, d.runAsOperator(0, "archive", "--older-than", "1d", archiveDirectory), "bookings: 1 finished")
	processtest.CheckContains(t, runCommand(t, 0, "check-archive", archiveDirectory), "checked 1 files: 1 records")
	checkResponse(t, http.StatusForbidden, d.newHTTPClient("application"), d.getURL(0)+"/fencetx.v1.TransactionService/RaiseFloor", "{}")

	processtest.RequireNoError(t, json.Unmarshal([]byte(d.runAsOperator(0, "backup", "--json", "--incremental", backupDirectory)), &second))
	if second.BaseID != first.ID || second.RemovalCount == 0 {
		t.Errorf("the second backup is %+v, expected removals from %s", second, first.ID)
	}
	firstTime, _ := first.CreatedAt.MarshalText()
	processtest.CheckContains(t, runCommand(t, 0, "restore", "--list", backupDirectory), second.ID)
	for at, expectedID := range map[string]string{"": second.ID, first.ID: first.ID, string(firstTime): first.ID} {
		processtest.CheckContains(t, runCommand(t, 0, "restore", "--check", "--at", at, backupDirectory), expectedID)
	}
	processtest.CheckContains(t, runCommand(t, 2, "restore", "--check", "--at", "2020-01-01T00:00:00Z", backupDirectory), "none of the 2 backups")
	paths, _ := filepath.Glob(filepath.Join(backupDirectory, "*"))
	processtest.RequireNoError(t, os.Remove(paths[0]))
	processtest.CheckContains(t, runCommand(t, 2, "restore", "--check", backupDirectory), "missing")
	processtest.CheckContains(t, runCommand(t, 2, "restore", "--check", paths[1]), "missing")
}
