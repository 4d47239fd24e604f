package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/resource"
)

const (
	// HighOccupancy is the percentage from which GetOccupancy stays current although the process allocates little.
	HighOccupancy = 55
	// recheckInterval is the pause between the collections that keep it current.
	recheckInterval = time.Second
)

var (
	occupancy              atomic.Uint64
	isMeasurementRequested atomic.Bool
)

// RequestMeasurement makes GetOccupancy current within about recheckInterval, also below HighOccupancy.
func RequestMeasurement() { isMeasurementRequested.Store(true) }

// GetOccupancy returns the live heap and the stacks as a percentage of the memory limit. It is 0 without Tune.
func GetOccupancy() uint64 { return occupancy.Load() }

// measureOccupancy also makes the runtime's limit follow the process's.
func measureOccupancy(ctx context.Context) {
	defer occupancy.Store(0)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	var cycleCount uint64
	var collectedAt time.Time
	for appliedLimit := uint64(0); ; {
		if softLimit := getSoftLimit(); softLimit != appliedLimit {
			appliedLimit = softLimit
			debug.SetMemoryLimit(int64(softLimit))
		}
		metrics.Read(samples)
		occupancy.Store(100 * (samples[0].Value.Uint64() + samples[1].Value.Uint64()) / max(resource.GetMemoryLimit(), 1))
		if samples[2].Value.Uint64() != cycleCount {
			cycleCount, collectedAt = samples[2].Value.Uint64(), time.Now()
		} else if time.Since(collectedAt) >= recheckInterval && (isMeasurementRequested.Swap(false) || GetOccupancy() >= HighOccupancy) {
			runtime.GC()
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(tuningInterval):
		}
	}
}
