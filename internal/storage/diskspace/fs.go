package diskspace

import (
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

// guardedFS passes each operation that allocates space, other than a sync, to its Guard.
type guardedFS struct {
	vfs.FS
	guard    *Guard
	priority Priority
}

// GetFS returns a file system whose writes have priority. Those of the category fsutil.CompactionCategory have PriorityBulk.
func (g *Guard) GetFS(priority Priority) vfs.FS {
	return guardedFS{FS: g.fs, guard: g, priority: priority}
}

// IsDefault implements fsutil.Wrapper.
func (fs guardedFS) IsDefault() bool { return fsutil.IsDefault(fs.FS) }

func (fs guardedFS) Unwrap() vfs.FS { return fs.FS }

func (fs guardedFS) runWrite(v *volume, write func() error) error {
	err := fs.guard.runWrite(v, fs.priority, write)
	if fs.priority == PriorityBulk && fsutil.IsOutOfSpace(err) {
		return fmt.Errorf("%w: %w", storage.ErrNoSpace, err)
	}
	return err
}

func (fs guardedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == fsutil.CompactionCategory {
		fs.priority = PriorityBulk
	}
	return fs.openFile(path, func() (vfs.File, error) { return fs.FS.Create(path, category) })
}

func (fs guardedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openFile(path, func() (vfs.File, error) { return fs.FS.OpenReadWrite(path, category, options...) })
}

func (fs guardedFS) openFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	file := &guardedFile{fs: fs, volume: fs.guard.findVolume(path)}
	err := fs.runWrite(file.volume, func() (err error) {
		file.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (fs guardedFS) Link(oldPath, newPath string) error {
	return fs.runWrite(fs.guard.findVolume(newPath), func() error { return fs.FS.Link(oldPath, newPath) })
}

func (fs guardedFS) Rename(oldPath, newPath string) error {
	return fs.runWrite(fs.guard.findVolume(newPath), func() error { return fs.FS.Rename(oldPath, newPath) })
}

func (fs guardedFS) MkdirAll(path string, permissions os.FileMode) error {
	return fs.runWrite(fs.guard.findVolume(path), func() error { return fs.FS.MkdirAll(path, permissions) })
}

type guardedFile struct {
	vfs.File
	fs     guardedFS
	volume *volume
}

// Write continues after the bytes that a failed attempt has appended.
func (f *guardedFile) Write(data []byte) (byteCount int, _ error) {
	err := f.fs.runWrite(f.volume, func() error {
		if f.fs.priority == PriorityBulk && !f.volume.hasBulkSpace(int64(len(data)-byteCount)) {
			return syscall.ENOSPC
		}
		writtenCount, err := f.File.Write(data[byteCount:])
		byteCount += writtenCount
		f.volume.writtenBytes.Add(int64(writtenCount))
		return err
	})
	return byteCount, err
}

// WriteAt writes all of data again, which keeps the alignment of direct I/O.
func (f *guardedFile) WriteAt(data []byte, offset int64) (byteCount int, _ error) {
	err := f.fs.runWrite(f.volume, func() (err error) {
		byteCount, err = f.File.WriteAt(data, offset)
		return err
	})
	return byteCount, err
}
