package pebblestore

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

// manifestBlockBytes is the distance between the offsets at which Pebble always starts a checksummed chunk.
const manifestBlockBytes = 32 << 10

// writeManifest starts a manifest with batchCount large records, and then commits version. It returns the paths of both copies.
func writeManifest(t *testing.T, fs vfs.FS, batchCount, version int) []string {
	t.Helper()
	store := openStore(t, Options{FS: fs})
	for range batchCount {
		commitBatch(t, store, storage.Batch{Writes: []storage.Write{{Key: bytes.Repeat([]byte("k"), 1<<10), Value: []byte{}}}})
	}
	commitReplicas(t, store, version)
	storagetest.RequireNoError(t, store.Close())
	name, err := atomicfs.ReadMarker(fs, testDirectory, "manifest")
	storagetest.RequireNoError(t, err)
	return []string{store.getPath(name), store.getMirrorPath(name)}
}

func TestManifestWithEarlierContent(t *testing.T) {
	original := createFS(t)
	earlier := storagetest.ReadFile(t, original, writeManifest(t, original, 60, 1)[0])
	paths := writeManifest(t, original, 20, 2)
	current, continued := storagetest.ReadFile(t, original, paths[0]), original.CrashClone(vfs.CrashCloneCfg{})
	for name, content := range map[string][]byte{
		"earlier file":   earlier,
		"earlier blocks": slices.Concat(current[:manifestBlockBytes], earlier[manifestBlockBytes:]),
		"later file":     storagetest.ReadFile(t, continued, writeManifest(t, continued, 60, 3)[0]),
	} {
		for _, path := range paths {
			t.Run(path+"/"+name, func(t *testing.T) {
				fs := original.CrashClone(vfs.CrashCloneCfg{})
				storagetest.WriteFile(t, fs, path, bytes.Clone(content))
				checkRepair(t, fs, 0)
			})
		}
	}
	for _, path := range paths {
		storagetest.WriteFile(t, original, path, bytes.Clone(earlier))
	}
	_, err := Open(testDirectory, Options{FS: original})
	storagetest.RequireErrorContains(t, err, storage.ErrDamaged.Error())
}

func TestInvalidMarkerIsDamage(t *testing.T) {
	for _, name := range []string{"marker.format-version.000099.0x1", "marker.format-version.000099.001", "marker.manifest.x"} {
		fs := createReplicas(t)
		storagetest.WriteFile(t, fs, fs.PathJoin(testDirectory, name), nil)
		_, err := Open(testDirectory, Options{FS: fs})
		storagetest.RequireErrorContains(t, err, storage.ErrDamaged.Error())
	}
}
