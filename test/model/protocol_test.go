package model

import "fmt"

// transition leaves a state in which it is not enabled unchanged.
type transition = step[state]

type step[S any] struct {
	name  string
	apply func(*S)
}

type protocol struct{ omitted clause }

func (p protocol) sendMessage(s *state, from nodeID, kind messageKind) {
	s.messages[kind] = message{isInFlight: true, fence: s.nodes[from]}
	if p.omitted == clauseMessage {
		s.messages[kind].fence.revokedUntil = 0
	}
}

func newDelivery(name string, kind messageKind, to nodeID, handle func(*state)) transition {
	return transition{name, func(s *state) {
		if s.messages[kind].isInFlight {
			s.nodes[to].mergeFence(s.messages[kind].fence)
			s.messages[kind] = message{}
			handle(s)
		}
	}}
}

func (p protocol) listTransitions() []transition {
	transitions := append(p.listCallerTransitions(), p.listTransitionsAtX()...)
	transitions = append(transitions, p.listTransitionsAtY()...)
	for node, name := range [nodeCount]string{"the root", "the caller", "X", "Y"} {
		transitions = append(transitions, transition{fmt.Sprintf("the clock of %s advances", name), func(s *state) {
			s.nodes[node].mergeFence(fence{clock: min(s.nodes[node].clock+1, releaseTime)})
		}})
	}
	return transitions
}

func (p protocol) abortLoser(s *state) {
	s.outcome = outcomeAborted
	p.sendMessage(s, nodeCaller, messageLoserAborted)
	p.sendMessage(s, nodeCaller, messageReadCall)
}

// listCallerTransitions includes the root's.
func (p protocol) listCallerTransitions() []transition {
	return []transition{
		// The subtree gets the new quiesce time at once and without a fence, which is the worst case.
		{"the caller extends the loser", func(s *state) {
			s.isExtended = s.isExtended || s.outcome == outcomeRunning && s.nodes[nodeCaller].clock < initialQuiesce
		}},
		{"the winner succeeds", func(s *state) {
			if s.outcome == outcomeRunning {
				s.isWinnerAccepted, s.outcome = true, outcomeCanceled
			}
		}},
		{"the caller revokes the loser", func(s *state) {
			if s.outcome != outcomeCanceled {
				return
			}
			switch p.omitted {
			case clauseRevokeFirst:
			case clauseExpiry:
				s.nodes[nodeCaller].mergeFence(fence{revokedUntil: initialQuiesce})
			default:
				s.nodes[nodeCaller].mergeFence(fence{revokedUntil: s.getQuiesce()})
			}
			p.abortLoser(s)
		}},
		newDelivery("the caller receives the loser's reply", messageLoserReply, nodeCaller, func(s *state) {
			switch {
			case s.outcome == outcomeRunning, s.outcome == outcomeCanceled && p.omitted == clauseCanceledReply:
				s.outcome = outcomeAccepted
				if s.isWinnerAccepted {
					s.violation = violationTwoWinners
				}
			case s.outcome == outcomeCanceled:
				p.abortLoser(s)
			}
		}),
		{"the caller replies", func(s *state) {
			if s.outcome >= outcomeAborted && !s.hasCallerReplied {
				s.hasCallerReplied = true
				p.sendMessage(s, nodeCaller, messageCallerReply)
			}
		}},
		newDelivery("the root commits", messageCallerReply, nodeRoot, func(s *state) {
			s.isCommitted = true
			p.sendMessage(s, nodeRoot, messageRelease)
			p.sendMessage(s, nodeRoot, messageCommit)
		}),
	}
}

