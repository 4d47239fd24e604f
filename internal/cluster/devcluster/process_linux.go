package devcluster

import "syscall"

// newProcessAttributes makes the kernel kill a node when its parent dies without calling Stop.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// lowerThreadPriority applies to the calling thread and the processes that it starts.
func lowerThreadPriority() {
	const niceness = 10
	// The call fails only if the priority is already lower.
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), niceness)
}
