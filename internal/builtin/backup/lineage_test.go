package backup

import (
	"testing"
	"time"
)

func TestSuccessorOfBackupWithoutAnInstance(t *testing.T) {
	previous := Header{ID: "previous", Timestamp: 50, CreatedAt: time.Unix(50, 0)}
	for name, test := range map[string]struct {
		next       Header
		isAccepted bool
	}{
		"same cluster":             {Header{Instance: 7, InstanceCreatedAt: time.Unix(1, 0), Timestamp: 60}, true},
		"rebuilt cluster":          {Header{Instance: 7, InstanceCreatedAt: time.Unix(51, 0), Timestamp: 60}, false},
		"restored cluster":         {Header{Instance: 7, InstanceCreatedAt: time.Unix(51, 0), Timestamp: 1, RestoredID: "previous"}, true},
		"same, earlier release":    {Header{Timestamp: 60}, true},
		"rebuilt, earlier release": {Header{Timestamp: 1}, false},
	} {
		test.next.CreatedAt = time.Unix(200, 0)
		if err := test.next.CheckSuccessor(previous); (err == nil) != test.isAccepted {
			t.Errorf("%s: CheckSuccessor returned %v, expected acceptance %t", name, err, test.isAccepted)
		}
	}
}

func TestSuccessorOfClusterWhoseClockWasAhead(t *testing.T) {
	previous := Header{ID: "previous", Instance: 6, InstanceCreatedAt: time.Unix(900, 0)}
	for _, restoredID := range []string{"previous", "other", ""} {
		next := Header{Instance: 7, InstanceCreatedAt: time.Unix(100, 0), RestoredID: restoredID}
		if err := next.CheckSuccessor(previous); (err == nil) != (restoredID == previous.ID) {
			t.Errorf("CheckSuccessor returned %v after the restore of %q", err, restoredID)
		}
	}
}

func TestRestoreWithoutAncestorsContinuesChain(t *testing.T) {
	base := &baseState{header: Header{ID: "last", Instance: 6}, backupIDs: []string{"last", "first"}, sorted: make([]fingerprint, 1)}
	for _, restoredID := range []string{"first", "last", "unrelated"} {
		if err := base.checkIncrement(Header{Instance: 7, RestoredID: restoredID}); (err == nil) == (restoredID == "unrelated") {
			t.Errorf("checkIncrement returned %v after the restore of %q", err, restoredID)
		}
	}
}
