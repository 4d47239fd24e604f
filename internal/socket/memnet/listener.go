// Package memnet is a TCP network in the memory of the process, for tests in virtual time. Every wait is one that
// testing/synctest recognizes. The network has one host, so only the port of an address counts.
//
// All bubbles of a process share the ports, but a connection must stay within one bubble. AllocatePort keeps
// bubbles apart.
package memnet

import (
	"context"
	"math"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
)

const firstAllocatedPort = 1024

var (
	allocationCount atomic.Int64
	// listeners maps a port to its *listener.
	listeners sync.Map
)

// AllocatePort returns a port that the last 64,000 calls have not returned.
func AllocatePort() int {
	return firstAllocatedPort + int(allocationCount.Add(1)%(math.MaxUint16-firstAllocatedPort))
}

func newAddress(port int) *net.TCPAddr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port} }

func parsePort(address string) (int, error) {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(port)
}

type listener struct {
	address *net.TCPAddr

	mutex     sync.Mutex
	changed   sync.Cond
	backlog   []*Conn
	dialCount int
	isClosed  bool
}

// Listen binds the port of address, or an allocated one if that is 0.
func Listen(address string) (net.Listener, error) {
	port, err := parsePort(address)
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
	}
	if port == 0 {
		port = AllocatePort()
	}
	l := &listener{address: newAddress(port)}
	l.changed.L = &l.mutex
	if _, isBound := listeners.LoadOrStore(port, l); isBound {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: l.address, Err: syscall.EADDRINUSE}
	}
	return l, nil
}

// Dial connects to the listener at address without blocking. It returns a *Conn.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	port, err := parsePort(address)
	if err == nil {
		err = ctx.Err()
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	if bound, isBound := listeners.Load(port); isBound {
		if connection := bound.(*listener).addConnection(); connection != nil {
			return connection, nil
		}
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: newAddress(port), Err: syscall.ECONNREFUSED}
}

// addConnection returns the client's end of a new connection, or nil after Close.
func (l *listener) addConnection() *Conn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil
	}
	l.dialCount++
	client, server := newPair(newAddress(1+l.dialCount%math.MaxUint16), l.address)
	l.backlog = append(l.backlog, server)
	l.changed.Signal()
	return client
}

func (l *listener) Accept() (net.Conn, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.backlog) == 0 {
		if l.isClosed {
			return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.address, Err: net.ErrClosed}
		}
		l.changed.Wait()
	}
	connection := l.backlog[0]
	l.backlog = l.backlog[1:]
	return connection, nil
}

func (l *listener) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return &net.OpError{Op: "close", Net: "tcp", Addr: l.address, Err: net.ErrClosed}
	}
	l.isClosed = true
	listeners.Delete(l.address.Port)
	for _, connection := range l.backlog {
		_ = connection.Close() // Only a second Close fails.
	}
	l.backlog = nil
	l.changed.Broadcast()
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }
