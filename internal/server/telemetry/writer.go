package telemetry

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	maxBufferedLogBytes = 1 << 20
	// logFlushTimeout is how long Close waits for an output that is not being read.
	logFlushTimeout = time.Second
)

// LogWriter passes records to an output on a goroutine of its own, so that a full pipe or a stalled disk blocks no
// caller. It drops the records that exceed its buffer or that the output refuses.
type LogWriter struct {
	wakeups chan struct{}
	stopped chan struct{}

	mutex        sync.Mutex
	buffer       []byte
	droppedCount uint64
	isClosed     bool
}

// NewLogWriter returns a LogWriter that owns output. The caller must call Close.
func NewLogWriter(output io.WriteCloser) *LogWriter {
	w := &LogWriter{wakeups: make(chan struct{}, 1), stopped: make(chan struct{})}
	go func() {
		defer close(w.stopped)
		for range w.wakeups {
			w.flushBuffer(output)
		}
		_ = output.Close() // No log remains to report a failure.
	}()
	return w
}

// Write queues or drops one record. It never fails.
func (w *LogWriter) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed || len(w.buffer) >= maxBufferedLogBytes {
		w.droppedCount++
		return len(record), nil
	}
	w.buffer = append(w.buffer, record...)
	select {
	case w.wakeups <- struct{}{}:
	default:
	}
	return len(record), nil
}

// flushBuffer writes each record separately, so that those of processes that share a pipe do not interleave.
func (w *LogWriter) flushBuffer(output io.Writer) {
	w.mutex.Lock()
	records := w.buffer
	w.buffer = nil
	w.mutex.Unlock()
	for record := range bytes.Lines(records) {
		if _, err := output.Write(record); err != nil {
			w.mutex.Lock()
			w.droppedCount++
			w.mutex.Unlock()
		}
	}
}

// GetDroppedCount returns the number of records that were not written.
func (w *LogWriter) GetDroppedCount() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.droppedCount
}

// Close waits up to logFlushTimeout for the queued records. It must be called once.
func (w *LogWriter) Close() {
	w.mutex.Lock()
	w.isClosed = true
	close(w.wakeups)
	w.mutex.Unlock()
	select {
	case <-w.stopped:
	case <-time.After(logFlushTimeout):
	}
}
