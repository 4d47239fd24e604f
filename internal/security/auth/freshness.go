package auth

import (
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// MaxListAge bounds the time from the start of a node's last comparison with its peers to its acceptance of a token.
	MaxListAge = 2 * time.Second
	// A request waits up to freshnessTimeout for a comparison.
	freshnessTimeout, freshnessPollInterval = 3 * time.Second, 5 * time.Millisecond
)

// Freshness delays the cluster's tokens at a node that may have missed a revocation, because it has started or paused.
type Freshness struct {
	origin time.Time
	// validUntil is relative to origin.
	validUntil atomic.Int64
}

// ConfirmList records that the node has finished a comparison that it began at startTime.
func (f *Freshness) ConfirmList(startTime time.Time) {
	f.validUntil.Store(int64(startTime.Sub(f.origin) + MaxListAge))
}

func (f *Freshness) isFresh() bool { return int64(time.Since(f.origin)) < f.validUntil.Load() }

func (f *Freshness) wait() error {
	for waited := time.Duration(0); !f.isFresh(); waited += freshnessPollInterval {
		if waited >= freshnessTimeout {
			return txerror.New(txerror.Unavailable, "the node has not compared its tokens with those of its peers for %s", MaxListAge)
		}
		time.Sleep(freshnessPollInterval)
	}
	return nil
}
