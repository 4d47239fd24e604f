package activity_test

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

// The shards of nodes 2 and 3. Roots run on node 1.
const (
	shardX ident.GroupID = 3
	shardY ident.GroupID = 5
)

func startCluster(t *testing.T, procedures map[string]activity.Procedure) *harness.Cluster {
	settings := protocol.NewSettings()
	settings.IsPlacementFixed = true
	cluster := harness.New(harness.Config{Seed: 1, Topology: environmenttest.NewTopology(t), Settings: settings, Procedures: procedures,
		GetRoundTrip: func(int, int) time.Duration { return 4 * time.Millisecond }})
	for _, node := range cluster.GetNodes() {
		node.Start()
	}
	t.Cleanup(func() {
		if err := cluster.Close(time.Minute); err != nil {
			t.Error(err)
		}
	})
	if !cluster.PollUntil(time.Minute, 50*time.Millisecond, func() bool {
		return !slices.ContainsFunc(cluster.GetNodes(), func(node *harness.Node) bool { return !node.GetEngine().GetStatus().IsSettled })
	}) {
		t.Fatal("the cluster has not settled after one minute")
	}
	return cluster
}

func executeRequest(t *testing.T, cluster *harness.Cluster, node ident.NodeID, request *protocol.Request) protocol.Response {
	call := cluster.GetNode(node).Submit(request)
	if !cluster.RunUntil(time.Minute, call.IsDone) {
		t.Fatalf("request %+v has no response after one minute", request)
	}
	return call.WaitForResponse()
}

func TestSiblingsOnOneRecordCommitInAnyOrderOfArrival(t *testing.T) {
	const siblingCount = 24
	var cluster *harness.Cluster
	key := protocol.Key{Name: "counter"}
	cluster = startCluster(t, map[string]activity.Procedure{
		"add": func(a *activity.Activity, arguments []byte) ([]byte, error) {
			cluster.Sleep(time.Duration(arguments[0]) * 50 * time.Microsecond)
			_, err := a.Access(a.GetContext(), shardX, protocol.Operation{Kind: protocol.OperationAdd, Key: key, Delta: 1, Ceiling: math.MaxInt64})
			return nil, err
		},
		"root": func(a *activity.Activity, _ []byte) ([]byte, error) {
			if _, err := a.Access(a.GetContext(), shardX, protocol.Operation{Kind: protocol.OperationPut, Key: key, Value: protocol.Value{Kind: protocol.ValueCounter}}); err != nil {
				return nil, err
			}
			var calls []activity.Call
			for index := range siblingCount {
				calls = append(calls, activity.Call{Shard: shardX, Procedure: "add", Arguments: []byte{byte(index * 7 % siblingCount)}})
			}
			a.RunCalls(a.GetContext(), calls, make([]activity.Result, len(calls)))
			value, err := a.Access(a.GetContext(), shardX, protocol.Operation{Kind: protocol.OperationGet, Key: key})
			return []byte{byte(value.Counter)}, err
		}})
	if response := executeRequest(t, cluster, 1, &protocol.Request{Kind: protocol.RequestRun, Procedure: "root"}); response.Err != nil || response.Result[0] != siblingCount {
		t.Errorf("the counter is %v with error %v, expected %d", response.Result, response.Err, siblingCount)
	}
}

// Y forgets the later release time of a refused call. The lock of an earlier call's nested call then
// expires first, and the root, whose extensions do not reach Y, must not outlive it.
func TestCallWithoutLockDoesNotRaiseQuiesceTime(t *testing.T) {
	const delay = 300 * time.Millisecond
	var cluster *harness.Cluster
	var refusal error
	locked := protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: protocol.Key{Name: "locked"}}
	cluster = startCluster(t, map[string]activity.Procedure{
		"readLate": func(a *activity.Activity, _ []byte) ([]byte, error) {
			cluster.Sleep(delay + 50*time.Millisecond)
			_, err := a.Access(a.GetContext(), shardY, protocol.Operation{Kind: protocol.OperationGet, Key: protocol.Key{Name: "y"}})
			return nil, err
		},
		"root": func(a *activity.Activity, _ []byte) ([]byte, error) {
			releaseTime := cluster.GetTime() + protocol.NewSettings().Deadline
			reader := a.StartCall(activity.Call{Shard: shardX, Procedure: "readLate"})
			cluster.Sleep(delay)
			_, refusal = a.Access(a.GetContext(), shardY, locked)
			cluster.GetLink(1, 3).Cut()
			if _, err := reader.Wait(a.GetContext()); err != nil {
				return nil, err
			}
			cluster.Sleep(releaseTime + delay/3 - cluster.GetTime())
			return nil, nil
		}})
	holder := executeRequest(t, cluster, 3, &protocol.Request{Kind: protocol.RequestBegin}).Handle
	executeRequest(t, cluster, 3, &protocol.Request{Kind: protocol.RequestAccess, Handle: holder, Shard: shardY, Operation: locked})
	response := executeRequest(t, cluster, 1, &protocol.Request{Kind: protocol.RequestRun, Procedure: "root"})
	if !errors.Is(refusal, &txerror.Error{Code: txerror.Conflict}) || response.Err == nil || response.Err.Code != txerror.Expired {
		t.Errorf("the refused call has error %v and the root %v, expected a conflict and an expiry", refusal, response.Err)
	}
}

