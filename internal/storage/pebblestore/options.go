package pebblestore

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galloway-freight/fencetx/internal/resource"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// DefaultCacheBytes holds the bloom filters and indexes of about 20 million keys. A keyFilter of that size has 13 bits for each.
const DefaultCacheBytes = 32 << 20

// maxManifestBytes starts a new manifest. Opening one takes about ten times its size in memory, and Pebble's default is 128 MiB.
const maxManifestBytes = 256 << 10

// Options configures a Store. The zero value is valid.
type Options struct {
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// CacheBytes bounds the block cache, which is allocated as it fills. It also bounds, separately,
	// the filter of all keys. It defaults to DefaultCacheBytes.
	CacheBytes int64
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// OnDurable is called on any goroutine after the result of GetDurable changes, or a read of BeginGet finishes.
	// It must not block or call the store.
	OnDurable func()
	// BeforeWrite is called on the background goroutine before each batch. Blocking in it simulates
	// a stalled disk, and delays Close.
	BeforeWrite func()
	// IsDiskFull makes compactions start sooner and run faster. Any goroutine may call it.
	IsDiskFull func() bool
	// SkipsCompactions keeps the tables that LinkRanges has shared.
	SkipsCompactions bool
	// ScrubPause is the shortest time between two passes of the scrub. It defaults to 10 s.
	ScrubPause time.Duration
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
	if o.IsDiskFull == nil {
		o.IsDiskFull = func() bool { return false }
	}
	o.CacheBytes = cmp.Or(o.CacheBytes, DefaultCacheBytes)
	o.ScrubPause = cmp.Or(o.ScrubPause, defaultScrubPause)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	return o
}

func (s *Store) newPebbleOptions() *pebble.Options {
	options := s.options
	result := &pebble.Options{
		FS: &linkFS{store: s, FS: &tableFS{FS: manifestFS{FS: options.FS, store: s}, store: s, newPacer: s.newCompactionPacer,
			batchChecksums: map[string]*pageChecksums{}}},
		DisableAutomaticCompactions: options.SkipsCompactions,
		Logger:                      pebbleLogger{logger: options.Logger.With("component", "pebble"), store: s},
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
		MaxManifestFileSize:   maxManifestBytes,
		EventListener: &pebble.EventListener{
			BackgroundError: s.handleBackgroundError,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = s.reportReadError(info.Path, info.Details) },
		},
	}
	result.Experimental.SpanPolicyFunc = func(startKey []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, getTableLimit(startKey), nil
	}
	// A table's filter is one block, which a Get reads whole if the cache lacks it. Pebble would double the size at each level.
	for level := range result.TargetFileSizes {
		result.TargetFileSizes[level] = 16 << 20
	}
	// The other levels inherit this.
	result.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	result.Experimental.EnableColumnarBlocks = func() bool { return false }
	result.ApplyCompressionSettings(func() pebble.DBCompressionSettings {
		return pebble.UniformDBCompressionSettings(sstable.SnappyCompression)
	})
	result.EnsureDefaults()
	return result
}

// getTableLimit returns the key at which a compaction ends a table that starts at startKey, or nil for no limit.
func getTableLimit(startKey []byte) []byte {
	prefix := bytes.Clone(startKey[:min(len(startKey), 1)])
	if len(startKey) >= storage.ReplicaPrefixBytes && startKey[0] == storage.ReplicaKeyTag {
		prefix = bytes.Clone(startKey[:storage.ReplicaPrefixBytes])
	}
	for index := len(prefix) - 1; index >= 0; index-- {
		prefix[index]++
		if prefix[index] != 0 {
			return prefix[:index+1]
		}
	}
	return nil
}

// pebbleLogger adapts slog to pebble.Logger.
type pebbleLogger struct {
	logger *slog.Logger
	store  *Store
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf fails the store and blocks its goroutine for ever, because Pebble must not continue. manifestFS handles
// the write errors, so only a broken invariant of Pebble leads here.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.store.recordFailure(fmt.Errorf("fatal error in Pebble: %s", fmt.Sprintf(format, arguments...)))
	l.store.abandonDatabase()
	select {}
}
