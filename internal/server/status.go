package server

import (
	"context"
	"os"
	"runtime/metrics"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/health"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/resource"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/server/replicastatus"
)

// GetClusterStatus asks every node for its status, and lists those that do not answer.
func (s *Server) GetClusterStatus(ctx context.Context) *adminv1.ClusterStatus {
	status := admin.GatherClusterStatus(ctx, s.getPeers())
	// A removed node is not among the members that it asks.
	admin.AddDirectoryProblems(status, s.directoryReads.Read(s.getDirectoryStatus))
	return status
}

// getNodeStatus returns a message that concurrent callers share, and must not change.
func (s *Server) getNodeStatus() *adminv1.NodeStatus { return s.nodeStatusReads.Read(s.readNodeStatus) }

func (s *Server) readNodeStatus() *adminv1.NodeStatus {
	status, layout, isDraining := s.getEngine().GetStatus(), s.GetTopology(), s.isDraining.Load()
	result := &adminv1.NodeStatus{
		Name:             s.config.Name,
		Site:             layout.Sites[layout.GetNode(s.config.ID).Site].Name,
		Url:              s.GetClientURL(s.config.ID),
		GrpcUrl:          s.getGRPCURL(),
		ClusterId:        s.config.Cluster.ID,
		IsReady:          status.IsReady && !isDraining,
		IsSettled:        status.IsSettled && !isDraining,
		TopologyVersion:  uint32(status.Topology.GetVersion()),
		IsDraining:       isDraining,
		FenceTime:        int64(status.Now),
		ClockRate:        status.ClockRate,
		IsClockDoubt:     status.IsClockDoubt,
		ClockSkew:        durationpb.New(status.ClockSkew),
		PendingDecisions: int64(status.PendingDecisions),
		Revocations:      int64(status.Revocations),
		PeerConnections:  uint32(status.ConnectionCount),
		Counters:         s.convertCounters(status.Counters),
		Process:          getProcessStatus(s.clock.origin),
		OneShotDurations: &adminv1.Histogram{Counts: status.Counters.OneShotDuration.Counts[:]},
		HotRecords:       container.ConvertSlice(s.getEngine().FindHotRecords(admin.MaxHotRecords), s.convertHotRecord),
		Creator:          admin.EncodeCreator(status.Creator),
	}
	for _, usage := range status.Coordinators {
		result.Coordinators = append(result.Coordinators, s.convertUsage(usage))
	}
	result.Scrub = &adminv1.ScrubStatus{
		PassCount: uint64(status.Integrity.ScrubPassCount), Progress: status.Integrity.ScrubProgress,
		DamagedFileCount: uint64(status.Integrity.DamagedFileCount),
	}
	if cause := getReportedCause(&status.Health); cause != health.CauseNone {
		result.SlowCause, result.SlowDelay = cause.String(), durationpb.New(status.Health.Delays[cause])
	}
	result.DetouredPeers = layout.GetNodeNames(status.DetouredPeers)
	result.SilentPeers = layout.GetNodeNames(status.SilentPeers)
	result.Directory = s.getDirectoryStatus()
	if s.authenticator != nil {
		result.ClientsFileDigest = auth.ComputeDigest(s.authenticator.ListFileClients())
		if err := s.authenticator.GetFileError(); err != nil {
			result.ClientsFileError = err.Error()
		}
	}
	replicastatus.AddReplicas(result, &status)
	result.InjectedFaults = s.listInjectedFaults()
	result.UnknownPeerId, result.ForeignNodeId = uint32(s.transport.GetUnknownPeer()), uint32(status.ForeignNode)
	result.ApplicationVersion = s.application.Version
	result.Release, result.ClusterVersion = version.GetRelease(), uint32(version.Current)
	result.Backup = s.getBackupStatus()
	s.addCertificates(result)
	s.addBalancingStatus(result)
	return result
}

// stalledSyncDuration is the duration from which a sync of the log is a fault, whatever the neighbours measure.
const stalledSyncDuration = 5 * time.Second

// getReportedCause extends Report.SlowCause, which is relative to the neighbours, to disks that stall together.
func getReportedCause(report *health.Report) health.Cause {
	if report.Delays[health.CauseDisk] >= stalledSyncDuration {
		return health.CauseDisk
	}
	return report.SlowCause
}

func (s *Server) addCertificates(status *adminv1.NodeStatus) {
	now := time.Now()
	for _, expiry := range s.certificates.ListExpiries() {
		status.Certificates = append(status.Certificates,
			&adminv1.CertificateStatus{Kind: expiry.Kind, ExpireTime: timestamppb.New(expiry.NotAfter), Warning: expiry.FormatWarning(now)})
	}
	if err := s.certificates.CheckValidity(now); err != nil {
		status.CertificateError = err.Error()
	}
}

func (s *Server) convertUsage(usage protocol.Usage) *adminv1.Usage {
	return &adminv1.Usage{
		Coordinator: s.getGroupName(usage.Coordinator), CoordinatorId: uint32(usage.Coordinator), Term: usage.Term, Roots: int64(usage.Roots), Activities: int64(usage.Activities),
		LockHolders: int64(usage.LockHolders), InDoubt: int64(usage.InDoubt), OldestAge: durationpb.New(usage.OldestAge), IsUnextended: usage.IsUnextended,
	}
}

func (s *Server) convertCounters(counters protocol.Counters) *adminv1.Counters {
	return &adminv1.Counters{
		Commits:            counters.Commits,
		SnapshotCommits:    counters.SnapshotDuration.GetCount(),
		Aborts:             counters.Aborts,
		Calls:              counters.Calls,
		Conflicts:          counters.Conflicts,
		Preemptions:        counters.Preemptions,
		ExpiredActivities:  counters.ExpiredActivities,
		ExpiredLockHolders: counters.ExpiredLockHolders,
		RevokedLockHolders: counters.RevokedLockHolders,
		RefusedRequests:    counters.RefusedRequests,
		Frames:             counters.Frames,
		DroppedFrames:      counters.DroppedFrames,
		SocketFrames:       counters.SocketFrames,
		RelayedFrames:      counters.RelayedFrames,
		SentMessages:       counters.Sent.Messages,
		SentBytes:          counters.Sent.Bytes,
		ExtensionMessages:  counters.Extension.Messages,
		ExtensionBytes:     counters.Extension.Bytes,
		LoopIterations:     s.iterationCount.Load(),
	}
}

func getProcessStatus(startTime time.Time) *adminv1.ProcessStatus {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/sched/goroutines:goroutines"},
	}
	metrics.Read(samples)
	return &adminv1.ProcessStatus{
		Pid:           int32(os.Getpid()),
		Uptime:        durationpb.New(time.Since(startTime)),
		MemoryBytes:   samples[0].Value.Uint64() - samples[1].Value.Uint64(),
		LiveHeapBytes: samples[2].Value.Uint64(),
		Goroutines:    samples[3].Value.Uint64(),
		CpuTime:       durationpb.New(resource.GetProcessTime()),
	}
}
