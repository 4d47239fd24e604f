// Package socket reads and writes TCP connections without telling the Go scheduler about the system calls.
//
// An ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs for over a millisecond
// (journal/monitor-thread.md). The descriptors do not block, so the scheduler need not know. Waits, deadlines, Close and
// errors are those of package net.
package socket

import (
	"context"
	"net"
)

// Dial is net.Dialer.DialContext for a TCP network. It returns a *Connection.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return NewConnection(connection.(*net.TCPConn)), nil
}
