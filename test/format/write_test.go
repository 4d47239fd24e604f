package format

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

var updatesFixtures = flag.Bool("update", false, "make the tests named TestNew* replace the fixtures of this cluster version")

// currentFixtureName is the file name of the fixtures that this binary writes.
var currentFixtureName = fmt.Sprintf("cluster-version-%d.zip", version.Current)

func saveFixture(t *testing.T, directory string, fixture []byte) {
	if *updatesFixtures && !t.Failed() {
		requireNoError(t, os.WriteFile(filepath.Join(directory, currentFixtureName), fixture, 0o644))
	}
}

// TestNewFixture writes the same data twice: first with checkpoints, and after a restart into the log alone.
func TestNewFixture(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		const checkpointInterval = 200 * time.Millisecond
		directory := t.TempDir()
		var expected expectation
		c := startCluster(t, directory, checkpointInterval)
		c.moveReplica("site-02/shard-1", "site-02-node-2")
		c.writeBookings("checkpointed")
		c.writeRejection("checkpointed", &expected)
		c.writeAmendment("checkpointed", &expected)
		c.writeTombstone("checkpointed", &expected)
		c.writeRecords("checkpointed", &expected)
		c.reachGoal(topology.NewSplitGoal(nil, "site-02/shard-1"))
		time.Sleep(10 * checkpointInterval)
		c.stopNodes()

		c = startCluster(t, directory, 1000*time.Hour)
		c.moveReplica("site-03/coordinator-1", "site-03-node-2")
		c.writeBookings("logged")
		c.writeRejection("logged", &expected)
		c.writeAmendment("logged", &expected)
		c.writeTombstone("logged", &expected)
		interruptedArchive := c.writeInterruptedArchive("logged", &expected)
		c.writeRecords("logged", &expected)
		c.reachGoal(topology.NewSplitGoal(nil, "site-02/shard-2"))
		voyage := freight.Item{Kind: freight.KindVoyage, Site: "site-01", ID: reservationID, Quantity: 1}
		_, err := freight.NewClient(c.client).Load(c.ctx, []freight.Item{voyage}, nil)
		requireNoError(t, err)
		expected.Contents, expected.Replicas = c.readContents(), c.readReplicas()
		expiresAt := c.writeReservation(&expected)
		expected.Changes = c.readChanges("")
		c.writeCursor(&expected)
		var backup bytes.Buffer
		_, err = c.client.WriteBackup(c.ctx, &backup, nil)
		requireNoError(t, err)
		c.stopNodes()
		if *updatesFixtures && time.Now().After(expiresAt) {
			t.Fatalf("the nodes stopped after the reservation's deadline %v, so the fixture may lack its timer", expiresAt)
		}

		text, err := json.MarshalIndent(expected, "", " ")
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(filepath.Join(directory, expectedFileName), text, 0o644))
		requireNoError(t, os.WriteFile(filepath.Join(directory, backupFileName), backup.Bytes(), 0o644))
		requireNoError(t, os.CopyFS(filepath.Join(directory, archiveDirectoryName), os.DirFS(interruptedArchive)))
		fixture := archiveDirectory(t, directory)
		checkFixture(t, fixture)
		saveFixture(t, "testdata", fixture)
	})
}

func (c *cluster) moveReplica(group, node string) {
	c.reachGoal(topology.Change{Kind: topology.ChangeMoveReplica, Group: group, Node: node})
}

func (c *cluster) reachGoal(change topology.Change) {
	requireNoError(c.t, c.admin.ChangeTopology(c.ctx, &adminv1.ChangeTopologyRequest{Goal: admin.EncodeChange(change)}, time.Minute, func(*adminv1.ChangeTopologyResponse) {}))
}

