// Package instance tells apart the clusters that were created from one configuration, such as a cluster
// and the one that replaced it after a restore.
//
// Invariant: a node exchanges messages only with nodes of its own instance, and only once the instance's
// ID is on its disk. A data directory never changes its ID.
package instance

import (
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// ID identifies an instance. The zero value is that of a node with a new data directory.
type ID struct {
	// CreatedAt is the creator's wall clock, in Unix milliseconds.
	CreatedAt int64 `json:"created_at_ms"`
	// Nonce is random and not 0.
	Nonce uint64 `json:"nonce,string"`
}

// Legacy is the ID of every cluster that was created with data directories of format version 1.
var Legacy = ID{Nonce: 1}

// NewID returns the ID of a new cluster. Its nonce is neither 0 nor that of Legacy.
func NewID(createdAt int64, random uint64) ID { return ID{CreatedAt: createdAt, Nonce: random | 2} }

// IsValid reports whether id names an instance.
func (id ID) IsValid() bool { return id.Nonce != 0 }

// String returns the nonce and the time of the creation, or "" unless id is valid.
func (id ID) String() string {
	switch {
	case !id.IsValid():
		return ""
	case id == Legacy:
		return "legacy"
	default:
		return fmt.Sprintf("%016x@%s", id.Nonce, time.UnixMilli(id.CreatedAt).UTC().Format(time.RFC3339))
	}
}

// PutID encodes id.
func PutID(w *wire.Writer, id ID) {
	w.PutInt(id.CreatedAt)
	w.PutFixed(id.Nonce)
}

// ReadID is the inverse of PutID.
func ReadID(r *wire.Reader) ID { return ID{CreatedAt: r.GetInt(), Nonce: r.GetFixed()} }
