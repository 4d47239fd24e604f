package storage

import (
	"bytes"
	"sync"
	"sync/atomic"
)

// Read is a Store.Get that runs in the background.
type Read struct {
	Key []byte
	// Value and Err are the results of Get, once IsFinished has returned true.
	Value      []byte
	Err        error
	isFinished atomic.Bool
	get        func(key []byte) ([]byte, error)
	once       sync.Once
}

// NewRead returns a read of a copy of key, for which Run calls get.
func NewRead(key []byte, get func(key []byte) ([]byte, error)) *Read {
	return &Read{Key: bytes.Clone(key), get: get}
}

// Run executes the read on the calling goroutine, or waits for the goroutine that does.
func (r *Read) Run() { r.once.Do(func() { r.Finish(r.get(r.Key)) }) }

// Cancel ends the read with ErrInterrupted unless Run has begun, and otherwise waits for that.
func (r *Read) Cancel() { r.once.Do(func() { r.Finish(nil, ErrInterrupted) }) }

// Finish publishes the results.
func (r *Read) Finish(value []byte, err error) {
	r.Value, r.Err = value, err
	r.isFinished.Store(true)
}

// IsFinished may be called from any goroutine.
func (r *Read) IsFinished() bool { return r.isFinished.Load() }
