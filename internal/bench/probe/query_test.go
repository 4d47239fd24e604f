package probe

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
)

// About half of the seeds read through a range, whose end is the name of no record.
func TestLastRecordIsReadThroughRange(t *testing.T) {
	const deadline = 30 * time.Second
	registry := fencetx.NewRegistry()
	Register(registry, t.TempDir())
	cluster := fencetxtest.Start(t, fencetx.Application{Registry: registry}, fencetxtest.Options{Deadline: deadline, StableLeaders: true})
	input := task{Action: actionRead, Record: recordCount - 1, Deadline: time.Millisecond,
		Sites: [recordCount]string(slices.Repeat([]string{"site-01"}, recordCount))}
	for input.Seed = range uint64(8) {
		if steps, err := runTask.Run(t.Context(), cluster.GetClient(0), input); err != nil || len(steps) == 0 {
			t.Errorf("seed %d: the steps are %v with error %v, expected a read", input.Seed, steps, err)
		}
	}
}
