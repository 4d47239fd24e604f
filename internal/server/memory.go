package server

import (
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

// checkMemory admits the requests of open transactions under any pressure, so that they can end.
func checkMemory(kind protocol.RequestKind) *txerror.Error {
	isNew := kind == protocol.RequestBegin || kind == protocol.RequestRun || kind == protocol.RequestRunSnapshot ||
		kind == protocol.RequestReadFeed
	if !isNew || !getMemoryPressure().RefusesTransaction(kind == protocol.RequestBegin) {
		return nil
	}
	failure := txerror.New(txerror.Overloaded, "live data occupies %d%% of the node's memory limit of %d bytes",
		heap.GetOccupancy(), resource.GetMemoryLimit())
	failure.RetryAfter = protocol.MemoryRetryDelay
	return failure
}
