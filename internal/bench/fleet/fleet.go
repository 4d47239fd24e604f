// Package fleet connects the processes of one benchmark: a primary, which runs the scenario and the
// verification, and generators, which divide the scheduled traffic among them.
//
// Invariant: every operation on one booking belongs to one Partition, so the generators' ledgers are
// disjoint. Both ends of a connection prove by TLS that they have the same secret, which is never sent.
package fleet

import (
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"iter"
	"net"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/ledger"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/testbed"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
)

// Partition identifies the generator with the given Index, from 0, among Count generators.
type Partition struct{ Index, Count int }

// SelectEvents yields the events of this partition.
func (p Partition) SelectEvents(events iter.Seq[workload.Event]) iter.Seq[workload.Event] {
	return func(yield func(workload.Event) bool) {
		for event := range events {
			if event.Index%p.Count == p.Index && !yield(event) {
				return
			}
		}
	}
}

// SelectNodes returns this partition's elements of nodes, and at least one. nodes must not be empty.
func (p Partition) SelectNodes(nodes []int) (selected []int) {
	for position := p.Index % len(nodes); position < len(nodes); position += p.Count {
		selected = append(selected, nodes[position])
	}
	return selected
}

// Assignment is the traffic of one generator.
type Assignment struct {
	Partition                    Partition
	Cluster                      testbed.Description
	Scenario, Protocol           string
	Spec                         workload.Spec
	WarmUp, Duration, Timeout    time.Duration
	MaxLag                       time.Duration
	MaxInFlight                  int
	AffectedSites, DivertedSites []int
}

// Result is what one generator has observed. It has no unknown outcome.
type Result struct {
	Measurements  measure.Snapshot
	Answers       ledger.Snapshot
	ResolvedCount int
	// Cores is the generator's CPU use in the measured period.
	Cores float64
}

// signal is a message without data. A generator sends signalReady after its Assignment. The primary
// then sends signalStart, and signalDivert at most once.
type signal uint8

const (
	signalReady signal = iota + 1
	signalStart
	signalDivert
)

type connection struct {
	socket  net.Conn
	encoder *gob.Encoder
	decoder *gob.Decoder
}

func newConnection(socket net.Conn) *connection {
	return &connection{socket: socket, encoder: gob.NewEncoder(socket), decoder: gob.NewDecoder(socket)}
}

func (c *connection) sendMessage(message any) error {
	if err := c.encoder.Encode(message); err != nil {
		return fmt.Errorf("send to the benchmark process at %s: %w", c.socket.RemoteAddr(), err)
	}
	return nil
}

// receiveMessage closes the connection if ctx ends first.
func (c *connection) receiveMessage(ctx context.Context, message any) error {
	defer context.AfterFunc(ctx, c.closeSocket)()
	if err := c.decoder.Decode(message); err != nil {
		return fmt.Errorf("receive from the benchmark process at %s: %w", c.socket.RemoteAddr(), cmp.Or(context.Cause(ctx), err))
	}
	return nil
}

// closeSocket ignores the error, because the peer reports a message that it lacks.
func (c *connection) closeSocket() { _ = c.socket.Close() }
