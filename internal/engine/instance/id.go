// Package instance tells apart the clusters that were created from one configuration, such as a cluster
// and the one that replaced it after a restore.
//
// Invariant: a node exchanges messages only with nodes of its own instance, and only once the instance's
// ID is on its disk. A data directory never changes its ID.
package instance

import (
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// ID identifies an instance. The zero value is that of a node with a new data directory.
type ID struct {
	// CreatedAt is the creator's wall clock, in Unix milliseconds.
	CreatedAt int64 `json:"created_at_ms"`
	// Nonce is random and not 0. Its three lowest bits give the initial cluster version.
	Nonce uint64 `json:"nonce,string"`
}

// Legacy is the ID of every cluster that was created with data directories of format version 1.
var Legacy = ID{Nonce: 1}

// joining is announced by a node that has no ID and has heard of one.
var joining = ID{CreatedAt: 1}

// NewID returns the ID of a cluster that starts with version 7.
func NewID(createdAt int64, random uint64) ID { return ID{CreatedAt: createdAt, Nonce: random&^7 | 8} }

// LimitInitialVersion returns a variant of a result of NewID that a binary with maxVersion can join.
func (id ID) LimitInitialVersion(maxVersion version.Number) ID {
	switch {
	case maxVersion <= version.V4:
		id.Nonce |= 1
	case maxVersion == version.V5:
		id.Nonce |= 2
	case maxVersion == version.V6:
		id.Nonce |= 4
	}
	return id
}

// GetInitialVersion returns the cluster version with which the instance was created.
func (id ID) GetInitialVersion() version.Number {
	switch {
	case !id.IsValid() || id.Nonce%2 == 1:
		return version.V4
	case id.Nonce%4 == 2:
		return version.V5
	case id.Nonce%8 == 4:
		return version.V6
	default:
		return version.V7
	}
}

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
