package pebblestore

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

const segmentsPerBatch = minSuffixBytes / minSuffixValueBytes

// commitSegments replaces the lowest key and appends incompressible values, like a coordinator's checkpoint.
func commitSegments(t *testing.T, store *Store, version int) {
	t.Helper()
	batch := storage.Batch{Writes: []storage.Write{{Key: []byte("manifest"), Value: []byte(strconv.Itoa(version))}}}
	for index := range segmentsPerBatch {
		value := make([]byte, minSuffixValueBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never returns an error.
		batch.Writes = append(batch.Writes, storage.Write{Key: fmt.Appendf(nil, "segment/%03d/%03d", version, index), Value: value})
	}
	storagetest.RequireNoError(t, storagetest.WaitForDurable(t, store.GetDurable, store.Commit(batch)))
}

func TestCompactionSkipsAppendedSegments(t *testing.T) {
	store := openStore(t, Options{FS: createFS(t)})
	for version := 1; version <= compactionBatchCount; version++ {
		commitSegments(t, store, version)
	}
	storagetest.WaitUntil(t, func() bool { return store.db.Metrics().Compact.Count > 0 })
	if byteCount := store.db.Metrics().Total().TableBytesCompacted; byteCount >= minSuffixValueBytes {
		t.Errorf("compactions wrote %d bytes, expected less than one segment", byteCount)
	}
	storagetest.RequireNoError(t, store.Close())
}

func TestCrashKeepsBothTablesOfBatchOrNeither(t *testing.T) {
	recorder := storagetest.NewCrashRecorder(createFS(t))
	store := openStore(t, Options{FS: recorder})
	commitSegments(t, store, 1)
	recorder.Acknowledge(1)
	commitSegments(t, store, 2)
	storagetest.RequireNoError(t, store.Close())
	for index, image := range recorder.GetImages() {
		store := openStore(t, Options{FS: image.FS})
		contents := storagetest.ReadRange(t, store, allKeys)
		version, _ := strconv.Atoi(contents["manifest"]) // An absent manifest is version 0.
		if version < int(image.Acknowledged) || len(contents) != version*segmentsPerBatch+min(version, 1) {
			t.Errorf("image %d has version %d with %d keys, after version %d was durable", index, version, len(contents), image.Acknowledged)
		}
		commitSegments(t, store, 3)
		storagetest.RequireNoError(t, store.Close())
	}
}
