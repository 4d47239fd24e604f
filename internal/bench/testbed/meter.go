package testbed

import (
	"context"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// Totals are cumulative figures of the nodes. Only the difference of two Totals is meaningful.
type Totals struct {
	CPU                               time.Duration
	Messages, Bytes                   uint64
	ExtensionMessages, ExtensionBytes uint64
	ExpiredActivities, SocketFrames   uint64
}

// Subtract returns the increase from earlier to t.
func (t Totals) Subtract(earlier Totals) Totals {
	return Totals{
		CPU:               t.CPU - earlier.CPU,
		Messages:          t.Messages - earlier.Messages,
		Bytes:             t.Bytes - earlier.Bytes,
		ExtensionMessages: t.ExtensionMessages - earlier.ExtensionMessages,
		ExtensionBytes:    t.ExtensionBytes - earlier.ExtensionBytes,
		SocketFrames:      t.SocketFrames - earlier.SocketFrames,
		ExpiredActivities: t.ExpiredActivities - earlier.ExpiredActivities,
	}
}

// Reading is the resource use of the cluster at one moment.
type Reading struct {
	Totals
	// MaxNodeMemory is the memory of the largest node, in bytes.
	MaxNodeMemory uint64
	// LiveHeap, in bytes, and Connections are sums over the nodes that answered.
	LiveHeap, Connections, MaxNodeConnections uint64
	// IsComplete reports that every live node answered. Otherwise Totals mixes several moments.
	IsComplete bool
}

// meter adds up the increases of the nodes' figures, so that the totals do not fall when a node restarts.
type meter struct {
	totals       Totals
	lastStatuses map[string]*adminv1.NodeStatus
}

func (m *meter) addStatus(status *adminv1.NodeStatus) {
	if m.lastStatuses == nil {
		m.lastStatuses = map[string]*adminv1.NodeStatus{}
	}
	last := m.lastStatuses[status.Name]
	m.lastStatuses[status.Name] = status
	// An injected crash keeps the PID.
	if last.GetProcess().GetPid() != status.Process.GetPid() || last.GetProcess().GetUptime().AsDuration() > status.Process.GetUptime().AsDuration() {
		last = nil
	}
	m.totals.CPU += getIncrease(last.GetProcess().GetCpuTime().AsDuration(), status.Process.GetCpuTime().AsDuration())
	earlier, later := last.GetCounters(), status.Counters
	m.totals.Messages += getIncrease(earlier.GetSentMessages(), later.GetSentMessages())
	m.totals.SocketFrames += getIncrease(earlier.GetSocketFrames(), later.GetSocketFrames())
	m.totals.Bytes += getIncrease(earlier.GetSentBytes(), later.GetSentBytes())
	m.totals.ExtensionMessages += getIncrease(earlier.GetExtensionMessages(), later.GetExtensionMessages())
	m.totals.ExtensionBytes += getIncrease(earlier.GetExtensionBytes(), later.GetExtensionBytes())
	m.totals.ExpiredActivities += getIncrease(earlier.GetExpiredActivities(), later.GetExpiredActivities())
}

// getIncrease takes a counter that has fallen to have restarted at 0.
func getIncrease[Value uint64 | time.Duration](earlier, later Value) Value {
	if later < earlier {
		return later
	}
	return later - earlier
}

// TakeReading asks every node for its resource use. A node that does not answer keeps its last figures.
func (t *Testbed) TakeReading(ctx context.Context) Reading {
	statuses, isComplete := t.getStatuses(ctx)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reading := Reading{IsComplete: isComplete}
	for _, status := range statuses {
		if status != nil {
			t.meter.addStatus(status)
			reading.MaxNodeMemory = max(reading.MaxNodeMemory, status.Process.GetMemoryBytes())
			reading.LiveHeap += status.Process.GetLiveHeapBytes()
			reading.Connections += uint64(status.PeerConnections)
			reading.MaxNodeConnections = max(reading.MaxNodeConnections, uint64(status.PeerConnections))
		}
	}
	reading.Totals = t.meter.totals
	return reading
}
