// Package keyedrun runs a procedure at most once for an idempotency key.
//
// Invariant: a client receives a procedure's output or recordable error only after the key's record has
// committed with it, and the procedure's writes commit only with that record's output (rule N5).
package keyedrun

import (
	"math"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/idfloor"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// maxOutputBytes is the length of the longest output that a record can hold.
const maxOutputBytes = protocol.MaxValueBytes - idempotency.RecordOverheadBytes

// RunProcedure executes idempotency.RunProcedure in one round: it inserts the key's record in parallel with
// the wrapped procedure, and the decision gives the record its value. canonicalize may be nil.
func RunProcedure(root *activity.Activity, layout *topology.Topology, arguments []byte, canonicalize nodeapi.Canonicalizer) ([]byte, error) {
	invocation, err := idempotency.ParseInvocation(arguments)
	if err != nil {
		return nil, err
	}
	invocation.Canonicalize, invocation.Attributes = canonicalize, root.GetClient().GetEncodedAttributes()
	if !root.IsOneShotRoot() {
		return nil, idempotency.NewMisuseError(invocation.Key)
	}
	shard, key := locateRecord(layout, invocation.Key)
	var insert wire.Writer
	protocol.PutOperation(&insert, &protocol.Operation{Kind: protocol.OperationInsert, Key: key, Value: protocol.Value{Kind: protocol.ValueBytes}})
	lookup := root.StartCall(activity.Call{Shard: shard, IsOperation: true, Arguments: insert.Data})
	body := startBody(root, &invocation)
	reading := startTimeReading(root, invocation.Key)
	// The arguments leave the cache during the round trip.
	record := idempotency.Record{Hash: invocation.ComputeHash()}

	encoded, err := lookup.Wait(root.GetContext())
	if err != nil {
		return nil, err
	}
	if existing := protocol.DecodeOperationResult(encoded); existing.Kind != protocol.ValueAbsent {
		return answerRepeat(root, &invocation, existing.Bytes)
	}
	record.Result, err = body.Wait(root.GetContext())
	record.CreatedAt, record.Err = waitForCreationTime(reading), txerror.Convert(err)
	if len(record.Result) > maxOutputBytes {
		record.Err = txerror.New(txerror.InvalidArgument, "output of procedure %q has %d bytes, above the limit %d with an idempotency key",
			invocation.Procedure, len(record.Result), maxOutputBytes)
	}
	if record.Err != nil && !protocol.IsRecordable(record.Err) {
		return nil, err
	}
	value := record.Encode()
	if len(value) > protocol.MaxReplacementBytes {
		// Only an output can be this long. It takes a second round, and stays out of the coordinator's log.
		put := protocol.Operation{Kind: protocol.OperationPut, Key: key, Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: value}}
		_, err = root.Access(root.GetContext(), shard, put)
		return record.Result, err
	}
	replacement := &protocol.Replacement{Shard: shard, Key: key, Value: value}
	if record.Err != nil {
		record.Result = nil
	}
	return record.Result, root.SetFinalAnswer(activity.FinalAnswer{Replacement: replacement, Err: record.Err})
}

func startBody(root *activity.Activity, invocation *idempotency.Invocation) *activity.Child {
	if err := root.GetErrorToRecord(); err != nil {
		return root.AddFailedChild(err)
	}
	// The procedure has a goroutine of its own, so that its runtime.Goexit does not end the root.
	return root.StartCall(activity.Call{Procedure: invocation.Procedure, Arguments: invocation.Arguments})
}

// startTimeReading returns nil for a key that contains its own age.
func startTimeReading(root *activity.Activity, key string) *activity.TimeReading {
	if _, hasEpoch := idfloor.ParseEpoch(key); hasEpoch {
		return nil
	}
	return root.StartTimeReading()
}

// waitForCreationTime returns the time from which retention counts the age of the key of reading. One node's wall clock
// could make a new key look old. Without cluster time, the key never becomes old.
func waitForCreationTime(reading *activity.TimeReading) time.Time {
	if reading == nil {
		return time.Now()
	}
	now, err := reading.WaitForInterval()
	if err != nil {
		return time.Unix(0, math.MaxInt64)
	}
	return time.Unix(0, int64(now.Latest))
}

// answerRepeat discards whatever the procedure has done, and answers from the stored record.
func answerRepeat(root *activity.Activity, invocation *idempotency.Invocation, stored []byte) ([]byte, error) {
	record, err := idempotency.DecodeRecord(invocation.Key, stored)
	if err != nil {
		return nil, err
	}
	if mismatch := invocation.CheckRepeat(&record); mismatch != nil {
		record.Result, record.Err = nil, mismatch
	}
	return record.Result, root.SetFinalAnswer(activity.FinalAnswer{DiscardsWrites: true, Err: record.Err})
}

// DeleteKey executes idempotency.DeleteProcedure.
func DeleteKey(a *activity.Activity, layout *topology.Topology, name string) error {
	if err := idempotency.CheckKey(name); err != nil {
		return err
	}
	if client := a.GetClient(); client.GetEncodedAttributes() != "" {
		return txerror.New(txerror.PermissionDenied,
			"client %q has attributes, so it may not delete an idempotency key, which may be another client's", client.Name)
	}
	shard, key := locateRecord(layout, name)
	stored, err := a.Access(a.GetContext(), shard, protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: key})
	if err != nil || stored.Kind == protocol.ValueAbsent {
		return err
	}
	tombstone := protocol.Value{Kind: protocol.ValueBytes, Bytes: []byte(idempotency.Tombstone)}
	_, err = a.Access(a.GetContext(), shard, protocol.Operation{Kind: protocol.OperationPut, Key: key, Value: tombstone})
	return err
}

func locateRecord(layout *topology.Topology, name string) (ident.GroupID, protocol.Key) {
	return layout.LocateKey("", name), protocol.Key{Space: protocol.SpaceSystem, Name: name}
}
