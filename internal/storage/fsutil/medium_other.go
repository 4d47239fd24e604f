//go:build !linux

package fsutil

func isMediumError(error) bool { return false }
