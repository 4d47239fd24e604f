package pebblestore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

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
	checksums, err := readChecksums(s.options.FS, path)
	if err != nil {
		return err
	}
	if checksums == nil {
		// The lock keeps quarantineTable from replacing the file in between.
		byteCount, err := readDatabase(s, func(*pebble.DB) (int, error) { return s.adoptTable(path) })
		return errors.Join(err, s.paceScrub(byteCount, rate))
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

// adoptTable writes the checksum file of a table that has none and passes Pebble's own checks.
func (s *Store) adoptTable(path string) (byteCount int, err error) {
	content, err := fsutil.ReadFile(s.options.FS, path)
	if err != nil {
		return 0, err
	}
	reader, err := sstable.NewMemReader(content, s.pebbleOptions.MakeReaderOptions())
	if err == nil {
		err = errors.Join(reader.ValidateBlockChecksums(), reader.Close())
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errChecksum, err)
	}
	return len(content), s.protectTable(path, content)
}
