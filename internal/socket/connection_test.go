package socket

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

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

func TestReadReceivesSingleBytesAfterSuppressWakeups(t *testing.T) {
	client, server, closePair, err := connectPair()
	if err != nil {
		t.Fatal(err)
	}
	defer closePair()
	go func() { _, _ = io.Copy(server, server) }()
	_ = client.SetDeadline(time.Now().Add(time.Minute))
	for index := range 100 {
		client.(*Connection).SuppressWakeups()
		received := make([]byte, 1)
		_, writeErr := client.Write([]byte{byte(index)})
		_, readErr := client.Read(received)
		if err := errors.Join(writeErr, readErr); err != nil || received[0] != byte(index) {
			t.Fatalf("echo %d is %d, with error %v", index, received[0], err)
		}
	}
}
