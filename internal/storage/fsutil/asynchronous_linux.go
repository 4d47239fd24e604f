//go:build amd64 || arm64

package fsutil

import (
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/galloway-freight/fencetx/internal/virtualtime"
)

// The constants and the little-endian structures of linux/aio_abi.h.
const commandWrite, commandSync, flagSignalsEventFile = 1, 2, 1

type controlBlock struct {
	_                          uint64
	_, writeFlags              uint32
	command, _                 uint16
	descriptor                 uint32
	buffer                     *byte
	byteCount, offset, _       int64
	flags, eventFileDescriptor uint32
}

type completionEvent struct{ _, _, result, _ int64 }

// undefinedWriteFlag is no RWF_ flag of any kernel.
const undefinedWriteFlag = 1 << 30

// ioQueue is a Linux AIO context for one request at a time, whose caller waits in the Go netpoller.
type ioQueue struct {
	contextID uintptr
	// events belongs to an eventfd. Nothing reads that, because each increment is an edge for the netpoller.
	events              syscall.RawConn
	eventFileDescriptor uint32
	request             *controlBlock
	// pollCompletion sets completion or pollErrno before it returns true. It is a field so that passing it allocates nothing.
	pollCompletion func(uintptr) bool
	completion     completionEvent
	pollErrno      syscall.Errno
}

// ioQueues keeps every queue until the process ends, because io_destroy blocks for two RCU grace periods.
var ioQueues struct {
	sync.Mutex
	idle []*ioQueue
}

// acquireQueue returns nil if the kernel provides no further queue, and in virtual time.
func acquireQueue() *ioQueue {
	if virtualtime.IsActive() {
		return nil
	}
	ioQueues.Lock()
	defer ioQueues.Unlock()
	if last := len(ioQueues.idle) - 1; last >= 0 {
		q := ioQueues.idle[last]
		ioQueues.idle = ioQueues.idle[:last]
		return q
	}
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	eventFile := os.NewFile(uintptr(descriptor), "eventfd")
	q := &ioQueue{request: &controlBlock{}, eventFileDescriptor: uint32(descriptor)}
	q.pollCompletion = q.readCompletion
	q.events, _ = eventFile.SyscallConn() // It fails only for a nil os.File.
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&q.contextID)), 0)
	if errno != 0 {
		_ = eventFile.Close() // It has no data to lose.
		return nil
	}
	return q
}

func (q *ioQueue) releaseQueue() {
	*q.request = controlBlock{}
	ioQueues.Lock()
	defer ioQueues.Unlock()
	ioQueues.idle = append(ioQueues.idle, q)
}

func (q *ioQueue) readCompletion(uintptr) (isFinished bool) {
	var timeout unix.Timespec
	var eventCount uintptr
	for q.pollErrno = unix.EINTR; q.pollErrno == unix.EINTR; {
		eventCount, _, q.pollErrno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.contextID, 0, 1,
			uintptr(unsafe.Pointer(&q.completion)), uintptr(unsafe.Pointer(&timeout)), 0)
	}
	return q.pollErrno != 0 || eventCount > 0
}

// runRequest waits for the completion of request. With a refusal other than 0, the request has not started.
func runRequest(request controlBlock) (byteCount int, refusal syscall.Errno, err error) {
	q := acquireQueue()
	if q == nil {
		return 0, unix.EAGAIN, nil
	}
	request.flags, request.eventFileDescriptor = flagSignalsEventFile, q.eventFileDescriptor
	*q.request = request
	// This is no raw system call, because it blocks on a stalled disk and on a file system without direct I/O.
	_, _, refusal = unix.Syscall(unix.SYS_IO_SUBMIT, q.contextID, 1, uintptr(unsafe.Pointer(&q.request)))
	if refusal != 0 {
		q.releaseQueue()
		return 0, refusal, nil
	}
	// After these two errors the queue is not reused, because the next request would receive this one's completion.
	if err := q.events.Read(q.pollCompletion); err != nil {
		return 0, 0, err
	}
	if q.pollErrno != 0 {
		return 0, 0, os.NewSyscallError("io_getevents", q.pollErrno)
	}
	result := q.completion.result
	q.releaseQueue()
	if result < 0 {
		return 0, 0, syscall.Errno(-result)
	}
	return int(result), 0, nil
}

// prepareAsynchronousWrites extends a file to at least size bytes, and reports whether writeAsynchronously may follow.
func prepareAsynchronousWrites(descriptor uintptr, size int64) (isPrepared bool) {
	// A kernel that accepts this flag, such as an emulated one, would ignore RWF_DSYNC too.
	_, refusal, _ := runRequest(controlBlock{command: commandWrite, descriptor: uint32(descriptor), writeFlags: undefinedWriteFlag})
	var status unix.Stat_t
	if refusal != unix.EOPNOTSUPP || unix.Fstat(int(descriptor), &status) != nil {
		return false
	}
	return status.Size >= size || unix.Ftruncate(int(descriptor), size) == nil
}

// writeAsynchronously makes the first byteCount bytes of data durable. Without an error, the caller writes the others.
func writeAsynchronously(descriptor uintptr, data []byte, offset int64) (byteCount int, err error) {
	byteCount, _, err = runRequest(controlBlock{command: commandWrite, descriptor: uint32(descriptor), writeFlags: unix.RWF_DSYNC,
		buffer: unsafe.SliceData(data), byteCount: int64(len(data)), offset: offset})
	return byteCount, err
}

// syncAsynchronously is fsync if isStarted.
func syncAsynchronously(descriptor uintptr) (isStarted bool, err error) {
	_, refusal, err := runRequest(controlBlock{command: commandSync, descriptor: uint32(descriptor)})
	return refusal == 0, err
}
