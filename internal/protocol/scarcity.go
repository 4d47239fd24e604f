package protocol

import (
	"math"
	"strconv"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// ReasonOversubscribed is the reason of the conflict with which a required decrease stops waiting for a scarce counter.
const ReasonOversubscribed = "oversubscribed"

// NewOversubscribedError returns the error of a required decrease of the counter name at the shard shardName.
func NewOversubscribedError(name, shardName string) *txerror.Error {
	return &txerror.Error{Code: txerror.Conflict, Reason: ReasonOversubscribed,
		Message: "counter " + strconv.Quote(name) + " at shard " + shardName + " is oversubscribed: other transactions still decide whether it suffices"}
}

// maxEpochPeriod covers an intake and three wide-area transactions in sequence: its last increase, the decrease that
// takes that amount, and the failure of the next one (journal/late-epochs.md).
const maxEpochPeriod = 800 * time.Millisecond

// Epochs divides the fence clock into periods, in each of which a scarce counter first admits increases and then runs out.
// With the zero value, no counter becomes scarce.
type Epochs struct{ Period time.Duration }

// GetEpochs returns epochs that are about half as long as the wait for a lock.
func (s *Settings) GetEpochs() Epochs { return Epochs{Period: min(maxEpochPeriod, s.Deadline*4/15)} }

// GetStart returns the start of the epoch that contains timestamp.
func (e Epochs) GetStart(timestamp clock.Timestamp) clock.Timestamp {
	return timestamp - timestamp%clock.Timestamp(e.Period)
}

// GetIntake returns the length of the first part of an epoch, which admits increases.
func (e Epochs) GetIntake() time.Duration { return e.Period * 5 / 16 }

// GetMaxPostponement returns by how much an intake may begin late. The counter can then still run out within its epoch.
func (e Epochs) GetMaxPostponement() time.Duration { return e.Period * 3 / 16 }

// GetRound returns the time that the schedule allows for one wide-area round of calls.
func (e Epochs) GetRound() time.Duration { return e.Period / 7 }

// GetTimeout returns how long a required decrease waits for a scarce counter.
func (e Epochs) GetTimeout() time.Duration { return e.Period * 5 / 4 }

// Demand describes a set of required decreases of one counter.
type Demand struct {
	Count, Amount float64
	// MaxThreshold is the lowest value of the counter at which each of them would succeed.
	MaxThreshold int64
}

// PutDemand encodes demand.
func PutDemand(w *wire.Writer, demand Demand) {
	w.PutUint32(math.Float32bits(float32(demand.Count)))
	w.PutUint32(math.Float32bits(float32(demand.Amount)))
	w.PutInt(demand.MaxThreshold)
}

// GetDemand decodes the result of PutDemand.
func GetDemand(r *wire.Reader) Demand {
	return Demand{Count: float64(math.Float32frombits(r.GetUint32())), Amount: float64(math.Float32frombits(r.GetUint32())),
		MaxThreshold: r.GetInt()}
}

// ProbeResult is the result of a probe that has not failed. Lowest is the free amount of the counter. The probe's lock
// keeps the counter at or below Highest.
type ProbeResult struct{ Lowest, Highest int64 }

// EncodeValue returns the result as the value of an operation.
func (p ProbeResult) EncodeValue() Value {
	var w wire.Writer
	w.PutInt(p.Lowest)
	w.PutInt(p.Highest)
	return Value{Kind: ValueBytes, Bytes: w.Data}
}

// DecodeProbeResult is the inverse of EncodeValue. A probe that was forwarded as an ordinary decrease has no value, and
// so no bound and any free amount.
func DecodeProbeResult(value Value) ProbeResult {
	if value.Kind != ValueBytes {
		return ProbeResult{Lowest: math.MaxInt64, Highest: math.MaxInt64}
	}
	r := wire.Reader{Data: value.Bytes}
	return ProbeResult{Lowest: r.GetInt(), Highest: r.GetInt()}
}

// IsRequiredDecrease reports whether the operation is a required Add with a negative delta.
func (o *Operation) IsRequiredDecrease() bool {
	return o.IsRequired && o.Kind == OperationAdd && o.Delta < 0
}
