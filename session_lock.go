package fencetx

import "sync"

// requestLock is a mutex that may be held during a request. Unlike with sync.Mutex, a goroutine that waits for it lets
// the virtual time of testing/synctest advance. Its zero value is unlocked.
type requestLock struct {
	once sync.Once
	slot chan struct{}
}

func (l *requestLock) Lock() {
	l.once.Do(func() { l.slot = make(chan struct{}, 1) })
	l.slot <- struct{}{}
}

func (l *requestLock) Unlock() { <-l.slot }
