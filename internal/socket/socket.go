// Package socket reads and writes TCP connections without telling the Go scheduler about the system calls.
//
// An ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs for over a millisecond
// (journal/monitor-thread.md). The descriptors do not block, so the scheduler need not know. Waits, deadlines, Close and
// errors are those of package net.
package socket

import (
	"context"
	"net"

	"github.com/galloway-freight/fencetx/internal/socket/memnet"
	"github.com/galloway-freight/fencetx/internal/virtualtime"
)

// Stream is a *Connection or, in virtual time, a *memnet.Conn.
type Stream interface {
	net.Conn
	CloseWrite() error
	SuppressWakeups()
}

// NewStream takes over a connection that a listener of Listen has accepted.
func NewStream(connection net.Conn) Stream {
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		return NewConnection(tcpConnection)
	}
	return connection.(Stream)
}

// Listen is net.Listen for TCP. In virtual time it uses package memnet.
func Listen(address string) (net.Listener, error) {
	if virtualtime.IsActive() {
		return memnet.Listen(address)
	}
	return net.Listen("tcp", address)
}

// Dial is net.Dialer.DialContext for a TCP network, and returns a Stream. In virtual time it uses package memnet.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if virtualtime.IsActive() {
		return memnet.Dial(ctx, address)
	}
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return NewConnection(connection.(*net.TCPConn)), nil
}
