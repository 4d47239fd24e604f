package backup

import (
	"cmp"
	"encoding/hex"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/txerror"
)

// getIdentity returns a number that only h's cluster has, or at most legacyNonce if its release has none.
func (h Header) getIdentity() uint64 { return cmp.Or(h.LegacyID, h.Instance) }

// getLineage returns the identities of h's cluster and of its ancestors. The last is 0 if further ancestors are unknown.
func (h Header) getLineage() []uint64 {
	data, err := hex.DecodeString(h.Ancestors)
	if err != nil || len(data) == 0 && h.RestoredID != "" {
		return []uint64{h.getIdentity(), 0}
	}
	return append([]uint64{h.getIdentity()}, decodeIdentities(data)...)
}

// findAncestors returns Header.Ancestors for the first of headers, which are those of a chain, newest first. If an
// earlier release has recorded none, they follow from the restored backup, provided that the chain has it.
func findAncestors(headers []Header) string {
	newest, earlier := headers[0], headers[1:]
	index := slices.IndexFunc(earlier, func(h Header) bool { return h.ID == newest.RestoredID })
	if newest.Ancestors != "" || index < 0 {
		return completeAncestors(newest, earlier)
	}
	restored := earlier[index]
	restored.Ancestors = findAncestors(earlier[index:])
	return hex.EncodeToString(encodeIdentities(restored.getLineage()...))
}

// completeAncestors returns h.Ancestors. If they end with 0, a header of the last known ancestor in earlier supplies the rest.
func completeAncestors(h Header, earlier []Header) string {
	ancestors := h.getLineage()[1:]
	lastKnownIndex := len(ancestors) - 2
	if lastKnownIndex < 0 || ancestors[lastKnownIndex+1] != 0 || ancestors[lastKnownIndex] <= legacyNonce {
		return h.Ancestors
	}
	index := slices.IndexFunc(earlier, func(other Header) bool {
		return other.getIdentity() == ancestors[lastKnownIndex] && other.RestoredID != ""
	})
	if index < 0 {
		return h.Ancestors
	}
	ancestor := earlier[index]
	ancestor.Ancestors = findAncestors(earlier[index:])
	return hex.EncodeToString(encodeIdentities(append(ancestors[:lastKnownIndex], ancestor.getLineage()...)...))
}

// hasSameInstance reports whether h, which is being written, may be of the cluster that previous is of.
func (h Header) hasSameInstance(previous Header) bool {
	if previous.getIdentity() > legacyNonce && h.getIdentity() != 0 {
		return h.getIdentity() == previous.getIdentity()
	}
	if h.Instance != 0 && previous.Instance != 0 {
		return h.Instance == previous.Instance
	}
	// The timestamps of a new cluster start again.
	hasClockRestarted := h.Timestamp < previous.Timestamp && h.CreatedAt.After(previous.CreatedAt)
	return !hasClockRestarted && !h.InstanceCreatedAt.After(previous.CreatedAt)
}

func (h Header) hasSameGeneration(other Header) bool {
	return h.Generation == other.Generation && h.GenerationNonce == other.GenerationNonce
}

// IsBefore reports whether h has an earlier snapshot than other, which is of the same cluster. Of two generations with
// one counter, nothing shows which continues, and their timestamps are unrelated.
func (h Header) IsBefore(other Header) bool {
	if h.Generation == other.Generation && !h.hasSameGeneration(other) {
		return h.CreatedAt.Before(other.CreatedAt)
	}
	return cmp.Or(cmp.Compare(h.Generation, other.Generation), cmp.Compare(h.Timestamp, other.Timestamp)) < 0
}

// isRestoredSuccessor reports whether a restore may have made h's cluster the replacement of previous's.
func (h Header) isRestoredSuccessor(previous Header) bool {
	lineage, previousLineage := h.getLineage(), previous.getLineage()
	root, previousRoot := lineage[len(lineage)-1], previousLineage[len(previousLineage)-1]
	switch {
	case h.RestoredID == previous.ID:
		return true
	case h.RestoredID == "", min(root, previousRoot) > legacyNonce && root != previousRoot:
		return false
	case h.Instance == legacyNonce && previous.Instance == legacyNonce:
		// Neither has a time of creation.
		return slices.Contains(lineage, previous.getIdentity())
	default:
		return !h.InstanceCreatedAt.Before(previous.InstanceCreatedAt)
	}
}

// CheckSuccessor returns an error unless h may take the place of previous as the latest backup. It must be a later
// snapshot of the same cluster, or one of a later cluster that has finished a restore, unless its ancestors are unrelated.
func (h Header) CheckSuccessor(previous Header) error {
	createdAt := previous.CreatedAt.Format(time.RFC3339)
	switch isSame := h.hasSameInstance(previous); {
	case isSame && !h.hasSameGeneration(previous) && !previous.IsBefore(h):
		return txerror.New(txerror.InvalidArgument, "backup %s of %s stays, because it follows a forced recovery (generation %d) in which the nodes of "+
			"this snapshot (generation %d) took no part; back up the side that continues, or choose another path", previous.ID, createdAt, previous.Generation, h.Generation)
	case isSame && h.IsBefore(previous):
		return txerror.New(txerror.InvalidArgument, "backup %s of %s stays, because its timestamp %d is later than this snapshot's %d",
			previous.ID, createdAt, previous.Timestamp, h.Timestamp)
	case !isSame && !h.isRestoredSuccessor(previous):
		return txerror.New(txerror.InvalidArgument, "backup %s of %s stays, because it is of another cluster, and this one is not its restored successor; "+
			"restore it first, or choose another path", previous.ID, createdAt)
	default:
		return nil
	}
}

// AssumeRestoredFrom returns h as if its cluster had been restored from empty, a backup without records. Such a restore
// writes no marker, so any cluster may have finished it.
func (h Header) AssumeRestoredFrom(empty Header) Header {
	h.RestoredID = empty.ID
	return h
}

// IncludesCommits reports whether h, which has passed CheckSuccessor, is known to have every commit of previous.
func (h Header) IncludesCommits(previous Header) bool {
	if previous.getIdentity() > legacyNonce && h.getIdentity() == previous.getIdentity() {
		return h.hasSameGeneration(previous)
	}
	// A recovery since the restore may have lost restored records.
	return h.RestoredID == previous.ID && h.Generation == 0
}

// checkIncrement is CheckSuccessor for the next backup of a chain. An earlier release records no ancestors in a restore, so
// only the restored backup's ID shows that such a cluster is related to a chain whose own ancestors are known.
func (b *baseState) checkIncrement(next Header) error {
	if len(b.sorted) == 0 {
		next = next.AssumeRestoredFrom(b.header)
	}
	if err := next.CheckSuccessor(b.header); err != nil || next.hasSameInstance(b.header) {
		return err
	}
	if lineage := b.header.getLineage(); lineage[len(lineage)-1] > legacyNonce && next.Ancestors == "" && !slices.Contains(b.backupIDs, next.RestoredID) {
		return txerror.New(txerror.InvalidArgument, "backup %s stays, because it is of another cluster, and an earlier release has restored this one "+
			"from backup %s, which is not in its chain; choose another path", b.header.ID, next.RestoredID)
	}
	return nil
}
