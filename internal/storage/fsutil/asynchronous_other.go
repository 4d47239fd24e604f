//go:build !linux || !(amd64 || arm64)

package fsutil

func prepareAsynchronousWrites(uintptr, int64) (isPrepared bool) { return false }

func writeAsynchronously(uintptr, []byte, int64) (byteCount int, err error) { return 0, nil }

func syncAsynchronously(uintptr) (isStarted bool, err error) { return false, nil }
