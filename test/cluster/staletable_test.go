package cluster_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// buildStaleTable returns a table of the same size as content, with valid block checksums, that lacks the keys which
// contain text. It returns nil if there is no such key.
func buildStaleTable(t *testing.T, content []byte, text string) []byte {
	t.Helper()
	reader, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	if err != nil {
		// The node was killed while it wrote this table.
		return nil
	}
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	processtest.RequireNoError(t, err)
	var object objstorage.MemObj
	writer, isChanged := sstable.NewRawWriter(&object, sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev2}), false
	for pair := iterator.First(); pair != nil; pair = iterator.Next() {
		if bytes.Contains(pair.K.UserKey, []byte(text)) {
			isChanged = true
			continue
		}
		value, _, err := pair.Value(nil)
		processtest.RequireNoError(t, errors.Join(err, writer.Add(pair.K, value, false)))
	}
	processtest.RequireNoError(t, errors.Join(iterator.Close(), reader.Close(), writer.Close()))
	if !isChanged {
		return nil
	}
	// A reader finds all blocks through the footer.
	const footerBytes = 64
	table := object.Data()
	return slices.Concat(table, make([]byte, len(content)-len(table)-footerBytes), table[len(table)-footerBytes:])
}

// makeTablesStale applies buildStaleTable to the tables of a stopped node, and returns the paths of the changed ones.
func (c *testCluster) makeTablesStale(index int, text string) (changed []string) {
	c.t.Helper()
	for _, path := range c.listStoreFiles(index, "*.sst") {
		if stale := buildStaleTable(c.t, []byte(processtest.ReadFile(c.t, path)), text); stale != nil {
			processtest.RequireNoError(c.t, os.WriteFile(path, stale, 0o600))
			changed = append(changed, path)
		}
	}
	if len(changed) == 0 {
		c.t.Fatalf("no table of node %d has a key with %q", index, text)
	}
	return changed
}

func (c *testCluster) listStoreFiles(index int, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.Nodes[index].DataDirectory, "store", pattern))
	processtest.RequireNoError(c.t, err)
	return paths
}

// After a lost write, the tables have their sizes and pass Pebble's checks, but lack committed bookings.
func TestTableWithStaleContentIsNeverServed(t *testing.T) {
	t.Parallel()
	for name, lostPatterns := range map[string][]string{"table": nil, "checksum file": {"%s.sum"}, "both checksum files": {"*%s.sum"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devcluster.Options{SiteCount: 3, Tuning: frequentCheckpoints})
			committed := c.bookSites(0, "lost-write")
			c.waitForDigests()
			c.killNodes(0)
			tables := c.makeTablesStale(0, "lost-write")
			for _, table := range tables {
				for _, pattern := range lostPatterns {
					for _, path := range c.listStoreFiles(0, fmt.Sprintf(pattern, filepath.Base(table))) {
						processtest.RequireNoError(t, os.Remove(path))
					}
				}
			}
			c.restartNodes(0)
			// A leader with the stale content would book these IDs a second time.
			c.bookSites(0, "lost-write")
			c.checkInventory(0, committed)
			processtest.WaitUntil(t, func() error {
				log := processtest.ReadFile(t, c.Nodes[0].LogPath)
				if !slices.ContainsFunc(tables, func(path string) bool { return strings.Contains(log, filepath.Base(path)+": checksum mismatch") }) {
					return fmt.Errorf("node 0 has logged no checksum mismatch of the tables %v", tables)
				}
				return nil
			})
			c.waitUntilHealthy(0)
		})
	}
}
