// Package loadstatus converts between a balancing.Report and its message in a node's status.
package loadstatus

import (
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/builtin/balancing"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// EncodeReport converts the report of the node self.
func EncodeReport(layout *topology.Topology, self ident.NodeID, report *balancing.Report) *adminv1.NodeLoad {
	return &adminv1.NodeLoad{CoreCount: uint32(report.CoreCount), BusyCores: report.BusyCores,
		ShardExecutorCount: uint32(report.ShardExecutorCount), RootExecutorCount: uint32(report.RootExecutorCount),
		DiskBytes: report.DiskBytes, UsedDiskBytes: report.UsedDiskBytes, Lateness: durationpb.New(report.Lateness),
		IsLate: report.IsLate, IsReady: report.IsReady,
		SilentPeerIds: container.ConvertSlice(report.SilentPeers, func(id ident.NodeID) uint32 { return uint32(id) }),
		Replicas: container.ConvertSlice(report.Replicas, func(replica balancing.ReplicaReport) *adminv1.ReplicaLoad {
			message := &adminv1.ReplicaLoad{GroupId: uint32(replica.Group), LeaderId: uint32(replica.Leader), StoredBytes: replica.StoredBytes,
				CallRate: replica.CallRate, BusyCores: replica.BusyCores, HottestShare: replica.HottestShare}
			if group := layout.GetGroup(replica.Group); group != nil {
				message.Group = group.Name
			}
			if layout.HasShard(replica.Group) && replica.Leader == self {
				message.ShardLeader = layout.GetNodeNames([]ident.NodeID{self})[0]
			}
			return message
		})}
}

// DecodeReport is the inverse of EncodeReport.
func DecodeReport(message *adminv1.NodeLoad) *balancing.Report {
	return &balancing.Report{CoreCount: int(message.CoreCount), BusyCores: message.BusyCores,
		ShardExecutorCount: int(message.ShardExecutorCount), RootExecutorCount: int(message.RootExecutorCount),
		DiskBytes: message.DiskBytes, UsedDiskBytes: message.UsedDiskBytes, Lateness: message.Lateness.AsDuration(),
		IsLate: message.IsLate, IsReady: message.IsReady,
		SilentPeers: container.ConvertSlice(message.SilentPeerIds, func(id uint32) ident.NodeID { return ident.NodeID(id) }),
		Replicas: container.ConvertSlice(message.Replicas, func(replica *adminv1.ReplicaLoad) balancing.ReplicaReport {
			return balancing.ReplicaReport{Group: ident.GroupID(replica.GroupId), Leader: ident.NodeID(replica.LeaderId), StoredBytes: replica.StoredBytes,
				CallRate: replica.CallRate, BusyCores: replica.BusyCores, HottestShare: replica.HottestShare}
		})}
}
