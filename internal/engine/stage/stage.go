// Package stage divides the latency of committed one-shot transactions into stages.
//
// Invariant: the stages of a transaction add up to the time from its arrival at admission control to its commit. The
// caller passes local times that it has already read, so the package reads no clock.
package stage

import (
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// Stage is a part of a transaction's latency. The last call is the call of the root whose reply came last.
type Stage uint8

// The stages.
const (
	// Admission is the wait in admission control.
	Admission Stage = iota
	// BeforeCall lasts until the last call is sent. It has the root's own code and any earlier round.
	BeforeCall
	// Wire is the topology's round trip to the node of the last call.
	Wire
	// Callee is the last call's procedure, with its lock waits and nested calls.
	Callee
	// CallOverhead is the rest of the last call: queues and frames on both nodes, and the shard's log.
	CallOverhead
	// AfterCall lasts from the last reply until the root decides.
	AfterCall
	// Decision is the coordinator's log.
	Decision
	stageCount
)

// String returns the stage's name in reports.
func (s Stage) String() string { return Names[s] }

// Names has the name of each Stage.
var Names = [stageCount]string{"admission", "before_call", "wire", "callee", "call_overhead", "after_call", "decision"}

const (
	// LateLatency is the latency above which a transaction counts in Procedure.Late.
	LateLatency = 200 * time.Millisecond
	// maxProcedureCount bounds a Table, because clients choose the names.
	maxProcedureCount = 256
)

// Trace has the times of one transaction.
type Trace struct {
	// AdmissionDelay precedes StartedAt, and CreditDelay is the wait of the first calls.
	AdmissionDelay, CreditDelay             time.Duration
	StartedAt, SentAt, RepliedAt, DecidedAt time.Duration
	// CalleeTime and Node describe the last call. Node is 0 without one.
	CalleeTime time.Duration
	Node       ident.NodeID
}

// Totals are sums over transactions.
type Totals struct {
	Count   uint64
	Seconds [stageCount]float64
	// LastNodeCounts is indexed by the node that a transaction waited for last. That is the node of its last call,
	// unless the root's own node delayed it for longer.
	LastNodeCounts []uint64
}

func (t *Totals) addTransaction(durations *Durations, node ident.NodeID) {
	t.Count++
	for stage, duration := range durations {
		t.Seconds[stage] += float64(duration) / float64(time.Second)
	}
	for len(t.LastNodeCounts) <= int(node) {
		t.LastNodeCounts = append(t.LastNodeCounts, 0)
	}
	t.LastNodeCounts[node]++
}

// Procedure has the transactions of one top-level procedure.
type Procedure struct {
	// All, Late, Histograms and Duration describe the committed attempts.
	All, Late    Totals
	Histograms   [stageCount]Histogram
	Duration     protocol.Histogram
	AbortsByCode [len(protocol.Counters{}.AbortsByCode)]uint64
}

// Table has the transactions of one executor. The zero value is empty.
type Table struct{ procedures map[string]*Procedure }

// getOrCreateProcedure returns nil if the table is full.
func (t *Table) getOrCreateProcedure(name string) *Procedure {
	procedure := t.procedures[name]
	if procedure == nil && len(t.procedures) < maxProcedureCount {
		if t.procedures == nil {
			t.procedures = map[string]*Procedure{}
		}
		procedure = &Procedure{}
		t.procedures[strings.Clone(name)] = procedure
	}
	return procedure
}

// RecordAbort adds an attempt that failed with code.
func (t *Table) RecordAbort(name string, code txerror.Code) {
	procedure := t.getOrCreateProcedure(name)
	if procedure != nil {
		procedure.AbortsByCode[min(int(code), len(procedure.AbortsByCode)-1)]++
	}
}

// Durations has the time of one transaction in each Stage.
type Durations [stageCount]time.Duration

// RecordCommit adds a transaction whose root ran on the node self, and which committed at now.
func (t *Table) RecordCommit(name string, trace *Trace, now time.Duration, self ident.NodeID, roundTrip time.Duration) Durations {
	sentAt, repliedAt, node := max(trace.SentAt, trace.StartedAt), max(trace.RepliedAt, trace.StartedAt), trace.Node
	wire := min(roundTrip, repliedAt-sentAt)
	callee := min(max(trace.CalleeTime, 0), repliedAt-sentAt-wire)
	credit := min(trace.CreditDelay, sentAt-trace.StartedAt)
	durations := Durations{
		Admission: trace.AdmissionDelay + credit, BeforeCall: sentAt - trace.StartedAt - credit,
		Wire: wire, Callee: callee, CallOverhead: repliedAt - sentAt - wire - callee,
		AfterCall: trace.DecidedAt - repliedAt, Decision: now - trace.DecidedAt,
	}
	// Admission and BeforeCall count for neither node, because any slow callee lengthens them.
	if node == 0 || durations[AfterCall]+durations[Decision] > durations[Wire]+durations[Callee]+durations[CallOverhead] {
		node = self
	}
	procedure, latency := t.getOrCreateProcedure(name), trace.AdmissionDelay+now-trace.StartedAt
	if procedure == nil {
		return durations
	}
	procedure.All.addTransaction(&durations, node)
	for stage, duration := range durations {
		procedure.Histograms[stage].Observe(duration)
	}
	procedure.Duration.Observe(latency)
	if latency > LateLatency {
		procedure.Late.addTransaction(&durations, node)
	}
	return durations
}

// VisitProcedures calls visit for each procedure. visit must not keep its argument.
func (t *Table) VisitProcedures(visit func(name string, procedure *Procedure)) {
	for name, procedure := range t.procedures {
		visit(name, procedure)
	}
}
