package consensus

import (
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

const (
	// incarnationsKey is the store key of the incarnations that have opened the store, oldest first.
	incarnationsKey       = "p"
	maxStoredIncarnations = 1024
)

// loadPredecessors also stores the incarnation of this process. Damage loses the list, which only causes clone checks.
func (h *Host) loadPredecessors() {
	value, err := h.config.Store.Get([]byte(incarnationsKey))
	if storage.IsFatal(err) {
		h.reportFailure(fmt.Errorf("read the node's incarnations: %w", err))
		return
	}
	r := &wire.Reader{Data: value}
	for incarnation := r.GetFixed(); r.Err == nil; incarnation = r.GetFixed() {
		h.predecessors = append(h.predecessors, incarnation)
	}
	h.config.Store.Commit(storage.Batch{Writes: []storage.Write{h.encodeIncarnations()}})
}

func (h *Host) encodeIncarnations() storage.Write {
	var w wire.Writer
	for _, incarnation := range h.predecessors[max(len(h.predecessors)+1-maxStoredIncarnations, 0):] {
		w.PutFixed(incarnation)
	}
	w.PutFixed(h.incarnation)
	return storage.Write{Key: []byte(incarnationsKey), Value: w.Data}
}

// isPredecessor reports that incarnation started before this process. It has ended, unless the store is a copy.
func (h *Host) isPredecessor(incarnation uint64) bool {
	return slices.Contains(h.predecessors, incarnation)
}
