package activity

import (
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func (t *tree) isFresh() bool { return t.flags&protocol.CallFresh != 0 }

// getWriters returns the coordinators that may have a commit which the view of a fresh snapshot omits (rule N1).
func (t *tree) getWriters() *ident.GroupSet {
	if t.root != nil {
		return &t.root.reads.Writers
	}
	return t.registration.GetWriters()
}

func (t *root) isSuperseded() bool { return t.reads != nil && t.reads.IsSuperseded }
