package diskspace

import (
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

const (
	// pollInterval separates two measurements of the free space, and two attempts at a waiting write.
	pollInterval = 200 * time.Millisecond
	// pollsPerListing is the number of polls between two measurements of the files.
	pollsPerListing = 25
)

// Guard watches the file systems of a data directory. Any goroutine may call its methods.
type Guard struct {
	fs     vfs.FS
	logger *slog.Logger
	// directories starts with the data directory. volumes has the file system of each, and distinctVolumes each once.
	directories              []string
	volumes, distinctVolumes []*volume

	isOpening    atomic.Bool
	waitingCount atomic.Int32
	// polled is closed at the end of the next poll. It is nil unless the monitor runs.
	polled      atomic.Pointer[chan struct{}]
	stopping    chan struct{}
	requestStop func()
	monitor     sync.WaitGroup
}

// NewGuard returns a Guard of the data directory at path, whose subdirectories may be on other file systems. It writes nothing
// before Start. The caller holds the directory's lock.
func NewGuard(fs vfs.FS, logger *slog.Logger, path string, subdirectories ...string) *Guard {
	g := &Guard{fs: fs, logger: logger, directories: []string{path}, stopping: make(chan struct{})}
	g.requestStop = sync.OnceFunc(func() { close(g.stopping) })
	for _, name := range subdirectories {
		g.directories = append(g.directories, fs.PathJoin(path, name))
	}
	volumesByDevice := map[vfs.DeviceID]*volume{}
	var rootDevice vfs.DeviceID
	for index, directory := range g.directories {
		device := rootDevice
		if info, err := fs.Stat(directory); err == nil {
			device = info.DeviceID()
		}
		if index == 0 {
			rootDevice = device
		}
		v := volumesByDevice[device]
		if v == nil {
			v = &volume{fs: fs, reservedBytes: map[string]int64{}}
			volumesByDevice[device], g.distinctVolumes = v, append(g.distinctVolumes, v)
		}
		v.directories, g.volumes = append(v.directories, directory), append(g.volumes, v)
	}
	return g
}

// Start allocates the reserves and lets writes wait for space. It is called once, and Stop must follow.
func (g *Guard) Start() {
	g.pollVolumes(true)
	g.monitor.Go(func() {
		defer func() { close(*g.polled.Swap(nil)) }()
		for pollCount := 1; ; pollCount++ {
			select {
			case <-time.After(pollInterval):
				g.pollVolumes(pollCount%pollsPerListing == 0)
			case <-g.stopping:
				return
			}
		}
	})
}

// Stop makes every waiting write fail, and every later one that finds no space. It may be repeated.
func (g *Guard) Stop() {
	g.requestStop()
	g.monitor.Wait()
}

// pollVolumes renews a released restart reserve before a waiting write can take its space.
func (g *Guard) pollVolumes(listsFiles bool) {
	for _, v := range g.distinctVolumes {
		previous := v.usage.Load()
		if listsFiles {
			v.measureFiles()
		}
		v.updateReserves()
		if usage := v.usage.Load(); usage != nil && usage.Level != LevelNormal && (previous == nil || previous.Level < usage.Level) {
			g.logger.Warn("the disk has little free space", "directory", usage.Directory, "available_bytes", usage.AvailableBytes,
				"is_full", usage.Level == LevelFull)
		}
	}
	if previous := g.polled.Swap(new(make(chan struct{}))); previous != nil {
		close(*previous)
	}
}

// RunOpening lets every write use the restart reserve while open runs.
func (g *Guard) RunOpening(open func() error) error {
	g.isOpening.Store(true)
	defer g.isOpening.Store(false)
	return open()
}

// ListUsages returns the usage of each file system that reports one.
func (g *Guard) ListUsages() (usages []Usage) {
	for _, v := range g.distinctVolumes {
		if usage := v.usage.Load(); usage != nil {
			usages = append(usages, *usage)
		}
	}
	return usages
}

// IsWaiting reports that a write waits for space.
func (g *Guard) IsWaiting() bool { return g.waitingCount.Load() > 0 }

// IsFull reports that a file system is at LevelFull, or that a write waits for space, as it does at a quota.
func (g *Guard) IsFull() bool {
	for _, v := range g.distinctVolumes {
		if usage := v.usage.Load(); usage != nil && usage.Level == LevelFull {
			return true
		}
	}
	return g.IsWaiting()
}

// HasBulkSpace reports whether byteCount further bytes at path leave room for the log and for checkpoints.
func (g *Guard) HasBulkSpace(path string, byteCount int) bool {
	return g.findVolume(path).hasBulkSpace(int64(byteCount))
}

// WaitForWrites blocks while a write waits for space.
func (g *Guard) WaitForWrites() {
	for g.IsWaiting() && g.waitForPoll() {
	}
}

// waitForPoll returns false at once unless the monitor runs.
func (g *Guard) waitForPoll() bool {
	polled := g.polled.Load()
	if polled != nil {
		<-*polled
	}
	return polled != nil
}

func (g *Guard) findVolume(path string) *volume {
	for index := len(g.directories) - 1; index > 0; index-- {
		if strings.HasPrefix(path, g.directories[index]) {
			return g.volumes[index]
		}
	}
	return g.volumes[0]
}

// Priority says what a write does if the file system has no space for it, and the reserve is used up.
type Priority uint8

const (
	// PriorityBulk fails with storage.ErrNoSpace, and already when it would leave no room for the others.
	PriorityBulk Priority = iota
	// PriorityData waits for space.
	PriorityData
	// PriorityIdentity uses the restart reserve, and then fails.
	PriorityIdentity
)

// RunWrite repeats write, which changes the file at path, while it fails for lack of space and priority allows that.
// write must not depend on anything that a failed attempt has written.
func (g *Guard) RunWrite(path string, priority Priority, write func() error) error {
	return g.runWrite(g.findVolume(path), priority, write)
}

func (g *Guard) runWrite(v *volume, priority Priority, write func() error) error {
	isWaiting := false
	for {
		err := write()
		if !fsutil.IsOutOfSpace(err) {
			return err
		}
		if v.releaseReserve(reserveName) || (priority == PriorityIdentity || g.isOpening.Load()) && v.releaseReserve(restartReserveName) {
			continue
		}
		if priority != PriorityData {
			return err
		}
		if !isWaiting {
			isWaiting = true
			g.logger.Warn("a write waits for disk space", "error", err)
			g.waitingCount.Add(1)
			defer g.waitingCount.Add(-1)
		}
		if !g.waitForPoll() {
			return err
		}
	}
}
