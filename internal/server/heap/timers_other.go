//go:build !linux

package heap

func startMarkInterrupts() (stop func()) { return func() {} }
