package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/engine/gap"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/server/replicastatus"
)

const (
	maxConcurrentGapDiscards = 64
	gapDiscardTimeout        = 5 * time.Second
	gapPollInterval          = 10 * time.Millisecond
)

func (s *Server) addGaps(status *adminv1.DirectoryStatus) {
	reports := s.getEngine().ListGapReports()
	replicastatus.AddGaps(status, s.GetTopology(), reports)
}

// gapLeader is the leader of a shard that has gaps.
type gapLeader struct {
	client *admin.Client
	target *adminv1.ShardTarget
	gaps   []*adminv1.Gap
	// isExported reports that some node has the receipt of gaps.
	isExported bool
}

// getGapReceipt names all the gaps of one shard.
func (s *Server) getGapReceipt(gaps []*adminv1.Gap) uint64 {
	fields := []any{s.lifecycle.GetState().Generation}
	for _, g := range gaps {
		fields = append(fields, g.Shard, g.Coordinator, g.FromTimestamp, g.ToTimestamp, strings.Join(g.Causes, ","), g.IntentCount, g.OmittedIntentCount)
	}
	return computeReceipt(fields...)
}

// findGapLeaders fails unless the leader of every shard has a complete report.
func (s *Server) findGapLeaders(ctx context.Context) (leaders []gapLeader, err error) {
	status, layout := s.GetClusterStatus(ctx), s.GetTopology()
	checkedBy, isExported := map[string]*adminv1.NodeStatus{}, map[uint64]bool{}
	for _, node := range status.Nodes {
		for _, receipt := range node.Directory.GetExportReceipts() {
			isExported[receipt] = true
		}
		for _, name := range node.Directory.GetCheckedShards() {
			if checkedBy[name] != nil {
				return nil, newGapError("shard %s is changing its leader", name)
			}
			checkedBy[name] = node
		}
	}
	for _, id := range layout.GetShards("") {
		name := layout.GetGroup(id).Name
		node := checkedBy[name]
		if node == nil {
			return nil, newGapError("shard %s has no leader that has finished its search for gaps", name)
		}
		gaps := slices.DeleteFunc(slices.Clone(node.Directory.Gaps), func(g *adminv1.Gap) bool { return g.Shard != name })
		if len(gaps) == 0 {
			continue
		}
		member, err := layout.FindMember(node.Name)
		if err != nil {
			return nil, newGapError("find the leader of shard %s: %w", name, err)
		}
		target := &adminv1.ShardTarget{Target: &adminv1.Target{ClusterId: node.ClusterId, Node: node.Name}, Shard: name}
		leaders = append(leaders, gapLeader{client: s.newAdminClient(member.ID), target: target, gaps: gaps, isExported: isExported[s.getGapReceipt(gaps)]})
	}
	return leaders, nil
}

func newGapError(format string, arguments ...any) error {
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(format+"; repeat the command later", arguments...))
}

// getGapReport returns the report of a shard that this node leads. With requiresComplete it fails for an incomplete one.
func (s *Server) getGapReport(target *adminv1.ShardTarget, requiresComplete bool) (gap.Report, error) {
	if err := s.checkTarget(target.Target); err != nil {
		return gap.Report{}, err
	}
	for _, report := range s.getEngine().ListGapReports() {
		if s.getGroupName(report.Shard) == target.Shard && (report.IsComplete || !requiresComplete) {
			return report, nil
		}
	}
	return gap.Report{}, newGapError("node %s does not lead shard %.64q, or is searching it for gaps",
		s.config.Name, target.Shard)
}

