package pebblestore

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

// checksummedName is an empty file. Where it exists, every table has had a checksum file, so one without any is damaged.
const checksummedName = "CHECKSUMMED"

// adoptEarlierTables gives checksum files to the tables of release 0.1.0, once in the life of a store.
func (s *Store) adoptEarlierTables(tables []pebble.SSTableInfo) error {
	files := s.options.FS
	if _, err := files.Stat(s.getPath(checksummedName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for index := range tables {
		if err := s.adoptTable(&tables[index]); err != nil {
			return err
		}
	}
	if err := fsutil.SyncDirectory(files, s.directory); err != nil {
		return err
	}
	return fsutil.ReplaceFile(files, s.getPath(checksummedName), nil)
}

// adoptTable writes the checksum files of a table that has none, or quarantines it if it fails Pebble's own checks.
func (s *Store) adoptTable(table *pebble.SSTableInfo) error {
	path := s.getPath(getTableName(table))
	if _, err := readChecksums(s.options.FS, path); !isFileDamage(err) {
		return err
	}
	content, err := fsutil.ReadFile(s.options.FS, path)
	if err == nil {
		err = s.validateBlocks(content)
	} else if !isFileDamage(err) {
		return err
	}
	if err != nil {
		return s.quarantineTable(table, fmt.Sprintf("table %s: %v", getTableName(table), err))
	}
	return s.protectTable(path, content)
}

func (s *Store) validateBlocks(content []byte) error {
	reader, err := sstable.NewMemReader(content, s.pebbleOptions.MakeReaderOptions())
	if err != nil {
		return err
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
