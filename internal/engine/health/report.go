package health

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Cause is a resource that can delay a node's work.
type Cause uint8

// The causes, in the order in which one explains the next.
const (
	CauseNone Cause = iota
	// CauseProcessor is the mean wait of input for the loop or an executor, which its machine does not run.
	CauseProcessor
	// CauseDisk is the duration of the log's syncs.
	CauseDisk
	// CauseNetwork is the excess of the round trips to most neighbours over their lowest values.
	CauseNetwork
	// CauseOverload is the wait of input for an executor that has too much work.
	CauseOverload
	// CauseCount is above every Cause.
	CauseCount
)

func (c Cause) String() string { return [...]string{"", "processor", "disk", "network", "overload"}[c] }

// isFault reports a cause that does not depend on the node's load.
func (c Cause) isFault() bool { return c != CauseNone && c != CauseOverload }

// Delays is indexed by Cause.
type Delays [CauseCount]time.Duration

// getQueueing returns the delay that less work would reduce.
func (d *Delays) getQueueing() time.Duration { return d[CauseProcessor] + d[CauseOverload] }

// Report is what a node tells its peers about itself.
type Report struct {
	// SlowCause is CauseNone unless the node is slow.
	SlowCause Cause
	Delays    Delays
	// StepDelay is the smoothed time that the node adds to one replicated step: a round trip, an executor's queue, and the
	// excess of a sync over the neighbours'.
	StepDelay time.Duration
	// Lateness is the mean wait of a message for the node's loop, network and disk over many seconds, or 0 if that is
	// not yet known. A pause counts with the square of its length.
	Lateness time.Duration
	// SharedLateness is what a call meets whichever node it goes to. Both sides of a comparison include it. It is not encoded.
	SharedLateness time.Duration
	// IsLate reports a Lateness that is much above the neighbours'.
	IsLate bool
	// HoldsShard reports that the node keeps a shard from its first replica, which is later.
	HoldsShard bool
	// HasHeadroom reports that the node can afford more frames and syncs.
	HasHeadroom bool
	// IsDiskFull reports that the node needs its remaining disk space to free some.
	IsDiskFull bool
	// OffloadRatio is the fraction of its new one-shot and snapshot transactions that the node sends to neighbours.
	OffloadRatio float64
	// ShardLoad is the sum of the busy fractions of the shards' executors, which handle ShardCallRate calls a second.
	ShardLoad, ShardCallRate float64
	// ShardThreadCount is the number of those executors that can run at once. 0 means 1.
	ShardThreadCount int
	// ShardUtilization is the busy fraction of the busiest of those threads.
	ShardUtilization float64
	// ProcessorUtilization is the busy fraction of the node's last processor, if its work filled the others first.
	ProcessorUtilization float64
}

// GetUtilization returns the fraction of time that is not available for further calls to the node's shards.
func (r *Report) GetUtilization() float64 { return max(r.ShardUtilization, r.ProcessorUtilization) }

// ratioUnits is the encoding of the ratio 1.
const ratioUnits = 100

// These flags share a byte with the SlowCause.
const flagLate, flagHoldsShard, flagHeadroom, flagDiskFull = 1 << 7, 1 << 6, 1 << 5, 1 << 4

func (r *Report) encodeFields(w *wire.Writer) {
	state := byte(r.SlowCause)
	if r.IsLate {
		state |= flagLate
	}
	if r.HoldsShard {
		state |= flagHoldsShard
	}
	if r.HasHeadroom {
		state |= flagHeadroom
	}
	if r.IsDiskFull {
		state |= flagDiskFull
	}
	w.PutByte(state)
	for _, delay := range r.Delays[CauseProcessor:] {
		w.PutUint32(uint32(delay.Milliseconds()))
	}
	w.PutUint32(uint32(r.StepDelay.Milliseconds()))
	w.PutUint32(uint32(r.Lateness / minLateness))
	w.PutByte(byte(r.OffloadRatio * ratioUnits))
	w.PutByte(byte(r.ShardUtilization * ratioUnits))
	w.PutUint32(uint32(r.ShardCallRate))
	w.PutByte(byte(r.ProcessorUtilization * ratioUnits))
	w.PutUint32(uint32(r.ShardLoad * ratioUnits))
	w.PutByte(byte(r.ShardThreadCount))
}

func decodeReport(r *wire.Reader) (report Report) {
	state := r.GetByte()
	report.IsLate, report.HoldsShard = state&flagLate != 0, state&flagHoldsShard != 0
	report.HasHeadroom, report.IsDiskFull = state&flagHeadroom != 0, state&flagDiskFull != 0
	report.SlowCause = Cause(state &^ (flagLate | flagHoldsShard | flagHeadroom | flagDiskFull))
	if report.SlowCause >= CauseCount {
		r.Fail()
	}
	for cause := CauseProcessor; cause < CauseCount; cause++ {
		report.Delays[cause] = time.Duration(r.GetUint32()) * time.Millisecond
	}
	report.StepDelay = time.Duration(r.GetUint32()) * time.Millisecond
	report.Lateness = time.Duration(r.GetUint32()) * minLateness
	report.OffloadRatio = float64(r.GetByte()) / ratioUnits
	report.ShardUtilization = float64(r.GetByte()) / ratioUnits
	report.ShardCallRate = float64(r.GetUint32())
	report.ProcessorUtilization = float64(r.GetByte()) / ratioUnits
	report.ShardLoad = float64(r.GetUint32()) / ratioUnits
	report.ShardThreadCount = int(r.GetByte())
	return report
}
