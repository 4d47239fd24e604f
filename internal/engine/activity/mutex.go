package activity

import "sync"

// taskMutex is an executor's mutex as user code takes it. At most one task waits for that mutex itself, so the
// engine's loop, which sends no heartbeat while it waits, does not queue behind the steps of all the others.
type taskMutex struct {
	executor *sync.Mutex
	waiters  sync.Mutex
}

func (m *taskMutex) Lock() {
	isLocked := m.executor.TryLock()
	if !isLocked {
		m.waiters.Lock()
		m.executor.Lock()
		m.waiters.Unlock()
	}
}

func (m *taskMutex) Unlock() { m.executor.Unlock() }
