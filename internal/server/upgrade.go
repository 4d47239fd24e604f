package server

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/builtin/upgrade"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// versionPollInterval applies only while the binary supports a version above the cluster's.
	versionPollInterval   = 5 * time.Second
	maxVersionRequests    = 32
	versionRequestTimeout = 5 * time.Second
)

// raiseVersions is upgrade.State.RaiseVersions, after which the node refuses the peers that lack the active version.
func (s *Server) raiseVersions(active, required version.Number) error {
	s.versionMutex.Lock()
	defer s.versionMutex.Unlock()
	previous := s.versions.GetActive()
	if err := s.versions.RaiseVersions(active, required); err != nil {
		return err
	}
	if active > previous {
		s.transport.SetMinVersion(active)
		s.logger.Info("cluster version rose", "cluster_version", active)
	}
	return nil
}

// GetClusterVersion returns the highest version whose formats the node may write.
func (s *Server) GetClusterVersion() version.Number { return s.versions.GetActive() }

// handleStateChange follows the node's lifecycle. A new cluster needs no finalize-upgrade.
func (s *Server) handleStateChange(state generation.State) error {
	s.publishInstance()
	return s.raiseVersions(state.Instance.GetInitialVersion(), 0)
}

// adoptPeerVersion is engine.Config.AdoptPeerVersion. A node whose disk was replaced would otherwise serve without the
// rules of the versions after the cluster's initial one.
func (s *Server) adoptPeerVersion(peer ident.NodeID) error {
	if peerVersion := s.transport.GetPeerMinVersion(peer); peerVersion > s.versions.GetActive() {
		return s.raiseVersions(peerVersion, 0)
	}
	return nil
}

// commitVersion raises the committed version to at least minVersion, and adopts the result.
func (s *Server) commitVersion(ctx context.Context, minVersion version.Number) error {
	request, responses := upgrade.NewRequest(minVersion), make(chan protocol.Response, 1)
	request.Timeout = versionRequestTimeout
	s.Submit(request, func(response protocol.Response) { responses <- response })
	select {
	case <-ctx.Done():
		return ctx.Err()
	case response := <-responses:
		if response.Err != nil {
			return fmt.Errorf("the transaction on the cluster version failed: %w", response.Err)
		}
		return s.raiseVersions(upgrade.DecodeResult(response.Result), 0)
	}
}

// followVersion lets a node learn a version whose announcement it has missed. It also
// finishes a finalization that has failed after it ended the node's rollback.
func (s *Server) followVersion(ctx context.Context) {
	for s.versions.GetActive() < version.Supported.Max {
		select {
		case <-ctx.Done():
			return
		case <-time.After(versionPollInterval):
		}
		if err := s.commitVersion(ctx, 0); err != nil {
			s.logger.Debug("the cluster version was not read", "error", err)
			continue
		}
		// Each attempt asks every node, so only a few nodes of a large cluster make one.
		if required := s.versions.GetRequired(); required > s.versions.GetActive() && rand.IntN(len(s.GetTopology().ListMembers())) < maxVersionRequests {
			if err := s.finalizeUpgrade(ctx, required); err != nil {
				s.logger.Warn("the finalization of the upgrade is unfinished", "error", err)
			}
		}
	}
}

// announceVersions fails unless every node has stored the versions.
func (s *Server) announceVersions(ctx context.Context, active, required version.Number) error {
	var requests errgroup.Group
	requests.SetLimit(maxVersionRequests)
	for _, node := range s.GetTopology().ListMembers() {
		requests.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, versionRequestTimeout)
			defer cancel()
			request := &adminv1.StoreVersionRequest{Target: &adminv1.Target{ClusterId: s.config.Cluster.ID, Node: node.Name},
				Active: uint32(active), Required: uint32(required)}
			if err := s.newAdminClient(node.ID).StoreVersion(ctx, request); err != nil {
				return fmt.Errorf("node %s: %w", node.Name, err)
			}
			return nil
		})
	}
	return requests.Wait()
}

// findCommonVersion returns the highest version of the nodes' binaries, and fails unless every node supports it.
func findCommonVersion(status *adminv1.ClusterStatus) (version.Number, error) {
	if nodes := status.UnreachableNodes; len(nodes) > 0 {
		return 0, fmt.Errorf("node %s does not answer; start it or remove it: %s", nodes[0].Name, nodes[0].Error)
	}
	var highest uint32
	for _, node := range status.Nodes {
		highest = max(highest, node.MaxVersion)
	}
	for _, node := range status.Nodes {
		if node.MaxVersion < highest {
			return 0, fmt.Errorf("node %s supports versions up to %d, expected %d; upgrade it first", node.Name, node.MaxVersion, highest)
		}
	}
	return version.Number(highest), nil
}

func (s *Server) finalizeUpgrade(ctx context.Context, maxVersion version.Number) error {
	target, err := findCommonVersion(s.GetClusterStatus(ctx))
	if err != nil {
		return err
	}
	// A cluster that cannot read the version keeps its rollback.
	if err := s.commitVersion(ctx, 0); err != nil {
		return err
	}
	if err := s.activateVersion(ctx, min(target, maxVersion)); err != nil {
		return fmt.Errorf("%w; nodes may already refuse their previous binary, in which case they finish the upgrade once all of them answer", err)
	}
	return nil
}

func (s *Server) activateVersion(ctx context.Context, target version.Number) error {
	// A node could return to an older binary after its status. Once it has stored the requirement, it cannot.
	if err := s.announceVersions(ctx, 0, target); err != nil {
		return err
	}
	if err := s.commitVersion(ctx, target); err != nil {
		return err
	}
	return s.announceVersions(ctx, target, target)
}

func (a adminService) FinalizeUpgrade(ctx context.Context, _ *connect.Request[adminv1.FinalizeUpgradeRequest]) (*connect.Response[adminv1.FinalizeUpgradeResponse], error) {
	if err := a.server.finalizeUpgrade(ctx, math.MaxUint16); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return connect.NewResponse(&adminv1.FinalizeUpgradeResponse{ClusterVersion: uint32(a.server.versions.GetActive())}), nil
}

func (a adminService) StoreVersion(_ context.Context, request *connect.Request[adminv1.StoreVersionRequest]) (*connect.Response[adminv1.StoreVersionResponse], error) {
	message := request.Msg
	if err := a.server.checkTarget(message.Target); err != nil {
		return nil, err
	}
	if max(message.Active, message.Required) > math.MaxUint16 {
		return nil, newArgumentError("active %d or required %d exceeds %d", message.Active, message.Required, math.MaxUint16)
	}
	if err := a.server.raiseVersions(version.Number(message.Active), version.Number(message.Required)); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return connect.NewResponse(&adminv1.StoreVersionResponse{}), nil
}
