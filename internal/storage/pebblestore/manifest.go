package pebblestore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

// The tags of the first fields of a manifest's record. Pebble does not export its decoder.
const tagComparator, tagLogNumber, tagNextFileNumber = 1, 2, 3

// manifestCopy is a manifest or its mirror.
type manifestCopy struct {
	content []byte
	// recordCount is the number of valid records at the start. nextFileNumber is that of the first.
	recordCount    int
	nextFileNumber uint64
	// hasStaleRecord reports that a record of an earlier manifest follows them.
	hasStaleRecord bool
}

// decodeNextFileNumber returns 0 for a record without that field, which Pebble writes only for LinkRanges.
func decodeNextFileNumber(edit []byte) uint64 {
	for r := (wire.Reader{Data: edit}); r.HasMore(); {
		switch r.GetUint() {
		case tagComparator:
			r.GetBytes()
		case tagLogNumber:
			r.GetUint()
		case tagNextFileNumber:
			return r.GetUint()
		default:
			return 0
		}
	}
	return 0
}

// readManifest reads the copy at path of the manifest with fileNumber. A record's checksum does not cover the file's name,
// so a lost write leaves valid records of an earlier manifest. Their next file number is at most fileNumber.
func readManifest(fs vfs.FS, path string, fileNumber uint64) (manifestCopy, error) {
	content, err := fsutil.ReadFile(fs, path)
	if err != nil && !isFileDamage(err) {
		return manifestCopy{}, err
	}
	result := manifestCopy{content: content}
	for index, edit := range splitRecords(content) {
		nextFileNumber := decodeNextFileNumber(edit)
		// Pebble fills the second record before it numbers the manifest.
		if result.hasStaleRecord = nextFileNumber != 0 && nextFileNumber <= fileNumber && index != 1; result.hasStaleRecord {
			break
		}
		if result.recordCount++; index == 0 {
			result.nextFileNumber = nextFileNumber
		}
	}
	return result, nil
}

// splitRecords returns the records of a manifest before the first one with an invalid checksum.
func splitRecords(content []byte) (records [][]byte) {
	for reader := record.NewReader(bytes.NewReader(content), 0); ; {
		var edit []byte
		next, err := reader.Next()
		if err == nil {
			edit, err = io.ReadAll(next)
		}
		if err != nil {
			return records
		}
		records = append(records, edit)
	}
}

// isPreferableTo is false for two copies of which a crash has left the last record in other alone.
func (c manifestCopy) isPreferableTo(other manifestCopy) bool {
	if c.recordCount > 0 && other.recordCount > 0 && c.nextFileNumber != other.nextFileNumber {
		// The copy with the higher number has the content of a later manifest, or of another store's.
		return c.nextFileNumber < other.nextFileNumber
	}
	// The record before a stale one may end in a stale block.
	return c.recordCount > other.recordCount || c.recordCount == other.recordCount && other.hasStaleRecord && !c.hasStaleRecord
}

// restoreManifest replaces the current manifest with its mirror if that has more valid records. The manifest is
// written and synced first, so a crash alone never causes that.
func (s *Store) restoreManifest() error {
	fs := s.options.FS
	name, err := atomicfs.ReadMarker(fs, s.directory, "manifest")
	if err != nil {
		return classifyMetadataError(err)
	}
	fileNumber, err := strconv.ParseUint(strings.TrimPrefix(name, manifestPrefix), 10, 64)
	if err != nil {
		return fmt.Errorf("%w: the file marker.manifest.* is missing or names no manifest", storage.ErrDamaged)
	}
	manifest, err := readManifest(fs, s.getPath(name), fileNumber)
	mirror, mirrorErr := readManifest(fs, s.getMirrorPath(name), fileNumber)
	if err := errors.Join(err, mirrorErr); err != nil {
		return err
	}
	selected, usesMirror := manifest, mirror.isPreferableTo(manifest)
	if usesMirror {
		selected = mirror
	}
	if selected.recordCount == 0 || selected.hasStaleRecord {
		return fmt.Errorf("%w: neither %s nor its mirror is intact", storage.ErrDamaged, name)
	}
	if !usesMirror {
		return nil
	}
	s.damagedFileCount.Add(1)
	s.options.Logger.Warn("the store's manifest is incomplete, and is restored from its mirror",
		"path", s.getPath(name), "record_count", manifest.recordCount, "mirror_record_count", mirror.recordCount)
	return fsutil.ReplaceFile(fs, s.getPath(name), mirror.content)
}

// restoreFormatMarker writes the empty file that names Pebble's format, if it is missing. Every release has used one format.
func (s *Store) restoreFormatMarker() error {
	marker, value, err := atomicfs.LocateMarker(s.pebbleOptions.FS, s.directory, "format-version")
	if err != nil {
		return classifyMetadataError(err)
	}
	if value == "" && s.getFailure() == nil {
		s.damagedFileCount.Add(1)
		s.options.Logger.Warn("the store's file marker.format-version.* is missing, and is written again", "directory", s.directory)
		err = marker.Move(s.pebbleOptions.FormatMajorVersion.String())
	}
	return errors.Join(err, marker.Close(), s.getFailure())
}

// classifyMetadataError makes the error of a read of the markers or the manifest match storage.ErrDamaged, unless the
// operating system has reported it. Pebble marks only some of its own checks as corruption.
func classifyMetadataError(err error) error {
	if _, isSystemError := errors.AsType[syscall.Errno](err); err == nil || isSystemError {
		return err
	}
	return fmt.Errorf("%w: %w", storage.ErrDamaged, err)
}