func (p protocol) listTransitionsAtX() []transition {
	passesFence := func(s *state) bool { return s.nodes[nodeX].clock < s.getQuiesce() && s.nodes[nodeX].revokedUntil == 0 }
	newStart := func(name string, lock lockState) transition {
		return transition{name, func(s *state) {
			if s.loser == phaseUnstarted && s.lockX == lockUnused && passesFence(s) {
				s.loser, s.lockX = phaseWaiting, lock
				p.sendMessage(s, nodeX, messageNestedCall)
			}
		}}
	}
	releaseAll := func(s *state) { s.lockX = max(s.lockX, lockReleased) }
	releaseLoser := func(s *state) {
		if s.lockX == lockOfLoser {
			releaseAll(s)
		}
	}
	return []transition{
		newStart("the loser reads x=0 and calls Y", lockOfLoser),
		newStart("the loser gets x=0 from the caller and calls Y", lockOfCaller),
		newDelivery("the loser replies", messageNestedReply, nodeX, func(s *state) {
			s.loser = phaseEnded
			p.sendMessage(s, nodeX, messageLoserReply)
		}),
		newDelivery("X learns that the loser has aborted", messageLoserAborted, nodeX, releaseLoser),
		newDelivery("X releases the transaction", messageRelease, nodeX, releaseAll),
		{"X applies the revocation", func(s *state) {
			if s.nodes[nodeX].revokedUntil != 0 {
				releaseLoser(s)
			}
		}},
		{"the lock on x expires", func(s *state) {
			if s.nodes[nodeX].clock >= releaseTime {
				releaseAll(s)
			}
		}},
		{"the writer commits x=1", func(s *state) {
			if s.lockX == lockReleased {
				s.lockX = lockOverwritten
				p.sendMessage(s, nodeX, messageWriterCommit)
			}
		}},
	}
}

func (p protocol) listTransitionsAtY() []transition {
	mayAccess := func(s *state) bool {
		isRevoked := s.nodes[nodeY].revokedUntil != 0 && p.omitted != clauseDescendants
		return s.nested == phaseRunning && s.nodes[nodeY].clock < s.getQuiesce() && !isRevoked
	}
	evictNested := func(s *state) {
		if s.nested != phaseUnstarted {
			s.nested = phaseEnded
		}
	}
	return []transition{
		newDelivery("the nested call starts", messageNestedCall, nodeY, func(s *state) { s.nested = phaseRunning }),
		{"the nested call reads y=1", func(s *state) {
			if mayAccess(s) && s.isYOverwritten {
				s.violation = violationInconsistentView
			}
		}},
		{"the nested call requests the lock on w", func(s *state) {
			if mayAccess(s) {
				s.nested = phaseWaiting
			}
		}},
		{"Y grants the write of w", func(s *state) {
			if s.nested == phaseWaiting && (!s.isLoserEndedAtY || p.omitted == clauseWait) {
				s.nested, s.hasTentativeWrite = phaseRunning, true
			}
		}},
		// This is a result or the acknowledgement of a Quiesce.
		{"the nested call replies", func(s *state) {
			if s.nested == phaseRunning || s.nested == phaseWaiting {
				s.nested = phaseEnded
				p.sendMessage(s, nodeY, messageNestedReply)
			}
		}},
		newDelivery("Y learns that the loser has aborted", messageReadCall, nodeY, func(s *state) {
			s.isLoserEndedAtY, s.hasTentativeWrite = true, false
		}),
		{"the caller reads the loser's w", func(s *state) {
			if s.isLoserEndedAtY && s.hasTentativeWrite {
				s.violation = violationAbortedRead
			}
		}},
		newDelivery("Y installs the commit", messageCommit, nodeY, func(s *state) {
			if s.hasTentativeWrite && s.outcome == outcomeAborted && p.omitted == clauseCommit {
				s.violation = violationLoserCommitted
			}
			s.hasTentativeWrite, s.isLoserEndedAtY = false, false
			evictNested(s)
		}),
		newDelivery("the writer commits y=1", messageWriterCommit, nodeY, func(s *state) {
			s.isYOverwritten, s.logY = true, s.nodes[nodeY]
			if p.omitted == clauseLog {
				s.logY.revokedUntil = 0
			}
		}),
		// A call in flight may reach the successor, because its caller sends a refused call again.
		{"Y fails over", func(s *state) {
			if !s.hasFailedOver {
				s.hasFailedOver, s.nodes[nodeY], s.isLoserEndedAtY = true, s.logY, false
				evictNested(s)
			}
		}},
	}
}
