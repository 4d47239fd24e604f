//go:build race

package transport

import "sync/atomic"

var transferCount atomic.Uint64

// orderTransfers tells the race detector, as package syscall does, that a write precedes the read of its bytes.
// Otherwise it would report memory that a test shares with a procedure on another node of the same process.
func orderTransfers() { transferCount.Add(1) }
