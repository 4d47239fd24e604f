package diskspace

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Both reserves are empty files with allocated blocks, so a copy of the directory does not contain them.
const (
	// reserveName is released for the first write that fails.
	reserveName = "RESERVE"
	// restartReserveName is released only to open the directory or to change its identity file.
	restartReserveName = "RESERVE-RESTART"

	// restartReserveBytes holds a new manifest of the store, its mirror, and the first frames of the log.
	restartReserveBytes = 2 << 20
	// The reserve grows with the node's files from minReserveBytes. At logReserveBytes it holds the segments that the log cycles through.
	minReserveBytes, logReserveBytes = 4 << 20, 32 << 20
)

// IsReserveName reports whether a file of that name is a reserve.
func IsReserveName(name string) bool { return name == reserveName || name == restartReserveName }

// Level says how little space a file system has.
type Level uint8

// The levels, in ascending severity.
const (
	LevelNormal Level = iota
	// LevelLow is only a warning.
	LevelLow
	// LevelFull leaves the remaining space to the work that frees some.
	LevelFull
)

// Usage is the last measurement of one file system.
type Usage struct {
	// Directory is the first of the Guard's directories on that file system.
	Directory                  string
	AvailableBytes, TotalBytes int64
	// MarginBytes is the available space below which Level is LevelFull.
	MarginBytes int64
	Level       Level
	// reserveBytes is the size that the reserve should have, and bulkFloorBytes the space that no bulk write may take.
	reserveBytes, bulkFloorBytes int64
}

// computeMargin leaves room for the log, the change feed, a checkpoint of each replica and a compaction.
func computeMargin(totalBytes, fileBytes int64) int64 {
	return min(totalBytes/8, 1<<30+fileBytes/16)
}

// volume is one file system.
type volume struct {
	fs          vfs.FS
	directories []string
	// usage is nil if the file system reports none.
	usage atomic.Pointer[Usage]
	// writtenBytes counts the writes since usage was measured.
	writtenBytes atomic.Int64

	// mutex guards the other fields and the files of the reserves.
	mutex     sync.Mutex
	fileBytes int64
	// reservedBytes has the size of each reserve that this process has allocated.
	reservedBytes map[string]int64
}

// measureFiles ignores errors, because files vanish at any time.
func (v *volume) measureFiles() {
	var fileBytes int64
	for _, directory := range v.directories {
		names, _ := v.fs.List(directory)
		for _, name := range names {
			if info, err := v.fs.Stat(v.fs.PathJoin(directory, name)); err == nil && !info.IsDir() {
				fileBytes += info.Size()
			}
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.fileBytes = fileBytes
}

// measureUsage requires mutex.
func (v *volume) measureUsage() *Usage {
	v.writtenBytes.Store(0)
	measured, err := v.fs.GetDiskUsage(v.directories[0])
	if err != nil || measured.TotalBytes == 0 {
		v.usage.Store(nil)
		return nil
	}
	usage := &Usage{Directory: v.directories[0], AvailableBytes: int64(measured.AvailBytes), TotalBytes: int64(measured.TotalBytes)}
	usage.MarginBytes = computeMargin(usage.TotalBytes, v.fileBytes)
	// The release of the reserve does not end LevelFull, but lets a compaction run.
	usage.reserveBytes = min(minReserveBytes+2*v.fileBytes, logReserveBytes+v.fileBytes/32, usage.MarginBytes/2)
	usage.bulkFloorBytes = usage.reserveBytes / 2
	fullBelow := usage.MarginBytes
	if previous := v.usage.Load(); previous != nil && previous.Level == LevelFull {
		// The files of a compaction come and go.
		fullBelow += usage.MarginBytes / 4
	}
	if usage.AvailableBytes < fullBelow {
		usage.Level = LevelFull
	} else if usage.AvailableBytes < 2*usage.MarginBytes {
		usage.Level = LevelLow
	}
	v.usage.Store(usage)
	return usage
}

// updateReserves measures the usage, and allocates what the reserves lack.
func (v *volume) updateReserves() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	usage := v.measureUsage()
	if usage == nil {
		return
	}
	v.growReserve(restartReserveName, min(restartReserveBytes, v.reservedBytes[restartReserveName]+usage.AvailableBytes))
	if usage.Level != LevelFull {
		if v.reservedBytes[reserveName] > 2*usage.reserveBytes {
			v.removeReserve(reserveName)
		}
		v.growReserve(reserveName, usage.reserveBytes-usage.reserveBytes%(1<<20))
	}
}

// growReserve ignores errors: without a reserve, a write waits sooner. The next call repeats the allocation.
func (v *volume) growReserve(name string, byteCount int64) {
	if byteCount <= v.reservedBytes[name] {
		return
	}
	file, err := v.fs.OpenReadWrite(v.fs.PathJoin(v.directories[0], name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	if err := errors.Join(file.Preallocate(0, byteCount), file.Close()); err == nil || errors.Is(err, errors.ErrUnsupported) {
		v.reservedBytes[name] = byteCount
	}
	v.measureUsage()
}

// releaseReserve reports whether the reserve existed.
func (v *volume) releaseReserve(name string) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.removeReserve(name)
}

func (v *volume) removeReserve(name string) bool {
	delete(v.reservedBytes, name)
	isReleased := v.fs.Remove(v.fs.PathJoin(v.directories[0], name)) == nil
	v.measureUsage()
	return isReleased
}

// hasBulkSpace reports whether a write of byteCount bytes leaves room for the log and for checkpoints.
func (v *volume) hasBulkSpace(byteCount int64) bool {
	usage := v.usage.Load()
	return usage == nil || usage.AvailableBytes-v.writtenBytes.Load()-byteCount >= usage.bulkFloorBytes
}
