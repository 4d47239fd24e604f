package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"
)

// retransmitTimeout ends a connection whose data stays unacknowledged. Without it, TCP's exponential
// backoff would keep a link silent for about as long again as the partition lasted.
const retransmitTimeout = 2 * time.Second

// connection is one TLS session with its partly read frame.
type connection struct {
	socket    socket
	session   *tls.Conn
	peerHello helloBody

	// hasUnansweredInput is set from the arrival of a frame's bytes until the next write, and isAwaitingInput from
	// the write of a frame's bytes until the next input. silentCheckCount counts the checks during that wait.
	hasUnansweredInput, isAwaitingInput bool
	silentCheckCount                    int

	// isBlocked is set while socket.output waits for space in the kernel's send buffer.
	isBlocked    bool
	header       [frameHeaderBytes]byte
	headerOffset int
	frame        []byte
	frameOffset  int
	// arrivalTime is when the kernel received the last bytes that were read. Only an emulated delay needs it.
	arrivalTime time.Duration
}

// socket is the net.Conn below crypto/tls. During the handshake it forwards to Conn. After
// detachDescriptor it only copies from input and to output, and the loop makes the system calls.
type socket struct {
	net.Conn
	network    network
	isDetached bool
	descriptor int
	input      []byte
	output     []byte
}

// errInputEmpty is a temporary net.Error, the only kind that leaves a tls.Conn readable.
var errInputEmpty error = inputEmptyError{}

type inputEmptyError struct{}

func (inputEmptyError) Error() string   { return "socket input is empty" }
func (inputEmptyError) Timeout() bool   { return false }
func (inputEmptyError) Temporary() bool { return true }

func (s *socket) Read(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Read(buffer)
	}
	if len(s.input) == 0 {
		return 0, errInputEmpty
	}
	byteCount := copy(buffer, s.input)
	s.input = s.input[byteCount:]
	return byteCount, nil
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Write(data)
	}
	s.output = append(s.output, data...)
	return len(data), nil
}

// detachDescriptor hands the socket over to the loop. Closing Conn afterwards leaves the socket open.
func (s *socket) detachDescriptor() (err error) {
	s.descriptor, err = s.network.detachDescriptor(s.Conn)
	s.isDetached = err == nil
	return err
}

func (s *socket) closeDescriptor() { s.network.closeDescriptor(s.descriptor) }

// controlDescriptor runs operation on the descriptor of file, which must implement syscall.Conn.
func controlDescriptor(file any, operation func(descriptor int) error) error {
	systemConn, hasDescriptor := file.(syscall.Conn)
	if !hasDescriptor {
		return fmt.Errorf("%T has no file descriptor", file)
	}
	rawConn, err := systemConn.SyscallConn()
	if err != nil {
		return err
	}
	var operationErr error
	err = rawConn.Control(func(descriptor uintptr) { operationErr = operation(int(descriptor)) })
	return errors.Join(err, operationErr)
}
