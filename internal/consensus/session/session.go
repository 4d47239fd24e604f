// Package session is the handshake with which two nodes agree on the process that runs each of them.
//
// A session names a process by its random nonce, and joins one process of each side. Every message of a group carries
// the session's tag. A process that echoes the current challenge was running after the previous one was accepted.
//
// Invariant: once a node has accepted a new process of a peer, it never again acts on a vote or an acknowledgement of an
// earlier one, whose disk may be lost.
package session

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// Hello is the only message of the handshake.
type Hello struct {
	// Nonce names the sender's process, and is not 0. AcceptedNonce is the receiver's process that it has accepted, or 0.
	Nonce, AcceptedNonce uint64
	// Challenge is the value that the receiver must echo. EchoedChallenge is 0 unless the message answers another.
	Challenge, EchoedChallenge uint64
}

func (h Hello) computeChecksum() uint64 {
	return h.Nonce + h.Challenge + h.AcceptedNonce + h.EchoedChallenge
}

// PutHello encodes hello with a checksum.
func PutHello(w *wire.Writer, hello Hello) {
	w.PutFixed(hello.Nonce)
	w.PutFixed(hello.Challenge)
	w.PutFixed(hello.AcceptedNonce)
	w.PutFixed(hello.EchoedChallenge)
	w.PutFixed(hello.computeChecksum())
}

// ReadHello decodes the output of PutHello, or fails r.
func ReadHello(r *wire.Reader) Hello {
	hello := Hello{Nonce: r.GetFixed(), Challenge: r.GetFixed(), AcceptedNonce: r.GetFixed(), EchoedChallenge: r.GetFixed()}
	if r.GetFixed() != hello.computeChecksum() || hello.Nonce == 0 {
		r.Fail()
	}
	return hello
}

// Session is one node's side of the handshake with one peer.
type Session struct {
	// peerNonce is 0 until the first handshake.
	ownNonce, peerNonce uint64
	challenge           uint64
	needsHello          bool
	nextHelloAt         time.Duration
}

// New returns a session without a peer process. Both arguments are random and not 0.
func New(ownNonce, challenge uint64) Session {
	return Session{ownNonce: ownNonce, challenge: challenge}
}

// IsConnected reports that the session has accepted a process of the peer.
func (s *Session) IsConnected() bool { return s.peerNonce != 0 }

// GetPeerNonce returns the nonce of the accepted process, or 0.
func (s *Session) GetPeerNonce() uint64 { return s.peerNonce }

// GetTag returns the value that both sides compute once they have accepted each other.
func (s *Session) GetTag() uint64 { return s.ownNonce ^ s.peerNonce }

// HasTag reports that a message with tag belongs to the session.
func (s *Session) HasTag(tag uint64) bool { return s.IsConnected() && tag == s.GetTag() }

// RequestHello makes a Hello due, because the peer has sent a message of another session.
func (s *Session) RequestHello() { s.needsHello = true }

// TryStartHello reports whether the caller must send a Hello at now. That happens at most once per interval.
func (s *Session) TryStartHello(now, interval time.Duration) bool {
	isDue := (s.needsHello || !s.IsConnected()) && now >= s.nextHelloAt
	if isDue {
		s.needsHello, s.nextHelloAt = false, now+interval
	}
	return isDue
}

// NewHello returns the message for the peer. echoedChallenge is 0, or the Challenge of the Hello that it answers.
func (s *Session) NewHello(echoedChallenge uint64) Hello {
	return Hello{Nonce: s.ownNonce, AcceptedNonce: s.peerNonce, Challenge: s.challenge, EchoedChallenge: echoedChallenge}
}

// IsReplacedBy reports that hello is from a process that has run later than the accepted one. The caller then discards
// its state of the accepted process, and calls AcceptProcess.
func (s *Session) IsReplacedBy(hello Hello) bool {
	return hello.Nonce != s.peerNonce && hello.EchoedChallenge == s.challenge
}

// AcceptProcess starts the session with the sender of hello. nextChallenge is random and not 0.
func (s *Session) AcceptProcess(hello Hello, nextChallenge uint64) {
	s.peerNonce, s.challenge = hello.Nonce, nextChallenge
}

// NeedsAnswer reports that this process and the sender of hello have not both accepted each other.
func (s *Session) NeedsAnswer(hello Hello) bool {
	return hello.Nonce != s.peerNonce || hello.AcceptedNonce != s.ownNonce
}
