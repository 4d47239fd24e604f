package feed

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func TestRecoveryStepCountsAsAge(t *testing.T) {
	const retention = 10 * time.Hour
	convertHours := func(hours int) clock.Timestamp { return clock.Timestamp(time.Duration(hours) * time.Hour) }
	for name, test := range map[string]struct {
		// steps has the start and the first reading of each generation. All values are in hours.
		steps         [][2]int
		now, expected int
	}{
		"at the step":               {[][2]int{{100, 9000}}, 9000, 90},
		"within the retention":      {[][2]int{{100, 9000}}, 9004, 94},
		"after the retention":       {[][2]int{{100, 9000}}, 9011, 9001},
		"start above the reading":   {[][2]int{{100, 99}}, 104, 94},
		"two steps":                 {[][2]int{{100, 9000}, {9003, 20000}}, 20002, 95},
		"between two steps":         {[][2]int{{100, 9000}, {9030, 20000}}, 20002, 9022},
		"unlogged readings":         {[][2]int{{100, 0}, {9030, 0}}, 20002, 90},
		"readings after an upgrade": {[][2]int{{100, 20002}, {9030, 20002}}, 20005, 93},
	} {
		var original, restored Log
		for index, step := range test.steps {
			original.generations = append(original.generations,
				generationStart{nonce: uint64(index), timestamp: convertHours(step[0]), firstReading: convertHours(step[1])})
		}
		var checkpoint wire.Writer
		original.BeginCheckpoint(&checkpoint)
		for r := (&wire.Reader{Data: checkpoint.Data}); len(r.Data) > 0; {
			restored.ApplyRecord(r.GetByte(), r)
		}
		now := convertHours(test.now)
		if cutoff := restored.OmitRecoverySteps(now.Add(-retention), now); cutoff != convertHours(test.expected) {
			t.Errorf("%s: the cutoff is at %v, expected %d hours", name, time.Duration(cutoff), test.expected)
		}
	}
}
