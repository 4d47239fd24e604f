package transport

import (
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func setRetransmitTimeout(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(retransmitTimeout.Milliseconds()))
}

// isAbandoned reports that the dialler has closed netConn while that waited in the accept queue.
func isAbandoned(netConn net.Conn) (isClosed bool) {
	// After an error the handshake decides.
	_ = controlDescriptor(netConn, func(descriptor int) error {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		isClosed = readyCount > 0
		return err
	})
	return isClosed
}

func readSocket(descriptor int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer, unix.MSG_DONTWAIT)
}

func writeSocket(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

// transferBytes uses a raw system call because it cannot block. An ordinary one would wake the runtime's
// monitor thread, which hands the P to another thread if the call takes more than 20 µs.
func transferBytes(systemCall uintptr, descriptor int, buffer []byte, flags uintptr) (int, error) {
	orderTransfers()
	byteCount, _, errno := unix.RawSyscall6(systemCall, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	orderTransfers()
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}

// enableArrivalTimes makes the kernel record when it receives each packet, for readSocketWithAge.
func enableArrivalTimes(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// readSocketWithAge also returns the time since the kernel received the last of the bytes, or 0 if that is unknown.
func readSocketWithAge(descriptor int, buffer []byte) (readCount int, age time.Duration, err error) {
	var control struct {
		header  unix.Cmsghdr
		arrival unix.Timespec
	}
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	byteCount, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT)
	orderTransfers()
	if errno != 0 {
		return 0, 0, errno
	}
	if control.header.Type == unix.SCM_TIMESTAMPNS {
		age = time.Since(time.Unix(control.arrival.Unix()))
	}
	return int(byteCount), age, nil
}
