package consensus

import "github.com/galloway-freight/fencetx/internal/protocol/ident"

// RaiseTerm makes the leader of a group resign, and campaign in a term above term.
func (h *Host) RaiseTerm(id ident.GroupID, term uint64) {
	g := h.groupsByID[id]
	if g == nil || !g.isServing || g.term >= term {
		return
	}
	g.raiseTerm(term)
	g.skipElectionTimeout()
}
