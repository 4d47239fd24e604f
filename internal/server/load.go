package server

import (
	"context"
	"fmt"
	"os"
	"runtime/metrics"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/stage"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/resource"
	"github.com/galloway-freight/fencetx/internal/server/crash"
	"github.com/galloway-freight/fencetx/internal/server/pause"
)

const maxWriteDelay = time.Minute

func (a adminService) GetLoad(context.Context, *connect.Request[adminv1.GetLoadRequest]) (*connect.Response[adminv1.GetLoadResponse], error) {
	s, samples := a.server, []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	load := &adminv1.GetLoadResponse{
		Pid:                int32(os.Getpid()),
		UptimeSeconds:      time.Since(s.clock.origin).Seconds(),
		CpuSeconds:         resource.GetProcessTime().Seconds(),
		StealSeconds:       resource.GetStealTime().Seconds(),
		Processors:         int32(resource.GetProcessorLimit()),
		GarbageCollections: samples[0].Value.Uint64(),
		PeerBytes:          s.transport.GetSentByteCount(),
		DiskBytes:          resource.GetWrittenBytes(),
		Executors:          []*adminv1.ExecutorLoad{s.getExecutors().loop.describeLoad("loop")},
	}
	for _, runner := range s.getExecutors().runners {
		load.Executors = append(load.Executors, runner.describeLoad(runner.executor.GetName()))
	}
	layout := s.GetTopology()
	s.visitStages(func(name string, procedure *stage.Procedure) {
		load.Procedures = append(load.Procedures, &adminv1.ProcedureStages{
			Name: name, All: convertStages(layout, &procedure.All), Late: convertStages(layout, &procedure.Late), Histograms: convertHistograms(procedure),
		})
	})
	return connect.NewResponse(load), nil
}

func (s *Server) visitStages(visit func(name string, procedure *stage.Procedure)) {
	s.inspections.RunRead(func() { s.getEngine().VisitStages(visit) })
}

func (u *utilization) describeLoad(name string) *adminv1.ExecutorLoad {
	return &adminv1.ExecutorLoad{
		Name: name, BusySeconds: time.Duration(u.busyTime.Load()).Seconds(), SaturatedSeconds: time.Duration(u.saturatedTime.Load()).Seconds(),
	}
}

func convertStages(layout *topology.Topology, totals *stage.Totals) *adminv1.StageTotals {
	result := &adminv1.StageTotals{Count: totals.Count, Seconds: map[string]float64{}, LastNodes: map[string]uint64{}}
	for index, seconds := range totals.Seconds {
		result.Seconds[stage.Stage(index).String()] = seconds
	}
	for id, count := range totals.LastNodeCounts {
		if node := layout.GetNode(ident.NodeID(id)); node != nil && count > 0 {
			result.LastNodes[node.Name] += count
		}
	}
	return result
}

func convertHistograms(procedure *stage.Procedure) map[string]*adminv1.StageHistogram {
	result := map[string]*adminv1.StageHistogram{}
	for index, name := range stage.Names {
		result[name] = &adminv1.StageHistogram{Counts: slices.Clone(procedure.Histograms[index][:])}
	}
	return result
}

func (a adminService) InjectResourceFault(_ context.Context,
	request *connect.Request[adminv1.InjectResourceFaultRequest]) (*connect.Response[adminv1.InjectResourceFaultResponse], error) {
	fault := request.Msg
	return injectFault[adminv1.InjectResourceFaultResponse](a.server, fault, func() error {
		writeDelay := fault.WriteDelay.AsDuration()
		if writeDelay < 0 || writeDelay > maxWriteDelay {
			return fmt.Errorf("write delay %s is outside the range 0s to %s", writeDelay, maxWriteDelay)
		}
		if fault.CrashDowntime != nil {
			return crash.Schedule(fault.CrashDowntime.AsDuration())
		}
		if pauses := fault.Pauses; pauses != nil {
			err := pause.SetSchedule(pauses.RunTime.AsDuration(), pauses.PauseTime.AsDuration(), int(pauses.Count))
			if err != nil {
				return err
			}
		}
		if fault.WriteDelay != nil {
			a.server.directory.SetWriteDelay(writeDelay)
		}
		if fault.PeerByteRate != nil {
			a.server.transport.SetByteRate(*fault.PeerByteRate)
		}
		return nil
	})
}
