package simulation

import (
	"encoding/binary"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// scriptProcedureName runs the element of workload.scripts whose index is its argument.
const scriptProcedureName = "script"

// script is the body of a transaction that is not part of the history.
type script func(a *activity.Activity) error

func (w *workload) runScriptProcedure(a *activity.Activity, arguments []byte) ([]byte, error) {
	defer w.cluster.CatchPanic()
	w.trackCleanup(a)
	return nil, w.scripts[binary.LittleEndian.Uint32(arguments)](a)
}

// trackCleanup applies the cleanup bound to the transaction of root, which is not part of the history and may use any shard.
func (w *workload) trackCleanup(root *activity.Activity) {
	t := &transaction{rootContext: root.GetContext()}
	for _, site := range w.faults.topology.Sites {
		t.shards = append(t.shards, site.Shards...)
	}
	w.setTransactionID(t, root.GetTransactionID())
}

func (w *workload) newScriptRequest(kind protocol.RequestKind, body script) protocol.Request {
	w.scripts = append(w.scripts, body)
	arguments := binary.LittleEndian.AppendUint32(nil, uint32(len(w.scripts)-1))
	return protocol.Request{Kind: kind, Procedure: scriptProcedureName, Arguments: arguments}
}

// tryRequest sends request to a random node after a pause, and reports whether it succeeded.
func (w *workload) tryRequest(request protocol.Request) bool {
	w.cluster.Sleep(w.drawDuration(time.Millisecond, 200*time.Millisecond))
	response := w.drawNode().Submit(&request).WaitForResponse()
	w.cluster.Tracef("procedure %s responds %v", request.Procedure, response.Err)
	return response.Err == nil
}

func (w *workload) repeatRequest(request protocol.Request) {
	for hasSucceeded := false; !hasSucceeded; {
		hasSucceeded = w.tryRequest(request)
	}
}

func readCounter(a *activity.Activity, shard ident.GroupID, name string) (int64, error) {
	value, err := a.Access(a.GetContext(), shard, protocol.Operation{Kind: protocol.OperationGet, Key: protocol.Key{Name: name}})
	return value.Counter, err
}

func writeCounter(a *activity.Activity, shard ident.GroupID, name string, counter int64) error {
	operation := protocol.Operation{Kind: protocol.OperationPut, Key: protocol.Key{Name: name}}
	operation.Value = protocol.Value{Kind: protocol.ValueCounter, Counter: counter}
	_, err := a.Access(a.GetContext(), shard, operation)
	return err
}

// writeCounters writes the counter that getName names at each of shards.
func writeCounters(a *activity.Activity, shards []ident.GroupID, getName func(ident.GroupID) string, counter int64) error {
	for _, shard := range shards {
		if err := writeCounter(a, shard, getName(shard), counter); err != nil {
			return err
		}
	}
	return nil
}
