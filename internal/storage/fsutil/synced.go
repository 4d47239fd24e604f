package fsutil

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// hasAsynchronousWrites reports that a SyncedFile of this process has enabled them.
var hasAsynchronousWrites atomic.Bool

// SyncedFile is a file whose writes are durable when they return. It belongs to one goroutine at a time.
type SyncedFile struct {
	vfs.File
	// asynchronousSize is the end of the range that is written asynchronously.
	asynchronousSize int64
}

// EnableAsynchronousWrites lets the writes below size wait without a thread, where the system supports that
// (journal/monitor-thread.md). A write that extends a file is synchronous, so it extends a shorter file by a hole.
// IsDefault must hold for the file's system, because those writes bypass its methods.
func (f *SyncedFile) EnableAsynchronousWrites(size int64) {
	isPrepared := prepareAsynchronousWrites(f.Fd(), size)
	if isPrepared {
		f.asynchronousSize = size
		hasAsynchronousWrites.Store(true)
	}
}

// WriteAndSync is WriteAt and SyncData.
func (f *SyncedFile) WriteAndSync(data []byte, offset int64) error {
	if offset+int64(len(data)) <= f.asynchronousSize {
		byteCount, err := writeAsynchronously(f.Fd(), data, offset)
		// After a lack of space, WriteAt writes every byte again, and may wait for space.
		if err != nil && !IsOutOfSpace(err) || byteCount == len(data) {
			return err
		}
		data, offset = data[byteCount:], offset+int64(byteCount)
	}
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return f.SyncData()
}

// SyncFile is file.Sync for a file of fs. Beside asynchronous writes it waits without a thread too, because the Go
// runtime then takes up to 20 ms to give the processor of a blocked thread to another.
func SyncFile(fs vfs.FS, file vfs.File) error {
	if IsDefault(fs) && hasAsynchronousWrites.Load() {
		isStarted, err := syncAsynchronously(file.Fd())
		if isStarted {
			return err
		}
	}
	return file.Sync()
}
