package format

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
)

const (
	archiveDirectoryName = "archive"
	interruptedBookingID = "interrupted"
)

// writeCursor stores the position of a consumer that has read the start of the feed.
func (c *cluster) writeCursor(expected *expectation) {
	page, err := freight.NewClient(c.client).ReadChanges(c.ctx, fencetx.FeedRequest{Limit: 3})
	requireNoError(c.t, err)
	expected.Cursor, expected.ConsumedChangeCount = page.Cursor, len(page.Changes)
}

func (c *cluster) listFiles(directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	requireNoError(c.t, err)
	return paths
}

// writeInterruptedArchive returns the directory that a crash leaves between the commit that frees a booking and the removal of the manifest.
func (c *cluster) writeInterruptedArchive(voyage string, expected *expectation) string {
	client, booking := freight.NewClient(c.client), newSlotBooking(interruptedBookingID, voyage, 1)
	_, bookErr := client.Book(c.ctx, booking)
	_, cancelErr := client.Cancel(c.ctx, booking.ID)
	requireNoError(c.t, errors.Join(bookErr, cancelErr))
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	directory, outputDirectory := c.t.TempDir(), c.t.TempDir()
	var mutex sync.Mutex
	var copyErr error
	interruptAfterCommit := func(string, int64, int64) {
		mutex.Lock()
		defer mutex.Unlock()
		if ctx.Err() != nil {
			return
		}
		if stored, err := client.GetBooking(ctx, booking.ID); err != nil || stored.IsArchived {
			copyErr = errors.Join(err, os.CopyFS(outputDirectory, os.DirFS(directory)))
			cancel()
		}
	}
	request := fencetx.RetentionRequest{Before: time.Now(), IDPrefix: booking.ID, Directory: directory, OnProgress: interruptAfterCommit}
	if _, err := client.Archive(ctx, request, freight.Horizon{}); !errors.Is(err, context.Canceled) {
		requireNoError(c.t, err)
	}
	requireNoError(c.t, copyErr)
	expected.ArchivedBookings, expected.HasInterruptedArchive = append(expected.ArchivedBookings, booking), true
	return outputDirectory
}

// checkInterruptedArchive requires that the next run finishes the manifest, and keeps the only copy of the booking.
func (c *cluster) checkInterruptedArchive(fixtureDirectory string, expected *expectation) {
	if !expected.HasInterruptedArchive {
		return
	}
	directory := c.t.TempDir()
	requireNoError(c.t, os.CopyFS(directory, os.DirFS(filepath.Join(fixtureDirectory, archiveDirectoryName))))
	readDocuments := func() (documents []byte) {
		for _, path := range c.listFiles(directory, "*.jsonl") {
			documents = append(documents, readFile(c.t, path)...)
		}
		return documents
	}
	documents := readDocuments()
	checkEqual(c.t, "document count", bytes.Count(documents, []byte("\n")), 1)
	checkEqual(c.t, "manifest count before the run", len(c.listFiles(directory, "*.pending")), 1)
	request := fencetx.RetentionRequest{Before: time.Now(), IDPrefix: interruptedBookingID, Directory: directory}
	_, err := freight.NewClient(c.client).Archive(c.ctx, request, freight.Horizon{})
	requireNoError(c.t, err)
	checkEqual(c.t, "manifest count after the run", len(c.listFiles(directory, "*.pending")), 0)
	checkEqual(c.t, "archived documents", string(readDocuments()), string(documents))
}