func (d *directoryService) ExportGaps(ctx context.Context, request *connect.Request[adminv1.ExportGapsRequest],
	stream *connect.ServerStream[adminv1.ExportGapsResponse]) error {
	sendItem := func(item *adminv1.ExportedItem) error {
		return stream.Send(&adminv1.ExportGapsResponse{Items: []*adminv1.ExportedItem{item}})
	}
	if target := request.Msg.ShardTarget; target != nil {
		return d.server.exportShardGaps(target, sendItem)
	}
	leaders, err := d.server.findGapLeaders(ctx)
	if err != nil {
		return err
	}
	last := &adminv1.ExportGapsResponse{}
	for _, leader := range leaders {
		var gaps []*adminv1.Gap
		_, err := leader.client.ExportGaps(ctx, leader.target, func(item *adminv1.ExportedItem) error {
			if item.Gap != nil {
				gaps = append(gaps, item.Gap)
			}
			return sendItem(item)
		})
		if err != nil {
			return err
		}
		last.Receipts = append(last.Receipts, d.server.getGapReceipt(gaps))
	}
	return stream.Send(last)
}

func (s *Server) exportShardGaps(target *adminv1.ShardTarget, sendItem func(*adminv1.ExportedItem) error) error {
	report, err := s.getGapReport(target, true)
	if err != nil {
		return err
	}
	for _, g := range replicastatus.ConvertGaps(s.GetTopology(), report) {
		if err := sendItem(&adminv1.ExportedItem{Kind: inspection.KindGap, Group: g.Shard, Gap: g}); err != nil {
			return err
		}
	}
	return shard.ExportIntents(func(item inspection.ExportedItem) error {
		return sendItem(s.convertExportedItem(report.Shard, item))
	}, report.Intents...)
}

func (d *directoryService) DiscardGaps(ctx context.Context,
	request *connect.Request[adminv1.DiscardGapsRequest]) (*connect.Response[adminv1.DiscardGapsResponse], error) {
	response := &adminv1.DiscardGapsResponse{}
	if request.Msg.ShardTarget != nil {
		if !request.Msg.AcceptLoss {
			return nil, newArgumentError("shard_target requires accept_loss")
		}
		return connect.NewResponse(response), d.server.discardShardGaps(ctx, request.Msg)
	}
	leaders, err := d.server.findGapLeaders(ctx)
	if err != nil {
		return nil, err
	}
	for _, leader := range leaders {
		if request.Msg.AcceptLoss && !request.Msg.WithoutExport && !leader.isExported {
			return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("nothing was deleted, because no running node knows of a complete "+
				"export with the gaps of %s; run export-gaps, or add --without-export to give them up", leader.target.Shard))
		}
	}
	var discards errgroup.Group
	discards.SetLimit(maxConcurrentGapDiscards)
	for _, leader := range leaders {
		response.Gaps = append(response.Gaps, leader.gaps...)
		if request.Msg.AcceptLoss {
			discards.Go(func() error {
				shardRequest := &adminv1.DiscardGapsRequest{
					AcceptLoss: true, ShardTarget: leader.target, WithoutExport: request.Msg.WithoutExport, Receipt: d.server.getGapReceipt(leader.gaps),
				}
				_, err := leader.client.DiscardGaps(ctx, shardRequest)
				return err
			})
		}
	}
	return connect.NewResponse(response), discards.Wait()
}

// discardShardGaps returns once the removal is committed.
func (s *Server) discardShardGaps(ctx context.Context, request *adminv1.DiscardGapsRequest) error {
	target := request.ShardTarget
	report, err := s.getGapReport(target, true)
	if err != nil {
		return err
	}
	if !request.WithoutExport && request.Receipt != s.getGapReceipt(replicastatus.ConvertGaps(s.GetTopology(), report)) {
		return newGapError("the gaps of shard %s have changed during the command", target.Shard)
	}
	s.logger.Warn("an operator discards gaps", "shard", target.Shard, "gap_count", len(report.Gaps))
	s.getEngine().DiscardGaps(report.Shard)
	ctx, cancel := context.WithTimeout(ctx, gapDiscardTimeout)
	defer cancel()
	for err == nil && len(report.Gaps) > 0 {
		select {
		case <-time.After(gapPollInterval):
			report, err = s.getGapReport(target, false)
		case <-ctx.Done():
			err = newGapError("shard %s has not committed the discard: %w", target.Shard, ctx.Err())
		}
	}
	return err
}
