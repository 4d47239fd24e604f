package format

import (
	"iter"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
)

// The files of a fixture, apart from those of its cluster.
const (
	expectedFileName = "expected.json"
	backupFileName   = "cluster.backup"
)

// expectation is what the version that wrote a fixture observed.
type expectation struct {
	Contents contents
	// Replicas has the nodes of each group.
	Replicas map[string][]string
	Runs     []idempotentRun
	Commits  []interactiveCommit
	// RejectedBookings would commit if their rejections were lost.
	RejectedBookings []freight.Booking
	// OrphanedKeys have a tentative write of a transaction that never ended.
	OrphanedKeys     []fencetx.Key
	Amendments       []amendment
	ArchivedBookings []freight.Booking
	// Changes is the start of the feed. A backup has none.
	Changes []freight.Change
	// HasReservation reports the booking reservationID, which was made after Contents was read.
	HasReservation bool
	// Cursor follows the first ConsumedChangeCount elements of Changes.
	Cursor              fencetx.Cursor
	ConsumedChangeCount int
	// HasInterruptedArchive reports the directory archiveDirectoryName.
	HasInterruptedArchive bool
}

type contents struct {
	Records   []fencetx.Record
	Bookings  []freight.StoredBooking
	Inventory []freight.Item
}

// idempotentRun is one of incrementProcedure.
type idempotentRun struct {
	IdempotencyKey string
	Input          fencetx.Key
	Output         int64
}

type interactiveCommit struct {
	Handle    fencetx.Handle
	Timestamp fencetx.Timestamp
}

func collectElements[Element any](c *cluster, sequence iter.Seq2[Element, error]) (elements []Element) {
	c.t.Helper()
	for element, err := range sequence {
		requireNoError(c.t, err)
		elements = append(elements, element)
	}
	return elements
}

func (c *cluster) readContents() contents {
	snapshot, err := freight.NewClient(c.client).OpenSnapshot(c.ctx)
	requireNoError(c.t, err)
	defer snapshot.Close()
	result := contents{Bookings: collectElements(c, snapshot.IterateBookings(c.ctx)), Inventory: collectElements(c, snapshot.IterateInventory(c.ctx))}
	for _, site := range append(c.client.GetSites(), "") {
		result.Records = append(result.Records, collectElements(c, snapshot.Scan(c.ctx, fencetx.Key{Site: site}))...)
	}
	return result
}

func (c *cluster) readReplicas() map[string][]string {
	response, err := c.admin.GetTopology(c.ctx)
	requireNoError(c.t, err)
	replicas := map[string][]string{}
	for _, group := range response.Groups {
		replicas[group.Name] = group.Replicas
	}
	return replicas
}
