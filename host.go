package fencetx

import (
	"fmt"
	"maps"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// host binds a Registry to a cluster's topology and adds the built-in procedures.
type host struct {
	handlers map[string]handler
	// getLayout returns the newest topology that the node knows.
	getLayout func() *topology.Topology
}

func newHost(registry *Registry, getLayout func() *topology.Topology) *host {
	h := &host{getLayout: getLayout}
	if registry != nil {
		h.handlers = maps.Clone(registry.handlers)
	}
	return h
}

func (h *host) getProcedures() map[string]activity.Procedure {
	procedures := map[string]activity.Procedure{
		idempotency.RunProcedure:    h.runIdempotent,
		idempotency.DeleteProcedure: h.deleteIdempotencyKey,
		idempotency.PruneProcedure: func(a *activity.Activity, arguments []byte) ([]byte, error) {
			return idempotency.RunPrune(a, h.getLayout(), arguments)
		},
		membership.ProcedureName: membership.RunProcedure,
		scan.ProcedureName:       scan.RunProcedure,
		backup.ProcedureName: func(a *activity.Activity, arguments []byte) ([]byte, error) {
			return nil, backup.RunProcedure(a, h.getLayout(), arguments)
		},
	}
	for name, handle := range h.handlers {
		procedures[name] = func(a *activity.Activity, arguments []byte) ([]byte, error) {
			return handle(a.GetContext(), newActivityTx(a, h.getLayout()), arguments)
		}
	}
	return procedures
}

// errRecorded undoes a run whose idempotency key already has a record.
var errRecorded = NewError("idempotency_key_recorded", "the idempotency key has a record")

// runIdempotent locks the key's record in parallel with the procedure, which saves a round trip on
// the first run. A record that exists overrides whatever the procedure returned.
func (h *host) runIdempotent(root *activity.Activity, arguments []byte) ([]byte, error) {
	invocation, err := idempotency.ParseInvocation(arguments)
	if err != nil {
		return nil, err
	}
	handle, exists := h.handlers[invocation.Procedure]
	if !exists {
		return nil, &Error{Code: CodeNotFound, Reason: protocol.ReasonUnknownProcedure, Message: fmt.Sprintf("procedure %.64q is not registered on the coordinator's node", invocation.Procedure)}
	}
	lookup := root.StartChild(func(a *activity.Activity) ([]byte, error) {
		value, err := h.accessKeyRecord(a, invocation.Key, protocol.Operation{Kind: protocol.OperationGetForUpdate})
		return value.Bytes, err
	})
	result, runErr := root.RunChild(func(a *activity.Activity) ([]byte, error) {
		result, err := handle(a.GetContext(), newActivityTx(a, h.getLayout()), invocation.Arguments)
		if record, lookupErr := lookup.Wait(root.GetContext()); lookupErr != nil || len(record) > 0 {
			return nil, errRecorded
		}
		return result, err
	})
	stored, err := lookup.Wait(root.GetContext())
	switch {
	case err != nil:
		return nil, err
	case len(stored) > 0:
		return getRecordedResult(&invocation, stored)
	case runErr != nil:
		return nil, runErr
	case idempotency.RecordOverheadBytes+len(result) > MaxValueBytes:
		return nil, txerror.New(CodeInvalidArgument, "output of procedure %q has %d bytes, above the limit %d with an idempotency key",
			invocation.Procedure, len(result), MaxValueBytes-idempotency.RecordOverheadBytes)
	}
	record := idempotency.Record{Hash: invocation.Hash, CreatedAt: time.Now(), Result: result}
	value := protocol.Value{Kind: protocol.ValueBytes, Bytes: record.Encode()}
	_, err = h.accessKeyRecord(root, invocation.Key, protocol.Operation{Kind: protocol.OperationPut, Value: value})
	return result, err
}

func getRecordedResult(invocation *idempotency.Invocation, stored []byte) ([]byte, error) {
	record, err := idempotency.DecodeRecord(invocation.Key, stored)
	if err == nil && record.Hash != invocation.Hash {
		failure := *txerror.Convert(ErrIdempotencyKeyReused)
		failure.Message = fmt.Sprintf("idempotency key %.64q has committed with another procedure or input", invocation.Key)
		return nil, &failure
	}
	return record.Result, err
}

func (h *host) deleteIdempotencyKey(root *activity.Activity, key []byte) ([]byte, error) {
	if err := idempotency.CheckKey(string(key)); err != nil {
		return nil, err
	}
	_, err := h.accessKeyRecord(root, string(key), protocol.Operation{Kind: protocol.OperationPut})
	return nil, err
}

func (h *host) accessKeyRecord(a *activity.Activity, key string, operation protocol.Operation) (protocol.Value, error) {
	operation.Key = protocol.Key{Space: protocol.SpaceSystem, Name: key}
	return a.Access(a.GetContext(), h.getLayout().LocateKey("", key), operation)
}
