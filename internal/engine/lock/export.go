package lock

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// ExportIntents returns the writes among the logged changes of one transaction, in order. It omits those that a later
// change has removed, and those of subtransactions whose failure is logged.
func ExportIntents(changes []byte) (intents []inspection.ExportedItem, err error) {
	var writes []inspection.ExportedItem
	var failures []nesting.Fact
	firstIndexes := map[protocol.Key]int{}
	r := &wire.Reader{Data: changes}
	for r.HasMore() {
		c := readChange(r)
		switch {
		case c.header == changeFact && c.fact.Status != nesting.Settled:
			failures = append(failures, c.fact)
		case c.header == changeRemoval:
			firstIndexes[c.key] = len(writes)
		case c.granted.value != nil || c.granted.delta != 0:
			writes = append(writes, inspection.ExportedItem{
				Kind: inspection.KindIntent, Key: &c.key, Value: c.granted.value, Delta: c.granted.delta, Owner: c.granted.owner,
			})
		}
	}
	for index, write := range writes {
		hasFailed := slices.ContainsFunc(failures, func(fact nesting.Fact) bool { return fact.Covers(write.Owner) })
		if !hasFailed && index >= firstIndexes[*write.Key] {
			intents = append(intents, write)
		}
	}
	return intents, r.Err
}
