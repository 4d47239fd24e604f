package continuous

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/objectstore"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

var testStart = time.Date(2027, 1, 10, 8, 0, 0, 0, time.UTC)

// testChain has the shards 1 and 2. At point N each sets "last" to N, creates "N" and deletes the record of point N-2.
type testChain struct {
	*Destination
	t         *testing.T
	directory string
	points    []*Point
	// firstNumber is that of points[0].
	firstNumber uint64
}

// newTestChain has count points, and bases at the first.
func newTestChain(t *testing.T, firstNumber uint64, count int) *testChain {
	c := &testChain{t: t, directory: t.TempDir(), firstNumber: firstNumber}
	c.Destination = &Destination{Tree: objectstore.NewTree(nil, c.directory)}
	storagetest.RequireNoError(t, c.Tree.CreateDirectory(segmentDirectory))
	for range count {
		c.addPoint(func(*Point) {})
	}
	c.addBases(firstNumber, 1, 2)
	return c
}

func getPointTime(number uint64) time.Time { return testStart.Add(time.Duration(number) * time.Second) }

func newCounter(name any, value uint64) protocol.Record {
	return protocol.Record{Key: protocol.Key{Name: fmt.Sprint(name)}, Value: protocol.Value{Kind: protocol.ValueCounter, Counter: int64(value)}}
}

func listExpectedRecords(number uint64) []protocol.Record {
	return []protocol.Record{newCounter("last", number), newCounter(number, 1), newCounter(number-1, 1)}
}

func (c *testChain) addPoint(modify func(*Point)) {
	number := c.firstNumber + uint64(len(c.points))
	point := &Point{Number: number, Time: getPointTime(number).Add(-100 * time.Millisecond), Header: backup.Header{ID: fmt.Sprint("point-", number), CreatedAt: getPointTime(number)},
		Shards: []ShardState{{Shard: 1, Site: "a", Start: number}, {Shard: 2, Site: "b", Start: number}}, Elapsed: time.Duration(number) * time.Second}
	if len(c.points) > 0 {
		previous := c.points[len(c.points)-1]
		point.PreviousID, point.Shards[0].Start, point.Shards[1].Start = previous.Header.ID, previous.Shards[0].Start, previous.Shards[1].Start
		point.Shards[0].Base.Number, point.Shards[1].Base.Number = c.firstNumber, c.firstNumber
	}
	modify(point)
	var pages []*changePage
	for _, state := range point.Shards {
		var w wire.Writer
		for _, record := range []protocol.Record{newCounter("last", number), newCounter(number, 1), {Key: newCounter(number-2, 0).Key}} {
			protocol.PutRecord(&w, record)
		}
		if state.Start < number {
			pages = append(pages, &changePage{shard: state.Shard, records: w.Data})
		}
	}
	storagetest.RequireNoError(c.t, c.writeSegment(c.t.Context(), point, pages))
	c.points = append(c.points, point)
}

func (c *testChain) addBases(number uint64, shards ...ident.GroupID) {
	for _, shard := range shards {
		_, err := c.writeBase(c.t.Context(), c.points[number-c.firstNumber], shard, func(visit func([]protocol.Record) error) error {
			return visit(listExpectedRecords(number))
		})
		storagetest.RequireNoError(c.t, err)
	}
}

func (c *testChain) getPath(name string) string { return filepath.Join(c.directory, name) }

// replaceFile removes the file first, because some file systems sync one that is truncated.
func (c *testChain) replaceFile(name string, content []byte) {
	storagetest.RequireNoError(c.t, errors.Join(os.RemoveAll(c.getPath(name)), os.WriteFile(c.getPath(name), content, 0o600)))
}

