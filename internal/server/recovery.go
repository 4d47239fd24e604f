package server

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/server/replicastatus"
)

func (a adminService) RecoverGroup(ctx context.Context,
	request *connect.Request[adminv1.RecoverGroupRequest]) (*connect.Response[adminv1.RecoverGroupResponse], error) {
	s, layout := a.server, a.server.GetTopology()
	if err := s.checkTarget(request.Msg.Target); err != nil {
		return nil, err
	}
	group := layout.FindGroup(request.Msg.Group)
	node, err := layout.FindMember(request.Msg.Node)
	switch {
	case err != nil:
		return nil, newArgumentError("%w", err)
	case group == nil:
		return nil, newArgumentError("group %.64q is unknown", request.Msg.Group)
	case node.ID == s.config.ID:
		err = s.forceRecovery(ctx, group, request.Msg)
	default:
		forwarded := proto.CloneOf(request.Msg)
		forwarded.Target = &adminv1.Target{ClusterId: s.config.Cluster.ID, Node: node.Name}
		err = s.newAdminClient(node.ID).RecoverGroup(ctx, forwarded)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return connect.NewResponse(&adminv1.RecoverGroupResponse{}), nil
}

// forceRecovery publishes a claim in the node's status before it reads the status of the others. Of two nodes that
// reach each other, at least one therefore sees the other's claim, pending recovery or new generation, and refuses.
func (s *Server) forceRecovery(ctx context.Context, group *topology.Group, request *adminv1.RecoverGroupRequest) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(consensus.MinOutageDuration):
	}
	_, isClaimed := s.recoveryClaims.LoadOrStore(group.Name, true)
	if isClaimed {
		return fmt.Errorf("another recovery of group %s is in progress on node %s", group.Name, s.config.Name)
	}
	defer s.recoveryClaims.Delete(group.Name)
	nodes, err := s.fetchRequiredNodes(ctx, request)
	if err != nil {
		return err
	}
	source := s.getNodeStatus()
	if err := admin.CheckRecovery(request, source, nodes); err != nil {
		return err
	}
	// A node without an instance can still join the source's and store a replica. A node of another instance cannot.
	nodes = slices.DeleteFunc(nodes, func(node *adminv1.NodeStatus) bool { return node.Instance != "" && node.Instance != source.Instance })
	return s.getEngine().ForceRecovery(group.ID,
		engine.RecoveryOptions{ReplacedGenerations: admin.ListConflictingGenerations(group.Name, nodes), AllowsSingleCopy: !admin.HasSeveralSites(nodes),
			HasSecondNode: len(nodes) > 1})
}

// fetchRequiredNodes does not take a node that is merely slow for a lost one, because it may be recovering the group.
func (s *Server) fetchRequiredNodes(ctx context.Context, request *adminv1.RecoverGroupRequest) (nodes []*adminv1.NodeStatus, err error) {
	const maxAttemptCount = 5
	isRequired := func(node *adminv1.UnreachableNode) bool { return slices.Contains(request.ReachableNodes, node.Name) }
	for range maxAttemptCount {
		status := s.GetClusterStatus(ctx)
		index := slices.IndexFunc(status.UnreachableNodes, isRequired)
		if index < 0 {
			return status.Nodes, ctx.Err()
		}
		err = fmt.Errorf("node %s answered when the recovery of group %s was planned, but does not answer node %s",
			status.UnreachableNodes[index].Name, request.Group, s.config.Name)
	}
	return nil, err
}

func (s *Server) listClaimedGroups() (names []string) {
	for name := range s.recoveryClaims.Range {
		names = append(names, name.(string))
	}
	return names
}

func addDataStatus(result *adminv1.NodeStatus, status *engine.Status, claimedGroups []string) {
	result.UnfinishedRestore = status.UnfinishedRestore
	replicastatus.AddReplicas(result, status)
	for _, name := range claimedGroups {
		result.ForcedRecoveries[name] = &adminv1.ForcedRecovery{Generation: result.ForcedRecoveries[name].GetGeneration(), IsPending: true}
	}
}
