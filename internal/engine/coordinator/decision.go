package coordinator

import (
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// The tags of the sections that start a recordExtendedDecision. Further content of a decision gets a new tag.
const (
	sectionEnd byte = iota
	sectionReplacement
)

// getDecisionKind returns the kind of the record whose fields putDecision writes for commit.
func getDecisionKind(commit *protocol.Commit) byte {
	if commit.Replacement != nil {
		return recordExtendedDecision
	}
	return recordDecision
}

func putDecision(w *wire.Writer, commit *protocol.Commit, shards []ident.GroupID) {
	if getDecisionKind(commit) == recordExtendedDecision {
		w.PutByte(sectionReplacement)
		protocol.PutReplacement(w, commit.Replacement)
		w.PutByte(sectionEnd)
	}
	protocol.PutCommit(w, commit, 0)
	wire.PutList(w, shards, protocol.PutGroup)
}

// readDecision decodes a decision record of the given kind up to its list of shards.
func readDecision(kind byte, r *wire.Reader) protocol.Commit {
	if kind == recordDecision {
		return protocol.GetCommit(r, 0)
	}
	var replacement *protocol.Replacement
	for tag := r.GetByte(); tag != sectionEnd; tag = r.GetByte() {
		if tag == sectionReplacement {
			replacement = protocol.GetReplacement(r)
		} else {
			r.Fail()
		}
	}
	commit := protocol.GetCommit(r, 0)
	commit.Replacement = replacement
	return commit
}

// selectForShard returns commit without the content that concerns only another shard. A split may have moved the record
// of a replacement, also to a shard that layout lacks.
func selectForShard(layout *topology.Topology, commit protocol.Commit, shard ident.GroupID) protocol.Commit {
	if commit.Replacement != nil && layout.HasGroup(shard) && !layout.IsSplitFrom(shard, commit.Replacement.Shard) {
		commit.Replacement = nil
	}
	return commit
}
