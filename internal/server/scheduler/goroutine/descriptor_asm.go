//go:build amd64 || arm64

package goroutine

// getDescriptor returns the address of the calling goroutine's descriptor, which never moves.
func getDescriptor() uintptr

// loadWord returns the word at offset in that descriptor.
func loadWord(offset int) uintptr
