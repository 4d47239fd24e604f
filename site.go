package fencetx

import (
	"cmp"
	"context"

	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
)

// confirmKeyError returns err, which package keyspace has reported for a key at site. It returns a retryable error
// instead if the site may only be missing from tx.layout.
func (tx *Tx) confirmKeyError(site string, err error) error {
	if err == nil || tx.hasAllSites || !tx.layout.LacksSite(site) {
		return err
	}
	var refusal error
	if e, isSession := tx.executor.(sessionExecutor); isSession {
		refusal = topologyrecord.ConfirmSitesBySnapshot(context.Background(), e.session.client.dispatcher, tx.layout)
	} else {
		refusal = topologyrecord.ConfirmSites(context.Background(), tx.executor.AccessRecord, tx.layout)
	}
	tx.hasAllSites = refusal == nil
	return cmp.Or(refusal, err)
}

// confirmKeyError is Tx.confirmKeyError outside a transaction.
func (c *Client) confirmKeyError(ctx context.Context, layout *topology.Topology, site string, err error) error {
	if err == nil || !layout.LacksSite(site) {
		return err
	}
	return cmp.Or(topologyrecord.ConfirmSitesBySnapshot(ctx, c.dispatcher, layout), err)
}
