package deployment_test

import (
	"bytes"
	"testing"

	"github.com/galloway-freight/fencetx"
)

func TestBackupAndRestoreNeedOperatorRight(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, stableLeaderTuning, 0)
	application, operator, ctx := d.dialNode(0, "application"), d.dialNode(0, "operator"), newWaitContext(t)
	var backup bytes.Buffer
	_, err := application.WriteBackup(ctx, &backup, nil)
	checkErrorIs(t, err, fencetx.ErrPermissionDenied)
	_, err = application.OpenSnapshot(ctx)
	checkErrorIs(t, err, fencetx.ErrPermissionDenied)
	_, err = operator.WriteBackup(ctx, &backup, nil)
	checkNoError(t, err)
	_, err = application.Restore(ctx, bytes.NewReader(backup.Bytes()), nil)
	checkErrorIs(t, err, fencetx.ErrPermissionDenied)
	_, err = operator.Restore(ctx, bytes.NewReader(backup.Bytes()), nil)
	checkErrorIs(t, err, fencetx.ErrTargetNotEmpty)
}
