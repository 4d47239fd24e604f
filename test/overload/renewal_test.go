package overload

import (
	"context"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

// A round that the root sent only after the reply would reach the nested call's shard after the release time of its lock.
func TestRenewedTransactionOutlastsItsLateCall(t *testing.T) {
	const callDuration, roundDelay, renewalInterval = 2200 * time.Millisecond, time.Second, 500 * time.Millisecond
	f := startFixture(t, 6, false, func(config *harness.Config) { config.Settings.IsPlacementFixed = true })
	coordinator := f.getHomeNode(0)
	f.GetLink(coordinator.GetID(), f.getHomeNode(3).GetID()).Fault.ExtraDelay = roundDelay
	body := f.registerBody(func(a *activity.Activity) ([]byte, error) {
		defer f.Sleep(callDuration)
		return a.RunCall(context.Background(), f.newAdd(3, "0"))
	})
	var violation error
	client := f.Spawn(func() {
		handle := coordinator.Submit(&protocol.Request{Kind: protocol.RequestBegin}).WaitForResponse().Handle
		call := coordinator.Submit(&protocol.Request{Kind: protocol.RequestCall, Handle: handle, Shard: f.getShard(1), Procedure: "run", Arguments: body})
		for end := f.GetTime() + 3*callDuration; f.GetTime() < end && violation == nil; f.Sleep(renewalInterval) {
			renewal := coordinator.Submit(&protocol.Request{Kind: protocol.RequestRenew, Handles: []protocol.Handle{handle}})
			for _, ended := range renewal.WaitForResponse().Ended {
				violation = ended.Cause
			}
		}
		if err := call.WaitForResponse().Err; err != nil {
			t.Errorf("the call failed: %v", err)
		}
	})
	if !f.RunUntil(time.Minute, client.IsDone) {
		t.Fatal("a request has no response")
	}
	if violation != nil {
		t.Fatalf("the renewed transaction has ended: %v", violation)
	}
}
