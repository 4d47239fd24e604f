package transport

import (
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/container"
)

// silenceTimeout is how long an inbound connection may take for its first TLS message while another needs its slot.
// A peer sends that message at once.
const silenceTimeout = 100 * time.Millisecond

// handshakeSlots bounds the inbound handshakes. A silent connection yields its slot, so that idle ones cannot exclude a peer.
// A handshake that the node has answered keeps it, because a repeat would cost processor time again.
type handshakeSlots struct {
	semaphore chan struct{}
	mutex     sync.Mutex
	// silent has the connections without a complete ClientHello, and starts with the oldest.
	silent container.List[*inboundHandshake]
}

type inboundHandshake struct {
	slots      *handshakeSlots
	netConn    net.Conn
	acceptedAt time.Time
	link       container.Link[*inboundHandshake]
}

// acquireSlot waits until a slot is free, and closes silent connections for that.
func (s *handshakeSlots) acquireSlot() {
	for len(s.semaphore) == cap(s.semaphore) {
		select {
		case s.semaphore <- struct{}{}:
			return
		case <-time.After(s.closeSilentConnection()):
		}
	}
	s.semaphore <- struct{}{}
}

func (s *handshakeSlots) releaseSlot() { <-s.semaphore }

// closeSilentConnection closes the oldest one if it is due, and returns the delay before the next call.
func (s *handshakeSlots) closeSilentConnection() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.silent.GetLength() > 0 {
		if delay := silenceTimeout - time.Since(s.silent.GetFront().acceptedAt); delay > 0 {
			return delay
		}
		_ = s.silent.PopFront().netConn.Close() // Its handshake fails, and releases the slot.
	}
	return silenceTimeout
}

// trackConnection counts netConn as silent until markAnswered.
func (s *handshakeSlots) trackConnection(netConn net.Conn) *inboundHandshake {
	h := &inboundHandshake{slots: s, netConn: netConn, acceptedAt: time.Now()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.silent.PushBack(&h.link, h)
	return h
}

// newSession is tls.Server for the connection of h.
func (h *inboundHandshake) newSession(netConn net.Conn, config *tls.Config) *tls.Conn {
	return tls.Server(netConn, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		h.markAnswered()
		return config, nil
	}, SessionTicketsDisabled: true})
}

func (h *inboundHandshake) markAnswered() {
	h.slots.mutex.Lock()
	defer h.slots.mutex.Unlock()
	h.link.Remove()
}