func newOperationCall(shard ident.GroupID, operation protocol.Operation) activity.Call {
	var w wire.Writer
	protocol.PutOperation(&w, &operation)
	return activity.Call{Shard: shard, IsOperation: true, Arguments: w.Data}
}

// The cancellation arrives after the operation has voted, and before its log entry is committed.
func TestOperationCancelledBeforeItsReplyLeavesNoWriteAndNoLock(t *testing.T) {
	cancelled, kept := protocol.Key{Name: "cancelled"}, protocol.Key{Name: "kept"}
	value := protocol.Value{Kind: protocol.ValueCounter, Counter: 7}
	for _, keptShard := range []ident.GroupID{shardX, shardY} {
		var cancelErr error
		reads := make([]activity.Result, 2)
		cluster := startCluster(t, map[string]activity.Procedure{
			"write": func(a *activity.Activity, _ []byte) ([]byte, error) {
				child := a.StartCall(newOperationCall(shardX, protocol.Operation{Kind: protocol.OperationPut, Key: cancelled, Value: value}))
				child.Cancel()
				_, cancelErr = child.Wait(a.GetContext())
				_, err := a.Access(a.GetContext(), keptShard, protocol.Operation{Kind: protocol.OperationPut, Key: kept, Value: value})
				return nil, err
			},
			"read": func(a *activity.Activity, _ []byte) ([]byte, error) {
				a.RunCalls(a.GetContext(), []activity.Call{
					newOperationCall(shardX, protocol.Operation{Kind: protocol.OperationGetForUpdate, NoWait: true, Key: cancelled}),
					newOperationCall(keptShard, protocol.Operation{Kind: protocol.OperationGetForUpdate, NoWait: true, Key: kept})}, reads)
				return nil, errors.Join(reads[0].Err, reads[1].Err)
			}})
		for _, procedure := range []string{"write", "read"} {
			if response := executeRequest(t, cluster, 1, &protocol.Request{Kind: protocol.RequestRun, Procedure: procedure}); response.Err != nil {
				t.Fatalf("procedure %s failed: %v", procedure, response.Err)
			}
			cluster.RunFor(200 * time.Millisecond)
		}
		if !errors.Is(cancelErr, &txerror.Error{Code: txerror.Canceled}) || len(reads[0].Output) > 0 || protocol.DecodeOperationResult(reads[1].Output).Counter != value.Counter {
			t.Errorf("the cancelled write has error %v and the reads are %v, expected a cancellation, no record and %d", cancelErr, reads, value.Counter)
		}
	}
}

func TestStatusCountsRootAndCalleeOnOneNode(t *testing.T) {
	var cluster *harness.Cluster
	var usage []protocol.Usage
	cluster = startCluster(t, map[string]activity.Procedure{
		"callee": func(*activity.Activity, []byte) ([]byte, error) {
			usage = cluster.GetNode(2).GetEngine().GetStatus().Coordinators
			return nil, nil
		},
		"root": func(a *activity.Activity, _ []byte) ([]byte, error) {
			return a.StartCall(activity.Call{Shard: shardX, Procedure: "callee"}).Wait(a.GetContext())
		}})
	response := executeRequest(t, cluster, 2, &protocol.Request{Kind: protocol.RequestRun, Procedure: "root"})
	if response.Err != nil || len(usage) != 1 || usage[0].Activities != 2 {
		t.Errorf("the usage is %+v with error %v, expected one coordinator with 2 activities", usage, response.Err)
	}
}
