package diskspace_test

import (
	"maps"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// limitedFS is a file system in memory with a capacity. A write that exceeds it is short, and fails with ENOSPC.
type limitedFS struct {
	*vfs.MemFS
	capacity int64
	// failsSyncs makes each sync of a file fail with ENOSPC, and failedSyncCount counts those.
	failsSyncs      atomic.Bool
	failedSyncCount atomic.Int32

	mutex sync.Mutex
	// foreignBytes is the space of other programs.
	foreignBytes int64
	// preallocated has the bytes of each path, until that is removed.
	preallocated map[string]int64
	// linkedNames has the names that a link has repeated in another directory.
	linkedNames map[string]bool
}

func newLimitedFS(capacity int64) *limitedFS {
	return &limitedFS{MemFS: vfs.NewCrashableMem(), capacity: capacity, preallocated: map[string]int64{}, linkedNames: map[string]bool{}}
}

// measureAvailable requires mutex.
func (fs *limitedFS) measureAvailable() int64 {
	sizes := maps.Clone(fs.preallocated)
	for directories := []string{"/"}; len(directories) > 0; directories = directories[1:] {
		names, _ := fs.List(directories[0])
		for _, name := range names {
			path := fs.PathJoin(directories[0], name)
			switch info, err := fs.Stat(path); {
			case err != nil:
			case info.IsDir():
				directories = append(directories, path)
			case fs.linkedNames[name]:
				sizes[name] = max(sizes[name], info.Size())
			default:
				sizes[path] += info.Size()
			}
		}
	}
	available := fs.capacity - fs.foreignBytes
	for _, size := range sizes {
		available -= size
	}
	return max(available, 0)
}

func (fs *limitedFS) getAvailable() int64 {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.measureAvailable()
}

// fillDisk lets another program take or return space until availableBytes remain.
func (fs *limitedFS) fillDisk(availableBytes int64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.foreignBytes += fs.measureAvailable() - availableBytes
}

func (fs *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(fs.getAvailable()), TotalBytes: uint64(fs.capacity)}, nil
}

func (fs *limitedFS) Link(oldPath, newPath string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.linkedNames[fs.PathBase(newPath)] = fs.PathBase(oldPath) == fs.PathBase(newPath)
	return fs.MemFS.Link(oldPath, newPath)
}

func (fs *limitedFS) Remove(path string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	delete(fs.preallocated, path)
	return fs.MemFS.Remove(path)
}

func (fs *limitedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.MemFS.Create(path, category)
	return &limitedFile{File: file, fs: fs, path: path}, err
}

func (fs *limitedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.MemFS.OpenReadWrite(path, category, options...)
	return &limitedFile{File: file, fs: fs, path: path}, err
}

type limitedFile struct {
	vfs.File
	fs   *limitedFS
	path string
}

func (f *limitedFile) Write(data []byte) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	byteCount, err := f.File.Write(data[:min(int64(len(data)), f.fs.measureAvailable())])
	if err == nil && byteCount < len(data) {
		err = syscall.ENOSPC
	}
	return byteCount, err
}

func (f *limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if info, err := f.Stat(); err != nil || offset+int64(len(data))-info.Size() > f.fs.measureAvailable() {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func (f *limitedFile) Preallocate(_, length int64) error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if length-f.fs.preallocated[f.path] > f.fs.measureAvailable() {
		return syscall.ENOSPC
	}
	f.fs.preallocated[f.path] = max(f.fs.preallocated[f.path], length)
	return nil
}

func (f *limitedFile) Sync() error {
	if f.fs.failsSyncs.Load() {
		f.fs.failedSyncCount.Add(1)
		return syscall.ENOSPC
	}
	return f.File.Sync()
}

func (f *limitedFile) SyncData() error { return f.Sync() }
