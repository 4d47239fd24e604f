package simulation

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// scanProbability is the share of a snapshot's reads that a scan serves.
const scanProbability = 0.3

// readByScan returns the value of target in a prefix scan, so that the history checks it like any read.
// The scan may span all shards, may take a page for each record, and may stop early.
func (s *scope) readByScan(target *record) (value protocol.Value, _ error) {
	keyRange := scan.Range{Shards: []protocol.Owner{s.locateOwner(target)}, Prefix: protocol.NewPrefix(protocol.SpaceSite, target.name[:s.IntN(3)]),
		PageBytes: drawElement(s.generator, 1, 100, 0)}
	if s.drawBool(0.3) {
		keyRange.Shards = s.listOwners(false)
	}
	previous, stopsEarly := "", s.drawBool(0.5)
	for scanned, err := range scan.IterateInActivity(activity.Builtin{Activity: s.activity}, keyRange) {
		if err != nil {
			return protocol.Value{}, err
		}
		if scanned.Key.Name <= previous || !keyRange.Prefix.Matches(scanned.Key) {
			s.cluster.Failf("a scan of prefix %q yields %q after %q in %s", keyRange.Prefix, scanned.Key.Name, previous, s.transaction)
		}
		if previous = scanned.Key.Name; previous == target.name {
			value = scanned.Value
		}
		if stopsEarly && previous >= target.name {
			break
		}
	}
	// The close of an early stop waits, so the activity may have been fenced since the last page.
	if s.isFenced() {
		return protocol.Value{}, context.Cause(s.activity.GetContext())
	}
	return value, nil
}
