package progress

import "github.com/galloway-freight/fencetx/internal/protocol/ident"

// GetMinTerm returns a term above every one in which a local replica's group has had an accepted loss.
func (t *Tracker) GetMinTerm(group ident.GroupID) uint64 { return t.findGuard(group).history.minTerm }

// ListChecksumTerms returns the earlier terms, ascending, whose handles have a checksum of their transaction ID.
func (t *Tracker) ListChecksumTerms(group ident.GroupID) (terms []uint64) {
	for _, mark := range t.findGuard(group).history.leaderships {
		if mark.Nonce%2 == 0 {
			terms = append(terms, mark.Term)
		}
	}
	return terms
}
