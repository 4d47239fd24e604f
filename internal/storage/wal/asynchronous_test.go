package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

// Only vfs.Default has asynchronous writes, which extend each new or recycled segment by a hole.
func TestAsynchronousSegmentsRecoverAfterEachWrite(t *testing.T) {
	const recordCount, retainedCount = 24, 5
	directory := t.TempDir()
	storagetest.RequireNoError(t, Create(vfs.Default, directory))
	var log *Log
	var images []storagetest.CrashImage
	recordImage := func() {
		image := storagetest.CrashImage{FS: vfs.NewMem(), Acknowledged: log.durable.Load()}
		if _, err := vfs.Clone(vfs.Default, image.FS, directory, testDirectory); err != nil {
			t.Error(err)
		}
		images = append(images, image)
	}
	log, err := Open(directory, Options{SegmentSize: testSegmentSize, BeforeWrite: recordImage})
	storagetest.RequireNoError(t, err)
	for range recordCount {
		syncRecords(t, log, 1)
		log.Truncate(max(log.appended, retainedCount) - retainedCount)
	}
	storagetest.RequireNoError(t, log.Close())
	recordImage()
	for index, image := range images {
		recovered, acknowledged := openLog(t, Options{FS: image.FS}), storage.Position(image.Acknowledged)
		first, last := verifyRecords(t, recovered)
		if last != acknowledged || first > 1 && first+retainedCount > acknowledged {
			t.Errorf("image %d holds records %d to %d, but %d was acknowledged", index, first, last, acknowledged)
		}
		if damage := recovered.GetDamage(); damage != (storage.LogDamage{}) {
			t.Errorf("image %d has damage %+v, expected none", index, damage)
		}
		storagetest.RequireNoError(t, recovered.Close())
	}
}
