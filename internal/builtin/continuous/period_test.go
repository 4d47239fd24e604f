package continuous

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

const day = 24 * time.Hour

// addPoints adds count points a second apart, while cluster time is wrong by clockError.
func (c *testChain) addPoints(count int, clockError time.Duration) {
	for range count {
		c.addPoint(func(p *Point) {
			p.Time = p.Time.Add(clockError)
			p.setTimes(c.points[len(c.points)-1], p.Header.CreatedAt.Add(clockError), time.Second)
		})
	}
}

func TestTimeIsSelectedAfterClocksWentBack(t *testing.T) {
	c := newTestChain(t, 1, 3)
	c.addPoints(3, day)
	c.addPoints(3, 0)
	const offset = time.Millisecond
	c.requirePoint(getPointTime(2).Add(offset), 2)
	c.requirePoint(getPointTime(8).Add(offset), 8)
	c.requireRefusal(getPointTime(5).Add(day+offset), "is ambiguous")
	periods, err := c.ListPeriods(t.Context())
	expected := []Period{{getPointTime(1), getPointTime(3), 3, false}, {getPointTime(4).Add(day), getPointTime(6).Add(day), 3, true}, {getPointTime(7), getPointTime(9), 3, false}}
	if err != nil || !slices.Equal(periods, expected) {
		t.Errorf("the periods are %v with error %v, expected %v", periods, err, expected)
	}
	// A day later, the true times reach the wrong ones.
	c.addPoints(5, day-6*time.Second)
	c.requireRefusal(getPointTime(5).Add(day+offset), "is ambiguous")
	c.requirePoint(getPointTime(7).Add(day+offset), 13)
}

func TestRetentionIgnoresWrongClocks(t *testing.T) {
	for name, clockErrors := range map[string][2]time.Duration{"ahead": {0, day}, "corrected": {day, 0}, "was behind": {-day, 0}} {
		c := newTestChain(t, 1, 1)
		c.addPoints(5, clockErrors[0])
		c.addPoints(3, clockErrors[1])
		for _, number := range []uint64{4, 6, 8} {
			c.addBases(number, 1, 2)
		}
		catalog, err := c.openCatalog(t.Context())
		storagetest.RequireNoError(t, err)
		storagetest.RequireNoError(t, catalog.removeExpiredFiles(t.Context(), c.points[8], 4*time.Second))
		if numbers, err := c.listNumbers(t.Context(), getSegmentDirectory(0), segmentNameFormat); err != nil || len(numbers) != 6 {
			t.Errorf("%s: the segments are %v with error %v, expected 4 to 9", name, numbers, err)
		}
	}
}

// Each subset of the later files is removed. The periods must have exactly the points that a restore accepts.
func TestPeriodsHaveExactlyTheRestorablePoints(t *testing.T) {
	c := newTestChain(t, 1, 3)
	c.addPoint(func(p *Point) { p.Shards[1].Start = p.Number })
	c.addPoints(3, 0)
	c.addBases(3, 1)
	c.addBases(4, 2)
	c.addBases(6, 1, 2)
	names := []string{getSegmentName(2), getSegmentName(4), getSegmentName(5), getSegmentName(7), getBaseName(3, 1), getBaseName(4, 2), getBaseName(6, 2)}
	for subset := range 1 << len(names) {
		moveFiles := func(sourceSuffix, targetSuffix string) {
			for index, name := range names {
				if subset>>index&1 != 0 {
					storagetest.RequireNoError(t, os.Rename(c.getPath(name+sourceSuffix), c.getPath(name+targetSuffix)))
				}
			}
		}
		moveFiles("", ".hidden")
		periods, err := c.ListPeriods(t.Context())
		storagetest.RequireNoError(t, err)
		for _, point := range c.points {
			at := point.Header.CreatedAt
			isListed := slices.ContainsFunc(periods, func(p Period) bool { return !at.Before(p.EarliestTime) && !at.After(p.LatestTime) })
			if _, err := c.restoreTime(at); isListed != (err == nil) {
				t.Errorf("subset %b has the periods %v, and point %d restores with the error %v", subset, periods, point.Number, err)
			}
		}
		moveFiles(".hidden", "")
	}
}
