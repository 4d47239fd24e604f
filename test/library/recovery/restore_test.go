package recovery_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// Of five sites, the groups of the site with index 1 are on the nodes 0 to 2, and those of index 3 on the nodes 2 to 4.
const siteCount = 5

var errRestoreUnfinished = &fencetx.Error{Code: fencetx.CodeUnavailable, Reason: "restore_unfinished"}

// createBackup returns a backup with the counter "restored" at each site, and those counters.
func createBackup(t *testing.T) (content []byte, counters map[fencetx.Key]int64) {
	var output bytes.Buffer
	counters = map[fencetx.Key]int64{}
	fixture.RequireNoError(t, backup.WriteRecords(&output, backup.Header{ID: "backup"}, func(writePage func(string, []protocol.Record) error) (err error) {
		for index := range siteCount {
			key := fencetx.Key{Site: fmt.Sprintf("site-%02d", index+1), Name: "restored"}
			counters[key] = 1
			record := protocol.Record{Key: protocol.Key{Name: key.Name}, Value: protocol.Value{Kind: protocol.ValueCounter, Counter: 1}}
			err = errors.Join(err, writePage(key.Site, []protocol.Record{record}))
		}
		return err
	}))
	return output.Bytes(), counters
}

// hookedReader calls onReread before the first read that follows a seek to its start.
type hookedReader struct {
	*bytes.Reader
	onReread  func()
	isRewound bool
}

func (r *hookedReader) Seek(offset int64, whence int) (int64, error) {
	r.isRewound = whence == io.SeekStart
	return r.Reader.Seek(offset, whence)
}

func (r *hookedReader) Read(buffer []byte) (int, error) {
	if r.isRewound {
		r.isRewound = false
		r.onReread()
	}
	return r.Reader.Read(buffer)
}

// restoreWithHook calls hook when the restore has closed all shards, and before it has written its first page.
func (c *cluster) restoreWithHook(ctx context.Context, content []byte, hook func()) error {
	input := &hookedReader{Reader: bytes.NewReader(content), onReread: hook}
	_, err := c.Dial(c.commandIndex).Restore(ctx, input, nil)
	return err
}

func (c *cluster) checkClosed(site string) {
	c.t.Helper()
	err := c.Dial(c.commandIndex).RunTransaction(c.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		return tx.PutCounter(ctx, fencetx.Key{Site: site, Name: "early"}, 1)
	}, fencetx.WithMaxAttempts(1))
	fixture.CheckError(c.t, err, errRestoreUnfinished)
}

func TestEmptiedShardServesDuringRestore(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		content, counters := createBackup(t)
		c := startCluster(t, siteCount)
		ctx, cancel := context.WithCancel(c.ctx)
		if c.restoreWithHook(ctx, content, cancel) == nil {
			t.Fatal("setup: the restore has finished")
		}
		for index := range 3 {
			c.WipeNode(index)
		}
		for index := range 3 {
			c.RestartNode(index)
		}
		time.Sleep(3 * time.Second)
		c.runCommand(0, "The cluster continues", "recover", "--accept-loss", "--accept-empty", "site-02/shard-1,site-02/coordinator-1")
		time.Sleep(3 * time.Second)
		c.checkClosed("site-02")
		fixture.RequireNoError(t, fixture.RestoreBackup(c.ctx, c.Dial(c.commandIndex), content, nil))
		fixture.CheckCounters(c.ctx, t, c.Dial(c.commandIndex), counters)
	})
}

// Node 2 fails during a restore that finishes, and is later the only replica of the shards of the first or the last sites.
func TestRepeatedRestoreClosesServingShards(t *testing.T) {
	for _, test := range []struct {
		lostIndexes             [2]int
		closedSite, servingSite string
	}{{[2]int{0, 1}, "site-02", "site-04"}, {[2]int{3, 4}, "site-04", "site-02"}} {
		virtualtest.RunSubtest(t, test.closedSite, func(t *testing.T) {
			content, counters := createBackup(t)
			c := startCluster(t, siteCount)
			c.commandIndex = (test.lostIndexes[0] + 3) % siteCount
			fixture.RequireNoError(t, c.restoreWithHook(c.ctx, content, func() {
				time.Sleep(time.Second)
				c.StopNode(2)
			}))
			client := c.Dial(c.commandIndex)
			added, deleted := fencetx.Key{Site: test.servingSite, Name: "added"}, fencetx.Key{Site: test.servingSite, Name: "restored"}
			c.putCounter(client, added)
			fixture.RequireNoError(t, client.RunTransaction(c.ctx, func(ctx context.Context, tx *fencetx.Tx) error { return tx.Delete(ctx, deleted) }))
			counters[added], counters[deleted] = 1, fixture.Absent
			time.Sleep(time.Second)

			c.StopNode(test.lostIndexes[0])
			c.StopNode(test.lostIndexes[1])
			c.RestartNode(2)
			time.Sleep(3 * time.Second)
			lostNames := fmt.Sprintf("site-%02d-node-1,site-%02d-node-1", test.lostIndexes[0]+1, test.lostIndexes[1]+1)
			c.runCommand(0, "The cluster continues", "recover", "--accept-loss", "--lost", lostNames)
			time.Sleep(3 * time.Second)
			c.checkClosed(test.closedSite)
			fixture.RequireNoError(t, c.restoreWithHook(c.ctx, content, func() { c.putCounter(client, added) }))
			fixture.CheckCounters(c.ctx, t, client, counters)
			fixture.WriteBackup(c.ctx, t, client)
			fixture.CheckError(t, fixture.RestoreBackup(c.ctx, client, content, nil), fencetx.ErrTargetNotEmpty)
		})
	}
}
