//go:build linux && !portable_poller

package transport

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// Go's netpoller wakes a thread whenever waitEpoll becomes readable.
func TestInputOutsideWaitDoesNotReachNetpoller(t *testing.T) {
	_, sender, receiver := startPair(t)
	sendUntilReadable := func() {
		sender.Send(2, []byte("frame"))
		sender.Flush()
		for len(receiver.network.collectEvents()) == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	for _, hasInput := range []bool{false, true, false} {
		// This Wait consumes any pending Wake.
		receiver.Wait(0)
		if hasInput {
			sendUntilReadable()
		}
		receiver.Wait(time.Millisecond)
		sendUntilReadable()
		if eventCount := readEpoll(receiver.network.(kernelNetwork).waitEpoll, make([]unix.EpollEvent, 1)); eventCount != 0 {
			t.Fatalf("waitEpoll has %d events after a Wait with hasInput=%t, expected 0", eventCount, hasInput)
		}
		receiver.Poll(receiver)
	}
}
