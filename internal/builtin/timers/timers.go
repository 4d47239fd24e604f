// Package timers has the built-in procedures of durable timers and of cluster time (rule N11).
//
// Invariant: a timer's procedure commits only in the transaction that deletes the timer's record.
package timers

import (
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// FireProcedure is the name of FireTimer. No network client may call it, because it does not read the time.
const FireProcedure = "fencetx.fire_timer"

// AppendRecordHeader appends the start of a timer's value. The input of the procedure follows.
func AppendRecordHeader(data []byte, procedure string) []byte {
	w := wire.Writer{Data: data}
	w.PutString(procedure)
	return w.Data
}

// GetProcedure returns the procedure in a timer's value, or "" if that is malformed.
func GetProcedure(value []byte) string {
	r := wire.Reader{Data: value}
	return r.GetString()
}

// FireTimer deletes the timer with the record recordName and runs its procedure. The result is empty if there is no record.
func FireTimer(a nodeapi.Activity, layout *topology.Topology, recordName []byte) ([]byte, error) {
	key := protocol.Key{Space: protocol.SpaceTimer, Name: string(recordName)}
	if a.GetShard() != 0 {
		return removeRecord(a, key)
	}
	value, err := runCall(a, nodeapi.Call{Shard: layout.LocateKey("", key.Name), Procedure: FireProcedure, Arguments: recordName})
	if err != nil || len(value) == 0 {
		return nil, err
	}
	r := wire.Reader{Data: value}
	procedure := r.GetString()
	if r.Err != nil {
		return nil, txerror.New(txerror.Internal, "the record of timer %.64q is malformed", key.Name)
	}
	_, err = runCall(a, nodeapi.Call{Procedure: procedure, Arguments: r.Data})
	return []byte(procedure), err
}

// removeRecord returns the value that it has deleted.
func removeRecord(a nodeapi.Activity, key protocol.Key) ([]byte, error) {
	stored, err := a.Access(a.GetContext(), a.GetShard(), protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: key})
	if err != nil || stored.Kind == protocol.ValueAbsent {
		return nil, err
	}
	_, err = a.Access(a.GetContext(), a.GetShard(), protocol.Operation{Kind: protocol.OperationPut, Key: key})
	return stored.Bytes, err
}

func runCall(a nodeapi.Activity, call nodeapi.Call) ([]byte, error) {
	return a.StartCalls([]nodeapi.Call{call})[0].Wait(a.GetContext())
}
