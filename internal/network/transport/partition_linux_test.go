package transport

import (
	"testing"

	"golang.org/x/sys/unix"
)

// A socket filter makes the kernel discard the receiver's packets without a reset or an acknowledgement.
func TestSilentPartitionBreaksLinkAndHeals(t *testing.T) {
	cluster, sender, receiver := startPair(t)
	discardAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	requireNoError(t, unix.SetsockoptSockFprog(receiver.links[1].connection.socket.descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &discardAll))
	sender.Send(2, []byte("lost"))
	cluster.runUntil("link down", func() bool { return sender.downCount == 1 })
	cluster.deliverFrame(sender, receiver, "healed")
	requireEvents(t, receiver, "up first down up healed")
}
