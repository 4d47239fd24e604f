package service

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/builtin/topologyrecord"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/dispatch"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

// getLayoutFor returns a topology that lacks site only if the cluster does.
func (s *Service) getLayoutFor(ctx context.Context, site string) (*topology.Topology, error) {
	layout := s.node.Live.GetTopology()
	if !layout.LacksSite(site) {
		return layout, nil
	}
	return layout, topologyrecord.ConfirmSitesBySnapshot(ctx, dispatch.Local[engine.Ticket]{Submitter: s.submitter}, layout)
}

func (s *Service) locateCall(ctx context.Context, at *rpc.Key) (ident.GroupID, error) {
	layout, err := s.getLayoutFor(ctx, at.GetSite())
	if err != nil {
		return 0, err
	}
	return keyspace.LocateCall(layout, at.GetSite(), at.GetAffinity(), at.GetName())
}
