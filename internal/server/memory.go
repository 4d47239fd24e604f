package server

import (
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/resource"
	"github.com/galloway-freight/fencetx/internal/server/heap"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// elevatedOccupancy leaves the caches time to shrink before heap.HighOccupancy is reached.
	elevatedOccupancy = 45
	// criticalOccupancy is just below the percentage of the memory limit that the collector aims for.
	criticalOccupancy = 70
)

func getMemoryPressure() protocol.MemoryPressure {
	switch occupancy := heap.GetOccupancy(); {
	case occupancy >= criticalOccupancy:
		return protocol.MemoryCritical
	case occupancy >= heap.HighOccupancy:
		return protocol.MemoryHigh
	case occupancy >= elevatedOccupancy:
		return protocol.MemoryElevated
	default:
		return protocol.MemoryNormal
	}
}

// memoryMeter implements memorybudget.Meter. Reservations end where protocol.MemoryCritical begins.
type memoryMeter struct{}

func (memoryMeter) GetFreeBytes() int64 {
	return int64(resource.GetMemoryLimit()/100) * (criticalOccupancy - int64(heap.GetOccupancy()))
}

func (memoryMeter) RequestMeasurement() { heap.RequestMeasurement() }

// checkMemory admits the requests of open transactions under any pressure, so that they can end.
func checkMemory(kind protocol.RequestKind, current *engine.Engine) *txerror.Error {
	isNew := kind == protocol.RequestBegin || kind == protocol.RequestRun || kind == protocol.RequestRunSnapshot ||
		kind == protocol.RequestReadFeed
	if !isNew || !current.GetMemoryPressure().RefusesTransaction(kind == protocol.RequestBegin) {
		return nil
	}
	failure := txerror.New(txerror.Overloaded, "the node is near its memory limit of %d bytes: live data occupies %d%%, and commits need more",
		resource.GetMemoryLimit(), heap.GetOccupancy())
	failure.RetryAfter = protocol.MemoryRetryDelay
	return failure
}
