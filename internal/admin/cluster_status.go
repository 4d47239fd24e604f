package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// maxConcurrentRequests and nodeTimeout bound a gather of 3,000 silent nodes to 12 s.
	maxConcurrentRequests = 512
	nodeTimeout           = 2 * time.Second
)

// Cluster is the nodes that a gather asks, with the client that has the asking node's credentials.
type Cluster struct {
	*config.Cluster
	HTTPClient *http.Client
	// delegatedNodes, unless nil, replaces the nodes that gatherBySite would ask.
	delegatedNodes []ident.NodeID
}

// GatherClusterStatus asks every node of cluster for its status, in parallel.
func GatherClusterStatus(ctx context.Context, cluster Cluster) *adminv1.ClusterStatus {
	layout := cluster.GetTopology()
	sites, gatherer := make([]*adminv1.GetSiteStatusResponse, len(layout.Sites)), newSiteGatherer(cluster)
	var requests sync.WaitGroup
	for index := range sites {
		requests.Go(func() { sites[index] = gatherer.askSite(ctx, &layout.Sites[index]) })
	}
	requests.Wait()

	result := &adminv1.ClusterStatus{
		ClusterId:         cluster.ID,
		OrphanElimination: cluster.Elimination,
		Deadline:          durationpb.New(cluster.Deadline.Duration),
		SkewBound:         durationpb.New(cluster.SkewBound.Duration),
	}
	for index, site := range layout.Sites {
		result.Sites = append(result.Sites, site.Name)
		result.Nodes = append(result.Nodes, sites[index].Nodes...)
		result.UnreachableNodes = append(result.UnreachableNodes, sites[index].UnreachableNodes...)
		if len(sites[index].Nodes) == 0 && len(site.Nodes) > 0 {
			result.UnreachableSites = append(result.UnreachableSites, site.Name)
		}
	}
	if len(result.UnreachableNodes) == 0 {
		recheckLeaders(ctx, cluster, result.Nodes)
	}
	summarizeNodes(result, layout)
	for _, node := range slices.Concat(result.Nodes, fetchRemovedNodes(ctx, cluster, result.Nodes)) {
		AddDirectoryProblems(result, node.GetDirectory())
		result.Gaps = append(result.Gaps, node.GetDirectory().GetGaps()...)
	}
	return result
}

// FetchMemberStatus asks one node for its status, and fails if another node answers.
func FetchMemberStatus(ctx context.Context, cluster Cluster, id ident.NodeID) (*adminv1.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	member := cluster.GetMember(id)
	status, err := NewClientWith(cluster.HTTPClient, member.GetClientURL()).GetNodeStatus(ctx)
	if err == nil && (status.GetClusterId() != cluster.ID || status.GetName() != member.Name) {
		return nil, fmt.Errorf("%s is served by node %q of cluster %q", member.GetClientURL(), status.GetName(), status.GetClusterId())
	}
	return status, err
}

