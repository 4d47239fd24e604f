package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// batchLength keeps one transaction's work at a shard to a few milliseconds.
	batchLength = 1000
	// maxParallelBatches is enough transactions to hide the wide-area round trips.
	maxParallelBatches = 64
)

// ErrTargetNotEmpty matches the error for a target that has other records than those of an unfinished restore of the same backup.
var ErrTargetNotEmpty = &txerror.Error{Code: txerror.InvalidArgument, Reason: "target_not_empty", Message: "restore target not empty"}

func newTargetNotEmpty(format string, arguments ...any) error {
	err := *ErrTargetNotEmpty
	err.Message = fmt.Sprintf(format, arguments...)
	return &err
}

var digestSeed = maphash.MakeSeed()

// digest identifies a set of records, whatever their order and their shards. It is valid within one process.
type digest struct {
	recordCount int64
	sum         uint64
}

func (d *digest) addRecords(site string, records []protocol.Record) {
	var w wire.Writer
	for index, record := range records {
		w.Data = w.Data[:0]
		putRecords(&w, getOwner(site, record.Key), records[index:index+1])
		d.recordCount, d.sum = d.recordCount+1, d.sum+maphash.Bytes(digestSeed, w.Data)
	}
}

// getOwner returns the site that owns key, which is in a page of site, or "" if its hash places it.
func getOwner(site string, key protocol.Key) string {
	if key.Space.BelongsToSite() {
		return site
	}
	return ""
}

// Restore writes the records at the end of chain into an empty cluster, or into one that has an unfinished
// restore of the same backup. It reads chain twice. If a forced recovery has undone the end of a restore at some shards,
// it writes only those.
func (c Cluster) Restore(ctx context.Context, chain []io.ReadSeeker) (Summary, error) {
	offsets := make([]int64, len(chain))
	for index, input := range chain {
		var err error
		offsets[index], err = input.Seek(0, io.SeekCurrent)
		if err != nil {
			return Summary{}, err
		}
	}
	summary, err := c.checkInput(ctx, chain)
	for index := 0; index < len(chain) && err == nil; index++ {
		_, err = chain[index].Seek(offsets[index], io.SeekStart)
	}
	var marker clusterMarker
	if err == nil {
		marker, err = c.checkTarget(ctx, summary.ID)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("%w; nothing was changed", err)
	}
	// Without a marker, the cluster stays ready for a backup that has records.
	if summary.RecordCount == 0 && marker.State == protocol.RestoreAbsent {
		return summary, nil
	}
	err = c.startRestore(ctx, summary.ID)
	if err == nil && marker.includesShard(locateMarker(c.GetLayout())) {
		err = c.recordAncestors(ctx, summary.Header)
	}
	var expected digest
	if err == nil {
		expected, err = c.writeRecords(ctx, chain, summary, marker)
	}
	if err == nil {
		err = retryScan(func() error { return c.compareRecords(ctx, summary.ID, expected) })
	}
	if err == nil {
		err = c.setMarker(ctx, protocol.RestoreFinished, summary.ID)
	}
	if err != nil && !errors.Is(err, ErrTargetNotEmpty) {
		err = fmt.Errorf("%w; the restore is unfinished, so repeat it before the cluster is used", err)
	}
	return summary, err
}

// retryScan repeats a scan that has lost its snapshot, as it does at a change of leader.
func retryScan(runScan func() error) error {
	const maxAttemptCount = 4
	for attempt := 1; ; attempt++ {
		err := runScan()
		if attempt == maxAttemptCount || !errors.Is(err, protocol.ErrViewLost) {
			return err
		}
	}
}

func (c Cluster) checkInput(ctx context.Context, chain []io.ReadSeeker) (Summary, error) {
	return decodeChain(chain, func(done Summary, site string, records []protocol.Record) error {
		if c.GetLayout().FindSite(site) == nil && slices.ContainsFunc(records, func(record protocol.Record) bool { return getOwner(site, record.Key) != "" }) {
			// A snapshot opens only if the layout has every site of the cluster.
			snapshot, err := c.pinRecords(ctx, scan.OpenIncompleteCluster)
			if err != nil {
				return err
			}
			snapshot.Close()
			if c.GetLayout().LacksSite(site) {
				return txerror.New(txerror.InvalidArgument, "the backup has records of site %.64q, which is not a site of this cluster", site)
			}
		}
		c.OnProgress(PhaseCheck, done.RecordCount, -1)
		return ctx.Err()
	})
}

