package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

func newOptions(fs vfs.FS) Options {
	return Options{ClusterID: "cluster-a", NodeName: "node-a", FS: fs}
}

func openDirectory(t *testing.T, path string, options Options) *Directory {
	t.Helper()
	directory, err := Open(path, options)
	storagetest.RequireNoError(t, err)
	t.Cleanup(func() { storagetest.RequireNoError(t, directory.Close()) })
	return directory
}

// startWrites requests record 1 and batch 1.
func startWrites(directory *Directory) {
	directory.Log.Append([]byte("record"))
	directory.Log.Sync()
	directory.Store.Commit(storage.Batch{Writes: []storage.Write{{Key: []byte("key"), Value: []byte("value")}}})
}

func waitForWrites(t *testing.T, directory *Directory) {
	t.Helper()
	storagetest.RequireNoError(t, storagetest.WaitForDurable(t, directory.Log.GetDurable, 1))
	storagetest.RequireNoError(t, storagetest.WaitForDurable(t, directory.Store.GetDurable, 1))
}

func checkWrites(t *testing.T, directory *Directory) {
	t.Helper()
	position, err := directory.Log.GetDurable()
	storagetest.RequireNoError(t, err)
	value, err := directory.Store.Get([]byte("key"))
	if err != nil || position != 1 || string(value) != "value" {
		t.Fatalf("log ends at %d and Get() = %q, %v, expected 1 and \"value\"", position, value, err)
	}
}

func TestOpenRefusesDamagedOrForeignDirectory(t *testing.T) {
	for name, test := range map[string]struct {
		identity, removedPattern, expectedMessage string
	}{
		"other cluster":  {identity: `{"format_version":1,"cluster_id":"b","node_name":"node-a"}`, expectedMessage: `belongs to cluster "b"`},
		"other node":     {identity: `{"format_version":1,"cluster_id":"cluster-a","node_name":"b"}`, expectedMessage: `belongs to node "b"`},
		"newer format":   {identity: `{"format_version":4,"cluster_id":7}`, expectedMessage: "format version is 4"},
		"no version":     {identity: `{}`, expectedMessage: "format_version is 0"},
		"invalid syntax": {identity: `{"format`, expectedMessage: "identity.json is invalid"},
		"no identity":    {removedPattern: identityName, expectedMessage: "identity.json is missing"},
		"no log":         {removedPattern: "wal", expectedMessage: "wal is missing"},
		"no store":       {removedPattern: "store", expectedMessage: "store is missing"},
		"no manifest":    {removedPattern: "store/*MANIFEST-*", expectedMessage: "leave an empty subdirectory store"},
		"no marker":      {removedPattern: "store/marker.manifest.*", expectedMessage: "leave an empty subdirectory store"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := t.TempDir()
			directory := openDirectory(t, path, newOptions(nil))
			startWrites(directory)
			storagetest.RequireNoError(t, directory.Close())
			if test.identity != "" {
				storagetest.WriteFile(t, vfs.Default, filepath.Join(path, identityName), []byte(test.identity))
			} else {
				matches, err := filepath.Glob(filepath.Join(path, test.removedPattern))
				storagetest.RequireNoError(t, err)
				for _, match := range matches {
					storagetest.RequireNoError(t, os.RemoveAll(match))
				}
			}
			// The second attempt shows that the first released the lock and replaced nothing.
			for range 2 {
				_, err := Open(path, newOptions(nil))
				storagetest.RequireErrorContains(t, err, path, test.expectedMessage)
			}
		})
	}
}

func TestPendingIdentityDeletesData(t *testing.T) {
	for name, test := range map[string]struct {
		emptiedParts       []string
		otherName, content string
	}{
		"log":                 {emptiedParts: []string{storeName}},
		"store":               {emptiedParts: []string{logName}},
		"instance":            {[]string{logName, storeName}, pendingIdentityName, `{"instance":{"created_at_ms":5,"nonce":"7"}}`},
		"incomplete identity": {[]string{logName, storeName}, pendingIdentityName, `{"format`},
		"foreign file":        {[]string{logName, storeName}, "notes.txt", "notes"},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			directory := openDirectory(t, "node", newOptions(fs))
			startWrites(directory)
			storagetest.RequireNoError(t, errors.Join(directory.Close(), fs.Rename("node/"+identityName, "node/"+pendingIdentityName)))
			for _, part := range test.emptiedParts {
				storagetest.RequireNoError(t, errors.Join(fs.RemoveAll("node/"+part), fs.MkdirAll("node/"+part, 0o700)))
			}
			if test.otherName != "" {
				storagetest.WriteFile(t, fs, "node/"+test.otherName, []byte(test.content))
			}
			expected := fs.String()
			_, err := Open("node", newOptions(fs))
			storagetest.RequireErrorContains(t, err, "identity.json is missing")
			if actual := fs.String(); actual != expected {
				t.Errorf("the files are\n%s\nexpected\n%s", actual, expected)
			}
		})
	}
}

