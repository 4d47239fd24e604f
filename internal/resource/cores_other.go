//go:build !linux

package resource

import "runtime"

func countCores() int { return runtime.NumCPU() }

func readAffinity() func(core int) bool { return func(int) bool { return true } }
