package hazards

import (
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// The retries after a deadlock among siblings must commit whatever a first attempt without that deadlock commits.

func (s *scenario) newCall(shard ident.GroupID, body func(*activity.Activity) error) activity.Call {
	return activity.Call{Shard: shard, Procedure: scriptProcedure, Arguments: s.registerBody(body)}
}

func returnSuccess(*activity.Activity) error { return nil }

// newDeadlockingCalls returns a call for each of delays, which reads z, sleeps for that delay and writes z.
func (s *scenario) newDeadlockingCalls(delays ...time.Duration) (calls []activity.Call) {
	for _, duration := range delays {
		calls = append(calls, s.newCall(shardY, func(a *activity.Activity) error {
			value, err := z.readCounter(a)
			if err != nil {
				return err
			}
			s.cluster.Sleep(duration)
			return putRecords(a, false, value+1, []record{z})
		}))
	}
	return calls
}

// runRounds runs the calls of each round in parallel, and returns the first error.
func runRounds(a *activity.Activity, rounds ...[]activity.Call) error {
	for _, calls := range rounds {
		results := make([]activity.Result, len(calls))
		a.RunCalls(a.GetContext(), calls, results)
		if index := slices.IndexFunc(results, func(r activity.Result) bool { return r.Err != nil }); index >= 0 {
			return results[index].Err
		}
	}
	return nil
}

// requireCommitAfterDeadlock runs body as a call. Its first attempt must deadlock, and one of maxAttemptCount must commit.
func (s *scenario) requireCommitAfterDeadlock(maxAttemptCount int, body func(*activity.Activity) error) {
	s.t.Helper()
	call, request := s.newCall(shardX, body), protocol.Request{Kind: protocol.RequestRun}
	for index := range maxAttemptCount {
		response := s.waitForResponse(s.submitBody(nodeA, request, func(a *activity.Activity) error { return runRounds(a, []activity.Call{call}) }))
		s.requireSetup(index > 0 || response.Err != nil && response.Err.Reason == protocol.ReasonSiblingDeadlock, "the first attempt has the error %v", response.Err)
		if response.Err == nil {
			return
		}
		s.t.Logf("attempt %d: %v", index+1, response.Err)
		request.Age = response.Age
		s.runFor(deliveryDelay)
	}
	s.t.Fatalf("none of %d attempts has committed", maxAttemptCount)
}

func TestSerialRetryDelaysAlternatives(t *testing.T) {
	for name, isLocal := range map[string]bool{"remote": false, "local": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			var alternatives []protocol.Alternative
			for _, body := range []func(*activity.Activity) error{s.newActor().runBody, s.newActor().runBody, returnSuccess} {
				call := s.newCall(shardY, body)
				if nested := call; isLocal {
					call = s.newCall(0, func(a *activity.Activity) error { return runRounds(a, []activity.Call{nested}) })
				}
				alternatives = append(alternatives, protocol.Alternative{Shard: call.Shard, Procedure: call.Procedure, Arguments: call.Arguments})
			}
			siblings, selector := s.newDeadlockingCalls(0, 0), s.newSelectorCall(alternatives)
			s.requireCommitAfterDeadlock(2, func(a *activity.Activity) error { return runRounds(a, siblings, []activity.Call{selector}) })
		})
	}
}

func TestAlternativesDeadlockRepeats(t *testing.T) {
	s := newScenario(t)
	var alternatives []protocol.Alternative
	for _, call := range s.newDeadlockingCalls(0, 0) {
		alternatives = append(alternatives, protocol.Alternative{Shard: call.Shard, Procedure: call.Procedure, Arguments: call.Arguments})
	}
	selector := s.newSelectorCall(alternatives)
	s.requireCommitAfterDeadlock(2, func(a *activity.Activity) error { return runRounds(a, []activity.Call{selector}) })
	s.requireCommittedValue(1, z)
}

// One at a time, the calls of each fan-out take longer than the deadline.
func TestSerialFanOutExpires(t *testing.T) {
	callCount := 2 * int(deadline/roundTrip)
	t.Run("operations", func(t *testing.T) {
		s := newScenario(t)
		var arguments wire.Writer
		protocol.PutOperation(&arguments, new(y.newGet()))
		siblings, reads := s.newDeadlockingCalls(0, 0), slices.Repeat([]activity.Call{{Shard: y.shard, IsOperation: true, Arguments: arguments.Data}}, callCount)
		s.requireCommitAfterDeadlock(2, func(a *activity.Activity) error { return runRounds(a, siblings, reads) })
	})
	t.Run("built-in", func(t *testing.T) {
		s := newScenario(t)
		siblings, calls := s.newDeadlockingCalls(0, 0), slices.Repeat([]activity.Call{s.newCall(shardY, returnSuccess)}, callCount)
		builtin := s.newCall(0, func(a *activity.Activity) error {
			activity.Builtin{Activity: a}.StartCalls(calls)
			return nil
		})
		s.requireCommitAfterDeadlock(2, func(a *activity.Activity) error { return runRounds(a, siblings, []activity.Call{builtin}) })
	})
	t.Run("procedures", func(t *testing.T) {
		s := newScenario(t)
		siblings, calls := s.newDeadlockingCalls(0, 0), slices.Repeat([]activity.Call{s.newCall(shardY, returnSuccess)}, callCount)
		s.requireCommitAfterDeadlock(4, func(a *activity.Activity) error { return runRounds(a, siblings, calls) })
		s.requireCommittedValue(2, z)
	})
}

// The first sibling writes after 60% of the deadline. In the first retry, the second one has read z by then.
func TestSlowSiblingsOfCallDeadlockAgain(t *testing.T) {
	s := newScenario(t)
	siblings := s.newDeadlockingCalls(deadline*6/10, deadline*2/10)
	s.requireCommitAfterDeadlock(3, func(a *activity.Activity) error { return runRounds(a, siblings) })
	s.requireCommittedValue(2, z)
}
