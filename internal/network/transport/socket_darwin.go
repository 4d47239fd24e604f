package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

func setRetransmitTimeout(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(retransmitTimeout.Seconds()))
}

// isAbandoned is always false, because macOS has no POLLRDHUP.
func isAbandoned(net.Conn) bool { return false }

func readSocket(descriptor int, buffer []byte) (int, error) {
	return unix.Read(descriptor, buffer)
}

// writeSocket relies on the Go runtime to ignore SIGPIPE for descriptors other than 1 and 2.
func writeSocket(descriptor int, data []byte) (int, error) {
	return unix.Write(descriptor, data)
}

// enableArrivalTimes does nothing, because macOS records no arrival times for TCP.
func enableArrivalTimes(int) error { return nil }

func readSocketWithAge(descriptor int, buffer []byte) (readCount int, age time.Duration, err error) {
	readCount, err = readSocket(descriptor, buffer)
	return readCount, 0, err
}
