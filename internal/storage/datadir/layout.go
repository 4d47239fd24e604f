package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/storage/diskspace"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
	"github.com/galloway-freight/fencetx/internal/storage/pebblestore"
	"github.com/galloway-freight/fencetx/internal/storage/wal"
)

const (
	lockName     = "LOCK"
	identityName = "identity.json"
	// pendingIdentityName exists while the directory is being initialized.
	pendingIdentityName = "identity.json.tmp"
	logName             = "wal"
	storeName           = "store"

	// Neither advice makes a node forget that it had data, so each is safe to follow on every node.
	partAdvice = "if its files are lost or damaged, move them away, leave an empty subdirectory %s and restart the node, " +
		"which then marks its replicas as damaged and repairs them from their peers"
	identityAdvice = "copy " + identityName + " from another node of the cluster and set its node_name to %q; " +
		"do not empty the directory"
)

// ignoredNames are entries that an empty directory can have: our lock, and what the operating
// system creates in a mount point or a browsed directory.
var ignoredNames = []string{lockName, "lost+found", ".DS_Store"}

// layout performs the file operations on one data directory.
type layout struct {
	fs   vfs.FS
	path string
	// identity is the expected identity, and after ensureInitialized the stored one.
	identity identity
}

func (l *layout) getPath(name string) string { return l.fs.PathJoin(l.path, name) }

// acquireLock creates the directory if it is absent, and locks it.
func (l *layout) acquireLock() (io.Closer, error) {
	if err := l.createDirectory(l.path); err != nil {
		return nil, err
	}
	// Locking creates or truncates a file, which must not happen in a directory that is not ours.
	if _, err := l.checkContents(); err != nil {
		return nil, err
	}
	lock, err := l.fs.Lock(l.getPath(lockName))
	if _, isPathError := errors.AsType[*fs.PathError](err); err != nil && !isPathError {
		return nil, fmt.Errorf("is in use by another node: lock %s: %w", lockName, err)
	}
	return lock, err
}

// checkContents reports whether the directory is initialized. It fails unless the directory is
// complete, empty or left by an interrupted initialization.
func (l *layout) checkContents() (isInitialized bool, err error) {
	names, err := l.fs.List(l.path)
	if err != nil {
		return false, err
	}
	if slices.Contains(names, identityName) {
		return true, nil
	}
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(ignoredNames, name) || diskspace.IsReserveName(name) })
	if isDisposable, err := l.isInterruptedInitialization(names); isDisposable || err != nil {
		return false, err
	}
	switch {
	case len(names) == 0:
		return false, nil
	case slices.Contains(names, logName) || slices.Contains(names, storeName) || slices.Equal(names, []string{pendingIdentityName}):
		return false, fmt.Errorf("%s is missing; "+identityAdvice, identityName, l.identity.NodeName)
	default:
		return false, fmt.Errorf("is not empty (it contains %q) and has no %s; use an empty directory",
			slices.Min(names), identityName)
	}
}

// isInterruptedInitialization reports whether createParts can have left the entries names. The pending identity alone is
// no proof, because saveState and an operator use that name too.
func (l *layout) isInterruptedInitialization(names []string) (bool, error) {
	if !slices.Contains(names, pendingIdentityName) {
		return false, nil
	}
	for _, name := range names {
		var isUnused bool
		var err error
		switch name {
		case pendingIdentityName:
			isUnused, err = isNewIdentity(l.fs, l.getPath(name), len(names) == 1)
		case logName:
			isUnused, err = wal.IsUnused(l.fs, l.getPath(name))
		case storeName:
			isUnused, err = pebblestore.IsUnused(l.fs, l.getPath(name))
		}
		if !isUnused || err != nil {
			return false, err
		}
	}
	return true, nil
}

// ensureInitialized verifies the identity of an existing directory, or initializes a new one. The
// caller holds the lock.
func (l *layout) ensureInitialized(storeOptions pebblestore.Options) error {
	isInitialized, err := l.checkContents()
	if err != nil {
		return err
	}
	if isInitialized {
		return l.adoptParts(storeOptions)
	}
	if err := l.createParts(storeOptions); err != nil {
		return fmt.Errorf("initialize: %w", err)
	}
	return nil
}

// adoptParts verifies an initialized directory and raises its format version, so that an earlier release refuses it.
func (l *layout) adoptParts(storeOptions pebblestore.Options) error {
	stored, err := verifyIdentity(l.fs, l.getPath(identityName), l.identity)
	if err != nil {
		return err
	}
	if stored.Phase == phaseErasing {
		return l.finishErasure(storeOptions)
	}
	for _, name := range []string{logName, storeName} {
		if _, err := l.fs.Stat(l.getPath(name)); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("subdirectory %s is missing; "+partAdvice, name, name)
		}
	}
	if err := l.checkMarker(stored.State); err != nil {
		return err
	}
	if stored.FormatVersion == formatVersion {
		l.identity = stored
		// This covers a process that was killed just after it renamed the identity file.
		return fsutil.SyncDirectory(l.fs, l.path)
	}
	return l.saveState(stored.migrateState())
}

func (l *layout) saveState(state generation.State) error {
	if state.Generation.IsValid() && state.Generation != l.identity.Generation {
		if err := l.saveMarker(state.Generation); err != nil {
			return err
		}
	}
	l.identity.State = state
	if err := writeIdentity(l.fs, l.getPath(pendingIdentityName), l.identity); err != nil {
		return err
	}
	return l.publishIdentity()
}

// createParts writes the identity under its pending name first, which marks the other entries as an
// unfinished initialization that a later attempt may delete.
func (l *layout) createParts(storeOptions pebblestore.Options) error {
	// The deletions must be durable before writeIdentity replaces the mark of an earlier attempt.
	if err := l.removeParts(); err != nil {
		return err
	}
	if err := writeIdentity(l.fs, l.getPath(pendingIdentityName), l.identity); err != nil {
		return err
	}
	if err := fsutil.SyncDirectory(l.fs, l.path); err != nil {
		return err
	}
	if err := l.createEmptyParts(storeOptions); err != nil {
		return err
	}
	return l.publishIdentity()
}

func (l *layout) removeParts() error {
	return errors.Join(l.removeContents(l.getPath(logName)), l.removeContents(l.getPath(storeName)))
}

// removeContents durably empties the directory at path, if it exists. That stays, because it may be a mount point or a link.
func (l *layout) removeContents(path string) error {
	names, err := l.fs.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if name != "lost+found" && !diskspace.IsReserveName(name) {
			err = errors.Join(err, l.fs.RemoveAll(l.fs.PathJoin(path, name)))
		}
	}
	return errors.Join(err, fsutil.SyncDirectory(l.fs, path))
}

func (l *layout) createEmptyParts(storeOptions pebblestore.Options) error {
	if err := errors.Join(l.createDirectory(l.getPath(logName)), l.createDirectory(l.getPath(storeName))); err != nil {
		return err
	}
	return errors.Join(wal.Create(l.fs, l.getPath(logName)), pebblestore.Create(l.getPath(storeName), storeOptions))
}

func (l *layout) publishIdentity() error {
	if err := l.fs.Rename(l.getPath(pendingIdentityName), l.getPath(identityName)); err != nil {
		return err
	}
	return fsutil.SyncDirectory(l.fs, l.path)
}

// createDirectory durably creates path and its missing ancestors.
func (l *layout) createDirectory(path string) error {
	parent := l.fs.PathDir(path)
	if _, err := l.fs.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := l.createDirectory(parent); err != nil {
		return err
	}
	if err := l.fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return fsutil.SyncDirectory(l.fs, parent)
}
