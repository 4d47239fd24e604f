// Package scan reads the records of a key prefix from one snapshot, in pages.
//
// Each shard's leader pins a view at the snapshot's timestamp, and every page comes from that view.
//
// Invariant: all pages of a scan have one timestamp. A shard that has lost its view fails the scan.
// Every node must register RunProcedure under ProcedureName.
package scan

import (
	"errors"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// ProcedureName is the name of RunProcedure.
const ProcedureName = protocol.ScanProcedure

const (
	// MaxPageBytes bounds a page, apart from its last record. A page delays the other messages on its link.
	MaxPageBytes = 512 << 10
	// idleTimeout is how long the view of a client outlives its last use.
	idleTimeout = time.Minute
	// maintenanceTimeout bounds a renewal or a close at one shard.
	maintenanceTimeout = 2 * time.Second
)

// action is what a request does with a view.
type action uint8

const (
	// actionPin pins a view for a client, at the timestamp of the request's own transaction.
	actionPin action = iota
	actionRead
	actionRenew
	actionClose
	// actionScanFirst and actionScanNext read for a procedure. The first pins the view, and both close
	// it after the last page.
	actionScanFirst
	actionScanNext
	// actionPinIncomplete is actionPin for a restore, which reads back what it has written.
	actionPinIncomplete
	actionCount
)

// request is the input of RunProcedure.
type request struct {
	action action
	view   protocol.ViewID
	prefix protocol.Prefix
	// after is the last key of the previous page.
	after    protocol.Key
	maxBytes int
	// shards has those at which a root runs the request. It is empty in a call.
	shards []protocol.Owner
	// epoch is that of the hosting shard in a call.
	epoch uint64
}

func (q request) encodeArguments() []byte {
	var w wire.Writer
	w.PutByte(byte(q.action))
	w.PutFixed(q.view.Token)
	protocol.PutTimestamp(&w, q.view.Timestamp)
	w.PutString(string(q.prefix))
	protocol.PutKey(&w, q.after)
	w.PutCount(q.maxBytes)
	wire.PutList(&w, q.shards, func(w *wire.Writer, owner protocol.Owner) { protocol.PutGroup(w, owner.Shard) })
	// Epochs and an attempt index that are absent are 0.
	if q.view.AttemptIndex != 0 || q.epoch != 0 || slices.ContainsFunc(q.shards, func(owner protocol.Owner) bool { return owner.Epoch != 0 }) {
		w.PutUint(q.epoch)
		for _, owner := range q.shards {
			w.PutUint(owner.Epoch)
		}
		w.PutUint32(q.view.AttemptIndex)
	}
	return w.Data
}

func decodeRequest(arguments []byte) (request, error) {
	r := &wire.Reader{Data: arguments}
	q := request{action: action(r.GetByte()), view: protocol.ViewID{Token: r.GetFixed(), Timestamp: protocol.GetTimestamp(r)},
		prefix: protocol.Prefix(r.GetString()), after: protocol.GetKey(r), maxBytes: int(min(r.GetUint(), MaxPageBytes))}
	q.shards = wire.GetList(r, func(r *wire.Reader) protocol.Owner { return protocol.Owner{Shard: protocol.GetGroup(r)} })
	if r.HasMore() {
		q.epoch = r.GetUint()
		for index := range q.shards {
			q.shards[index].Epoch = r.GetUint()
		}
		q.view.AttemptIndex = r.GetUint32()
	}
	if r.Err != nil || r.HasMore() || q.action >= actionCount {
		return request{}, txerror.New(txerror.InvalidArgument, "arguments of procedure %q are malformed", ProcedureName)
	}
	return q, nil
}

// GetRepeatArguments returns the arguments of RunProcedure for the attempt that follows one with arguments.
func GetRepeatArguments(arguments []byte) []byte {
	q, err := decodeRequest(arguments)
	if err != nil {
		return arguments
	}
	q.view.AttemptIndex++
	return q.encodeArguments()
}

// RunProcedure executes a request in a snapshot transaction: at each of its shards, or else at the hosting shard.
func RunProcedure(a nodeapi.Activity, arguments []byte) ([]byte, error) {
	q, err := decodeRequest(arguments)
	switch {
	case err != nil:
		return nil, err
	case len(q.shards) > 0:
		return broadcastRequest(a, q)
	case q.action == actionClose:
		return nil, a.CloseView(q.view.Token)
	case q.action == actionPinIncomplete:
		return nil, a.PinView(q.view, q.prefix, q.epoch, idleTimeout)
	case q.action == actionPin:
		return nil, pinCompleteView(a, q, idleTimeout)
	case q.action == actionScanFirst:
		if err := pinCompleteView(a, q, 0); err != nil {
			return nil, err
		}
	}
	view, err := a.RenewView(q.view)
	if err != nil || q.action == actionRenew {
		return nil, err
	}
	// The first byte reports whether records remain.
	page := wire.Writer{Data: []byte{0}}
	hasMore, readErr := view.ReadPage(&page, q.prefix, q.after, len(page.Data)+max(q.maxBytes, 1))
	switch {
	case readErr != nil:
		return nil, readErr
	case hasMore:
		page.Data[0] = 1
	case q.action != actionRead:
		err = a.CloseView(q.view.Token)
	}
	return page.Data, err
}

// pinCompleteView fails if the shard has an unfinished restore at the snapshot's timestamp.
func pinCompleteView(a nodeapi.Activity, q request, timeout time.Duration) error {
	if err := a.PinView(q.view, q.prefix, q.epoch, timeout); err != nil {
		return err
	}
	stored, err := a.Access(a.GetContext(), a.GetShard(), protocol.Operation{Kind: protocol.OperationGet, Key: protocol.RestoreKey})
	if marker := protocol.DecodeRestoreMarker(stored); marker.IsUnfinished() {
		return marker.NewRefusal(txerror.InvalidArgument)
	}
	return err
}

// broadcastRequest runs q at each of its shards and returns the result of the last. A renewal or a close
// ignores a shard that fails, whose view is then lost or expires.
func broadcastRequest(a nodeapi.Activity, q request) (result []byte, err error) {
	shards, isMaintenance := q.shards, q.action == actionRenew || q.action == actionClose
	q.shards = nil
	call := nodeapi.Call{Procedure: ProcedureName}
	if isMaintenance {
		call.Timeout = maintenanceTimeout
	}
	calls := make([]nodeapi.Call, len(shards))
	for index, owner := range shards {
		q.epoch = owner.Epoch
		call.Shard, call.Arguments = owner.Shard, q.encodeArguments()
		calls[index] = call
	}
	results, err := RunCalls(a, calls)
	if isMaintenance {
		return nil, nil
	}
	if errors.Is(err, protocol.ErrWrongShard) {
		return nil, newStaleMapError(err.Error())
	}
	return results[len(results)-1], err
}

// RunCalls waits for every call, and returns their results and the first error.
func RunCalls(a nodeapi.Activity, calls []nodeapi.Call) (results [][]byte, firstErr error) {
	for chunk := range slices.Chunk(calls, protocol.MaxRunningChildren) {
		for _, child := range a.StartCalls(chunk) {
			result, err := child.Wait(a.GetContext())
			if results = append(results, result); firstErr == nil {
				firstErr = err
			}
		}
	}
	return results, firstErr
}
