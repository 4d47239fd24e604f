package storage

import "sync/atomic"

// Read is a Store.Get that runs in the background.
type Read struct {
	Key []byte
	// Value and Err are the results of Get, once IsFinished has returned true.
	Value      []byte
	Err        error
	isFinished atomic.Bool
}

// Finish publishes the results.
func (r *Read) Finish(value []byte, err error) {
	r.Value, r.Err = value, err
	r.isFinished.Store(true)
}

// IsFinished may be called from any goroutine.
func (r *Read) IsFinished() bool { return r.isFinished.Load() }
