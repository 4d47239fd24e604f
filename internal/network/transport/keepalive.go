package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"time"
)

const (
	// keepaliveLength is a length prefix without a frame. It only shows that the peer's loop reads the connection.
	keepaliveLength = math.MaxUint32
	checkInterval   = time.Second
	// maxSilentChecks exceeds the longest round trip at which a connection is still useful. Counting checks
	// instead of time keeps a pause of this process from counting against its peers.
	maxSilentChecks = 10
)

var keepaliveFrame = binary.BigEndian.AppendUint32(nil, keepaliveLength)

// RequestIssuerCheck closes, within checkInterval, each connection whose peer's CA is no longer trusted.
// It is safe on any goroutine.
func (t *Transport) RequestIssuerCheck() { t.isIssuerCheckDue.Store(true) }

// checkConnections runs once in each checkInterval.
func (t *Transport) checkConnections() {
	isIssuerCheckDue := t.isIssuerCheckDue.Swap(false)
	for _, l := range t.links {
		switch c := l.connection; {
		case c == nil:
		case isIssuerCheckDue && !t.credentials.HasTrustedIssuer(c.session.ConnectionState().PeerCertificates[0]):
			t.failLink(l, errors.New("the CA of the peer's certificate is no longer trusted"))
		default:
			t.checkLiveness(l)
		}
	}
}

// checkLiveness answers unanswered input, and closes a connection whose output stays unanswered. TCP cannot detect
// that case if a proxy acknowledges the data and discards it. Keepalives bypass emulated delay and injected faults.
func (t *Transport) checkLiveness(l *link) {
	c := l.connection
	if c.isAwaitingInput {
		c.silentCheckCount++
	}
	switch {
	case c.silentCheckCount > maxSilentChecks:
		err := fmt.Errorf("no input for %s after output; the peer is paused, or a proxy discards the data",
			maxSilentChecks*checkInterval)
		t.logger.logEvent(slog.LevelWarn, "peer connection is silent", l, err)
		t.failLink(l, err)
	case c.hasUnansweredInput && !c.isBlocked && l.queue.headOffset == 0:
		t.writeChunk(l, keepaliveFrame)
		t.scheduleLink(l)
	}
}
