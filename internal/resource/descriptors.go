package resource

import (
	"math"
	"syscall"
)

const (
	// minStoreFiles and maxStoreFiles are Pebble's smallest file cache, with its 10 other files, and its default.
	minStoreFiles, maxStoreFiles = 74, 1000
	// maxHandshakes also bounds the memory that unauthenticated connections to the peer port can occupy.
	maxHandshakes = 1024
	// fixedDescriptors covers the standard streams, listeners, pollers, log segments and compaction outputs.
	fixedDescriptors = 48
	// descriptorsPerPeer covers a link, a dial, and a status request to the peer's client port.
	descriptorsPerPeer = 3
	// minClientConnections keeps a node reachable under a limit that is too low for any guarantee.
	minClientConnections = 16
)

// DescriptorLimit is the number of files that a process may open. Its methods divide it, so that no number of
// connections can make the store fail to open a file.
type DescriptorLimit int

// GetDescriptorLimit returns the soft RLIMIT_NOFILE, which the Go runtime has raised to the hard one.
func GetDescriptorLimit() DescriptorLimit {
	return DescriptorLimit(min(readRlimit(syscall.RLIMIT_NOFILE), math.MaxInt32))
}

// GetStoreFiles returns the number of files that the store may keep open.
func (l DescriptorLimit) GetStoreFiles() int { return min(max(int(l)/4, minStoreFiles), maxStoreFiles) }

// GetHandshakes returns the number of concurrent handshakes on the peer port.
func (l DescriptorLimit) GetHandshakes() int { return min(max(int(l)/8, 1), maxHandshakes) }

// GetClientConnections returns what remains for the client port in a cluster of nodeCount nodes. The peers'
// share has room for nodes that are added later, and is capped because a large cluster uses relays.
func (l DescriptorLimit) GetClientConnections(nodeCount int) int {
	peerDescriptors := min(descriptorsPerPeer*nodeCount, int(l)/4) + int(l)/16
	return max(int(l)-fixedDescriptors-l.GetStoreFiles()-l.GetHandshakes()-peerDescriptors, minClientConnections)
}
