package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// A rule runs runsPerRetention times in its retention period, and at least every maxRunInterval.
	runsPerRetention = 8
	maxRunInterval   = 6 * time.Hour
	// maxRetryInterval also delays the first run, until the node has its leaderships.
	maxRetryInterval = time.Minute
)

func checkRetention(retention map[string]config.Duration, expirableRules []string) error {
	for rule := range retention {
		if !slices.Contains(expirableRules, rule) {
			return fmt.Errorf("retention.%s is not one of the rules %q, which can expire by configuration", rule, expirableRules)
		}
	}
	return nil
}

// expireRecords runs rule periodically for the shards that the node leads, until ctx ends.
func (n *Node) expireRecords(ctx context.Context, rule string, retention time.Duration) {
	interval := min(max(retention/runsPerRetention, config.MinRetention), maxRunInterval)
	retryInterval := min(interval, maxRetryInterval)
	for delay := retryInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		delay = retryInterval
		shards := container.ConvertSlice(n.server.ListLedShards(), func(shard ident.GroupID) fencetx.ShardID { return fencetx.ShardID(shard) })
		if len(shards) == 0 {
			continue
		}
		summary, err := n.client.FreeFinished(ctx, fencetx.RetentionRequest{Rule: rule, OlderThan: retention, Shards: shards})
		if err == nil {
			delay = interval
		}
		logger := n.server.GetLogger().With("rule", rule, "deleted", summary.DeletedCount, "tombstones", summary.TombstoneCount)
		if err != nil && ctx.Err() == nil {
			logger.Warn("retention rule failed", "error", err)
		} else if summary.FinishedCount > 0 {
			logger.Info("retention rule freed records", "cutoff", summary.Cutoff)
		}
	}
}
