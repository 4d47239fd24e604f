package resource

import (
	"testing"
	"testing/fstest"
	"time"
)

func TestReadIdleTime(t *testing.T) {
	const twoCores = "cpu  1 2 3 300 100 6 7 850 9 10\ncpu0 1 2 3 250 50\ncpu1 1 2 3 50 50\nintr 1\n"
	for _, c := range []struct {
		content                    string
		usableCount, expectedCount int
		expectedTime               time.Duration
	}{{twoCores, 2, 2, 4 * time.Second}, {twoCores, 1, 1, 3 * time.Second}, {"", 2, 0, 0}} {
		count, idleTime := readIdleTime(fstest.MapFS{"proc/stat": {Data: []byte(c.content)}}, func(core int) bool { return core < c.usableCount })
		if count != c.expectedCount || idleTime != c.expectedTime {
			t.Errorf("%+v gives %d cores and %v", c, count, idleTime)
		}
	}
}
