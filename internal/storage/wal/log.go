package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage"
)

// defaultSegmentSize balances the three extra syncs of a rotation against the disk space of an idle
// node, which cannot reclaim its open segment.
const defaultSegmentSize = 8 << 20

// Options configures a Log. The zero value is valid.
type Options struct {
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// SegmentSize is the size in bytes at which a segment is closed. It defaults to 8 MiB.
	SegmentSize int64
	// OnDurable is called on the background goroutine after the result of GetDurable changes. It
	// must not block.
	OnDurable func()
	// BeforeWrite is called on the background goroutine before each write. Blocking in it simulates
	// a stalled disk, and delays Close.
	BeforeWrite func()
	// IsDiskFull makes the log keep one segment for recycling, instead of those of the last minute. It may be nil.
	IsDiskFull func() bool
}

// Log is a storage.Log on files.
type Log struct {
	directory string
	options   Options
	recovered []liveSegment // what Replay reads

	// Owned by the caller's goroutine.
	appended  storage.Position
	requested storage.Position

	mutex     sync.Mutex
	pending   *frameBuffer
	truncated storage.Position

	durable atomic.Uint64
	failure atomic.Pointer[error]

	writer *writer       // owned by the background goroutine until done is closed
	wake   chan struct{} // holds one request; Close closes it
	done   chan struct{}
}

var _ storage.Log = (*Log)(nil)

// Open verifies the log that Create made in directory and starts its background goroutine. GetDamage
// reports a missing segment or damage to synced data.
func Open(directory string, options Options) (*Log, error) {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if options.OnDurable == nil {
		options.OnDurable = func() {}
	}
	if options.BeforeWrite == nil {
		options.BeforeWrite = func() {}
	}
	w := &writer{fs: options.FS, directory: directory, isDiskFull: options.IsDiskFull, segmentSize: cmp.Or(options.SegmentSize, defaultSegmentSize)}
	if err := w.recoverSegments(); err != nil {
		return nil, err
	}
	last := w.nextPosition - 1
	l := &Log{
		directory: directory,
		options:   options,
		recovered: slices.Clone(w.live),
		appended:  last,
		requested: last,
		pending:   newFrameBuffer(),
		writer:    w,
		wake:      make(chan struct{}, 1),
		done:      make(chan struct{}),
	}
	l.durable.Store(uint64(last))
	go l.runWriter()
	return l, nil
}

// Append implements storage.Log.
func (l *Log) Append(parts ...[]byte) storage.Position {
	l.mutex.Lock()
	l.pending.appendRecord(parts)
	l.mutex.Unlock()
	l.appended++
	return l.appended
}

// Sync implements storage.Log. It costs one comparison if nothing was appended since the last call.
func (l *Log) Sync() {
	if l.requested < l.appended {
		l.requested = l.appended
		l.wakeWriter()
	}
}

// GetDurable implements storage.Log.
func (l *Log) GetDurable() (storage.Position, error) {
	position := storage.Position(l.durable.Load())
	if failure := l.failure.Load(); failure != nil {
		return position, *failure
	}
	return position, nil
}

// Truncate implements storage.Log. It takes effect with the next sync, in whole segments.
func (l *Log) Truncate(position storage.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.truncated = max(l.truncated, position)
}

// Close makes every appended record durable and releases the files. It returns the error that
// stopped the log, if any. It must be called once, and no other method may follow.
func (l *Log) Close() error {
	close(l.wake)
	<-l.done
	_, err := l.GetDurable()
	return errors.Join(err, l.writer.file.Close())
}

func (l *Log) wakeWriter() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *Log) runWriter() {
	defer close(l.done)
	if err := l.serveRequests(); err != nil {
		// There is no retry: after a failed sync, the kernel may have dropped the data and still
		// report success for the next one.
		err = fmt.Errorf("write-ahead log failed: %w", err)
		l.failure.Store(&err)
		l.options.OnDurable()
	}
}

func (l *Log) serveRequests() error {
	buffer := newFrameBuffer()
	var err error
	for range l.wake {
		if !l.hasPendingRecords() {
			continue // the previous frame already covered this request
		}
		if buffer, err = l.commitPending(buffer); err != nil {
			return err
		}
		if err := l.writer.maintainSegments(buffer); err != nil {
			return err
		}
	}
	if l.hasPendingRecords() {
		if buffer, err = l.commitPending(buffer); err != nil {
			return err
		}
	}
	// A final empty frame proves to recovery that the last records were synced, so damage to them
	// is not mistaken for a torn tail.
	_, err = l.commitPending(buffer)
	return err
}

func (l *Log) hasPendingRecords() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pending.recordCount > 0
}

// commitPending exchanges emptyBuffer for the pending buffer, writes that as one frame, and returns
// it empty.
func (l *Log) commitPending(emptyBuffer *frameBuffer) (*frameBuffer, error) {
	l.options.BeforeWrite()
	l.mutex.Lock()
	buffer, truncated := l.pending, l.truncated
	l.pending = emptyBuffer
	l.mutex.Unlock()

	if err := l.writer.writeFrame(buffer, truncated, 0); err != nil {
		return nil, err
	}
	if last := uint64(l.writer.nextPosition - 1); l.durable.Swap(last) != last {
		l.options.OnDurable()
	}
	return buffer, nil
}
