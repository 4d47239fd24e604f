package pebblestore

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/resource"
)

// DefaultCacheBytes holds the bloom filters and indexes of about 20 million keys. A keyFilter of that size has 13 bits for each.
const DefaultCacheBytes = 32 << 20

// Options configures a Store. The zero value is valid.
type Options struct {
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// CacheBytes bounds the block cache, which is allocated as it fills. It also bounds, separately,
	// the filter of all keys. It defaults to DefaultCacheBytes.
	CacheBytes int64
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// OnDurable is called on any goroutine after the result of GetDurable changes. It must not block
	// or call the store.
	OnDurable func()
	// BeforeWrite is called on the background goroutine before each batch. Blocking in it simulates
	// a stalled disk, and delays Close.
	BeforeWrite func()
}

func (o Options) applyDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.OnDurable == nil {
		o.OnDurable = func() {}
	}
	if o.BeforeWrite == nil {
		o.BeforeWrite = func() {}
	}
	o.CacheBytes = cmp.Or(o.CacheBytes, DefaultCacheBytes)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	return o
}

func (s *Store) newPebbleOptions() *pebble.Options {
	options := s.options
	result := &pebble.Options{
		FS:     &compactionFS{FS: markerFS{options.FS}, newPacer: s.newCompactionPacer},
		Logger: pebbleLogger{options.Logger.With("component", "pebble")},
		// Pinned, so that upgrading the library does not silently change the files.
		FormatMajorVersion: pebble.FormatTableFormatV6,
		CacheSize:          options.CacheBytes,
		MaxOpenFiles:       resource.GetDescriptorLimit().GetStoreFiles(),
		// Batches are ingested, so the log and the memtable stay empty.
		DisableWAL:   true,
		MemTableSize: 256 << 10,
		// Every batch spans the whole key space, so a compaction of level 0 rewrites all of the next
		// level. Waiting for more batches divides that cost, and adds a filter probe per batch to Get.
		L0CompactionThreshold: 2 * compactionSublevels, // Pebble counts each sublevel twice.
		L0StopWritesThreshold: 64,
		LBaseMaxBytes:         512 << 20,
		EventListener: &pebble.EventListener{
			// Pebble would retry a failed compaction without end.
			BackgroundError: s.recordFailure,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				s.recordFailure(fmt.Errorf("table %s is corrupt: %w", info.Path, info.Details))
			},
		},
	}
	// A table's filter is one block, which a Get reads whole if the cache lacks it. Pebble would double the size at each level.
	for level := range result.TargetFileSizes {
		result.TargetFileSizes[level] = 16 << 20
	}
	// The other levels inherit this.
	result.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	result.Experimental.EnableColumnarBlocks = func() bool { return false }
	result.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	result.EnsureDefaults()
	return result
}

// pebbleLogger adapts slog to pebble.Logger.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf ends the process. Pebble calls it, with its locks held, when it cannot tell what is on the
// disk, as after a failed manifest write. A panic could be recovered, and Pebble must not continue.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.logger.Error("fatal store error: " + fmt.Sprintf(format, arguments...))
	os.Exit(1)
}
