package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

// Phase names a pass over the records.
type Phase string

// The phases of Write and Check, and in order those of Restore.
const (
	PhaseRead    Phase = "reading"
	PhaseCheck   Phase = "checking"
	PhaseWrite   Phase = "writing"
	PhaseCompare Phase = "comparing"
)

// ProgressFunc receives the records that a phase has passed so far, one call at a time. totalCount is -1 if it is unknown.
type ProgressFunc func(phase Phase, recordCount, totalCount int64)

// Cluster is the source of a backup or the target of a restore.
type Cluster struct {
	// GetLayout returns the newest topology that the client knows.
	GetLayout func() *topology.Topology
	Run       scan.Runner
	// GetInstance returns the instance that has answered Run, or nil.
	GetInstance func() *rpc.Instance
	OnProgress  ProgressFunc
}

// pinRecords calls open, which is scan.OpenCluster or scan.OpenIncompleteCluster, with a layout that the shards confirm.
func (c Cluster) pinRecords(ctx context.Context, open func(context.Context, scan.Runner, *topology.Topology) (*scan.Snapshot, error)) (*scan.Snapshot, error) {
	snapshot, _, err := scan.OpenWithNewestMap(ctx, c.GetLayout, func(layout *topology.Topology) (*scan.Snapshot, error) {
		return open(ctx, c.Run, layout)
	})
	return snapshot, err
}

// visitRecords calls visit for the records of snapshot that belong in a backup and in the shards of marker, with the site of their shard.
func (c Cluster) visitRecords(ctx context.Context, snapshot *scan.Snapshot, marker clusterMarker, visit func(site string, records []protocol.Record) error) error {
	return snapshot.VisitPages(ctx, func(shard ident.GroupID, records []protocol.Record) error {
		records = slices.DeleteFunc(records, func(record protocol.Record) bool { return record.Key.Space == protocol.SpaceMetadata })
		if len(records) == 0 || !marker.includesShard(shard) {
			return nil
		}
		layout := c.GetLayout()
		return visit(layout.Sites[layout.GetGroup(shard).Site].Name, records)
	})
}

// Write writes every record of the cluster at one timestamp or, unless baseChain is empty, the differences from
// the end of that chain. After an error, output has no trailer.
func (c Cluster) Write(ctx context.Context, output io.Writer, baseChain []io.Reader) (Summary, error) {
	base, err := c.readBase(ctx, baseChain)
	if err != nil {
		return Summary{}, err
	}
	snapshot, err := c.pinRecords(ctx, scan.OpenCluster)
	if err != nil {
		return Summary{}, err
	}
	defer snapshot.Close()
	header, err := c.newHeader(ctx, snapshot, base)
	if err != nil {
		return Summary{}, err
	}
	e, err := newEncoder(output, header)
	if err != nil {
		return Summary{}, err
	}
	var readCount int64
	err = c.visitRecords(ctx, snapshot, clusterMarker{}, func(site string, records []protocol.Record) error {
		readCount += int64(len(records))
		c.OnProgress(PhaseRead, readCount, -1)
		records = base.removeUnchanged(site, records)
		if len(records) == 0 {
			return nil
		}
		return e.writeRecords(site, records)
	})
	if err == nil {
		err = e.writeRemovals(base.listRemovals())
	}
	if err == nil {
		err = e.writeTrailer()
	}
	return e.summary, err
}

// newHeader takes the zero base for a full backup.
func (c Cluster) newHeader(ctx context.Context, snapshot *scan.Snapshot, base *baseState) (Header, error) {
	createdAt := time.Now().UTC().Truncate(time.Millisecond).Add(time.Millisecond)
	header, err := c.readIdentity(ctx, snapshot)
	header.ID, header.BaseID, header.Timestamp, header.CreatedAt = rand.Text(), base.header.ID, int64(snapshot.GetTimestamp()), createdAt
	header.Generation, header.GenerationNonce = snapshot.GetGeneration()
	if err == nil && header.getIdentity() == legacyNonce {
		header.LegacyID, err = c.ensureLegacyID(ctx)
	}
	if err == nil && header.BaseID != "" {
		err = base.checkIncrement(header)
	}
	return header, err
}

// Check reads a whole chain, and fails with ErrDamaged unless it is complete and intact.
func Check(ctx context.Context, chain []io.Reader, onProgress ProgressFunc) (Summary, error) {
	return decodeChain(chain, func(done Summary, _ string, _ []protocol.Record) error {
		onProgress(PhaseCheck, done.RecordCount, -1)
		return ctx.Err()
	})
}

// IsEmpty reports whether input is an intact full backup without records. It stops at the first page.
func IsEmpty(input io.Reader) bool {
	_, err := decodeChain([]io.Reader{input}, func(Summary, string, []protocol.Record) error { return errors.New("the backup has records") })
	return err == nil
}
