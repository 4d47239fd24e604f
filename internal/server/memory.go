package server

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/resource"
	"github.com/galloway-freight/fencetx/internal/server/heap"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// criticalOccupancy is just below the percentage of the memory limit that the collector aims for.
	criticalOccupancy = 70
	memoryRetryDelay  = 250 * time.Millisecond
)

// checkMemory refuses new interactive transactions, which hold their memory longest, and then all new ones.
// It admits the requests of open transactions, so that they can end.
func checkMemory(kind protocol.RequestKind, occupancy uint64) *txerror.Error {
	isOneShot := kind == protocol.RequestRun || kind == protocol.RequestRunSnapshot
	isRefused := kind == protocol.RequestBegin && occupancy >= heap.HighOccupancy || isOneShot && occupancy >= criticalOccupancy
	if !isRefused {
		return nil
	}
	failure := txerror.New(txerror.Overloaded, "live data occupies %d%% of the node's memory limit of %d bytes",
		occupancy, resource.GetMemoryLimit())
	failure.RetryAfter = memoryRetryDelay
	return failure
}
