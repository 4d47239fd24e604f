package pebblestore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/fsutil"
)

const (
	// The rates are in bytes a second. The first pass is faster, because damage is likeliest after a crash. The later
	// ones are even, because nodes that share a disk start their passes together.
	firstScrubRate, steadyScrubRate = 4 << 20, 1 << 20

	scrubReadBytes    = 256 << 10
	defaultScrubPause = 10 * time.Second
)

// scrubCounters is the progress of the goroutine that reads every table in turn, to find damage that no read meets.
type scrubCounters struct {
	byteCount, passCount atomic.Int64
	// The current pass covers passBytes, and has finished tables of passedBytes.
	passBytes, passedBytes atomic.Int64
}

func (c *scrubCounters) getProgress() float64 {
	return min(float64(c.passedBytes.Load()+1)/float64(c.passBytes.Load()+1), 1)
}

func (s *Store) runScrub() {
	buffer := fsutil.AllocateAligned(scrubReadBytes)
	for rate := firstScrubRate; ; rate = steadyScrubRate {
		err := s.scrubTables(buffer, rate)
		if err == nil {
			s.scrub.passCount.Add(1)
			err = s.pauseScrub(s.options.ScrubPause)
		}
		if err != nil {
			s.handleBackgroundError(err)
			return
		}
	}
}

func (s *Store) pauseScrub(duration time.Duration) error {
	select {
	case <-s.closing:
		return storage.ErrInterrupted
	case <-time.After(duration):
		return nil
	}
}

func (s *Store) paceScrub(byteCount, rate int) error {
	s.scrub.byteCount.Add(int64(byteCount))
	return s.pauseScrub(time.Duration(byteCount) * time.Second / time.Duration(rate))
}

func (s *Store) scrubTables(buffer []byte, rate int) error {
	tableSizes, passBytes := s.getTableSizes(), int64(0)
	for _, size := range tableSizes {
		passBytes += size
	}
	s.scrub.passedBytes.Store(0)
	s.scrub.passBytes.Store(passBytes)
	// A fixed order keeps two reads of a table about one pass apart.
	for _, name := range slices.Sorted(maps.Keys(tableSizes)) {
		path, db := s.getPath(name), s.getDatabase()
		// A reopening may have replaced the file meanwhile. One that a compaction has removed is reported and ignored.
		err := s.scrubTable(path, buffer, rate)
		if err != nil && s.getDatabase() == db && !errors.Is(s.reportReadError(path, err), storage.ErrDamaged) {
			return fmt.Errorf("scrub %s: %w", path, err)
		}
		s.scrub.passedBytes.Add(tableSizes[name])
	}
	return nil
}

func (s *Store) getDatabase() *pebble.DB {
	s.dbMutex.RLock()
	defer s.dbMutex.RUnlock()
	return s.db
}

func (s *Store) scrubTable(path string, buffer []byte, rate int) error {
	// The lock keeps quarantineTable from replacing the files in between.
	checksums, err := readDatabase(s, func(*pebble.DB) (*pageChecksums, error) { return s.restoreChecksums(path) })
	if err != nil {
		return err
	}
	file, err := s.options.FS.Open(path)
	if err != nil {
		return err
	}
	// The page cache would hide what is on the disk.
	fsutil.EnableDirectIO(file)
	for offset := int64(0); offset < checksums.size && err == nil; offset += int64(len(buffer)) {
		var pages []byte
		if pages, err = checksums.readPages(file, buffer, offset); err == nil {
			err = s.paceScrub(len(pages), rate)
		}
	}
	return errors.Join(err, file.Close())
}

// restoreChecksums is readChecksums, and rewrites a copy that differs from the result.
func (s *Store) restoreChecksums(tablePath string) (*pageChecksums, error) {
	fs := s.options.FS
	checksums, err := readChecksums(fs, tablePath)
	if err != nil {
		return nil, err
	}
	for _, path := range getChecksumPaths(fs, tablePath) {
		stored, err := readChecksumFile(fs, path)
		isIntact := stored != nil && slices.Equal(stored.checksums, checksums.checksums)
		// A compaction may have removed the table meanwhile.
		if err == nil && !isIntact && s.getTableSizes()[fs.PathBase(tablePath)] != 0 {
			err = writeChecksumFile(fs, path, checksums)
		}
		if err != nil {
			s.recordFailure(fmt.Errorf("restore %s: %w", path, err))
		}
	}
	return checksums, nil
}
