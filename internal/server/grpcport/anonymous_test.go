package grpcport_test

import (
	"strings"
	"testing"
	"time"
)

func TestAnonymousBodyOccupiesTheBudget(t *testing.T) {
	p := startPort(t, time.Hour)
	client := p.dialFrames(t)
	p.authenticationGate.Lock()
	client.sendFrames(func(s *frameScript) {
		s.openStream(1, undecidedMethod)
		_ = s.WriteData(1, false, make([]byte, 12<<10))
	})
	waitUntil(t, "the handler started", func() bool { return p.blockedCount.Load() == 1 })
	if err := p.budget.AcquireBytes(budgetBytes); err != nil {
		t.Errorf("a request is charged before its authentication: %v", err)
	} else {
		p.budget.ReleaseBytes(budgetBytes)
	}
	p.authenticationGate.Unlock()
	client.readUntil("1 grpc-status 16")
	client.sendFrames(func(s *frameScript) { s.callEcho(3) })
	client.readUntil("3 grpc-status 0")
}

func TestExcessAnonymousCallsLeaveASharedConnectionOpen(t *testing.T) {
	const probeCount = maxStreamCount - 1
	client := startPort(t, time.Hour).dialFrames(t)
	client.sendFrames(func(s *frameScript) { s.callEcho(1) })
	client.readUntil("1 grpc-status 0")
	client.sendFrames(func(s *frameScript) {
		for index := range uint32(probeCount) {
			s.openStream(2*index+3, probeMethod)
		}
	})
	for endedCount := 0; endedCount < probeCount; {
		endedCount += strings.Count(client.readUntil("RST_STREAM"), "RST_STREAM")
	}
	client.sendFrames(func(s *frameScript) { s.callEcho(2*probeCount + 3) })
	client.readUntil("grpc-status 0")
}
