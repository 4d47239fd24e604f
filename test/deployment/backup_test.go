package deployment_test

import (
	"bytes"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/test/processtest"
)

func TestBackupAndRestoreNeedOperatorRight(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, stableLeaderTuning, 0)
	application, operator, ctx := d.dialNode(0, "application"), d.dialNode(0, "operator"), processtest.NewWaitContext(t)
	var backup bytes.Buffer
	_, err := application.WriteBackup(ctx, &backup, nil)
	checkErrorIs(t, err, fencetx.ErrPermissionDenied)
	_, err = application.OpenSnapshot(ctx)
	checkErrorIs(t, err, fencetx.ErrPermissionDenied)
	_, err = operator.WriteBackup(ctx, &backup, nil)
	processtest.RequireNoError(t, err)
	_, err = application.Restore(ctx, bytes.NewReader(backup.Bytes()), nil)
	checkErrorIs(t, err, fencetx.ErrPermissionDenied)
	_, err = operator.Restore(ctx, bytes.NewReader(backup.Bytes()), nil)
	checkErrorIs(t, err, fencetx.ErrTargetNotEmpty)
}

func TestContinuousBackupNeedsOperatorRight(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, stableLeaderTuning, 0)
	d.issueToken("observer", "viewer,backup")
	runAsObserver := func(expectedCode int, arguments ...string) string {
		return runCommand(t, expectedCode, append(arguments, "--url", d.getURL(0), "--ca-file", d.getCAFile(), "--token-file", d.getTokenFile("observer"))...)
	}
	destination := "file://" + t.TempDir()
	processtest.CheckContains(t, runAsObserver(1, "backup", "--continuous", destination), "operator")
	d.runAsOperator(0, "backup", "--continuous", destination)
	processtest.CheckContains(t, runAsObserver(0, "backup", "--status"), "restorable up to")
	processtest.CheckContains(t, runAsObserver(1, "backup", "--stop"), "operator")
	d.runAsOperator(0, "backup", "--stop")
}
