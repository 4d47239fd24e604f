package pebblestore

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

// Pebble can neither compact nor drop a table that it cannot read. The store therefore records the table's key
// range as damaged, renames the file, and puts an empty table in its place.

const (
	// damageName is the file with the damaged ranges. It exists while there are any.
	damageName = "DAMAGE"
	// quarantineSuffix marks a damaged table, which is kept until no damaged range remains.
	quarantineSuffix = ".damaged"
	// tableFooterBytes is at least the length of a table's footer.
	tableFooterBytes = 64
)

// missingTablePattern matches the only form in which Pebble names a missing table.
var missingTablePattern = regexp.MustCompile(`file (\d+) \(type sstable\) unknown to the objstorage provider`)

// allKeys contains every key of a node.
var allKeys = storage.KeyRange{Upper: []byte{0xff}}

// GetIntegrity implements storage.Store.
func (s *Store) GetIntegrity() storage.Integrity {
	return storage.Integrity{
		Damage: s.getDamage(), DamagedFileCount: s.damagedFileCount.Load(),
		ScrubbedBytes: s.scrub.byteCount.Load(), ScrubPassCount: s.scrub.passCount.Load(), ScrubProgress: s.scrub.getProgress(),
	}
}

func (s *Store) getDamage() storage.DamageList {
	if damage := s.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}

// reportReadError returns the error for Pebble of a failed read of the table at path. Any goroutine may call it.
func (s *Store) reportReadError(path string, err error) error {
	if !isFileDamage(err) && !pebble.IsCorruptionError(err) {
		return err
	}
	name := s.options.FS.PathBase(path)
	err = fmt.Errorf("table %s: %w", name, err)
	s.mutex.Lock()
	s.reportedTables[name] = err.Error()
	s.mutex.Unlock()
	s.wakeWriter()
	return fmt.Errorf("%w: %w", storage.ErrDamaged, err)
}

// classifyError makes the errors of Pebble's own checks match storage.ErrDamaged.
func classifyError(err error) error {
	if err != nil && pebble.IsCorruptionError(err) && !errors.Is(err, storage.ErrDamaged) {
		return fmt.Errorf("%w: %w", storage.ErrDamaged, err)
	}
	return err
}

// handleBackgroundError fails the store, because Pebble would retry a failed compaction without end. One that
// has run out of space has deleted its tables, and changed nothing.
func (s *Store) handleBackgroundError(err error) {
	if errors.Is(err, storage.ErrNoSpace) {
		s.postponeCompactions(err)
	} else if storage.IsFatal(classifyError(err)) {
		s.recordFailure(err)
	}
}

func getTableName(table *pebble.SSTableInfo) string {
	return table.BackingSSTNum.String() + tableSuffix
}

// takeReportedTables omits the tables that a compaction has removed.
func (s *Store) takeReportedTables() map[string]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reasons := maps.Clone(s.reportedTables)
	clear(s.reportedTables)
	maps.DeleteFunc(reasons, func(name, _ string) bool { return s.tableSizes[name] == 0 })
	return reasons
}

// confineDamage reopens the database without the reported tables.
func (s *Store) confineDamage() error {
	reasons := s.takeReportedTables()
	if len(reasons) == 0 {
		return nil
	}
	defer s.options.OnDurable()
	s.mayPauseCompactions.Store(false)
	s.stopGarbageCompaction()
	s.isReopening.Store(true)
	s.dbMutex.Lock()
	defer s.dbMutex.Unlock()
	s.readerMutex.Lock()
	defer s.readerMutex.Unlock()
	s.interruptIterators()
	err := errors.Join(s.closeReader(), s.db.Close())
	s.db = nil
	s.isReopening.Store(false)
	if err == nil {
		err = s.openDatabase(reasons)
	}
	if err != nil {
		// A reader that finds no database returns the failure.
		s.recordFailure(err)
	}
	return err
}

// inspectFiles prepares the files for pebble.Open. It reads only tables of release 0.1.0.
// reasons has the names of tables that are known to be damaged.
func (s *Store) inspectFiles(reasons map[string]string) error {
	if err := errors.Join(s.getFailure(), s.restoreManifest()); err != nil {
		return err
	}
	if err := s.restoreFormatMarker(); err != nil {
		return err
	}
	if err := s.removeUnusedFiles(); err != nil {
		return err
	}
	tables, err := s.readTableList()
	if err := cmp.Or(s.getFailure(), classifyMetadataError(err)); err != nil {
		return err
	}
	tableSizes := make(map[string]int64, len(tables))
	for index := range tables {
		name := getTableName(&tables[index])
		if err := s.inspectTable(&tables[index], reasons[name]); err != nil {
			return err
		}
		tableSizes[name] = int64(tables[index].Size)
	}
	if err := s.adoptEarlierTables(tables); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tableSizes = tableSizes
	// These reports are about the files that were just replaced.
	maps.DeleteFunc(s.reportedTables, func(name, _ string) bool { return reasons[name] != "" })
	return nil
}

