package pebblestore

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

func TestReportedGarbageLeavesTheDisk(t *testing.T) {
	const keyCount, valueBytes = 4096, 1024
	fs := createFS(t)
	store := openStore(t, Options{FS: fs})
	var creations, removals storage.Batch
	for index := range keyCount {
		key, value := fmt.Appendf(nil, "k%d", index), make([]byte, valueBytes)
		_, _ = rand.Read(value)
		creations.Writes = append(creations.Writes, storage.Write{Key: key, Value: value})
		removals.Writes = append(removals.Writes, storage.Write{Key: key, Value: [][]byte{{1}, nil}[index%2]})
	}
	store.Commit(creations)
	storagetest.RequireNoError(t, storagetest.WaitForDurable(t, store.GetDurable, store.Commit(removals)))
	// The read leaves a cursor on the tables.
	_, err := store.Get([]byte("k0"))
	storagetest.RequireNoError(t, err)
	keyRange := storage.KeyRange{Lower: []byte("k"), Upper: []byte("l")}
	store.ReportGarbage(keyRange, keyCount*valueBytes)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		var byteCount int64
		names, _ := fs.List(testDirectory)
		for _, name := range names {
			if info, err := fs.Stat(store.getPath(name)); err == nil {
				byteCount += info.Size()
			}
		}
		if byteCount < keyCount*valueBytes/10 {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("the store still has %d bytes", byteCount)
		}
	}
	if count := len(storagetest.ReadRange(t, store, keyRange)); count != keyCount/2 {
		t.Errorf("%d keys remain, expected %d", count, keyCount/2)
	}
	store.ReportGarbage(keyRange, keyCount*valueBytes)
	storagetest.RequireNoError(t, store.Close())
}
