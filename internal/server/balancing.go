package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/builtin/balancing"
	"github.com/galloway-freight/fencetx/internal/builtin/membership"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/resource"
	"github.com/galloway-freight/fencetx/internal/server/loadstatus"
)

// balancingState has the last results of measureLoad and runPlanner. Each may be nil.
type balancingState struct {
	report atomic.Pointer[balancing.Report]
	status atomic.Pointer[balancing.Status]
}

func (s *Server) startBalancing() {
	s.startTask(s.measureLoad)
	if !s.config.GetSettings().IsPlacementFixed {
		s.startTask(s.runPlanner)
	}
}

// repeatStep calls step after the delay that its last call has returned, until ctx ends.
func repeatStep(ctx context.Context, step func() time.Duration) {
	for delay := time.Duration(0); ; delay = step() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

func (s *Server) measureLoad(ctx context.Context) {
	var meter balancing.Meter
	var measured *engine.Engine
	repeatStep(ctx, func() time.Duration {
		if current := s.getEngine(); current != measured {
			meter, measured = balancing.Meter{}, current
		}
		reading := measured.ReadLoad()
		reading.IsReady = reading.IsReady && !s.isDraining.Load()
		if totalBytes, availableBytes, err := resource.ReadDiskSpace(s.config.DataDirectory); err == nil {
			reading.DiskBytes, reading.UsedDiskBytes = totalBytes, totalBytes-availableBytes
		}
		s.balancing.report.Store(meter.AddReading(reading))
		return balancing.SurveyInterval
	})
}

func (s *Server) runPlanner(ctx context.Context) {
	service := balancing.Service{Logger: s.logger}
	repeatStep(ctx, func() time.Duration {
		cluster := s.config.Live.GetCluster()
		controller := membership.Controller{Self: s.config.ID, Topology: cluster.GetTopology(), CheckTopology: cluster.CheckTopology}
		delay := service.Advance(time.Since(s.clock.origin), controller, controlledCluster{s.getEngine(), ctx, s})
		s.balancing.status.Store(service.GetStatus())
		return delay
	})
}

// FetchReports implements balancing.Cluster.
func (c controlledCluster) FetchReports(nodes []ident.NodeID) map[ident.NodeID]*balancing.Report {
	reports := map[ident.NodeID]*balancing.Report{}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, node := range nodes {
		requests.Go(func() {
			if report := c.fetchReport(node); report != nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[node] = report
			}
		})
	}
	requests.Wait()
	return reports
}

func (c controlledCluster) fetchReport(node ident.NodeID) *balancing.Report {
	if node == c.server.config.ID {
		return c.server.balancing.report.Load()
	}
	status, err := admin.FetchMemberStatus(c.ctx, c.server.getPeers(), node)
	if err != nil || status.Load == nil {
		return nil
	}
	return loadstatus.DecodeReport(status.Load)
}

func (s *Server) addBalancingStatus(result *adminv1.NodeStatus) {
	layout := s.GetTopology()
	if report := s.balancing.report.Load(); report != nil {
		result.Load = loadstatus.EncodeReport(layout, s.config.ID, report)
	}
	if status := s.balancing.status.Load(); status != nil {
		result.Planner = &adminv1.PlannerStatus{WaitReason: status.WaitReason}
		for _, record := range status.Records {
			result.Planner.Operations = append(result.Planner.Operations, &adminv1.BalancingOperation{Description: record.String(),
				Reason: record.Reason, State: record.State, Age: durationpb.New(time.Since(s.clock.origin) - record.SelectedAt)})
		}
	}
}
