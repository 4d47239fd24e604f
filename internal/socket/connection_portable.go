//go:build !linux || 386 || race

package socket

import "net"

// Connection is a net.TCPConn. The race detector needs its system calls, by which it orders a write before the read of its bytes.
type Connection struct{ *net.TCPConn }

// NewConnection takes over an open connection.
func NewConnection(connection *net.TCPConn) *Connection { return &Connection{connection} }

// SuppressWakeups has no effect in this build.
func (c *Connection) SuppressWakeups() {}