// restoreTime selects the latest point for a zero time. It fails the test if a restore succeeds with wrong records.
func (c *testChain) restoreTime(at time.Time) (number uint64, _ error) {
	c.t.Helper()
	selectPlan := c.SelectLatest
	if !at.IsZero() {
		selectPlan = func(ctx context.Context) (*Plan, error) { return c.SelectTime(ctx, at) }
	}
	plan, err := selectPlan(c.t.Context())
	if err != nil {
		return 0, err
	}
	actual, expected := map[string]int{}, map[string]int{}
	countRecords := func(counts map[string]int, site string, records []protocol.Record) {
		for _, record := range records {
			counts[fmt.Sprint(site, record)]++
		}
	}
	countRecords(expected, "a", listExpectedRecords(plan.Number))
	countRecords(expected, "b", listExpectedRecords(plan.Number))
	err = plan.VisitRecords(c.t.Context(), func(site string, records []protocol.Record) error {
		countRecords(actual, site, records)
		return nil
	})
	if err == nil && !maps.Equal(actual, expected) {
		c.t.Errorf("point %d has the records %v, expected %v", plan.Number, actual, expected)
	}
	return plan.Number, err
}

func (c *testChain) requirePoint(at time.Time, expected uint64) {
	c.t.Helper()
	if number, err := c.restoreTime(at); number != expected || err != nil {
		c.t.Errorf("time %s restores point %d with error %v, expected point %d", at, number, err, expected)
	}
}

func (c *testChain) requireRefusal(at time.Time, expectedText string) {
	c.t.Helper()
	if number, err := c.restoreTime(at); err == nil || !strings.Contains(err.Error(), expectedText) {
		c.t.Errorf("time %s restores point %d with error %v, expected %q", at, number, err, expectedText)
	}
}

func TestTimeSelectsLastPointWithoutLaterTransaction(t *testing.T) {
	const first, last = segmentsPerDirectory - 4, segmentsPerDirectory + 3
	c := newTestChain(t, first, last-first+1)
	c.addBases(first+3, 2)
	for number := uint64(first); number < last; number++ {
		c.requirePoint(getPointTime(number), number)
		c.requirePoint(getPointTime(number+1).Add(-time.Millisecond), number)
	}
	c.requirePoint(getPointTime(last), last)
	c.requirePoint(time.Time{}, last)
	c.requireRefusal(getPointTime(first).Add(-time.Millisecond), "precedes the first")
	c.requireRefusal(getPointTime(last).Add(time.Millisecond), "follows the last")
}

func TestTimeInGapIsRefused(t *testing.T) {
	for expectedText, modify := range map[string]func(*Point){
		"a forced recovery": func(p *Point) { p.Generation.Counter++ },
		"was stopped":       func(p *Point) { p.JobID = "next" },
		"stored no point":   func(p *Point) { p.Header.CreatedAt = p.Header.CreatedAt.Add(MaxPointAge) },
	} {
		c := newTestChain(t, 1, 2)
		c.addPoint(modify)
		c.requirePoint(getPointTime(2), 2)
		c.requireRefusal(c.points[2].Header.CreatedAt.Add(-time.Millisecond), expectedText)
	}
}

func TestPointWithoutBaseIsRefused(t *testing.T) {
	c := newTestChain(t, 1, 2)
	c.addPoint(func(p *Point) { p.Shards[1].Start = p.Number })
	c.addPoint(func(*Point) {})
	c.requireRefusal(getPointTime(3), "is incomplete")
	c.requirePoint(time.Time{}, 2)
	c.addBases(4, 2)
	c.requireRefusal(getPointTime(3), "is incomplete")
	c.requirePoint(time.Time{}, 4)
	// The latest point does not fall back past a base that was stored.
	c.addPoint(func(p *Point) { p.Shards[1].Base.Number = 4 })
	storagetest.RequireNoError(t, os.Remove(c.getPath(getBaseName(4, 2))))
	c.requireRefusal(time.Time{}, "is incomplete")
}

