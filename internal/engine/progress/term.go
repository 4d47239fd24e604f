package progress

import "github.com/galloway-freight/fencetx/internal/protocol/ident"

// GetMinTerm returns a term above every one in which a local replica's group has had an accepted loss.
func (t *Tracker) GetMinTerm(group ident.GroupID) uint64 { return t.findGuard(group).history.minTerm }
