package history

import (
	"maps"
	"slices"
	"sort"
)

// checkViews verifies the view of the last activity in chain and the views of its descendants. A view
// may include the first maxPrefixLength commits. isCovered reports that the activity's view is part of
// a view that is verified separately.
func (c *checker) checkViews(transaction *Transaction, chain []*Step, maxPrefixLength int, isCovered bool) error {
	var horizon Sequence
	for _, child := range chain[len(chain)-1].Children {
		if child.hasData() {
			horizon = max(horizon, child.Received)
		}
		if child.Operation == nil {
			if err := c.checkViews(transaction, append(chain, child), maxPrefixLength, child.hasData()); err != nil {
				return err
			}
		}
	}
	if isCovered || horizon == 0 {
		return nil
	}
	c.report.ViewCount++
	err := c.checkView(transaction, chain, horizon, maxPrefixLength)
	if err == nil && len(chain) == 1 && transaction.FreshFrom != 0 {
		err = c.checkFreshness(transaction, horizon)
	}
	return err
}

func (c *checker) checkView(transaction *Transaction, chain []*Step, horizon Sequence, maxPrefixLength int) error {
	longest, shortest := maxPrefixLength, 0
	isExact := transaction.IsSnapshot && transaction.Timestamp != 0
	if isExact {
		longest = sort.Search(len(c.commits), func(index int) bool { return c.commits[index].timestamp > transaction.Timestamp })
		shortest = longest
	}
	longest = max(shortest, c.trimPrefix(longest, horizon))
	programs := enumeratePrograms(horizon, func(c *compiler) program { return c.compileView(chain) })
	var fewest []mismatch
	var bestPrefixLength int
	for candidate := range programs {
		for prefixLength := longest; prefixLength >= shortest; prefixLength-- {
			_, mismatches := candidate.executeSteps(c.newPrefixReader(prefixLength))
			if len(mismatches) == 0 {
				return nil
			}
			if fewest == nil || len(mismatches) < len(fewest) {
				fewest, bestPrefixLength = mismatches, prefixLength
			}
		}
	}
	started := chain[len(chain)-1].Started
	if fewest == nil {
		return newViolation(ViolationView, transaction, "the activity that started at %d accepted a step that did not succeed", started)
	}
	if !transaction.IsSnapshot {
		if horizon > transaction.Root.Finished && slices.ContainsFunc(chain, (*Step).isRevocable) {
			// A cancelled call may outlive its transaction's commit (rule N12), and read later commits that commute with it.
			longest = c.trimPrefix(len(c.commits), horizon)
		}
		for candidate := range programs {
			if c.findReordering(candidate, transaction, longest) {
				c.report.ReorderedViewCount++
				return nil
			}
		}
	}
	return newViolation(ViolationView, transaction, "no serial order explains the view of the activity that started at %d; in the closest prefix, %s",
		started, c.describeMismatch(fewest[0], bestPrefixLength))
}

// isRevocable reports whether the parent may continue before the step's descendants have stopped.
func (s *Step) isRevocable() bool { return s.IsCanceled && s.Status != StatusAccepted }

// trimPrefix returns prefixLength without the trailing commits whose roots returned after horizon.
func (c *checker) trimPrefix(prefixLength int, horizon Sequence) int {
	for prefixLength > 0 && c.commits[prefixLength-1].transaction.Root.Finished > horizon {
		prefixLength--
	}
	return prefixLength
}

// findReordering reports whether view fits a prefix of a serial order that is equivalent to the order
// of the timestamps. A revoked orphan can need this: it misses a commit that overwrote one of its
// reads, and sees an independent commit with a later timestamp at a shard that the revocation has
// not reached.
//
// The search is greedy. It defers each commit that invalidates an earlier observation of view, and
// each commit that does not commute with the deferred ones. It always defers the commit of
// transaction, whose inherited steps view executes itself.
func (c *checker) findReordering(view program, transaction *Transaction, prefixLength int) bool {
	started := transaction.Root.Started
	first := slices.IndexFunc(c.commits[:prefixLength], func(next commit) bool { return next.transaction.Root.Finished > started })
	if first < 0 {
		return false
	}
	current := state{}
	for key := range c.versions {
		current[key] = c.findVersion(key, first).value
	}
	var deferred []commit
	_, mismatches := view.executeSteps(current.getValue)
	for _, next := range c.commits[first:prefixLength] {
		candidate, isValid := current.applyCommits(next)
		_, candidateMismatches := view.executeSteps(candidate.getValue)
		isValid = isValid && next.transaction != transaction && !slices.ContainsFunc(candidateMismatches, func(added mismatch) bool {
			return added.step.Finished < next.transaction.Root.Finished &&
				!slices.ContainsFunc(mismatches, func(old mismatch) bool { return old.step == added.step })
		})
		if isValid {
			actual, isReproduced := candidate.applyCommits(deferred...)
			expected, _ := current.applyCommits(append(deferred, next)...)
			isValid = isReproduced && maps.Equal(actual, expected)
		}
		if !isValid {
			deferred = append(deferred, next)
			continue
		}
		if current, mismatches = candidate, candidateMismatches; len(mismatches) == 0 {
			return true
		}
	}
	return false
}

// state maps keys to values.
type state map[string]Value

func (s state) getValue(key string) Value { return s[key] }

// applyCommits returns the state after commits, and whether all of their results were reproduced.
func (s state) applyCommits(commits ...commit) (result state, isReproduced bool) {
	result, isReproduced = maps.Clone(s), true
	for _, next := range commits {
		writes, mismatches := next.program.executeSteps(result.getValue)
		isReproduced = isReproduced && len(mismatches) == 0
		for _, written := range writes {
			result[written.key] = written.value
		}
	}
	return result, isReproduced
}
