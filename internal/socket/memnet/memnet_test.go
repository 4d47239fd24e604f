package memnet

import (
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func checkError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func TestPortIsBoundUntilClose(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	checkError(t, err, nil)
	address := listener.Addr().String()
	_, err = Listen(address)
	checkError(t, err, syscall.EADDRINUSE)
	unaccepted, err := Dial(t.Context(), address)
	checkError(t, errors.Join(err, listener.Close()), nil)
	_, err = unaccepted.Read(make([]byte, 1))
	checkError(t, err, io.EOF)
	_, err = Dial(t.Context(), address)
	checkError(t, err, syscall.ECONNREFUSED)
}

func TestConnectionBlocksLikeTCP(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := newPair(newAddress(1), newAddress(2))
		checkError(t, client.SetWriteDeadline(time.Now().Add(time.Second)), nil)
		_, err := client.Write(make([]byte, BufferBytes+1))
		checkError(t, err, os.ErrDeadlineExceeded)
		checkError(t, client.SetReadDeadline(time.Now().Add(time.Second)), nil)
		_, err = client.Read(make([]byte, 1))
		checkError(t, err, os.ErrDeadlineExceeded)

		checkError(t, client.SetDeadline(time.Time{}), nil)
		writeErrors := make(chan error, 1)
		go func() {
			_, err := client.Write(make([]byte, 2*BufferBytes))
			writeErrors <- errors.Join(err, client.Close())
		}()
		received, err := io.ReadAll(server)
		checkError(t, errors.Join(err, <-writeErrors), nil)
		if len(received) != 3*BufferBytes {
			t.Errorf("received %d bytes, expected %d", len(received), 3*BufferBytes)
		}
		_, err = server.Write([]byte{0})
		checkError(t, err, syscall.EPIPE)
	})
}
