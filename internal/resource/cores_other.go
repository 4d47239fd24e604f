//go:build !linux

package resource

import "runtime"

func countCores() int { return runtime.NumCPU() }
