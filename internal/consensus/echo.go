package consensus

import "time"

// echo bounds the age of a peer's messages. Every release repeats the challenge of a hello in its answer, and the
// engine's links drop a frame that a later one has overtaken. So what follows the answer was sent after the request.
type echo struct {
	// nonce is 0 unless the request of requestedAt is unanswered. All times are monotonic, except nextRequestAt.
	nonce                      uint64
	requestedAt, nextRequestAt time.Duration
	// minSentAt precedes the sending of every further message of the peer, if hasAnswer.
	minSentAt time.Duration
	hasAnswer bool
}

// requestEcho repeats an unanswered request unchanged, so that a slow answer still counts.
func (h *Host) requestEcho(p *peer) {
	state := &p.echo
	if state.nonce == 0 {
		state.requestedAt = h.getMonotonicTime()
		state.nonce = h.incarnation ^ uint64(state.requestedAt)<<1
	} else if h.now < state.nextRequestAt {
		return
	}
	state.nextRequestAt = h.now + h.config.HeartbeatInterval
	h.sendChallenge(p, state.nonce, 0, 0)
}

func (e *echo) handleAnswer(echoedChallenge uint64) {
	if e.nonce != 0 && echoedChallenge == e.nonce {
		e.nonce, e.minSentAt, e.hasAnswer = 0, e.requestedAt, true
	}
}
