//go:build !linux || portable_poller

package transport

import (
	"errors"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// poller watches the sockets with poll(2), whose cost grows with the number of connections. It serves
// systems without epoll. The build tag portable_poller selects it on Linux, for tests.
type poller struct {
	wakeReader, wakeWriter *os.File
	deadline               time.Time
	// entries[0] is wakeReader; entries[i] is the socket of links[i].
	entries []unix.PollFd
	links   []*link
	events  []socketEvent
}

func newPoller() (*poller, error) {
	wakeReader, wakeWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	p := &poller{wakeReader: wakeReader, wakeWriter: wakeWriter}
	if err := controlDescriptor(wakeReader, func(descriptor int) error { return p.addSocket(descriptor, nil) }); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

func (p *poller) addSocket(descriptor int, l *link) error {
	p.entries = append(p.entries, unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN})
	p.links = append(p.links, l)
	return nil
}

func (p *poller) findEntry(descriptor int) int {
	return slices.IndexFunc(p.entries, func(entry unix.PollFd) bool { return entry.Fd == int32(descriptor) })
}

func (p *poller) setWriteInterest(descriptor int, isEnabled bool) error {
	entry := &p.entries[p.findEntry(descriptor)]
	entry.Events = unix.POLLIN
	if isEnabled {
		entry.Events |= unix.POLLOUT
	}
	return nil
}

func (p *poller) removeSocket(descriptor int) {
	index := p.findEntry(descriptor)
	p.entries = slices.Delete(p.entries, index, index+1)
	p.links = slices.Delete(p.links, index, index+1)
}

// collectEvents returns the ready sockets. The result is valid until the next call.
func (p *poller) collectEvents() []socketEvent {
	p.events = p.events[:0]
	// After a transient error (EINTR, EAGAIN) the sockets are still ready at the next call.
	if readyCount, err := unix.Poll(p.entries, 0); err != nil || readyCount == 0 {
		return nil
	}
	for index, entry := range p.entries {
		if index > 0 && entry.Revents != 0 {
			p.events = append(p.events, socketEvent{
				link:       p.links[index],
				isReadable: entry.Revents&^unix.POLLOUT != 0,
				isWritable: entry.Revents&unix.POLLOUT != 0,
			})
		}
	}
	return p.events
}

func (p *poller) setDeadline(deadline time.Time) {
	p.deadline = deadline
}

func (p *poller) interruptWait() {
	// This fails only after Close, when nobody waits.
	_, _ = p.wakeWriter.Write([]byte{0})
}

func (p *poller) waitForEvents() {
	timeoutMilliseconds := min(max(time.Until(p.deadline).Milliseconds()+1, 0), math.MaxInt32)
	// An error is an early return, which Wait permits.
	if _, err := unix.Poll(p.entries, int(timeoutMilliseconds)); err == nil && p.entries[0].Revents != 0 {
		var buffer [64]byte
		_, _ = p.wakeReader.Read(buffer[:])
	}
}

func (p *poller) Close() error {
	return errors.Join(p.wakeReader.Close(), p.wakeWriter.Close())
}
