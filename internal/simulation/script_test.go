package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// The checker is told that an open transaction has ended, so its lock seems to outlast the bound.
func TestCleanupBoundCoversScripts(t *testing.T) {
	s, err := newSimulation(1, nil, &Statistics{})
	if err != nil {
		t.Fatal(err)
	}
	s.startCluster()
	w := s.workload
	w.cleanup.isEnabled, w.cleanup.bound = true, cleanupCheckInterval
	s.cluster.Schedule(0, w.cleanup.checkPeriodically)
	s.runTask("the script", func() {
		w.tryRequest(w.newScriptRequest(protocol.RequestRun, func(a *activity.Activity) error {
			err := writeCounters(a, w.shards, func(ident.GroupID) string { return "x" }, 1)
			w.transactionByID[a.GetTransactionID()].endTime = s.cluster.GetTime()
			s.cluster.Sleep(time.Second)
			return err
		}))
	})
	if err := s.cluster.Close(phaseTimeout); err == nil || !strings.Contains(err.Error(), "lock holders ended") {
		t.Errorf("the simulation ended with %v, expected a lock beyond the cleanup bound", err)
	}
}