func TestEmptiedPartsOpenAsDamaged(t *testing.T) {
	fs := vfs.NewMem()
	storagetest.RequireNoError(t, openDirectory(t, "node", newOptions(fs)).Close())
	for _, name := range []string{logName, storeName} {
		storagetest.RequireNoError(t, errors.Join(fs.RemoveAll("node/"+name), fs.MkdirAll("node/"+name, 0o700)))
	}
	for range 2 {
		directory := openDirectory(t, "node", newOptions(fs))
		_, err := directory.Store.Get([]byte("key"))
		if damage := directory.Log.GetDamage(); damage.Position == 0 || !errors.Is(err, storage.ErrDamaged) {
			t.Errorf("the log's damage is %v and the store's error is %v, expected both to report damage", damage, err)
		}
		storagetest.RequireNoError(t, directory.Close())
	}
}

func TestFullDiskGetsNoAdviceToMoveFiles(t *testing.T) {
	for _, name := range []string{logName, storeName} {
		fs := vfs.NewMem()
		storagetest.RequireNoError(t, openDirectory(t, "node", newOptions(fs)).Close())
		failPart := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(operation.Path, "node/"+name) {
				return syscall.ENOSPC
			}
			return nil
		})
		_, err := Open("node", newOptions(errorfs.Wrap(fs, failPart)))
		if !errors.Is(err, syscall.ENOSPC) || strings.Contains(err.Error(), "move") {
			t.Errorf("Open without space in %s = %v, expected ENOSPC without advice to move files", name, err)
		}
	}
}

func TestOpenLeavesUnrelatedDirectoryUnchanged(t *testing.T) {
	path := t.TempDir()
	filePath := filepath.Join(path, "notes.txt")
	storagetest.WriteFile(t, vfs.Default, filePath, []byte("notes"))
	_, err := Open(path, newOptions(nil))
	storagetest.RequireErrorContains(t, err, "not empty", "notes.txt")
	_, err = Open(filePath, newOptions(nil))
	storagetest.RequireErrorContains(t, err, "not a directory")
	if entries, err := os.ReadDir(path); err != nil || len(entries) != 1 {
		t.Fatalf("entries = %v, %v, expected only notes.txt", entries, err)
	}
}

func TestOpenRequiresIdentity(t *testing.T) {
	_, err := Open(t.TempDir(), Options{ClusterID: "cluster-a"})
	storagetest.RequireErrorContains(t, err, "must not be empty")
}

func TestLockIsExclusiveUntilClose(t *testing.T) {
	path := t.TempDir()
	// A new mount point counts as empty.
	storagetest.RequireNoError(t, os.Mkdir(filepath.Join(path, "lost+found"), 0o700))
	directory := openDirectory(t, path, newOptions(nil))
	_, err := Open(path, newOptions(nil))
	storagetest.RequireErrorContains(t, err, "in use by another node")
	storagetest.RequireNoError(t, directory.Close())
	openDirectory(t, path, newOptions(nil))
}

func TestCrashAtEachSyncOfInitialization(t *testing.T) {
	const path = "/data/node"
	recorder := storagetest.NewCrashRecorder(vfs.NewCrashableMem())
	directory := openDirectory(t, path, newOptions(recorder))
	id := instance.ID{CreatedAt: 5, Nonce: 7}
	storagetest.RequireNoError(t, directory.SaveState(generation.State{Instance: id}))
	startWrites(directory)
	waitForWrites(t, directory)
	recorder.Acknowledge(1)
	storagetest.RequireNoError(t, directory.Close())
	for _, image := range recorder.GetImages() {
		directory := openDirectory(t, path, newOptions(image.FS))
		if image.Acknowledged == 1 {
			checkWrites(t, directory)
		}
		if stored := directory.GetState().Instance; stored != id && (image.Acknowledged == 1 || stored.IsValid()) {
			t.Errorf("the instance is %q, expected %q", stored, id)
		}
		storagetest.RequireNoError(t, directory.Close())
	}
}

func TestCrashAtEachSyncOfVersionChange(t *testing.T) {
	const path = "/data/node"
	fs, identityPath := vfs.NewCrashableMem(), filepath.Join(path, identityName)
	directory := openDirectory(t, path, newOptions(fs))
	startWrites(directory)
	storagetest.RequireNoError(t, directory.Close())
	oldIdentity := identity{FormatVersion: 1, ClusterID: "cluster-a", NodeName: "node-a"}
	storagetest.RequireNoError(t, errors.Join(writeIdentity(fs, identityPath, oldIdentity), fsutil.SyncDirectory(fs, path)))

	recorder := storagetest.NewCrashRecorder(fs)
	directory = openDirectory(t, path, newOptions(recorder))
	stored, err := verifyIdentity(fs.CrashClone(vfs.CrashCloneCfg{}), identityPath, oldIdentity)
	if err != nil || stored.FormatVersion != formatVersion || stored.Instance != instance.Legacy {
		t.Errorf("the durable identity after Open is %+v, with error %v, expected the legacy instance in version %d", stored, err, formatVersion)
	}
	storagetest.RequireNoError(t, directory.Close())
	for _, image := range recorder.GetImages() {
		checkWrites(t, openDirectory(t, path, newOptions(image.FS)))
	}
}

