package index

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

func TestBlockedFunctionSparesCheckpointAndOtherIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, set, release := newFixture(t, 1000), newTestSet("a", "a1"), make(chan struct{})
		blocking, other := set.FindIndex("a1"), set.FindIndex("a")
		var blockedCount atomic.Int64
		extract := blocking.Extract
		blocking.Extract = func(name, value []byte, emit func([]byte)) {
			if value[0] == 'y' {
				blockedCount.Add(1)
				<-release
			}
			extract(name, value, emit)
		}
		set.EnableTimeouts()
		changes := generateChanges(20, "x")
		for number := range 5 {
			changes[protocol.Key{Space: protocol.SpaceGlobal, Name: fmt.Sprint("a1", number)}] = "y"
		}
		f.writeCheckpoint(set, changes)
		if description := f.failure.GetDescription(); blockedCount.Load() != maxAbandonedRecords || !strings.Contains(description, `index "a1" does not return for the record "a10"`) {
			t.Errorf("%d calls are blocked, and the status is %q", blockedCount.Load(), description)
		}
		if count, err := f.checkTerm(other, "y"); count != 5 || err != nil {
			t.Errorf("the other index has %d candidates and the error %v, expected 5", count, err)
		}
		for _, term := range []string{"x", "y"} {
			if _, err := f.checkTerm(blocking, term); err != nil {
				t.Error(err)
			}
		}
		close(release)
		synctest.Wait()
		f.writeCheckpoint(set, nil)
		if description := f.failure.GetDescription(); description != "" {
			t.Errorf("after the calls have returned, the status is %q", description)
		}
	})
}
