package pebblestore

import (
	"errors"
	"io"
	"maps"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

const (
	tableSuffix    = ".sst"
	checksumSuffix = ".sum"
	// pooledReadBytes holds the pages of an ordinary block.
	pooledReadBytes = 4 * pageBytes
)

var readBuffers = sync.Pool{New: func() any { return new([pooledReadBytes]byte) }}

// tableFS gives each table a checksum file before Pebble's manifest names the table, and verifies each read
// against it. It is used by pointer, because Pebble compares file systems.
type tableFS struct {
	vfs.FS
	store    *Store
	newPacer func() func(byteCount int)
	// batchChecksums are those of the last batch's tables, by path.
	batchChecksums map[string]*pageChecksums
}

func (fs *tableFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == fsutil.CompactionCategory {
		fs.store.waitForCompactionRetry()
	}
	file, err := fs.FS.Create(path, category)
	isBatch := fs.PathBase(path) == batchTableName || fs.PathBase(path) == suffixTableName
	if err != nil || !isBatch && !strings.HasSuffix(path, tableSuffix) {
		return file, err
	}
	writer := &checksumWriter{File: file, store: fs.store}
	if isBatch {
		fs.batchChecksums[path] = &writer.checksums
	} else {
		writer.tablePath = path
	}
	if category == fsutil.CompactionCategory {
		return newTableFile(writer, fs.newPacer()), nil
	}
	return writer, nil
}

// Link gives the table of a batch its final name.
func (fs *tableFS) Link(batchPath, tablePath string) error {
	if err := fs.FS.Link(batchPath, tablePath); err != nil {
		return err
	}
	return fs.store.addTable(tablePath, fs.batchChecksums[batchPath])
}

func (fs *tableFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if !strings.HasSuffix(path, tableSuffix) {
		return file, err
	}
	if err != nil {
		return nil, fs.store.reportReadError(path, err)
	}
	checksums, err := readChecksums(fs.FS, path)
	if err != nil {
		return nil, errors.Join(fs.store.reportReadError(path, err), file.Close())
	}
	return &verifiedTable{File: file, store: fs.store, path: path, checksums: checksums}, nil
}

func (fs *tableFS) Remove(path string) error {
	if strings.HasSuffix(path, tableSuffix) {
		fs.store.mutex.Lock()
		delete(fs.store.tableSizes, fs.PathBase(path))
		fs.store.mutex.Unlock()
		for _, checksumPath := range getChecksumPaths(fs, path) {
			// The file may be absent, and the next Open removes one that remains.
			_ = fs.FS.Remove(checksumPath)
		}
	}
	return fs.FS.Remove(path)
}

func (fs *tableFS) Unwrap() vfs.FS { return fs.FS }

func (s *Store) addTable(path string, checksums *pageChecksums) error {
	if err := writeChecksums(s.options.FS, path, checksums); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tableSizes[s.options.FS.PathBase(path)] = checksums.size
	return nil
}

func (s *Store) getTableSizes() map[string]int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.tableSizes)
}

type checksumWriter struct {
	vfs.File
	store *Store
	// tablePath is empty for the table of a batch.
	tablePath string
	checksums pageChecksums
}

func (w *checksumWriter) Write(data []byte) (int, error) {
	if w.store.isReopening.Load() {
		// Readers would otherwise wait for the rest of the compaction.
		return 0, storage.ErrInterrupted
	}
	w.checksums.addContent(data)
	return w.File.Write(data)
}

func (w *checksumWriter) Sync() error { return fsutil.SyncFile(w.store.options.FS, w.File) }

func (w *checksumWriter) SyncData() error { return w.Sync() }

func (w *checksumWriter) Close() error {
	if err := w.File.Close(); err != nil || w.tablePath == "" {
		return err
	}
	if err := w.store.addTable(w.tablePath, &w.checksums); err != nil {
		return err
	}
	// Pebble omits its own sync of the directory if an ingestion has made one since the table was created.
	return fsutil.SyncDirectory(w.store.options.FS, w.store.directory)
}

type verifiedTable struct {
	vfs.File
	store     *Store
	path      string
	checksums *pageChecksums
}

func (t *verifiedTable) ReadAt(data []byte, offset int64) (int, error) {
	pooled := readBuffers.Get().(*[pooledReadBytes]byte)
	defer readBuffers.Put(pooled)
	skippedBytes := int(offset % pageBytes)
	buffer, length := pooled[:], (skippedBytes+len(data)+pageBytes-1)/pageBytes*pageBytes
	if length > len(buffer) {
		buffer = make([]byte, length)
	}
	pages, err := t.checksums.readPages(t.File, buffer[:length], offset-int64(skippedBytes))
	if err == nil && len(pages) < skippedBytes+len(data) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return 0, t.store.reportReadError(t.path, err)
	}
	return copy(data, pages[skippedBytes:]), nil
}
