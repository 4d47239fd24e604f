//go:build linux && !portable_poller

package transport

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller watches the sockets with two epoll instances. socketEpoll holds the sockets, level-triggered.
// waitEpoll holds only socketEpoll and is itself registered in Go's netpoller, so waitForEvents parks
// the goroutine without occupying a P. The netpoller's registration is permanent, so waitEpoll is
// needed as a switch: its interest in socketEpoll is enabled only during waitForEvents.
type poller struct {
	socketEpoll int
	waitEpoll   int
	// waitFile owns waitEpoll.
	waitFile *os.File
	waitConn syscall.RawConn
	// checkEvents is the callback of waitConn.Read, allocated once. It sets hasFired.
	checkEvents func(uintptr) bool
	hasFired    bool

	links       map[int32]*link
	epollEvents []unix.EpollEvent
	events      []socketEvent
}

func newPoller() (*poller, error) {
	socketEpoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	waitEpoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(socketEpoll))
	}
	// os.NewFile registers only non-blocking descriptors in the netpoller.
	nonblockErr := unix.SetNonblock(waitEpoll, true)
	p := &poller{
		socketEpoll: socketEpoll,
		waitEpoll:   waitEpoll,
		waitFile:    os.NewFile(uintptr(waitEpoll), "epoll"),
		links:       make(map[int32]*link),
		epollEvents: make([]unix.EpollEvent, 1),
	}
	p.checkEvents = func(uintptr) bool {
		p.hasFired = readEpoll(p.waitEpoll, p.epollEvents) > 0
		return p.hasFired
	}
	p.waitConn, err = p.waitFile.SyscallConn()
	// SetReadDeadline fails if the netpoller refused the descriptor.
	err = errors.Join(err, nonblockErr, p.waitFile.SetReadDeadline(time.Time{}), controlEpoll(waitEpoll, unix.EPOLL_CTL_ADD, socketEpoll, 0))
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

func (p *poller) addSocket(descriptor int, l *link) error {
	p.links[int32(descriptor)] = l
	if len(p.epollEvents) < len(p.links) {
		p.epollEvents = append(p.epollEvents, unix.EpollEvent{})
	}
	return controlEpoll(p.socketEpoll, unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN)
}

func (p *poller) setWriteInterest(descriptor int, isEnabled bool) error {
	eventMask := uint32(unix.EPOLLIN)
	if isEnabled {
		eventMask |= unix.EPOLLOUT
	}
	return controlEpoll(p.socketEpoll, unix.EPOLL_CTL_MOD, descriptor, eventMask)
}

// removeSocket must precede close: a forked child that has not yet called exec keeps the registration alive.
func (p *poller) removeSocket(descriptor int) {
	delete(p.links, int32(descriptor))
	// This fails only if addSocket failed.
	_ = controlEpoll(p.socketEpoll, unix.EPOLL_CTL_DEL, descriptor, 0)
}

// collectEvents returns the ready sockets. The result is valid until the next call.
func (p *poller) collectEvents() []socketEvent {
	p.events = p.events[:0]
	for _, event := range p.epollEvents[:readEpoll(p.socketEpoll, p.epollEvents)] {
		p.events = append(p.events, socketEvent{
			link:       p.links[event.Fd],
			isReadable: event.Events&^unix.EPOLLOUT != 0,
			isWritable: event.Events&unix.EPOLLOUT != 0,
		})
	}
	return p.events
}

func (p *poller) setDeadline(deadline time.Time) {
	// This fails only after Close, when nobody waits.
	_ = p.waitFile.SetReadDeadline(deadline)
}

func (p *poller) interruptWait() {
	p.setDeadline(time.Unix(1, 0))
}

func (p *poller) waitForEvents() {
	p.setWaitInterest(unix.EPOLLIN | unix.EPOLLONESHOT)
	p.hasFired = false
	// The only error is the deadline, which is a normal end of the wait.
	_ = p.waitConn.Read(p.checkEvents)
	if !p.hasFired {
		p.setWaitInterest(0)
	}
	// A deadline that remained set would wake a thread when it expires.
	p.setDeadline(time.Time{})
}

func (p *poller) setWaitInterest(eventMask uint32) {
	if err := controlEpoll(p.waitEpoll, unix.EPOLL_CTL_MOD, p.socketEpoll, eventMask); err != nil {
		panic(fmt.Sprintf("transport: epoll_ctl on descriptor %d: %v", p.waitEpoll, err))
	}
}

func (p *poller) Close() error {
	return errors.Join(p.waitFile.Close(), unix.Close(p.socketEpoll))
}

func controlEpoll(epoll, operation, descriptor int, eventMask uint32) error {
	return unix.EpollCtl(epoll, operation, descriptor, &unix.EpollEvent{Events: eventMask, Fd: int32(descriptor)})
}

// readEpoll stores the ready events without blocking and returns their count.
func readEpoll(epoll int, events []unix.EpollEvent) int {
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	switch errno {
	case 0:
		return int(eventCount)
	case unix.EINTR:
		return 0
	}
	panic(fmt.Sprintf("transport: epoll_pwait on descriptor %d: %v", epoll, errno))
}
