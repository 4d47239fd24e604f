package activity

// Task is a unit of user code.
type Task interface{ Run() }

// Scheduler runs user code. A node uses goroutines; the simulator uses seeded coroutines.
type Scheduler interface {
	// Spawn runs task later, concurrently with other tasks. It is called under an executor's mutex.
	// A task may block indefinitely, and that must not delay other tasks.
	Spawn(task Task)
	// SpawnNext is Spawn for a task that should precede the queued ones.
	SpawnNext(task Task)
	// NewParker returns a Parker for the calling task.
	NewParker() Parker
	// HasRunnableTasks reports that a task waits for the executor's processor.
	HasRunnableTasks() bool
	// IsSaturated reports that many tasks compute without pause.
	IsSaturated() bool
	// CountMutexWaiter adds change to the number of tasks that wait for the executor's mutex, which the caller may lack.
	CountMutexWaiter(change int)
}

// Parker blocks one task once. It may be recycled after Park returns.
type Parker interface {
	// Park returns once Unpark has been called. The executor's mutex is not held.
	Park()
	// Unpark may precede Park. The executor's mutex is held.
	Unpark()
}
