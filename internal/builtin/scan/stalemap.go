package scan

import (
	"context"
	"errors"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// staleMapTimeout is how long a client waits for the topology that a shard has shown to exist.
	staleMapTimeout      = 30 * time.Second
	staleMapPollInterval = 20 * time.Millisecond
)

// errStaleMap is not retryable, because a repeat of the request has the same shards and epochs.
var errStaleMap = &txerror.Error{Code: txerror.InvalidArgument, Reason: "shard_omitted", Message: "shard omitted"}

func newStaleMapError(message string) error {
	err := *errStaleMap
	err.Message = message
	return &err
}

// convertStaleMap makes the error retryable again, for a caller that can build another request.
func convertStaleMap(err error) error {
	if errors.Is(err, errStaleMap) {
		return protocol.NewWrongShardError("%v", err)
	}
	return err
}

// OpenWithNewestMap calls open with the result of getLayout, and again with each later one for as long as it fails with
// protocol.ErrWrongShard. It returns the layout of the snapshot.
func OpenWithNewestMap(ctx context.Context, getLayout func() *topology.Topology,
	open func(*topology.Topology) (*Snapshot, error)) (*Snapshot, *topology.Topology, error) {
	for deadline := time.Now().Add(staleMapTimeout); ; {
		layout := getLayout()
		snapshot, err := open(layout)
		if !errors.Is(err, protocol.ErrWrongShard) {
			return snapshot, layout, err
		}
		for getLayout() == layout {
			select {
			case <-ctx.Done():
				return nil, nil, txerror.ConvertContext(ctx)
			case <-time.After(staleMapPollInterval):
			}
			if time.Now().After(deadline) {
				return nil, nil, err
			}
		}
	}
}
