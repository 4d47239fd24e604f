package gap

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// PlannedLoss is what the plan of one forced recovery records for one group. Its field names are part of the disk format.
type PlannedLoss struct {
	// MinTerm is the topology.Descriptor.MinTerm that the plan has set.
	MinTerm uint64
	// Causes is empty if the plan only assumes that restarted disks are current. A gap then needs proof of a loss.
	Causes Causes `json:",omitzero"`
	// From is the timestamp up to which the entries that the source knew to be committed describe every commit.
	From clock.Timestamp `json:",omitzero"`
	// IsUnmarked reports an assumed log from before cluster version 9. A decision of that time has no mark of the votes
	// that it depends on, so the plan cannot show that an intent has all the writes of its commit.
	IsUnmarked bool `json:",omitzero"`
	// GroupCount is the number of groups at the time of the plan. A later shard has no part in the loss.
	GroupCount int
}

// PlannedLosses has the losses of one group, oldest first. Each plan inherits those of earlier plans.
type PlannedLosses []PlannedLoss

// IsComplete reports whether p reaches minTerm. It does not on a node that has joined after the plan, or for a plan of
// cluster version 8.
func (p PlannedLosses) IsComplete(minTerm uint64) bool {
	return minTerm == 0 || len(p) > 0 && p[len(p)-1].MinTerm >= minTerm
}

// FillUnknown adds a loss without a lower bound, unless IsComplete(minTerm). It does not change p.
func (p PlannedLosses) FillUnknown(minTerm uint64, groupCount int) PlannedLosses {
	if p.IsComplete(minTerm) {
		return p
	}
	return append(p[:len(p):len(p)], PlannedLoss{MinTerm: minTerm, Causes: AcceptedLoss, GroupCount: groupCount})
}

// FindGap merges the losses above checkedTerm that affect group. Without a gap, from is clock.Never.
func (p PlannedLosses) FindGap(checkedTerm uint64, group ident.GroupID) (causes Causes, from clock.Timestamp) {
	from = clock.Never
	for _, loss := range p {
		if loss.MinTerm > checkedTerm && loss.Causes != 0 && int(group) <= loss.GroupCount {
			causes, from = causes|loss.Causes, min(from, loss.From)
		}
	}
	return causes, from
}

// HasUnmarkedLog reports whether a loss above checkedTerm has PlannedLoss.IsUnmarked.
func (p PlannedLosses) HasUnmarkedLog(checkedTerm uint64) bool {
	return slices.ContainsFunc(p, func(loss PlannedLoss) bool { return loss.MinTerm > checkedTerm && loss.IsUnmarked })
}
