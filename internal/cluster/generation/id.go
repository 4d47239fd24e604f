// Package generation tells apart the histories of one cluster instance. A bootstrap starts generation 0, and each forced
// recovery starts another one, while the nodes that it has declared lost may continue the previous one.
//
// Invariant: a node runs its engine only in PhaseActive, and exchanges messages only with nodes of the generation on its
// disk. The data of a directory enters another generation only through a plan that names the directory's token.
package generation

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// ID identifies a generation. The zero value is that of an empty data directory.
type ID struct {
	// Counter exceeds that of every generation that the participants of the recovery had heard of.
	Counter uint64 `json:"counter"`
	// Nonce is random and not 0. It tells apart recoveries that did not know of each other.
	Nonce uint64 `json:"nonce,string"`
}

// GetInitialID returns generation 0 of an instance, or the zero ID for the zero instance.
func GetInitialID(id instance.ID) ID { return ID{Nonce: id.Nonce} }

// IsValid reports whether id names a generation.
func (id ID) IsValid() bool { return id.Nonce != 0 }

// Supersedes reports whether a node of generation other must stop when it hears of id. Two generations with the same
// counter supersede each other.
func (id ID) Supersedes(other ID) bool {
	return id.IsValid() && other.IsValid() && id != other && id.Counter >= other.Counter
}

// String returns the counter and the nonce, or "" unless id is valid.
func (id ID) String() string {
	if !id.IsValid() {
		return ""
	}
	return fmt.Sprintf("%d-%016x", id.Counter, id.Nonce)
}

// PutID encodes id.
func PutID(w *wire.Writer, id ID) {
	w.PutUint(id.Counter)
	w.PutFixed(id.Nonce)
}

// ReadID is the inverse of PutID.
func ReadID(r *wire.Reader) ID { return ID{Counter: r.GetUint(), Nonce: r.GetFixed()} }
