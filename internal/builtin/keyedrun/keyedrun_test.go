package keyedrun

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestFirstRunSendsOneCallUnderTheProcedureName(t *testing.T) {
	const timeout, bodyDuration = 10 * time.Second, 100 * time.Millisecond
	getRoundTrip := func(int, int) time.Duration { return 2 * time.Millisecond }
	layout, err := topology.Build([]topology.SiteSpec{
		{Name: "A", Nodes: []string{"A"}}, {Name: "B", Nodes: []string{"B"}}, {Name: "C", Nodes: []string{"C"}}}, getRoundTrip)
	if err != nil {
		t.Fatal(err)
	}
	var cluster *harness.Cluster
	cluster = harness.New(harness.Config{Seed: 1, Topology: layout, Settings: protocol.NewSettings(), GetRoundTrip: getRoundTrip,
		DiskLatency: time.Millisecond, TaskLatency: time.Microsecond, Procedures: map[string]activity.Procedure{
			idempotency.RunProcedure: func(a *activity.Activity, arguments []byte) ([]byte, error) {
				return RunProcedure(a, layout, arguments, nil)
			},
			"order": func(_ *activity.Activity, arguments []byte) ([]byte, error) {
				cluster.Sleep(bodyDuration)
				if string(arguments) == "reject" {
					return nil, txerror.New(txerror.Application, "sold out")
				}
				return arguments, nil
			},
		}})
	for _, node := range cluster.GetNodes() {
		node.Start()
	}
	cluster.RunFor(timeout)
	node := cluster.GetNodes()[0]
	for input, expected := range map[string]protocol.Outcome{"accept": protocol.OutcomeCommitted, "reject": protocol.OutcomeRecorded} {
		request := protocol.Request{Kind: protocol.RequestRun, Procedure: "order", Arguments: []byte(input)}
		if err := idempotency.WrapRequest(&request, input); err != nil {
			t.Fatal(err)
		}
		previousCallCount := node.GetEngine().GetStatus().Counters.Calls
		call := node.Submit(&request)
		cluster.RunFor(bodyDuration / 2)
		if roots := node.GetEngine().ListRoots(2); len(roots) != 1 || roots[0].Procedure != "order" {
			t.Errorf("%s: the open transactions are %+v, expected one of procedure order", input, roots)
		}
		if !cluster.PollUntil(timeout, time.Millisecond, call.IsDone) {
			t.Fatalf("%s: no response after %s", input, timeout)
		}
		response, callCount := call.WaitForResponse(), node.GetEngine().GetStatus().Counters.Calls-previousCallCount
		if response.Outcome != expected || callCount != 1 {
			t.Errorf("%s: response %+v after %d calls, expected outcome %d after 1", input, response, callCount, expected)
		}
	}
	if err := cluster.Close(timeout); err != nil {
		t.Error(err)
	}
}