// openSnapshot pins every record, and returns the snapshot and its restore marker.
func (c Cluster) openSnapshot(ctx context.Context) (*scan.Snapshot, clusterMarker, error) {
	snapshot, err := c.pinRecords(ctx, scan.OpenIncompleteCluster)
	if err != nil {
		return nil, clusterMarker{}, err
	}
	current, err := readClusterMarker(ctx, snapshot)
	if err != nil {
		snapshot.Close()
		return nil, clusterMarker{}, err
	}
	return snapshot, current, nil
}

// checkTarget returns the marker that it has found. It withdraws a prepared restore if an application wrote before the
// cluster was closed to it.
func (c Cluster) checkTarget(ctx context.Context, backupID string) (marker clusterMarker, _ error) {
	err := retryScan(func() error {
		snapshot, current, err := c.openSnapshot(ctx)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		if marker = current; marker.State != protocol.RestoreAbsent {
			if err := checkUnfinished(marker.RestoreMarker, backupID); err != nil || marker.State == protocol.RestoreStarted {
				return err
			}
		}
		err = c.visitRecords(ctx, snapshot, marker, func(site string, records []protocol.Record) error {
			return newTargetNotEmpty("the cluster is not empty: a shard of site %s has the record %.64q", site, records[0].Key.Name)
		})
		if marker.State == protocol.RestorePrepared && errors.Is(err, ErrTargetNotEmpty) {
			return cmp.Or(c.setMarker(ctx, protocol.RestoreAbsent, backupID), err)
		}
		return err
	})
	return marker, err
}

// startRestore closes the cluster to applications, and checks that it is still empty.
func (c Cluster) startRestore(ctx context.Context, backupID string) error {
	if err := c.setMarker(ctx, protocol.RestorePrepared, backupID); err != nil {
		return err
	}
	if _, err := c.checkTarget(ctx, backupID); err != nil {
		return err
	}
	return c.setMarker(ctx, protocol.RestoreStarted, backupID)
}

// setMarker returns once every shard has applied the marker. A commit is acknowledged before the shards learn
// of it, so the second transaction waits for the locks of the first.
func (c Cluster) setMarker(ctx context.Context, state protocol.RestoreState, backupID string) error {
	arguments := EncodeMarkerRequest(protocol.RestoreMarker{State: state, BackupID: backupID})
	for range 2 {
		if _, _, err := c.Run(ctx, protocol.RequestRun, ProcedureName, arguments); err != nil {
			return err
		}
	}
	return nil
}

// writeRecords writes the records that belong in the shards of marker, and returns their digest.
func (c Cluster) writeRecords(ctx context.Context, chain []io.ReadSeeker, summary Summary, marker clusterMarker) (written digest, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelBatches)
	_, readErr := decodeChain(chain, func(done Summary, site string, records []protocol.Record) error {
		if len(marker.reopenedShards) > 0 {
			layout := c.GetLayout()
			records = slices.DeleteFunc(records, func(record protocol.Record) bool { return !marker.includesShard(locateRecord(layout, site, record)) })
		}
		written.addRecords(site, records)
		for batch := range slices.Chunk(records, batchLength) {
			group.Go(func() error {
				// The ID is the one just read, so the marker refuses an input that was replaced after the check.
				_, _, err := c.Run(ctx, protocol.RequestRun, ProcedureName, EncodeBatchRequest(done.ID, site, batch))
				return err
			})
		}
		c.OnProgress(PhaseWrite, done.RecordCount, summary.RecordCount)
		return ctx.Err()
	})
	return written, cmp.Or(group.Wait(), readErr)
}

// compareRecords reads the cluster back.
func (c Cluster) compareRecords(ctx context.Context, backupID string, expected digest) error {
	snapshot, current, err := c.openSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	// Applications may have written since a concurrent restore finished.
	if err := checkUnfinished(current.RestoreMarker, backupID); err != nil {
		return err
	}
	var actual digest
	err = c.visitRecords(ctx, snapshot, current, func(site string, records []protocol.Record) error {
		actual.addRecords(site, records)
		c.OnProgress(PhaseCompare, actual.recordCount, expected.recordCount)
		return nil
	})
	if err == nil && actual != expected {
		return newTargetNotEmpty("the cluster's %d records differ from the backup's %d, because another client wrote during the restore; restore into a new cluster",
			actual.recordCount, expected.recordCount)
	}
	return err
}
