package continuous

import (
	"bytes"
	"encoding/json"
	"errors"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// ProcedureName is the name of RunProcedure.
const ProcedureName = protocol.OperatorPrefix + "continuous_backup"

const (
	// viewTimeout is how long a view outlives its last use.
	viewTimeout = 30 * time.Second
	// maxInlineBytes bounds the changes that a shard returns with its pin, which saves a transaction.
	maxInlineBytes = 512
)

type action string

const (
	actionReadJob       action = "read-job"
	actionReplaceJob    action = "replace-job"
	actionReadHistory   action = "read-history"
	actionExtendHistory action = "extend-history"
	// actionPinPoint runs actionPinShard at each shard, and actionReadPage runs actionReadShardPage at one.
	actionPinPoint      action = "pin-point"
	actionPinShard      action = "pin-shard"
	actionReadPage      action = "read-page"
	actionReadShardPage action = "read-shard-page"
)

// basePolicy says when a shard pins a view of all its records.
type basePolicy uint8

const (
	baseNever basePolicy = iota
	baseIfChangesLost
	baseAlways
)

// request is the input of RunProcedure.
type request struct {
	Action action
	// Job is the expected value of the record protocol.BackupJobKey.
	Job     []byte         `json:",omitempty"`
	NextJob []byte         `json:",omitempty"`
	History history        `json:",omitzero"`
	Shards  []shardRequest `json:",omitempty"`
	// Changes names the view of the changes. A pin takes its timestamp from the transaction.
	Changes   protocol.ViewID
	BaseToken uint64
	PageIndex int
}

type shardRequest struct {
	protocol.Owner
	// Since is the timestamp of the previous point, or 0 if the shard's state does not continue that point.
	Since clock.Timestamp
	// SplitTarget, unless 0, has received records of the shard since that point.
	SplitTarget ident.GroupID `json:",omitempty"`
	Base        basePolicy
}

// shardPin is the result of actionPinShard.
type shardPin struct {
	HasChanges, HasBase  bool
	PageCount, ByteCount int
	// InlinePage is nil, or the only page.
	InlinePage []byte `json:",omitempty"`
}

func (q request) encodeArguments() []byte {
	data, _ := json.Marshal(q) // Every field has an encoding.
	return data
}

// RunProcedure executes one request of a Cluster or a Collector.
func RunProcedure(a *activity.Activity, layout *topology.Topology, arguments []byte) ([]byte, error) {
	var q request
	if err := json.Unmarshal(arguments, &q); err != nil {
		q = request{}
	}
	builtin := activity.Builtin{Activity: a}
	switch hasOneShard := len(q.Shards) == 1; {
	case q.Action == actionReadJob:
		return readJobRecord(a, protocol.OperationGet)
	case q.Action == actionReplaceJob:
		return nil, replaceJobRecords(builtin, layout, q)
	case q.Action == actionReadHistory:
		h, err := readHistoryRecord(a, q.History.JobID, protocol.OperationGet)
		if err != nil {
			return nil, err
		}
		return json.Marshal(h)
	case q.Action == actionExtendHistory && len(q.History.Points) == 1:
		return nil, extendHistoryRecord(a, q)
	case q.Action == actionPinPoint:
		return pinPoint(builtin, layout, q)
	case q.Action == actionPinShard && hasOneShard:
		return pinShard(a, q)
	case q.Action == actionReadPage && hasOneShard:
		q.Action = actionReadShardPage
		results, err := scan.RunCalls(builtin, []activity.Call{{Shard: q.Shards[0].Shard, Procedure: ProcedureName, Arguments: q.encodeArguments()}})
		return results[0], err
	case q.Action == actionReadShardPage:
		return readShardPage(a, q)
	}
	return nil, newArgumentError("arguments of procedure %q are malformed", ProcedureName)
}

func readJobRecord(a *activity.Activity, kind protocol.OperationKind) ([]byte, error) {
	stored, err := a.Access(a.GetContext(), JobShard, protocol.Operation{Kind: kind, Key: protocol.BackupJobKey})
	return bytes.Clone(stored.Bytes), err
}

// replaceJobRecords writes the record of every shard. Its lock on the topology excludes the addition of a shard.
func replaceJobRecords(a activity.Builtin, layout *topology.Topology, q request) error {
	if err := topologyrecord.ConfirmShards(a.GetContext(), a.Access, layout); err != nil {
		return err
	}
	current, err := readJobRecord(a.Activity, protocol.OperationGetForUpdate)
	if err != nil {
		return err
	}
	if !bytes.Equal(current, q.Job) && !bytes.Equal(current, q.NextJob) {
		return errJobChanged
	}
	operation := protocol.Operation{Kind: protocol.OperationPut, Key: protocol.BackupJobKey}
	if q.NextJob != nil {
		operation.Value = protocol.Value{Kind: protocol.ValueBytes, Bytes: q.NextJob}
	}
	var w wire.Writer
	protocol.PutOperation(&w, &operation)
	_, err = scan.RunCalls(a, container.ConvertSlice(layout.GetShards(""), func(shard ident.GroupID) activity.Call {
		return activity.Call{Shard: shard, IsOperation: true, Arguments: w.Data}
	}))
	return err
}

// pinPoint returns the shardPin of each of q.Shards. Each shard checks its epoch, so only a whole site could be missing.
func pinPoint(a activity.Builtin, layout *topology.Topology, q request) ([]byte, error) {
	job, err := readJobRecord(a.Activity, protocol.OperationGet)
	if err == nil && !bytes.Equal(job, q.Job) {
		err = errJobChanged
	}
	if err == nil {
		err = topologyrecord.ConfirmSites(a.GetContext(), a.Access, layout)
	}
	if err == nil && len(q.Shards) != len(layout.ListServingShards()) {
		err = txerror.New(txerror.Unavailable, "the point has %d shards, and the topology now has %d", len(q.Shards), len(layout.ListServingShards()))
	}
	if err != nil {
		return nil, err
	}
	results, err := scan.RunCalls(a, container.ConvertSlice(q.Shards, func(shard shardRequest) activity.Call {
		call := request{Action: actionPinShard, Shards: []shardRequest{shard}, Changes: q.Changes, BaseToken: q.BaseToken}
		return activity.Call{Shard: shard.Shard, Procedure: ProcedureName, Arguments: call.encodeArguments()}
	}))
	if err != nil {
		return nil, err
	}
	return json.Marshal(container.ConvertSlice(results, func(result []byte) json.RawMessage { return result }))
}

func pinShard(a *activity.Activity, q request) ([]byte, error) {
	if err := a.CheckBackupSource(); err != nil {
		return nil, err
	}
	pin, err := pinChanges(a, q)
	if err != nil {
		return nil, err
	}
	shard := q.Shards[0]
	pin.HasBase = shard.Base == baseAlways || shard.Base == baseIfChangesLost && !pin.HasChanges
	if pin.HasBase {
		if err := a.PinView(protocol.ViewID{Token: q.BaseToken}, "", shard.Epoch, viewTimeout); err != nil {
			return nil, err
		}
	}
	// A coordinator's message may have reported a loss while the pin waited for it.
	if err := a.CheckBackupSource(); err != nil {
		return nil, err
	}
	return json.Marshal(pin)
}

func pinChanges(a *activity.Activity, q request) (pin shardPin, _ error) {
	shard := q.Shards[0]
	// With Since 0 the pin reports lost changes, but still checks the epoch.
	view, err := a.PinChanges(q.Changes.Token, shard.Epoch, shard.Since, shard.SplitTarget, viewTimeout)
	if errors.Is(err, protocol.ErrChangesLost) {
		return pin, nil
	} else if err != nil {
		return pin, err
	}
	pages := view.ListChangePages()
	pin.HasChanges, pin.PageCount = true, len(pages)
	for _, page := range pages {
		pin.ByteCount += len(page)
	}
	if len(pages) == 1 && pin.ByteCount <= maxInlineBytes {
		pin.InlinePage = pages[0]
	}
	return pin, nil
}

func readShardPage(a *activity.Activity, q request) ([]byte, error) {
	view, err := a.RenewView(q.Changes)
	if err != nil {
		return nil, err
	}
	pages := view.ListChangePages()
	if q.PageIndex < 0 || q.PageIndex >= len(pages) {
		return nil, newArgumentError("page index %d is outside the %d pages of the changes", q.PageIndex, len(pages))
	}
	return pages[q.PageIndex], nil
}
