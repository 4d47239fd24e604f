package admin

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// scriptedSteps has one step for each byte of script. An 'r' requests the same move.
type scriptedSteps struct {
	adminv1.AdminServiceClient
	script string
}

func (s *scriptedSteps) ChangeTopology(context.Context, *connect.Request[adminv1.ChangeTopologyRequest]) (
	*connect.Response[adminv1.ChangeTopologyResponse], error) {
	step := &adminv1.ChangeTopologyResponse{IsDone: s.script == ""}
	if !step.IsDone {
		if s.script[0] == 'r' {
			step.Requested = []*adminv1.TopologyChange{{Group: "group", Node: "node"}}
		}
		s.script = s.script[1:]
	}
	return connect.NewResponse(step), nil
}

func TestRebalanceStopsIfItsMoveIsUndoneRepeatedly(t *testing.T) {
	for _, test := range []struct {
		kind, script string
		isStopped    bool
	}{{"", "rrrr-", false}, {"", "r-r-r", true}, {"remove-node", "r-r-r", false}} {
		client := &Client{service: &scriptedSteps{script: test.script}}
		request := &adminv1.ChangeTopologyRequest{Goal: &adminv1.TopologyChange{Kind: test.kind}}
		err := client.ChangeTopology(t.Context(), request, time.Minute, func(*adminv1.ChangeTopologyResponse) {})
		if (err != nil) != test.isStopped {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}
