package continuous

import (
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

// newSplitChain has the points 1 to 7. Shard 2 splits into 2 and 3 at point 3, and their origin ends at point 6.
// The segments have no records of shard 3, so its state is empty.
func newSplitChain(t *testing.T) *testChain {
	c := newTestChain(t, 1, 2)
	for range 5 {
		c.addPoint(func(p *Point) {
			source := &p.Shards[1]
			if source.Start, source.Origin = 3, (Origin{Shard: 2, Start: 1, End: 3}); p.Number >= 6 {
				source.Origin, source.OriginEnd = Origin{}, 6
			}
			p.Shards = append(p.Shards, ShardState{Shard: 3, Site: "b", Start: 3, Origin: source.Origin, OriginEnd: source.OriginEnd})
		})
	}
	return c
}

func (c *testChain) openTestCatalog() *catalog {
	catalog, err := c.openCatalog(c.t.Context())
	storagetest.RequireNoError(c.t, err)
	return catalog
}

func TestSplitMixesBases(t *testing.T) {
	c := newSplitChain(t)
	c.addBases(3, 2)
	c.addBases(5, 3)
	for number, expected := range map[uint64]map[ident.GroupID]baseReference{
		4: {1: {1, 1}, 2: {2, 1}, 3: {2, 1}},
		5: {1: {1, 1}, 2: {2, 3}, 3: {3, 5}},
	} {
		if actual := c.openTestCatalog().bases.findBases(c.points[number-1]); !maps.Equal(actual, expected) {
			t.Errorf("point %d has the bases %v, expected %v", number, actual, expected)
		}
	}
}

func TestPeriodEndsWithTheOrigin(t *testing.T) {
	c := newSplitChain(t)
	periods, err := c.ListPeriods(t.Context())
	if expected := []Period{{getPointTime(1), getPointTime(5), 5, false}}; err != nil || !slices.Equal(periods, expected) {
		t.Errorf("the periods are %v with error %v, expected %v", periods, err, expected)
	}
	if plan, err := c.SelectLatest(t.Context()); err != nil || plan.Number != 5 {
		t.Errorf("the latest plan is %+v with error %v, expected point 5", plan, err)
	}
}

func TestRetentionRemovesBaseOfOrigin(t *testing.T) {
	c := newSplitChain(t)
	c.addBases(3, 1, 2)
	storagetest.RequireNoError(t, c.openTestCatalog().removeExpiredFiles(t.Context(), c.points[6], 2*time.Second))
	for _, name := range []string{getBaseName(1, 2), getSegmentName(1)} {
		if _, err := os.Stat(c.getPath(name)); err != nil {
			t.Errorf("the retention has removed %s, which point 5 needs: %v", name, err)
		}
	}
}

func TestOriginOutlastsLostChanges(t *testing.T) {
	origin := Origin{Shard: 1, Start: 1, End: 3}
	point := &Point{Number: 5, Shards: []ShardState{{Shard: 1, Start: 3, Origin: origin}, {Shard: 2, Start: 3, Origin: origin}}}
	s := &session{Collector: &Collector{MaxQueuedBytes: protocol.MaxValueBytes}}
	_, err := s.readSegment(t.Context(), point, []shardPin{{HasChanges: true}, {}})
	if expected := []ShardState{{Shard: 1, Start: 3, OriginEnd: 5}, {Shard: 2, Start: 5, OriginEnd: 5}}; err != nil || !slices.Equal(point.Shards, expected) {
		t.Errorf("the shards are %+v with error %v, expected %+v", point.Shards, err, expected)
	}
}

func TestEndOfOriginPinsNoBase(t *testing.T) {
	origin := Origin{Shard: 1, Start: 1, End: 3}
	point := &Point{Number: 5, Shards: []ShardState{{Shard: 1, Start: 3, Origin: origin}, {Shard: 2, Start: 3, Origin: origin}}}
	s := &session{}
	s.bases.loadBases(nil, nil)
	if !s.hasUnpinnedMember(point, []shardPin{{HasChanges: true}, {HasBase: true}}) {
		t.Error("the point is taken although shard 1 has neither an origin nor a base")
	}
	for _, pins := range [][]shardPin{{{HasChanges: true}, {HasChanges: true}}, {{HasChanges: true, HasBase: true}, {HasBase: true}}} {
		if s.hasUnpinnedMember(point, pins) {
			t.Errorf("the point with the pins %+v is taken again", pins)
		}
	}
}