func TestMissingSegmentIsRefused(t *testing.T) {
	c := newTestChain(t, 1, 6)
	c.addBases(5, 1, 2)
	storagetest.RequireNoError(t, os.Remove(c.getPath(getSegmentName(3))))
	c.requirePoint(getPointTime(2), 2)
	c.requireRefusal(getPointTime(3), "missing or damaged")
	c.requireRefusal(getPointTime(4), getSegmentName(3)+" is missing")
	c.requirePoint(time.Time{}, 6)
}

func TestEveryDamagedByteIsRefused(t *testing.T) {
	c := newTestChain(t, 1, 3)
	for _, name := range []string{getSegmentName(2), getSegmentName(3), getBaseName(1, 2)} {
		content, err := os.ReadFile(c.getPath(name))
		storagetest.RequireNoError(t, err)
		for index := range content {
			flipped := append(append(content[:index:index], content[index]^1), content[index+1:]...)
			for _, damaged := range [][]byte{flipped, content[:index]} {
				c.replaceFile(name, damaged)
				if _, err := c.restoreTime(time.Time{}); !errors.Is(err, backup.ErrDamaged) {
					t.Fatalf("damage at byte %d of %s gives the error %v, expected %v", index, name, err, backup.ErrDamaged)
				}
			}
		}
		c.replaceFile(name, content)
	}
}

func TestFileOfAnotherChainIsRefused(t *testing.T) {
	other := newTestChain(t, 1, 1)
	other.addPoint(func(p *Point) { p.Header.ID = "other" })
	other.addBases(2, 1)
	for _, test := range []struct{ source, target, expectedText string }{
		{getSegmentName(2), getSegmentName(2), "the chain needs point-2"},
		{getSegmentName(1), getSegmentName(2), "not the segment of point 2"},
		{getBaseName(2, 1), getBaseName(2, 1), "not the base of shard 1"},
		{getBaseName(1, 2), getBaseName(1, 1), "not the base of shard 1"},
	} {
		c := newTestChain(t, 1, 3)
		content, err := os.ReadFile(other.getPath(test.source))
		storagetest.RequireNoError(t, err)
		c.replaceFile(test.target, content)
		c.requireRefusal(time.Time{}, test.expectedText)
	}
}

func TestSegmentIsStoredOnce(t *testing.T) {
	c := newTestChain(t, 1, 2)
	s, rival := &session{destination: c.Destination}, *c.points[1]
	if err := s.storeSegment(t.Context(), &segment{point: c.points[1]}); err != nil {
		t.Errorf("the repeat of a stored segment gives the error %v, expected none", err)
	}
	rival.Header.ID = "rival"
	if err := s.storeSegment(t.Context(), &segment{point: &rival}); !errors.Is(err, objectstore.ErrReplaced) {
		t.Errorf("another collector's segment gives the error %v, expected %v", err, objectstore.ErrReplaced)
	}
	c.requirePoint(time.Time{}, 2)
}

func TestRetentionRemovesOnlyUnneededFiles(t *testing.T) {
	const first = segmentsPerDirectory - 2
	c := newTestChain(t, first, 9)
	c.addBases(first+3, 1, 2)
	c.addBases(first+4, 1)
	c.addBases(first+7, 1, 2)
	catalog, err := c.openCatalog(t.Context())
	storagetest.RequireNoError(t, err)
	storagetest.RequireNoError(t, catalog.removeExpiredFiles(t.Context(), c.points[8], 1900*time.Millisecond))
	for number := uint64(first + 4); number <= first+8; number++ {
		c.requirePoint(getPointTime(number), number)
	}
	for _, name := range []string{getSegmentDirectory(0), getSegmentName(first + 2), getBaseName(first, 2), getBaseName(first+3, 1)} {
		if _, err := os.Stat(c.getPath(name)); err == nil {
			t.Errorf("%s exists, expected its removal", name)
		}
	}
	if periods, err := c.ListPeriods(t.Context()); err != nil || len(periods) != 1 || !periods[0].EarliestTime.Equal(getPointTime(first+4)) {
		t.Errorf("the periods are %+v with error %v, expected one from point %d", periods, err, first+4)
	}
}
