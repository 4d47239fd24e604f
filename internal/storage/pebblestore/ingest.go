package pebblestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/storage"
)

const (
	// batchTableName and suffixTableName hold a batch until Pebble takes it over. A later batch replaces what a crash
	// leaves behind.
	batchTableName, suffixTableName = "batch.ingest", "suffix.ingest"
	// A batch's last values of at least minSuffixValueBytes each get their own table if they have minSuffixBytes together.
	minSuffixValueBytes, minSuffixBytes = 64 << 10, 1 << 20
)

func (s *Store) ingestBatch(batch *storage.Batch) error {
	s.slice.start = time.Now()
	batch.DeleteRanges = mergeRanges(batch.DeleteRanges)
	batch.Writes = s.collectWrites(*batch)
	defer clear(batch.Writes)
	if len(batch.DeleteRanges) == 0 && len(batch.Writes) == 0 {
		return nil
	}

	order := s.sorter.sortWrites(batch.Writes)
	suffixStart := findLargeSuffix(batch, order)
	paths := []string{s.options.FS.PathJoin(s.directory, batchTableName)}
	if err := s.writeTable(paths[0], *batch, order[:suffixStart]); err != nil {
		return err
	}
	if suffixStart < len(order) {
		paths = append(paths, s.options.FS.PathJoin(s.directory, suffixTableName))
		if err := s.writeTable(paths[1], *batch, order[suffixStart:]); err != nil {
			return err
		}
	}
	if err := s.ingestTables(paths); err != nil {
		return fmt.Errorf("ingest tables %s: %w", paths, err)
	}
	s.updateCompactionRate()
	return nil
}

// findLargeSuffix returns the position in order at which a second table starts, or len(order).
//
// A coordinator's checkpoint ends in new segments of the feed. Alone they overlap no table, so no compaction rewrites
// them. One table that also had the manifest would overlap all earlier segments.
func findLargeSuffix(batch *storage.Batch, order []sortEntry) int {
	start, byteCount := len(order), 0
	for start > 0 && len(batch.Writes[order[start-1].index].Value) >= minSuffixValueBytes {
		start--
		byteCount += len(batch.Writes[order[start].index].Value)
	}
	// The tables of one ingestion must not overlap, also by a range deletion.
	if start == 0 || byteCount < minSuffixBytes || len(batch.DeleteRanges) > 0 {
		return len(order)
	}
	return start
}

func (s *Store) writeTable(path string, batch storage.Batch, order []sortEntry) error {
	file, err := s.pebbleOptions.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create table: %w", err)
	}
	file = newTableFile(file, func(int) { s.paceBatch() })
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.pebbleOptions.MakeWriterOptions(0, s.db.TableFormat()))
	// Close syncs the table.
	if err := errors.Join(s.writeBatch(table, batch, order), table.Close()); err != nil {
		return fmt.Errorf("write table %s: %w", path, err)
	}
	return nil
}

// ingestTables is atomic. It repeats an ingestion that has met a damaged table in its check for overlaps.
func (s *Store) ingestTables(paths []string) error {
	for {
		db := s.db
		err := db.Ingest(context.Background(), paths)
		if !errors.Is(classifyError(err), storage.ErrDamaged) {
			return err
		}
		if confineErr := s.confineDamage(); confineErr != nil || s.db == db {
			return errors.Join(err, confineErr)
		}
	}
}

// collectWrites returns all writes of batch in s.writeBuffer, and adds their keys to the filters.
func (s *Store) collectWrites(batch storage.Batch) []storage.Write {
	filter, writes := s.filter.Load(), s.writeBuffer[:0]
	for write := range batch.IterateWrites() {
		if write.Value != nil {
			filter.stageKey(write.Key)
			s.scan.filter.stageKey(write.Key)
		}
		if writes = append(writes, write); len(writes)%maxStagedKeys == 0 {
			s.paceBatch()
		}
	}
	filter.applyStaged()
	s.scan.filter.applyStaged()
	s.writeBuffer = writes
	return writes
}

// writeBatch adds the range deletions of batch and the writes in order to table. All entries of an ingested table get
// one sequence number, and a range deletion hides only lower ones, so the batch's own writes survive its deletions.
func (s *Store) writeBatch(table *sstable.Writer, batch storage.Batch, order []sortEntry) error {
	for _, keyRange := range batch.DeleteRanges {
		if err := table.DeleteRange(keyRange.Lower, keyRange.Upper); err != nil {
			return err
		}
	}
	for position := range order {
		prefetch.Slice(batch.Writes[order[min(position+prefetchDistance, len(order)-1)].index].Value)
		var err error
		if write := s.sorter.getWrite(order, position); write.Value == nil {
			err = table.Delete(write.Key)
		} else {
			err = table.Set(write.Key, write.Value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mergeRanges returns the union of ranges as sorted, disjoint, non-empty ranges, which a table
// requires. It reuses the slice.
func mergeRanges(ranges []storage.KeyRange) []storage.KeyRange {
	ranges = slices.DeleteFunc(ranges, isRangeEmpty)
	slices.SortFunc(ranges, func(a, b storage.KeyRange) int { return bytes.Compare(a.Lower, b.Lower) })
	merged := ranges[:0]
	for _, next := range ranges {
		last := len(merged) - 1
		switch {
		case last < 0 || bytes.Compare(merged[last].Upper, next.Lower) < 0:
			merged = append(merged, next)
		case bytes.Compare(merged[last].Upper, next.Upper) < 0:
			merged[last].Upper = next.Upper
		}
	}
	return merged
}

func isRangeEmpty(keyRange storage.KeyRange) bool {
	return bytes.Compare(keyRange.Lower, keyRange.Upper) >= 0
}
