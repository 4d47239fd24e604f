package pebblestore

import (
	"bytes"
	"errors"
	"testing"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

// The store is not opened, so no scrub can find the damage before the read does.
func TestReadServesStaleTable(t *testing.T) {
	fs := createReplicas(t)
	paths := listPaths(t, fs, tableSuffix)
	path := paths[replicaCount]
	current, stale := storagetest.ReadFile(t, fs, path), storagetest.ReadFile(t, fs, paths[0])
	const offset, length = 7, 100
	store := newStore(testDirectory, Options{FS: fs})
	readTable := func() ([]byte, error) {
		file, err := store.pebbleOptions.FS.Open(path)
		storagetest.RequireNoError(t, err)
		data := make([]byte, length)
		byteCount, err := file.ReadAt(data, offset)
		storagetest.RequireNoError(t, file.Close())
		return data[:byteCount], err
	}
	if data, err := readTable(); err != nil || !bytes.Equal(data, current[offset:offset+length]) {
		t.Fatalf("the intact table returns %x with error %v, expected its content", data, err)
	}
	storagetest.WriteFile(t, fs, path, stale)
	if data, err := readTable(); len(data) > 0 || !errors.Is(err, errChecksum) || !errors.Is(err, storage.ErrDamaged) {
		t.Errorf("the stale table returns %d bytes with error %v, expected only a checksum error", len(data), err)
	}
	if _, isReported := store.reportedTables[fs.PathBase(path)]; !isReported {
		t.Errorf("the reported tables are %v, expected %s", store.reportedTables, path)
	}
}
