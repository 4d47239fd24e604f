package simulation

import (
	"context"
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/simulation/history"
	"github.com/galloway-freight/fencetx/txerror"
)

// sequenceProbability is the share of a procedure's random accesses that start a sequence.
const sequenceProbability = 0.25

// drawSequence returns accesses to distinct records of one shard.
func (s *scope) drawSequence() []access {
	accesses := []access{s.drawAccess(s.transaction, 0)}
	shard := accesses[0].record.shard
	for range s.drawInt(1, 3) {
		next := s.drawAccess(s.transaction, shard)
		if next.record.shard == shard && !slices.ContainsFunc(accesses, func(other access) bool { return other.record == next.record }) {
			accesses = append(accesses, next)
		}
	}
	return accesses
}

// executeSequence runs accesses in one call. The history has them as concurrent operations of s. A sequence of reads
// has a random tree as its fallback, which the shard runs if the last record is a register that exists.
func (s *scope) executeSequence(accesses []access) error {
	call, hasFallback := activity.Call{Shard: accesses[0].record.shard, IsSequence: true}, s.depth < s.config.MaxDepth
	var arguments wire.Writer
	var steps []*history.Step
	for _, next := range accesses {
		protocol.PutOperation(&arguments, &next.operation)
		steps = append(steps, s.startOperation(next))
		hasFallback = hasFallback && next.operation.Kind == protocol.OperationGet
	}
	var fallback *scope
	var readAt history.Sequence
	if hasFallback {
		fallback = s.newCall(&call, func(child *scope) error {
			readAt = s.newSequence()
			return runRandomTree(child)
		})
		arguments.PutByte(protocol.FallbackMarker)
	}
	call.Arguments = slices.Concat(arguments.Data, call.Arguments)
	wasFenced, lifetime := s.isFenced(), s.startBoundedSpan(s.transaction)
	result, callErr := s.activity.RunCall(context.Background(), call)
	lifetime.end = s.cluster.GetTime()

	r := wire.Reader{Data: result}
	readResult := func() ([]byte, *txerror.Error) {
		if callErr != nil {
			return nil, txerror.Convert(callErr)
		}
		return protocol.ReadStepResult(&r)
	}
	for index, step := range steps {
		output, err := readResult()
		s.recordOperationResult(step, accesses[index].record, protocol.DecodeOperationResult(output), err, !wasFenced && s.isFenced())
	}
	switch output, err := readResult(); {
	case fallback == nil:
	case output == nil && err == nil:
		fallback.step.Received, fallback.step.Status, fallback.span.end = s.newSequence(), history.StatusFailed, lifetime.end
	case err == nil:
		s.moveReads(steps, readAt, fallback)
		fallthrough
	default:
		s.recordChildResult(fallback, output, err, s.isFenced())
	}
	return callErr
}

// moveReads makes reads, which are steps of s, the first steps of the fallback that followed them.
func (s *scope) moveReads(reads []*history.Step, readAt history.Sequence, fallback *scope) {
	for _, read := range reads {
		read.Finished, read.Received = readAt, readAt
	}
	s.step.Children = slices.DeleteFunc(s.step.Children, func(step *history.Step) bool { return slices.Contains(reads, step) })
	fallback.step.Children = append(reads, fallback.step.Children...)
}
