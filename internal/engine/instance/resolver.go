package instance

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// adoptionTimeout is how long a node without an ID waits for further peers once it has heard of an instance.
	adoptionTimeout = 2 * time.Second
	// minSuccessorCount is the number of peers of a later instance that stop a node. With one, a single old
	// directory could stop a cluster whose creator had a slow clock.
	minSuccessorCount = 2
)

// ErrSuperseded matches the error of a node whose data directory belongs to an earlier instance.
var ErrSuperseded = errors.New("the data directory belongs to an earlier instance of the cluster")

// Resolver decides a node's ID from the announcements of its peers. The zero value has no ID.
type Resolver struct {
	// Own is the ID on the node's disk.
	Own ID
	// announced has the last announcement of each peer, unless that was a valid Own.
	announced map[ident.NodeID]ID
	// hasCandidate reports that a peer has announced a valid ID, first at the local time candidateAt.
	hasCandidate bool
	candidateAt  time.Duration
}

// RecordAnnouncement reports whether id is a change, and names another instance than a valid Own.
func (r *Resolver) RecordAnnouncement(peer ident.NodeID, id ID, now time.Duration) (isNewConflict bool) {
	if id.IsValid() && id == r.Own {
		delete(r.announced, peer)
		return false
	}
	if id.IsValid() && !r.hasCandidate {
		r.hasCandidate, r.candidateAt = true, now
	}
	if r.announced == nil {
		r.announced = map[ident.NodeID]ID{}
	}
	isNewConflict = id.IsValid() && r.Own.IsValid() && r.announced[peer] != id
	r.announced[peer] = id
	return isNewConflict
}

// ListSilent returns those of peers that have announced nothing. It requires that Own is not valid.
func (r *Resolver) ListSilent(peers []ident.NodeID) []ident.NodeID {
	return slices.DeleteFunc(slices.Clone(peers), func(peer ident.NodeID) bool {
		_, hasAnnounced := r.announced[peer]
		return hasAnnounced
	})
}

// findMostCommon returns the valid ID, other than Own, that more peers have than any other. count is 0 if there is none.
func (r *Resolver) findMostCommon() (id ID, count int) {
	counts := map[ID]int{}
	for _, announced := range r.announced {
		if announced.IsValid() && announced != r.Own {
			counts[announced]++
		}
	}
	ids := slices.SortedFunc(maps.Keys(counts), func(left, right ID) int { return counts[right] - counts[left] })
	if len(ids) == 0 || len(ids) > 1 && counts[ids[0]] == counts[ids[1]] {
		return ID{}, 0
	}
	return ids[0], counts[ids[0]]
}

// SelectExisting returns the instance that a node without an ID joins now, or the zero ID. The first peer
// that answers does not decide, because it may have a directory of an earlier instance.
func (r *Resolver) SelectExisting(peers []ident.NodeID, now time.Duration) ID {
	id, count := r.findMostCommon()
	if 2*count > len(peers) || len(r.ListSilent(peers)) == 0 || now-r.candidateAt >= adoptionTimeout {
		return id
	}
	return ID{}
}

// CheckCurrent returns an error that matches ErrSuperseded if a later instance has replaced Own.
func (r *Resolver) CheckCurrent() error {
	id, count := r.findMostCommon()
	if count < minSuccessorCount || id.CreatedAt <= r.Own.CreatedAt {
		return nil
	}
	return fmt.Errorf("%w: it has instance %s, and %d peers have instance %s. Keep this directory, which may have the only copy of its data. "+
		"If the cluster was rebuilt on purpose, restart this node with an empty directory; otherwise stop those peers, "+
		"give them their earlier directories or empty ones, and start this node first", ErrSuperseded, r.Own, count, id)
}
