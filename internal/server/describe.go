package server

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	maxValuePreviewBytes = 64
	maxCauseBytes        = 256
)

// formatText quotes application text that a protobuf string cannot hold or that a terminal would interpret.
func formatText(text string) string {
	if !utf8.ValidString(text) || strings.HasPrefix(text, `"`) || strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// parseText is the inverse of formatText. Text that is no valid literal stands for itself.
func parseText(text string) string {
	if unquoted, err := strconv.Unquote(text); err == nil && text[0] == '"' {
		return unquoted
	}
	return text
}

func formatValue(value protocol.Value) string {
	switch {
	case value.Kind == protocol.ValueAbsent:
		return "absent"
	case value.Kind == protocol.ValueCounter:
		return strconv.FormatInt(value.Counter, 10)
	case len(value.Bytes) > maxValuePreviewBytes:
		return fmt.Sprintf("%q... (%d bytes)", value.Bytes[:maxValuePreviewBytes], len(value.Bytes))
	default:
		return fmt.Sprintf("%q", value.Bytes)
	}
}

func formatCause(cause *txerror.Error) string {
	if cause == nil {
		return ""
	}
	return formatText(cause.Message[:min(len(cause.Message), maxCauseBytes)])
}

func convertOptional(duration *time.Duration) *durationpb.Duration {
	if duration == nil {
		return nil
	}
	return durationpb.New(*duration)
}

// getGroupName returns "" for group 0.
func (s *Server) getGroupName(id ident.GroupID) string {
	if group := s.GetTopology().GetGroup(id); group != nil {
		return group.Name
	}
	return ""
}

func (s *Server) convertRoot(root inspection.Root) *adminv1.Transaction {
	return &adminv1.Transaction{Id: root.ID.String(), State: root.State, IsInteractive: root.IsInteractive, Procedure: formatText(root.Procedure),
		Principal: formatText(root.Principal), Coordinator: s.getGroupName(root.ID.Coordinator), Node: s.config.Name, Age: durationpb.New(root.Age),
		QuiesceIn: durationpb.New(root.QuiesceIn), RenewIn: convertOptional(root.RenewIn), TimeoutIn: convertOptional(root.TimeoutIn),
		ShardCount: uint32(root.ShardCount), Cause: formatCause(root.Cause)}
}

func (s *Server) convertOrphan(holder inspection.Holder) *adminv1.Transaction {
	result := &adminv1.Transaction{Id: holder.ID.String(), State: "orphaned", IsInteractive: holder.IsInteractive,
		Coordinator: s.getGroupName(holder.ID.Coordinator), Age: durationpb.New(holder.Age), ShardCount: 1}
	if holder.State == "in-doubt" {
		result.State = holder.State
	}
	return result
}

func (s *Server) convertActivity(activity inspection.Activity) *adminv1.Activity {
	result := &adminv1.Activity{Path: activity.Path.String(), Procedure: formatText(activity.Procedure), State: activity.State, IsHosted: activity.IsHosted,
		Shard: s.getGroupName(activity.Shard), QuiesceIn: durationpb.New(activity.QuiesceIn), IsLongRunning: activity.IsLongRunning, Cause: formatCause(activity.Cause)}
	if node := s.GetTopology().GetNode(activity.Node); node != nil {
		result.Node = node.Name
	}
	return result
}

func (s *Server) convertHolder(holder inspection.Holder) *adminv1.Holder {
	return &adminv1.Holder{TransactionId: holder.ID.String(), Coordinator: s.getGroupName(holder.ID.Coordinator), Shard: s.getGroupName(holder.Shard),
		Node: s.config.Name, State: holder.State, IsInteractive: holder.IsInteractive, Age: durationpb.New(holder.Age),
		ReleaseIn: convertOptional(holder.ReleaseIn), RecordCount: uint32(holder.RecordCount)}
}

func (s *Server) convertKey(shard ident.GroupID, key protocol.Key) *adminv1.RecordKey {
	affinity, name := key.SplitName()
	result := &adminv1.RecordKey{Name: formatText(name), Affinity: formatText(affinity), IsSystem: key.Space == protocol.SpaceSystem}
	if layout := s.GetTopology(); key.Space.BelongsToSite() {
		result.Site = layout.Sites[layout.GetGroup(shard).Site].Name
	}
	return result
}

func (s *Server) convertLock(lock inspection.Lock) *adminv1.Lock {
	result := &adminv1.Lock{Holder: s.convertHolder(lock.Holder), Owner: lock.Owner.String(), Key: s.convertKey(lock.Holder.Shard, lock.Key),
		Mode: lock.Mode, Delta: lock.Delta, IsWaiting: lock.IsWaiting}
	_, rangeEnd := lock.RangeEnd.SplitName()
	result.RangeEnd = formatText(rangeEnd)
	if lock.Value != nil {
		result.Value = formatValue(*lock.Value)
	}
	if lock.IsWaiting {
		result.WaitTime, result.TimeoutIn = durationpb.New(lock.WaitTime), durationpb.New(lock.TimeoutIn)
	}
	return result
}

func (s *Server) convertRecord(record inspection.Record) *adminv1.LockedRecord {
	return &adminv1.LockedRecord{Key: s.convertKey(record.Shard, record.Key), Shard: s.getGroupName(record.Shard), Node: s.config.Name, Value: formatValue(record.Value),
		HolderCount: uint32(record.HolderCount), WaiterCount: uint32(record.WaiterCount), Locks: container.ConvertSlice(record.Locks, s.convertLock)}
}

func (s *Server) convertHotRecord(record inspection.HotRecord) *adminv1.HotRecord {
	return &adminv1.HotRecord{Key: s.convertKey(record.Shard, record.Key), AccessRate: record.AccessRate, ContentionRate: record.ContentionRate}
}
