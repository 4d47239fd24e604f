//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes returns the defaults, because only Linux has a parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

// lowerThreadPriority does nothing, because only Linux has a priority for each thread that its children inherit.
func lowerThreadPriority() {}
