package fsutil

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openSyncedFile(t *testing.T, content []byte) (file *SyncedFile, path string) {
	path = filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	opened, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = opened.Close() })
	EnableDirectIO(opened)
	return &SyncedFile{File: opened}, path
}

func TestConcurrentFilesHaveEachWriteWhenItReturns(t *testing.T) {
	const asynchronousBlockCount, blockCount = 6, 8
	var writers sync.WaitGroup
	for fileIndex := range 4 {
		file, path := openSyncedFile(t, nil)
		writers.Go(func() {
			file.EnableAsynchronousWrites(asynchronousBlockCount * BlockSize)
			block := AllocateAligned(BlockSize)
			for index := range blockCount {
				copy(block, bytes.Repeat([]byte{byte(1 + fileIndex*blockCount + index)}, BlockSize))
				err := file.WriteAndSync(block, int64(index)*BlockSize)
				content, _ := os.ReadFile(path)
				if offset := bytes.Index(content, block); err != nil || offset != index*BlockSize {
					t.Errorf("block %d of file %d is at offset %d, with error %v", index, fileIndex, offset, err)
				}
			}
			if err := SyncDirectory(vfs.Default, filepath.Dir(path)); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
}

func TestEnablingAsynchronousWritesKeepsALongerFile(t *testing.T) {
	expected := bytes.Repeat([]byte{1}, 2*BlockSize)
	file, path := openSyncedFile(t, expected)
	file.EnableAsynchronousWrites(BlockSize)
	if actual, err := os.ReadFile(path); !bytes.Equal(actual, expected) {
		t.Errorf("the file has %d bytes with error %v, expected the original %d", len(actual), err, len(expected))
	}
}

func TestFailedAsynchronousWriteReturnsItsError(t *testing.T) {
	file, _ := openSyncedFile(t, nil)
	unaligned := AllocateAligned(BlockSize)[1:]
	if _, err := file.WriteAt(unaligned, 1); err == nil {
		t.Skip("the file system accepts an unaligned direct write")
	}
	file.EnableAsynchronousWrites(BlockSize)
	if err := file.WriteAndSync(unaligned, 1); err == nil {
		t.Error("an unaligned direct write succeeded")
	}
	if err := file.WriteAndSync(AllocateAligned(BlockSize), 0); err != nil {
		t.Errorf("the next write failed with %v", err)
	}
}