func TestStallBlocksWritesUntilItEnds(t *testing.T) {
	for name, endStall := range map[string]func(*testing.T, *Directory){
		"expiry": func(t *testing.T, directory *Directory) {
			directory.SetStall(time.Millisecond)
			waitForWrites(t, directory)
		},
		"Close": func(*testing.T, *Directory) {},
	} {
		t.Run(name, func(t *testing.T) {
			options, notifications := newOptions(vfs.NewMem()), make(chan struct{}, 2)
			options.OnDurable = func() { notifications <- struct{}{} }
			directory := openDirectory(t, "node", options)
			directory.SetStall(time.Hour)
			startWrites(directory)
			select {
			case <-notifications:
				t.Fatal("a write finished during the stall")
			case <-time.After(50 * time.Millisecond):
			}
			endStall(t, directory)
			storagetest.RequireNoError(t, directory.Close())
			if len(notifications) != 2 {
				t.Errorf("OnDurable was called %d times, expected 2", len(notifications))
			}
			checkWrites(t, openDirectory(t, "node", options))
		})
	}
}

func TestWriteDelayPostponesWrites(t *testing.T) {
	const delay = 50 * time.Millisecond
	directory := openDirectory(t, "node", newOptions(vfs.NewMem()))
	directory.SetWriteDelay(delay)
	start := time.Now()
	startWrites(directory)
	waitForWrites(t, directory)
	if elapsed := time.Since(start); elapsed < delay {
		t.Errorf("the writes took %s, expected at least %s", elapsed, delay)
	}
}

func TestEraseKeepsLinkToLogVolume(t *testing.T) {
	path, volume := t.TempDir(), filepath.Join(t.TempDir(), "volume")
	options, logPath := Options{ClusterID: "cluster", NodeName: "node"}, filepath.Join(path, logName)
	directory := openDirectory(t, path, options)
	startWrites(directory)
	waitForWrites(t, directory)
	storagetest.RequireNoError(t, errors.Join(directory.Close(), os.Rename(logPath, volume), os.Symlink(volume, logPath)))
	directory = openDirectory(t, path, options)
	storagetest.RequireNoError(t, directory.Erase())
	if target, err := os.Readlink(logPath); err != nil || target != volume {
		t.Errorf("the log is a link to %q with the error %v, expected %q", target, err, volume)
	}
	storagetest.RequireNoError(t, directory.Log.Replay(func(_ storage.Position, record []byte) error {
		t.Errorf("the erased log has the record %q", record)
		return nil
	}))
	storagetest.RequireNoError(t, directory.Close())
}

// A partial copy would keep the disk full, so that the store would not open.
func TestCopyThatFillsTheDiskIsRemovedBeforeTheStoreOpens(t *testing.T) {
	files := vfs.NewMem()
	directory, err := Open("data", newOptions(files))
	storagetest.RequireNoError(t, err)
	storagetest.RequireNoError(t, directory.Close())
	pendingPath := directory.getSetAsidePath(pendingReplicaName)
	storagetest.RequireNoError(t, files.MkdirAll(pendingPath, 0o700))
	fullDisk := errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if _, err := files.Stat(pendingPath); err == nil && operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
	storagetest.RequireNoError(t, openDirectory(t, "data", newOptions(fullDisk)).Close())
}

// fullSetAsideFS has no space for a pending replica. An errorfs would report each absent reserve as removed.
type fullSetAsideFS struct{ vfs.FS }

func (fs fullSetAsideFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(path, pendingReplicaName) {
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(path, category)
}

func TestSetAsideOnFullDiskLeavesNoCopy(t *testing.T) {
	files := vfs.NewMem()
	directory := openDirectory(t, "data", newOptions(fullSetAsideFS{files}))
	err := directory.AddReplica(storage.SetAsideReplica{Group: 1}, []storage.KeyRange{{Lower: []byte("a"), Upper: []byte("z")}}, nil)
	if _, statErr := files.Stat(directory.getSetAsidePath(pendingReplicaName)); !errors.Is(err, storage.ErrNoSpace) || statErr == nil {
		t.Errorf("AddReplica returned %v, and the pending copy exists: %t; expected ErrNoSpace and no copy", err, statErr == nil)
	}
}
