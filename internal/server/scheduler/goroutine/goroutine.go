// Package goroutine reads two properties of the calling goroutine that package runtime does not export.
//
// It assumes no layout of the runtime's descriptor. It finds the field of runtime.LockOSThread by experiment, and
// IsSupported is false if that fails.
package goroutine

import (
	"runtime"
	"sync"
)

const (
	wordBytes = 8
	// searchedBytes is below the size of a descriptor, which exceeds 400 bytes.
	searchedBytes = 320
	notFound      = -1
)

var getLockOffset = sync.OnceValue(func() int {
	result := make(chan int)
	// The caller may be locked to its thread.
	go func() { result <- findLockOffset() }()
	return <-result
})

// findLockOffset returns the offset of the only word that is nonzero exactly while the caller is locked.
func findLockOffset() int {
	var offsets []int
	for offset := 0; offset < searchedBytes; offset += wordBytes {
		before := loadWord(offset)
		runtime.LockOSThread()
		locked := loadWord(offset)
		runtime.UnlockOSThread()
		if before == 0 && locked != 0 && loadWord(offset) == 0 {
			offsets = append(offsets, offset)
		}
	}
	if len(offsets) != 1 {
		return notFound
	}
	return offsets[0]
}

// IsSupported reports whether IsLockedToThread may be called and the result of GetID is valid.
func IsSupported() bool { return getLockOffset() != notFound }

// GetID returns a nonzero value that differs between goroutines which exist at the same time.
func GetID() uintptr { return getDescriptor() }

// IsLockedToThread reports whether runtime.LockOSThread or a callback from C binds the caller to its thread.
func IsLockedToThread() bool { return loadWord(getLockOffset()) != 0 }
