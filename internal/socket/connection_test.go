package socket

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func connectPair() (client, server net.Conn, closePair func(), err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, nil, nil, err
	}
	defer func() { _ = listener.Close() }()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		return nil, nil, nil, err
	}
	accepted, err := listener.AcceptTCP()
	if err != nil {
		return nil, nil, nil, err
	}
	return NewConnection(dialed), NewConnection(accepted), func() { _, _ = dialed.Close(), accepted.Close() }, nil
}

func TestConnectionMeetsTheContractOfNetConn(t *testing.T) { nettest.TestConn(t, connectPair) }
