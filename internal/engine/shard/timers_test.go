package shard

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/storage"
)

func TestTimerBoundOmitsCheckpoint(t *testing.T) {
	f := newPinFixture(t, 1)
	newWrite := func(due protocol.DueTime) storage.Write {
		return storage.Write{Key: appendStoredKey(nil, protocol.NewTimerKey(due, "name")), Value: []byte{byte(protocol.ValueBytes), 0}}
	}
	checkBound := func(expected protocol.DueTime) {
		t.Helper()
		if actual := f.leader.TakeTimerBound()(); actual != expected {
			t.Errorf("bound is %d, expected %d", actual, expected)
		}
	}
	f.disk.GetStore().Commit(storage.Batch{Writes: []storage.Write{newWrite(255), newWrite(256)}})
	f.disk.CompleteStore()
	checkBound(255)
	checkBound(protocol.NeverDue)
	for _, w := range []storage.Write{newWrite(400), newWrite(300), newWrite(500), {Key: newWrite(255).Key}} {
		f.store.stageWrite(w.Key, w.Value)
	}
	checkBound(300)
}
