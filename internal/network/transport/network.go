package transport

import (
	"context"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/galloway-freight/fencetx/internal/virtualtime"
)

// network supplies the sockets of one Transport, and waits for their events. A handshake uses a net.Conn. The loop
// then uses the connection through a descriptor, with the semantics of a non-blocking socket.
type network interface {
	openListener(address string) (net.Listener, error)
	dialAddress(ctx context.Context, address string) (net.Conn, error)
	// limitRetransmission applies retransmitTimeout to netConn.
	limitRetransmission(netConn net.Conn) error
	// detachDescriptor returns a descriptor of netConn that stays open when netConn is closed.
	detachDescriptor(netConn net.Conn) (int, error)
	closeDescriptor(descriptor int)
	// interruptWait ends the current waitForEvents.
	interruptWait()

	// Only the loop calls the following methods.

	readSocket(descriptor int, buffer []byte) (int, error)
	enableArrivalTimes(descriptor int) error
	// readSocketWithAge also returns the time since the last of the bytes arrived, or 0 if that is unknown.
	readSocketWithAge(descriptor int, buffer []byte) (int, time.Duration, error)
	writeSocket(descriptor int, data []byte) (int, error)
	addSocket(descriptor int, l *link) error
	setWriteInterest(descriptor int, isEnabled bool) error
	removeSocket(descriptor int)
	// collectEvents returns the ready sockets. The result is valid until the next call.
	collectEvents() []socketEvent
	setDeadline(deadline time.Time)
	waitForEvents()
	Close() error
}

func newNetwork() (network, error) {
	if virtualtime.IsActive() {
		return newMemoryNetwork(), nil
	}
	poller, err := newPoller()
	return kernelNetwork{poller}, err
}

// kernelNetwork is the network of TCP sockets.
type kernelNetwork struct{ *poller }

func (kernelNetwork) openListener(address string) (net.Listener, error) {
	var listenConfig net.ListenConfig
	// Listeners default to Multipath TCP, whose sockets ignore some TCP options.
	listenConfig.SetMultipathTCP(false)
	return listenConfig.Listen(context.Background(), "tcp", address)
}

func (kernelNetwork) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout}
	return dialer.DialContext(ctx, "tcp", address)
}

func (kernelNetwork) limitRetransmission(netConn net.Conn) error {
	return controlDescriptor(netConn, setRetransmitTimeout)
}

// detachDescriptor duplicates the descriptor. Closing netConn afterwards removes the socket from Go's netpoller.
func (kernelNetwork) detachDescriptor(netConn net.Conn) (duplicate int, err error) {
	err = controlDescriptor(netConn, func(descriptor int) (err error) {
		duplicate, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("duplicate socket descriptor: %w", err)
	}
	return duplicate, nil
}

func (kernelNetwork) closeDescriptor(descriptor int) {
	// The descriptor is released even if close fails, and the caller already treats its frames as lost.
	_ = unix.Close(descriptor)
}

func (kernelNetwork) readSocket(descriptor int, buffer []byte) (int, error) {
	return readSocket(descriptor, buffer)
}

func (kernelNetwork) enableArrivalTimes(descriptor int) error { return enableArrivalTimes(descriptor) }

func (kernelNetwork) readSocketWithAge(descriptor int, buffer []byte) (int, time.Duration, error) {
	return readSocketWithAge(descriptor, buffer)
}

func (kernelNetwork) writeSocket(descriptor int, data []byte) (int, error) {
	return writeSocket(descriptor, data)
}
