package lock

import "github.com/galloway-freight/fencetx/internal/protocol"

// ApplyReplacement changes the tentative writes of t as its decision specifies (rule N5). The commit of t must
// follow: the totals of its records still count the discarded writes.
func (t *Transaction) ApplyReplacement(replacement *protocol.Replacement) {
	for _, h := range t.holders {
		switch {
		case h.record.Key == replacement.Key:
			// No failure covers the root's path.
			replaced := newEntry("", modeExclusive|modeValue)
			replaced.value = &protocol.Value{Kind: protocol.ValueBytes, Bytes: replacement.Value}
			h.entries = append(h.entries[:0], replaced)
		case replacement.IsOnlyWrite:
			for index := range h.entries {
				h.entries[index].undoWrites()
			}
		}
	}
}
