package model

// A caller at its own node has two alternatives. The winner writes at Y and succeeds at any time. The loser runs at X
// with x=0 in its view, under its own lock or the caller's, and makes a nested call to Y, which reads y and writes w.
// After the race the caller reads w and replies to the root, which commits. A writer sets x and then y to 1.
//
// Each message may be delayed, overtaken or lost, each clock advances independently, and Y may fail over once.

type nodeID uint8

const (
	nodeRoot nodeID = iota
	nodeCaller
	nodeX
	nodeY
	nodeCount
)

// The loser's quiesce time is initialQuiesce, or releaseTime after an extension.
const initialQuiesce, releaseTime = 1, 2

// fence is what a node knows, and what a message or a log entry carries.
type fence struct {
	clock uint8
	// revokedUntil is the expiry of the loser's revocation, or 0.
	revokedUntil uint8
}

func (f *fence) mergeFence(other fence) {
	f.clock, f.revokedUntil = max(f.clock, other.clock), max(f.revokedUntil, other.revokedUntil)
	if f.clock >= f.revokedUntil {
		f.revokedUntil = 0
	}
}

type messageKind uint8

const (
	messageNestedCall messageKind = iota
	messageNestedReply
	messageLoserReply
	messageLoserAborted
	messageReadCall
	messageCallerReply
	messageRelease
	messageCommit
	messageWriterCommit
	messageCount
)

type message struct {
	isInFlight bool
	fence      fence
}

type phase uint8

const (
	phaseUnstarted phase = iota
	phaseRunning
	// phaseWaiting is the loser's wait for its nested call, or that call's wait for the lock on w.
	phaseWaiting
	phaseEnded
)

// outcome is the loser as its caller sees it.
type outcome uint8

const (
	outcomeRunning outcome = iota
	outcomeCanceled
	outcomeAborted
	outcomeAccepted
)

type lockState uint8

const (
	lockUnused lockState = iota
	lockOfCaller
	lockOfLoser
	lockReleased
	lockOverwritten
)

type state struct {
	nodes    [nodeCount]fence
	messages [messageCount]message
	// logY is the fence of Y's last log entry.
	logY          fence
	loser, nested phase
	outcome       outcome
	lockX         lockState

	isExtended, isWinnerAccepted, hasCallerReplied, isCommitted bool
	// hasTentativeWrite is the nested call's lock on w. isLoserEndedAtY reports that Y has a fact about the loser.
	isYOverwritten, hasTentativeWrite, isLoserEndedAtY, hasFailedOver bool
	violation                                                         violation
}

func (s *state) getQuiesce() uint8 {
	if s.isExtended {
		return releaseTime
	}
	return initialQuiesce
}

type violation uint8

const (
	violationNone violation = iota
	violationInconsistentView
	violationLoserCommitted
	violationAbortedRead
	violationTwoWinners
)

// clause is a part of the rule. A protocol omits at most one.
type clause string

const (
	clauseRevokeFirst   clause = "the caller revokes an unacknowledged call before it continues"
	clauseMessage       clause = "every message carries the revocation"
	clauseLog           clause = "every log entry carries the revocation"
	clauseDescendants   clause = "the revocation covers the descendants of the call"
	clauseExpiry        clause = "the revocation lasts until the highest quiesce time"
	clauseCommit        clause = "the commit lists the call as aborted"
	clauseWait          clause = "no wait of an ended activity is granted"
	clauseCanceledReply clause = "the reply of a cancelled call is no success"
)
