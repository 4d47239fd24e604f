package activity

import "sync"

// taskMutex is an executor's mutex as user code takes it. At most one task waits for that mutex itself, so the
// engine's loop, which sends no heartbeat while it waits, does not queue behind the steps of all the others.
type taskMutex struct {
	executor  *sync.Mutex
	waiters   sync.Mutex
	scheduler Scheduler
}

func (m *taskMutex) Lock() {
	isLocked := m.executor.TryLock()
	if !isLocked {
		m.scheduler.CountMutexWaiter(1)
		m.waiters.Lock()
		m.executor.Lock()
		m.waiters.Unlock()
		m.scheduler.CountMutexWaiter(-1)
	}
}

func (m *taskMutex) Unlock() { m.executor.Unlock() }
