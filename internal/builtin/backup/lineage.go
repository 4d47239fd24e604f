package backup

import (
	"context"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

// hasSameInstance reports whether h, which is being written, is of the cluster that previous is of.
func (h Header) hasSameInstance(previous Header) bool {
	if h.Instance != 0 && previous.Instance != 0 {
		return h.Instance == previous.Instance
	}
	// The timestamps of a new cluster start again.
	hasClockRestarted := h.Timestamp < previous.Timestamp && h.CreatedAt.After(previous.CreatedAt)
	return !hasClockRestarted && !h.InstanceCreatedAt.After(previous.CreatedAt)
}

// setInstance accepts nil.
func (h *Header) setInstance(instance *rpc.Instance) {
	if instance != nil {
		h.Instance, h.InstanceCreatedAt = instance.Nonce, time.UnixMilli(instance.CreatedAtMs).UTC()
	}
}

// ContinuesInstance reports whether c has finished a restore, or is the cluster that wrote a file at createdAt.
// instance is the nonce of that cluster, or 0 if the file has none.
func (c Cluster) ContinuesInstance(ctx context.Context, instance uint64, createdAt time.Time) (isContinued bool, _ error) {
	var current Header
	current.setInstance(c.GetInstance())
	if current.hasSameInstance(Header{Instance: instance, CreatedAt: createdAt}) {
		return true, nil
	}
	err := retryScan(func() error {
		snapshot, marker, err := c.openSnapshot(ctx)
		if err == nil {
			snapshot.Close()
			isContinued = marker.State == protocol.RestoreFinished
		}
		return err
	})
	return isContinued, err
}

// CheckSuccessor returns an error unless h may take the place of previous as the latest backup. It must be a later
// snapshot of the same cluster, or one of a later cluster that has finished a restore.
func (h Header) CheckSuccessor(previous Header) error {
	createdAt := previous.CreatedAt.Format(time.RFC3339)
	switch isSame := h.hasSameInstance(previous); {
	case isSame && h.Timestamp < previous.Timestamp:
		return txerror.New(txerror.InvalidArgument, "backup %s of %s stays, because its timestamp %d is later than this snapshot's %d",
			previous.ID, createdAt, previous.Timestamp, h.Timestamp)
	case !isSame && (h.RestoredID == "" || h.RestoredID != previous.ID && h.InstanceCreatedAt.Before(previous.InstanceCreatedAt)):
		return txerror.New(txerror.InvalidArgument, "backup %s of %s stays, because it is of another cluster, and this one is not its restored successor; "+
			"restore it first, or choose another path", previous.ID, createdAt)
	default:
		return nil
	}
}

// AssumeRestoredFrom returns h as if its cluster had been restored from empty, a backup without records. Such a restore
// writes no marker, so any cluster may have finished it.
func (h Header) AssumeRestoredFrom(empty Header) Header {
	h.RestoredID = empty.ID
	return h
}

// IncludesCommits reports whether h, which has passed CheckSuccessor, is known to have every commit of previous.
func (h Header) IncludesCommits(previous Header) bool {
	return h.hasSameInstance(previous) || h.RestoredID == previous.ID
}
