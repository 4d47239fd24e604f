package testbed

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

func TestTotalsContinueAcrossRestarts(t *testing.T) {
	var m meter
	for _, step := range []struct {
		pid                    int32
		uptime                 time.Duration
		messageCount, expected uint64
	}{
		{pid: 1, uptime: 10 * time.Second, messageCount: 100, expected: 100},
		{pid: 1, uptime: 20 * time.Second, messageCount: 150, expected: 150},
		{pid: 1, uptime: time.Second, messageCount: 200, expected: 350},
		{pid: 1, uptime: 30 * time.Second, messageCount: 10, expected: 360},
		{pid: 2, uptime: time.Minute, messageCount: 40, expected: 400},
	} {
		m.addStatus(&adminv1.NodeStatus{
			Name: "node", Process: &adminv1.ProcessStatus{Pid: step.pid, Uptime: durationpb.New(step.uptime)},
			Counters: &adminv1.Counters{SentMessages: step.messageCount},
		})
		if m.totals.Messages != step.expected {
			t.Fatalf("after %+v, the total is %d", step, m.totals.Messages)
		}
	}
}
