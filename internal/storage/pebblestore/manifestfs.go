package pebblestore

import (
	"bytes"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

const (
	manifestPrefix = "MANIFEST-"
	mirrorPrefix   = "MIRROR-"
	markerPrefix   = "marker."
	// Pebble creates an empty log, and writes its options to a temporary file.
	logSuffix, temporarySuffix = ".log", ".dbtmp"
)

// manifestFS protects Pebble's manifest in three ways.
//
// It writes a mirror of each manifest. Pebble takes a damaged record for the end of the manifest, and then
// deletes the tables that the later records name.
//
// It syncs a directory before Pebble creates or removes a marker file in it. A marker names the current manifest.
// Pebble creates a manifest, creates its marker, removes the previous marker, and only then syncs the directory.
// A file system may persist those changes in any order.
//
// It hides the write errors of manifests, markers and directories, on which Pebble would end the process. Such
// an error fails the store instead. From then on those files do not change and no file is removed, as after a crash.
// The same holds for the last steps of pebble.Open, which write a log and the options and list the directory. After an
// error there, it would free what a running compaction uses.
type manifestFS struct {
	vfs.FS
	store *Store
}

func (fs manifestFS) runUnlessFailed(write func() error) {
	if fs.store.getFailure() != nil {
		return
	}
	if err := write(); err != nil {
		fs.store.recordFailure(err)
	}
}

func (fs manifestFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	name, paths := fs.PathBase(path), []string{path}
	if strings.HasPrefix(name, manifestPrefix) {
		paths = append(paths, fs.store.getMirrorPath(name))
	} else if !strings.HasPrefix(name, markerPrefix) && !strings.HasSuffix(name, logSuffix) && !strings.HasSuffix(name, temporarySuffix) {
		return fs.FS.Create(path, category)
	}
	fs.syncBeforeMarker(path)
	placeholder, err := vfs.NewMem().Create(name, category)
	result := &metadataFile{File: placeholder, fs: fs}
	for _, path := range paths {
		fs.runUnlessFailed(func() error {
			file, err := fs.FS.Create(path, category)
			if err == nil {
				result.copies = append(result.copies, file)
			}
			return err
		})
	}
	return result, err
}

func (fs manifestFS) OpenDir(path string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &metadataFile{File: directory, fs: fs, copies: []vfs.File{directory}}, nil
}

func (fs manifestFS) Remove(path string) error {
	fs.syncBeforeMarker(path)
	if fs.store.getFailure() != nil {
		return nil
	}
	if name := fs.PathBase(path); strings.HasPrefix(name, manifestPrefix) {
		// The file may be absent, and the next Open removes one that remains.
		_ = fs.FS.Remove(fs.store.getMirrorPath(name))
	}
	return fs.FS.Remove(path)
}

func (fs manifestFS) Rename(oldPath, newPath string) error {
	fs.runUnlessFailed(func() error { return fs.FS.Rename(oldPath, newPath) })
	return nil
}

func (fs manifestFS) List(path string) ([]string, error) {
	names, err := fs.FS.List(path)
	if err != nil {
		fs.store.recordFailure(err)
	}
	return names, nil
}

func (fs manifestFS) Unwrap() vfs.FS { return fs.FS }

func (fs manifestFS) syncBeforeMarker(path string) {
	if strings.HasPrefix(fs.PathBase(path), markerPrefix) {
		fs.runUnlessFailed(func() error { return fsutil.SyncDirectory(fs.FS, fs.PathDir(path)) })
	}
}

// metadataFile appends to each of copies when it is synced. The embedded File serves the methods that Pebble does not use.
type metadataFile struct {
	vfs.File
	fs     manifestFS
	copies []vfs.File
	// pending is what Write has received since the last Sync.
	pending []byte
}

func (f *metadataFile) Write(data []byte) (int, error) {
	f.pending = append(f.pending, data...)
	return len(data), nil
}

// Sync completes one copy before it changes the next.
func (f *metadataFile) Sync() error {
	for _, file := range f.copies {
		f.fs.runUnlessFailed(func() error {
			// A vfs.File may modify the argument of Write, and a directory accepts not even an empty one.
			_, err := bytes.NewReader(bytes.Clone(f.pending)).WriteTo(file)
			return errors.Join(err, fsutil.SyncFile(f.fs.FS, file))
		})
	}
	// Several goroutines sync a directory at once.
	if f.pending != nil {
		f.pending = nil
	}
	return nil
}

func (f *metadataFile) SyncData() error { return f.Sync() }

func (f *metadataFile) Close() error {
	for _, file := range f.copies {
		if err := file.Close(); err != nil {
			f.fs.store.recordFailure(err)
		}
	}
	return nil
}

func (s *Store) getMirrorPath(manifestName string) string {
	return s.getPath(mirrorPrefix + manifestName)
}
