package resource

import (
	"testing"
	"testing/fstest"
	"time"
)

func TestReadStealTime(t *testing.T) {
	for content, expected := range map[string]time.Duration{
		"cpu  1 2 3 4 5 6 7 850 9 10\ncpu0 1 2 3 4 5 6 7 400 9 10\n": 8500 * time.Millisecond,
		"cpu  1 2 3 4\ncpu0 1 2 3 4\n":                               0,
		"":                                                           0,
	} {
		if actual := readStealTime(fstest.MapFS{"proc/stat": {Data: []byte(content)}}); actual != expected {
			t.Errorf("%q gives %v, expected %v", content, actual, expected)
		}
	}
}