// readTableList creates an empty file for each missing table, because Pebble lists none while one is missing.
func (s *Store) readTableList() ([]pebble.SSTableInfo, error) {
	options := s.pebbleOptions.Clone()
	options.ReadOnly, options.DisableConsistencyCheck = true, true
	for previousNumber := ""; ; {
		db, err := pebble.Open(s.directory, options)
		if err != nil {
			return nil, err
		}
		levels, err := db.SSTables()
		err = errors.Join(err, db.Close())
		match := missingTablePattern.FindStringSubmatch(fmt.Sprint(err))
		if match == nil || match[1] == previousNumber {
			return slices.Concat(levels...), err
		}
		previousNumber = match[1]
		if err := fsutil.WriteFile(s.options.FS, s.getPath(match[1]+tableSuffix), nil); err != nil {
			return nil, err
		}
	}
}

func (s *Store) inspectTable(table *pebble.SSTableInfo, reason string) error {
	name := getTableName(table)
	info, err := s.options.FS.Stat(s.getPath(name))
	switch {
	case reason != "":
	case err != nil || info.Size() == int64(table.Size):
		return err
	case info.Size() == 0:
		reason = fmt.Sprintf("table %s is missing or empty", name)
	default:
		reason = fmt.Sprintf("table %s has %d bytes, expected %d", name, info.Size(), table.Size)
	}
	return s.quarantineTable(table, reason)
}

// quarantineTable leaves a missing table after a crash, which the next Open quarantines again.
func (s *Store) quarantineTable(table *pebble.SSTableInfo, reason string) error {
	keyRange := storage.KeyRange{Lower: bytes.Clone(table.Smallest.UserKey), Upper: bytes.Clone(table.Largest.UserKey)}
	if !table.Largest.IsExclusiveSentinel() {
		keyRange.Upper = append(keyRange.Upper, 0)
	}
	s.damagedFileCount.Add(1)
	s.options.Logger.Error("a table of the store is damaged", "directory", s.directory, "reason", reason)
	if err := s.saveDamage(append(slices.Clip(s.getDamage()), storage.DamagedRange{KeyRange: keyRange, Reason: reason})); err != nil {
		return err
	}
	content, err := s.buildEmptyTable(int(table.Size))
	if err != nil {
		return err
	}
	files, path := s.options.FS, s.getPath(getTableName(table))
	if err := errors.Join(files.Rename(path, path+quarantineSuffix), fsutil.SyncDirectory(files, s.directory)); err != nil {
		return err
	}
	if err := s.protectTable(path, content); err != nil {
		return err
	}
	return fsutil.ReplaceFile(files, path, content)
}

// protectTable writes the checksum file of a table with content.
func (s *Store) protectTable(path string, content []byte) error {
	var checksums pageChecksums
	checksums.addContent(content)
	return writeChecksums(s.options.FS, path, &checksums)
}

// buildEmptyTable pads a table to the size in Pebble's manifest. A reader finds all blocks through the footer.
func (s *Store) buildEmptyTable(size int) ([]byte, error) {
	var object objstorage.MemObj
	if err := sstable.NewWriter(&object, sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev2}).Close(); err != nil {
		return nil, err
	}
	table := object.Data()
	if len(table)+tableFooterBytes > size {
		return nil, fmt.Errorf("%w: an empty table of %d bytes cannot replace one of %d", storage.ErrDamaged, len(table), size)
	}
	return slices.Concat(table, make([]byte, size-len(table)-tableFooterBytes), table[len(table)-tableFooterBytes:]), nil
}

func (s *Store) loadDamage(names []string) error {
	content, err := readCheckedFile(s.options.FS, s.getPath(damageName))
	switch {
	case err == nil:
		var damage storage.DamageList
		defer s.damage.Store(&damage)
		return json.Unmarshal(content, &damage)
	case !isFileDamage(err):
		return err
	case slices.Contains(names, damageName) || slices.ContainsFunc(names, isQuarantined):
		return s.saveDamage(storage.DamageList{{KeyRange: allKeys, Reason: "the file " + damageName + " is missing or invalid"}})
	default:
		return nil
	}
}

func isQuarantined(name string) bool { return strings.HasSuffix(name, quarantineSuffix) }

func (s *Store) saveDamage(damage storage.DamageList) error {
	defer s.damage.Store(&damage)
	if len(damage) == 0 {
		if err := s.removeFiles(isQuarantined); err != nil {
			return err
		}
		return s.removeFiles(func(name string) bool { return name == damageName })
	}
	content, err := json.Marshal(damage)
	if err != nil {
		return err
	}
	return fsutil.ReplaceFile(s.options.FS, s.getPath(damageName), appendFileChecksum(damageName, content))
}

// removeUnusedFiles removes what a crash leaves, and the OPTIONS files, which Pebble parses but does not need.
func (s *Store) removeUnusedFiles() error {
	return s.removeFiles(func(name string) bool {
		original := strings.TrimSuffix(strings.TrimPrefix(name, mirrorPrefix), checksumSuffix)
		if original == name {
			return strings.HasPrefix(name, "OPTIONS-")
		}
		_, err := s.options.FS.Stat(s.getPath(original))
		return errors.Is(err, fs.ErrNotExist)
	})
}

func (s *Store) removeFiles(isRemoved func(name string) bool) error {
	names, err := s.options.FS.List(s.directory)
	for _, name := range names {
		if isRemoved(name) {
			err = errors.Join(err, s.options.FS.Remove(s.getPath(name)))
		}
	}
	return errors.Join(err, fsutil.SyncDirectory(s.options.FS, s.directory))
}
