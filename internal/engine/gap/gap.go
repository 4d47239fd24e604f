// Package gap has the replicated record of the transactions that a forced recovery may have left partly installed.
//
// Invariant: the commit timestamp of every such transaction lies in a Gap of its coordinator at one of its shards.
// A plan that may lose commits records the gap (PlannedLoss). Package shard logs it and adds details, and only an
// operator removes it.
package gap

import (
	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Causes is a set of reasons for a gap. Its bits are part of the disk format.
type Causes byte

// The reasons for a gap.
const (
	// LostDecisions is a shard that has received outcomes which the coordinator's recovered log lacks.
	LostDecisions Causes = 1 << iota
	// LostCommits is a shard whose recovered log lacks commits that it had acknowledged.
	LostCommits
	// LostIntents is a commit whose intent the shard's recovered log lacks.
	LostIntents
	// AbortedIntents is an intent that the shard has aborted although its transaction may have committed.
	AbortedIntents
	// LostRecords is a shard that was recovered from a damaged checkpoint.
	LostRecords
	// AcceptedLoss is a plan that may have lost entries of the shard or of the coordinator.
	AcceptedLoss
)

var causeNames = [...]string{"lost_decisions", "lost_commits", "lost_intents", "aborted_intents", "lost_records", "accepted_loss"}

// ListNames returns the names under which an operator sees the causes.
func (c Causes) ListNames() (names []string) {
	for bit, name := range causeNames {
		if c&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// Gap is an interval of one coordinator's commit timestamps, above From and up to To.
type Gap struct {
	Coordinator ident.GroupID
	From, To    clock.Timestamp
	Causes      Causes
	// IntentCount is the number of aborted intents. The ledger lacks the writes of OmittedCount of them.
	IntentCount, OmittedCount uint64
}

// Contains reports whether the gap covers a commit of coordinator at timestamp.
func (g Gap) Contains(coordinator ident.GroupID, timestamp clock.Timestamp) bool {
	return coordinator == g.Coordinator && g.From < timestamp && timestamp <= g.To
}

// PutGap writes g.
func PutGap(w *wire.Writer, g Gap) {
	protocol.PutGroup(w, g.Coordinator)
	protocol.PutTimestamp(w, g.From)
	protocol.PutTimestamp(w, g.To)
	w.PutByte(byte(g.Causes))
	w.PutUint(g.IntentCount)
	w.PutUint(g.OmittedCount)
}

// ReadGap is the inverse of PutGap.
func ReadGap(r *wire.Reader) Gap {
	return Gap{Coordinator: protocol.GetGroup(r), From: protocol.GetTimestamp(r), To: protocol.GetTimestamp(r),
		Causes: Causes(r.GetByte()), IntentCount: r.GetUint(), OmittedCount: r.GetUint()}
}

// Check has the Descriptor.MinTerm of a coordinator and of the shard at a comparison of their logs. Each forced
// recovery that may lose commits of a group, or assumes a disk to be current, raises its MinTerm.
type Check struct {
	Coordinator                ident.GroupID
	CoordinatorTerm, ShardTerm uint64
}

// PutCheck writes c.
func PutCheck(w *wire.Writer, c Check) {
	protocol.PutGroup(w, c.Coordinator)
	w.PutUint(c.CoordinatorTerm)
	w.PutUint(c.ShardTerm)
}

// ReadCheck is the inverse of PutCheck.
func ReadCheck(r *wire.Reader) Check {
	return Check{Coordinator: protocol.GetGroup(r), CoordinatorTerm: r.GetUint(), ShardTerm: r.GetUint()}
}

// Report is what the leader of one shard knows of its gaps.
type Report struct {
	Shard ident.GroupID
	// IsComplete is false until the comparison with each coordinator's log is committed.
	IsComplete bool
	Gaps       []Gap
	// Intents must not be changed.
	Intents []Intent
	// OwnershipEpoch is that of the shard's applied ownership, or 0 if it cannot be read.
	OwnershipEpoch uint64
	// ReceivedMove is zero unless a split has given the shard its records.
	ReceivedMove shardmap.Move
}
