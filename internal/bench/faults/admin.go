package faults

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/bench/testbed"
)

const (
	retryInterval = 50 * time.Millisecond
	maxClockStep  = 8 * time.Second
	maxDriftPPM   = 500_000
)

// nodeRequest is a call of the operator service of the node with the given index.
type nodeRequest func(ctx context.Context, index int) error

// injectAndUndo sends inject to each node, waits, and sends undo, also if ctx has ended. A node that the other
// sequence has stopped does not prolong the fault of the others, because it may stay stopped until they replace it.
func (s *sequence) injectAndUndo(ctx context.Context, indexes []int, inject, undo nodeRequest) error {
	duration := s.drawFaultDuration()
	var nodes errgroup.Group
	for _, index := range indexes {
		nodes.Go(func() error {
			if err := sendToNode(ctx, index, inject); err != nil {
				return err
			}
			waitForDuration(ctx, duration)
			return sendToNode(ctx, index, undo)
		})
	}
	return nodes.Wait()
}

// sendToNode repeats a request until the node has accepted it, because the other sequence may have stopped the node.
func sendToNode(ctx context.Context, index int, send nodeRequest) error {
	requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), recoveryTimeout)
	defer cancel()
	err := send(requestContext, index)
	for err != nil && requestContext.Err() == nil && driver.SleepUntil(ctx, time.Now().Add(retryInterval)) {
		err = send(requestContext, index)
	}
	return err
}

func (s *sequence) injectLinkFault(ctx context.Context, indexes []int, request *adminv1.InjectLinkFaultRequest) error {
	return s.injectAndUndo(ctx, indexes,
		func(ctx context.Context, index int) error { return s.Testbed.InjectLinkFault(ctx, index, request) },
		func(ctx context.Context, index int) error { return s.Testbed.HealNodes(ctx, []int{index}) })
}

// drawSides returns up to half of the nodes, and the names of the others.
func (s *sequence) drawSides() (indexes []int, otherNames []string) {
	indexes = s.drawNodes(len(s.Testbed.Nodes) / 2)
	for index, node := range s.Testbed.Nodes {
		if !slices.Contains(indexes, index) {
			otherNames = append(otherNames, node.Name)
		}
	}
	return indexes, otherNames
}

func (s *sequence) partitionNodes(ctx context.Context) error {
	indexes, others := s.drawSides()
	return s.injectLinkFault(ctx, indexes, &adminv1.InjectLinkFaultRequest{Peers: others, DropOutbound: true, DropInbound: true})
}

func (s *sequence) partitionOneWay(ctx context.Context) error {
	indexes, others := s.drawSides()
	isOutbound := s.random.IntN(2) == 0
	s.addDescription("outbound=%t", isOutbound)
	return s.injectLinkFault(ctx, indexes, &adminv1.InjectLinkFaultRequest{Peers: others, DropOutbound: isOutbound, DropInbound: !isOutbound})
}

// cutLink separates some nodes from one other, while the rest reach both sides.
func (s *sequence) cutLink(ctx context.Context) error {
	indexes, others := s.drawSides()
	peer := others[s.random.IntN(len(others))]
	s.addDescription("peer=%s", peer)
	return s.injectLinkFault(ctx, indexes, &adminv1.InjectLinkFaultRequest{Peers: []string{peer}, DropOutbound: true, DropInbound: true})
}

func (s *sequence) delayFrames(ctx context.Context) error {
	indexes, delay := s.drawNodes(1), s.drawDuration(50*time.Millisecond, time.Second)
	s.addDescription("delay=%v", delay)
	return s.injectLinkFault(ctx, indexes, &adminv1.InjectLinkFaultRequest{Delay: durationpb.New(delay)})
}

func (s *sequence) stallDisk(ctx context.Context) error {
	return s.injectAndUndo(ctx, s.drawNodes(2),
		func(ctx context.Context, index int) error { return s.Testbed.StallDisk(ctx, index, recoveryTimeout) },
		func(ctx context.Context, index int) error { return s.Testbed.StallDisk(ctx, index, 0) })
}

func (s *sequence) injectClockFault(ctx context.Context, fault testbed.ClockFault) error {
	indexes := s.drawNodes(2)
	s.addDescription("%+v", fault)
	initialCounts := s.Testbed.GetRestartCounts()
	// The error may outlast the fault: nothing undoes the drift so far, and a node that has restarted gets only the inverse step.
	defer func() {
		drift, counts := time.Since(s.current.Start)/1e6*time.Duration(fault.DriftPPM), s.Testbed.GetRestartCounts()
		s.current.WallClockErrors, s.current.ResidualClockErrors = map[string]time.Duration{}, map[string]time.Duration{}
		for _, index := range indexes {
			name := s.Testbed.Nodes[index].Name
			s.current.WallClockErrors[name], s.current.ResidualClockErrors[name] = fault.WallStep.Abs()+drift.Abs(), drift.Abs()
			if counts[index] != initialCounts[index] {
				s.current.ResidualClockErrors[name] += fault.WallStep.Abs()
			}
		}
	}()
	return s.injectAndUndo(ctx, indexes,
		func(ctx context.Context, index int) error {
			initialCounts[index] = s.Testbed.GetRestartCounts()[index]
			return s.Testbed.InjectClockFault(ctx, index, fault)
		},
		func(ctx context.Context, index int) error {
			return s.Testbed.InjectClockFault(ctx, index, testbed.ClockFault{WallStep: -fault.WallStep, MonotonicStep: -fault.MonotonicStep})
		})
}

func (s *sequence) stepWallClock(ctx context.Context) error {
	step := s.drawDuration(-maxClockStep, maxClockStep)
	// The other variants do not read the wall clock, so they keep the bound at any wall-clock error.
	s.current.IsClockFault = s.Testbed.Elimination == "eager" && step.Abs() > s.Testbed.SkewBound
	return s.injectClockFault(ctx, testbed.ClockFault{WallStep: step})
}

func (s *sequence) disturbMonotonicClock(ctx context.Context) error {
	s.current.IsClockFault = true
	return s.injectClockFault(ctx, testbed.ClockFault{
		MonotonicStep: s.drawDuration(-maxClockStep, maxClockStep), DriftPPM: s.random.Int64N(2*maxDriftPPM) - maxDriftPPM,
	})
}