// writeBookings leaves bookings with their first and their second choice of a berth, a cancelled one and an adjustment.
func (c *cluster) writeBookings(name string) {
	client, sites := freight.NewClient(c.client), c.client.GetSites()
	var items []freight.Item
	for _, site := range sites {
		items = append(items, freight.Item{Kind: freight.KindVoyage, Site: site, ID: name, Quantity: 100},
			freight.Item{Kind: freight.KindAccount, Site: site, ID: name, Quantity: 1 << 40}, freight.Item{Kind: freight.KindBerth, Site: site, ID: name})
	}
	_, err := client.Load(c.ctx, items, nil)
	requireNoError(c.t, err)
	_, err = client.AdjustInventory(c.ctx, name, items[:1])
	requireNoError(c.t, err)
	for index := range 6 {
		site, nextSite := sites[index%len(sites)], sites[(index+1)%len(sites)]
		result, err := client.Book(c.ctx, freight.Booking{
			ID:      fmt.Sprint(name, "-", index),
			Slots:   []freight.SlotRequest{{Site: site, Voyage: name, Count: 1}, {Site: nextSite, Voyage: name, Count: 2}},
			Berths:  []freight.BerthRequest{{Choices: []freight.BerthWindow{{Site: site, Berth: name, Window: 1}, {Site: nextSite, Berth: name, Window: 2}}}},
			Payment: freight.Payment{Site: site, Account: name, Amount: 1000},
		})
		if result.Status != freight.StatusCommitted {
			c.t.Fatalf("booking %d has the result %+v and the error %v, expected a commit", index, result, err)
		}
	}
	_, err = client.Cancel(c.ctx, name+"-0")
	requireNoError(c.t, err)
}

// writeRejection leaves a rejected booking, and then enough slots for it.
func (c *cluster) writeRejection(name string, expected *expectation) {
	const slotCount = 1000
	client := freight.NewClient(c.client)
	booking := freight.Booking{ID: name + "-rejected", Slots: []freight.SlotRequest{{Site: "site-02", Voyage: name, Count: slotCount}}}
	expected.RejectedBookings = append(expected.RejectedBookings, booking)
	c.checkRejected(booking)
	_, err := client.AdjustInventory(c.ctx, booking.ID, []freight.Item{{Kind: freight.KindVoyage, Site: "site-02", ID: name, Quantity: slotCount}})
	requireNoError(c.t, err)
}

// writeRecords leaves an interactive commit, an idempotency key, and an open transaction with each kind of lock.
func (c *cluster) writeRecords(name string, expected *expectation) {
	newKey := func(suffix string) fencetx.Key { return fencetx.Key{Site: "site-02", Name: name + "/" + suffix} }
	counter, deleted, orphaned := newKey("counter"), newKey("deleted"), newKey("orphaned")
	session, err := c.client.Begin(c.ctx)
	requireNoError(c.t, err)
	requireNoError(c.t, errors.Join(session.PutCounter(c.ctx, counter, 41), session.PutCounter(c.ctx, newKey("negative"), -1<<62),
		session.Put(c.ctx, deleted, []byte("x")), session.Put(c.ctx, newKey("empty"), []byte{}),
		session.Put(c.ctx, fencetx.Key{Name: name + "/größe"}, bytes.Repeat([]byte{0, 0xff}, 40_000))))
	timestamp, err := session.Commit(c.ctx)
	requireNoError(c.t, err)
	expected.Commits = append(expected.Commits, interactiveCommit{session.GetHandle(), timestamp})
	requireNoError(c.t, c.client.RunTransaction(c.ctx, func(ctx context.Context, tx *fencetx.Tx) error { return tx.Delete(ctx, deleted) }))

	output, err := incrementProcedure.Run(c.ctx, c.client, counter, fencetx.WithIdempotencyKey(name))
	requireNoError(c.t, err)
	expected.Runs = append(expected.Runs, idempotentRun{name, counter, output})

	orphan, err := c.client.Begin(c.ctx)
	requireNoError(c.t, err)
	errChild := fencetx.NewError("expected_failure", "the child fails after its write")
	err = orphan.RunChild(c.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		requireNoError(c.t, tx.Put(ctx, newKey("undone"), []byte("x")))
		return errChild
	})
	if !errors.Is(err, errChild) {
		c.t.Fatalf("the child's error is %v, expected %v", err, errChild)
	}
	_, err = orphan.Get(c.ctx, newKey("empty"))
	requireNoError(c.t, errors.Join(err, orphan.Add(c.ctx, counter, -5, 0, 1000), orphan.Put(c.ctx, orphaned, []byte("x"))))
	expected.OrphanedKeys = append(expected.OrphanedKeys, orphaned)
}

// archiveDirectory first removes the nodes' keys and configuration files, which each start writes anew.
func archiveDirectory(t *testing.T, directory string) []byte {
	paths, err := filepath.Glob(filepath.Join(directory, "site-*", "*.*"))
	requireNoError(t, err)
	for _, path := range paths {
		requireNoError(t, os.Remove(path))
	}
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	requireNoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close()))
	return buffer.Bytes()
}
