// Package pairtimer has the timers of the periodic messages between two nodes (journal/timers-for-sparse-pairs.md).
//
// A cluster with relays has so many pairs that each carries only a few calls a second. A short timer would then add
// messages to nearly every call, so relayed pairs have longer ones. No timer here affects safety.
package pairtimer

import "time"

// Timers applies to one kind of pair.
type Timers struct {
	// AckInterval separates a shard's acknowledgements to one coordinator.
	AckInterval time.Duration
	// AckTimeout is how long a shard may leave commits unacknowledged before the coordinator prompts it.
	AckTimeout time.Duration
	// RoundTimeout is how long an extension round may stay unacknowledged before the shard's group is probed.
	RoundTimeout time.Duration
	// ReadInquiryDelay is how long a snapshot read waits before it asks for a coordinator's closed timestamp.
	ReadInquiryDelay time.Duration
	// RequeryInterval is how long a coordinator that a snapshot waits for may be silent before it is asked again.
	RequeryInterval time.Duration
	// RouteProbeDelay is how long a leader that owes an answer may be silent before its group is probed.
	RouteProbeDelay time.Duration
	// CreditProbeDelay is the silence beyond a round trip after which a credit window that is not full is probed.
	CreditProbeDelay time.Duration
	// MaxJitter is the silence beyond a round trip that does not count as queueing delay.
	MaxJitter time.Duration
	// MinSampleCount is the number of calls whose fastest gives a queueing delay. With fewer, batching would count too.
	MinSampleCount int
}

var (
	direct = Timers{AckInterval: 100 * time.Millisecond, AckTimeout: 400 * time.Millisecond,
		RoundTimeout: 250 * time.Millisecond, ReadInquiryDelay: 100 * time.Millisecond, RequeryInterval: 50 * time.Millisecond,
		RouteProbeDelay:  250 * time.Millisecond,
		CreditProbeDelay: 50 * time.Millisecond, MaxJitter: 100 * time.Millisecond, MinSampleCount: 1}
	relayed = Timers{AckInterval: time.Second, AckTimeout: 2500 * time.Millisecond,
		RoundTimeout: 400 * time.Millisecond, ReadInquiryDelay: 250 * time.Millisecond, RequeryInterval: 150 * time.Millisecond,
		RouteProbeDelay:  400 * time.Millisecond,
		CreditProbeDelay: 300 * time.Millisecond, MaxJitter: 350 * time.Millisecond, MinSampleCount: 8}
)

// GetTimers returns the timers of a direct or a relayed pair. The caller must not change them.
func GetTimers(isRelayed bool) *Timers {
	if isRelayed {
		return &relayed
	}
	return &direct
}
