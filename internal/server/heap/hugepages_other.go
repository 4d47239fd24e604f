//go:build !linux

package heap

// adviseHugePages does nothing, because only Linux has the request.
func adviseHugePages(uint64) []uintptr { return nil }

func populateChunk(uintptr) {}

func markHugePages([]byte) {}
