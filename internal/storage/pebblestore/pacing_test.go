package pebblestore

import (
	"crypto/rand"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

func TestCompactionRateGrowsWithPendingBytesAndSublevels(t *testing.T) {
	const pendingBytes = 2400 << 20
	for _, test := range []struct {
		pendingBytes  int64
		sublevelCount int
		expected      int64
	}{
		{0, 0, minCompactionRate},
		{pendingBytes, compactionSublevels, 10 << 20},
		{pendingBytes, compactionSublevels + 2*sublevelsPerDoubling, 40 << 20},
		{0, 100_000, maxCompactionRate},
	} {
		if rate := getCompactionRate(test.pendingBytes, test.sublevelCount); rate != test.expected {
			t.Errorf("getCompactionRate(%d, %d) = %d, expected %d", test.pendingBytes, test.sublevelCount, rate, test.expected)
		}
	}
}

// Pebble does not export compactionCategory, so an upgrade could end the pacing without any other failure.
func TestCompactionOutputReachesPacer(t *testing.T) {
	var pacedBytes atomic.Int64
	s := newStore("store", Options{FS: vfs.NewMem()})
	s.pebbleOptions.FS = &tableFS{batchChecksums: map[string]*pageChecksums{}, FS: s.options.FS, store: s, newPacer: func() func(int) {
		return func(byteCount int) { pacedBytes.Add(int64(byteCount)) }
	}}
	var err error
	s.db, err = pebble.Open(s.directory, s.pebbleOptions)
	storagetest.RequireNoError(t, err)
	value := make([]byte, 10_000)
	_, _ = rand.Read(value) // incompressible
	for range 2 {
		storagetest.RequireNoError(t, s.ingestBatch(&storage.Batch{Writes: []storage.Write{{Key: []byte("key"), Value: value}}}))
	}
	storagetest.RequireNoError(t, s.db.Compact(t.Context(), []byte("a"), []byte("z"), false))
	storagetest.RequireNoError(t, s.db.Close())
	if byteCount := int(pacedBytes.Load()); byteCount < len(value) || byteCount >= 2*len(value) {
		t.Errorf("the pacer counted %d bytes, expected one table with a value of %d", byteCount, len(value))
	}
}
