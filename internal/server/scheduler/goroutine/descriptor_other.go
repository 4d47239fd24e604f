//go:build !amd64 && !arm64

package goroutine

func getDescriptor() uintptr { return 0 }

func loadWord(int) uintptr { return 0 }
