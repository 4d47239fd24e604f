package pebblestore

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

// linkTarget is the store that LinkRanges is creating.
type linkTarget struct {
	directory string
	fs        vfs.FS
	// checksumErr belongs to the goroutine of LinkRanges.
	checksumErr error
}

// LinkRanges creates a store with the current pairs and the damage of keyRanges in directory, which must not exist. It shares
// the tables through hard links, or copies them to another file system. One goroutine at a time may call it.
// The new store also has finalWrites, and is durable at the return.
func (s *Store) LinkRanges(directory string, options Options, keyRanges []storage.KeyRange, finalWrites []storage.Write) error {
	durable := make(chan struct{}, 1)
	options.OnDurable = func() {
		select {
		case durable <- struct{}{}:
		default:
		}
	}
	if err := s.linkTables(newStore(directory, options), keyRanges); err != nil {
		return fmt.Errorf("link store %s: %w", directory, classifyError(err))
	}
	target, err := Open(directory, options)
	if errors.Is(err, storage.ErrDamaged) {
		// The caller would take that for damage of its own keys.
		return errors.New(err.Error())
	} else if err != nil {
		return err
	}
	// A table may have other keys too. Pebble cannot read a range deletion that starts at the empty key.
	batch := storage.Batch{Writes: finalWrites}
	for _, other := range (storage.DamageList{{KeyRange: storage.KeyRange{Lower: []byte{0}, Upper: allKeys.Upper}}}).SubtractRanges(keyRanges...) {
		batch.DeleteRanges = append(batch.DeleteRanges, other.KeyRange)
	}
	for ticket := target.Commit(batch); ; <-durable {
		if durableTicket, err := target.GetDurable(); durableTicket >= ticket || err != nil {
			return target.Close()
		}
	}
}

// linkTables holds dbMutex, so that the damage is that of the linked tables.
func (s *Store) linkTables(target *Store, keyRanges []storage.KeyRange) error {
	s.dbMutex.RLock()
	defer s.dbMutex.RUnlock()
	if err := s.getFailure(); err != nil {
		return err
	}
	link := &linkTarget{directory: target.directory, fs: target.options.FS}
	s.linkTarget.Store(link)
	defer s.linkTarget.Store(nil)
	// Without a span, Pebble would link every table.
	spans := []pebble.CheckpointSpan{{Start: allKeys.Upper, End: storage.GetPointRange(allKeys.Upper).Upper}}
	for _, keyRange := range keyRanges {
		spans = append(spans, pebble.CheckpointSpan{Start: keyRange.Lower, End: keyRange.Upper})
	}
	err := s.db.Checkpoint(target.directory, pebble.WithRestrictToSpans(spans))
	if err := errors.Join(err, link.checksumErr, s.getFailure()); err != nil {
		return err
	}
	// The deletion of the other keys would leave the damage of the empty key.
	if err := target.saveDamage(s.getDamage().SubtractRanges(storage.GetPointRange(nil))); err != nil {
		return err
	}
	return fsutil.ReplaceFile(target.options.FS, target.getPath(checksummedName), nil)
}

// linkFS passes the changes of a linkTarget to that one's file system, because the layers below know only their own store.
type linkFS struct {
	vfs.FS
	store *Store
}

func (l *linkFS) selectFS(path string) (_ vfs.FS, isTarget bool) {
	if target := l.store.linkTarget.Load(); target != nil && strings.HasPrefix(path, target.directory) {
		return target.fs, true
	}
	return l.FS, false
}

func (l *linkFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	files, isTarget := l.selectFS(path)
	if isTarget && strings.HasSuffix(path, tableSuffix) {
		// This is the copy of a table that cannot be linked.
		category = fsutil.CompactionCategory
	}
	return files.Create(path, category)
}

func (l *linkFS) OpenDir(path string) (vfs.File, error) {
	files, _ := l.selectFS(path)
	return files.OpenDir(path)
}

func (l *linkFS) MkdirAll(path string, permissions os.FileMode) error {
	files, _ := l.selectFS(path)
	return files.MkdirAll(path, permissions)
}

// Link gives the target's table its checksum files. It does not return their error, after which Pebble would copy the table.
func (l *linkFS) Link(oldPath, newPath string) error {
	files, isTarget := l.selectFS(newPath)
	if !isTarget {
		return files.Link(oldPath, newPath)
	}
	checksums, err := readChecksums(files, oldPath)
	if err == nil {
		_, err = files.Stat(oldPath)
	}
	if err == nil {
		err = writeChecksums(files, newPath, checksums)
	} else {
		err = l.store.reportReadError(oldPath, err)
	}
	if err != nil {
		l.store.linkTarget.Load().checksumErr = err
		return nil
	}
	return files.Link(oldPath, newPath)
}

func (l *linkFS) Unwrap() vfs.FS { return l.FS }