// summarizeNodes derives the summary fields of result from result.Nodes.
func summarizeNodes(result *adminv1.ClusterStatus, layout *topology.Topology) {
	markLateNodes(result)
	omitStoppedPeers(result.Nodes)
	leaderTerms := findLeaderTerms(result.Nodes)
	var maxSkew time.Duration
	result.IsHealthy = len(result.UnreachableNodes) == 0 && !hasHarmfulDelay(result.Nodes)
	result.Counters = &adminv1.Counters{}
	for _, node := range result.Nodes {
		result.IsHealthy = result.IsHealthy && node.IsReady && !node.IsClockDoubt
		result.IsHealthy = result.IsHealthy && node.CertificateError == "" && !isDegraded(node)
		result.ClusterVersion = max(result.ClusterVersion, node.ClusterVersion)
		maxSkew = max(maxSkew, node.ClockSkew.AsDuration().Abs())
		addCounters(result.Counters, node.Counters)
		if node.IsClockDoubt {
			result.ClockDoubtNodes = append(result.ClockDoubtNodes, node.Name)
		}
		for _, replica := range node.Replicas {
			if !replica.IsRecovered && replica.Role != roleRemoved && replica.Role != roleDisputed || len(replica.WaitingFor) > 0 {
				result.RecoveringReplicas = append(result.RecoveringReplicas,
					&adminv1.RecoveringReplica{Node: node.Name, Group: replica.Group, WaitingFor: replica.WaitingFor})
			}
		}
	}
	result.MaxClockSkew = durationpb.New(maxSkew)
	for _, group := range layout.Groups {
		if _, hasLeader := leaderTerms[uint32(group.ID)]; !hasLeader {
			result.LeaderlessGroups = append(result.LeaderlessGroups, group.Name)
			result.IsHealthy = false
		}
	}
	addChangingGroups(result, layout)
	result.DataProblems = slices.Concat(listDataProblems(result.Nodes), listDamage(result.Nodes), listClientsFileProblems(result.Nodes))
	result.IsHealthy = result.IsHealthy && len(result.DataProblems) == 0
	result.Usage, result.OrphanUsage = &adminv1.Usage{}, &adminv1.Usage{}
	for _, node := range result.Nodes {
		for _, usage := range node.Coordinators {
			addUsage(result.Usage, usage)
			if leaderTerms.isOrphaned(usage) || usage.IsUnextended {
				addUsage(result.OrphanUsage, usage)
			}
		}
	}
}

// roleRemoved is consensus.RoleRemoved. An operator's client does not link that package.
const roleRemoved = "removed"

func addChangingGroups(result *adminv1.ClusterStatus, layout *topology.Topology) {
	waitReasons := map[string]string{}
	for _, node := range result.Nodes {
		for _, replica := range node.Replicas {
			if replica.WaitReason != "" {
				waitReasons[replica.Group] = replica.WaitReason
			}
		}
	}
	for index := range layout.Groups {
		group := &layout.Groups[index]
		if reason := waitReasons[group.Name]; reason != "" || !group.Descriptor.IsPlaced() {
			placement := EncodeGroup(layout, group)
			placement.WaitReason = reason
			result.ChangingGroups = append(result.ChangingGroups, placement)
		}
		result.IsHealthy = result.IsHealthy && len(group.Replicas) >= topology.ReplicaCount
	}
}

// termsByGroup has the term of the transactions of each group's latest reachable leader.
type termsByGroup map[uint32]uint64

func findLeaderTerms(nodes []*adminv1.NodeStatus) termsByGroup {
	terms := termsByGroup{}
	for _, node := range nodes {
		for _, replica := range node.Replicas {
			if replica.Leader == node.Name {
				terms[replica.GroupId] = max(terms[replica.GroupId], replica.Term)
			}
		}
	}
	// A leader may have resumed the term of an earlier leadership.
	for _, node := range nodes {
		for _, usage := range node.Coordinators {
			if usage.Roots > 0 && slices.ContainsFunc(node.Replicas, func(replica *adminv1.ReplicaStatus) bool {
				return replica.GroupId == usage.CoordinatorId && replica.Leader == node.Name && replica.Term == terms[replica.GroupId]
			}) {
				terms[usage.CoordinatorId] = uint64(usage.Term)
			}
		}
	}
	return terms
}

func (t termsByGroup) isOrphaned(usage *adminv1.Usage) bool {
	term, hasLeader := t[usage.CoordinatorId]
	return usage.CoordinatorId != 0 && (!hasLeader || uint64(usage.Term) < term)
}

func addUsage(sum, usage *adminv1.Usage) {
	sum.Roots += usage.Roots
	sum.Activities += usage.Activities
	sum.LockHolders += usage.LockHolders
	sum.InDoubt += usage.InDoubt
	if usage.OldestAge.AsDuration() > sum.OldestAge.AsDuration() {
		sum.OldestAge = usage.OldestAge
	}
}

// addCounters relies on every field of Counters being a uint64.
func addCounters(sum, counters *adminv1.Counters) {
	target := sum.ProtoReflect()
	counters.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		target.Set(field, protoreflect.ValueOfUint64(target.Get(field).Uint()+value.Uint()))
		return true
	})
}
