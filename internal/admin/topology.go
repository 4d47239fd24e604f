package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
)

// stepInterval separates the steps of a topology change.
const stepInterval = 100 * time.Millisecond

// EncodeChange converts change to its message.
func EncodeChange(change topology.Change) *adminv1.TopologyChange {
	message := &adminv1.TopologyChange{Kind: string(change.Kind), Node: change.Node, Group: change.Group, Site: change.Site, PeerAddress: change.PeerAddress,
		ClientAddress: change.ClientAddress, ShardCount: change.ShardCount, CoordinatorCount: change.CoordinatorCount}
	if change.Kind == topology.ChangeAddSite {
		message.ReplicaSites = change.ReplicaSites[:]
	}
	if change.Kind == topology.ChangeRecordVoters {
		message.Voters = change.Voters[:]
	}
	if change.MovesRecords() {
		message.Move = &adminv1.RecordMove{Target: change.Move.Target, Lower: change.Move.Lower, Upper: change.Move.Upper,
			LowerPartition: change.Move.LowerPartition, UpperPartition: change.Move.UpperPartition}
	}
	if change.HasCreators() {
		message.Creators = container.ConvertSlice(change.Creators[:], EncodeCreator)
	}
	return message
}

// EncodeCreator converts creator to its message.
func EncodeCreator(creator topology.Creator) *adminv1.Creator {
	return &adminv1.Creator{Node: creator.Node, Token: uint64(creator.Token), Incarnation: uint64(creator.Incarnation)}
}

// DecodeCreator is the inverse of EncodeCreator.
func DecodeCreator(message *adminv1.Creator) topology.Creator {
	return topology.Creator{
		Node: message.GetNode(), Token: topology.Nonce(message.GetToken()), Incarnation: topology.Nonce(message.GetIncarnation()),
	}
}

// DecodeChange is the inverse of EncodeChange. A nil message gives the zero value.
func DecodeChange(message *adminv1.TopologyChange) (topology.Change, error) {
	change := topology.Change{Kind: topology.ChangeKind(message.GetKind()), Node: message.GetNode(), Group: message.GetGroup(), Site: message.GetSite(),
		PeerAddress: message.GetPeerAddress(), ClientAddress: message.GetClientAddress(), ShardCount: message.GetShardCount(), CoordinatorCount: message.GetCoordinatorCount()}
	move := message.GetMove()
	change.Move = topology.RecordMove{Target: move.GetTarget(), Lower: move.GetLower(), Upper: move.GetUpper(),
		LowerPartition: move.GetLowerPartition(), UpperPartition: move.GetUpperPartition()}
	if sites := message.GetReplicaSites(); copy(change.ReplicaSites[:], sites) < len(sites) {
		return change, fmt.Errorf("replica_sites has %d elements, expected %d", len(sites), len(change.ReplicaSites))
	}
	if voters := message.GetVoters(); len(voters) > len(change.Voters) {
		return change, fmt.Errorf("voters has %d elements, expected %d", len(voters), len(change.Voters))
	}
	copy(change.Voters[:], message.GetVoters())
	if creators := message.GetCreators(); len(creators) > len(change.Creators) {
		return change, fmt.Errorf("creators has %d elements, expected %d", len(creators), len(change.Creators))
	}
	copy(change.Creators[:], container.ConvertSlice(message.GetCreators(), DecodeCreator))
	return change, nil
}

// EncodeGroup converts the descriptor of group to its message.
func EncodeGroup(layout *topology.Topology, group *topology.Group) *adminv1.GroupPlacement {
	d := &group.Descriptor
	return &adminv1.GroupPlacement{Name: group.Name, Epoch: d.Epoch,
		Replicas: layout.GetNodeNames(d.Voters), Learners: layout.GetNodeNames(d.Learners), Placement: layout.GetNodeNames(d.Placement)}
}

// GetTopology returns the newest topology that the node knows.
func (c *Client) GetTopology(ctx context.Context) (*adminv1.GetTopologyResponse, error) {
	return callMethod(ctx, c, c.service.GetTopology, &adminv1.GetTopologyRequest{})
}

// ChangeTopology takes steps until the goal of request is reached, and passes the result of each to onStep.
// A leader that has not handed over within handoverTimeout is moved anyway.
func (c *Client) ChangeTopology(ctx context.Context, request *adminv1.ChangeTopologyRequest, handoverTimeout time.Duration,
	onStep func(*adminv1.ChangeTopologyResponse)) error {
	var handoverStart time.Time
	moves := newMoveCounter(request.Goal)
	for {
		request.SkipHandover = !handoverStart.IsZero() && time.Since(handoverStart) >= handoverTimeout
		step, err := callMethod(ctx, c, c.service.ChangeTopology, request)
		if err != nil || step.IsDone {
			return err
		}
		onStep(step)
		if err := moves.countRequests(step.Requested); err != nil {
			return err
		}
		if !step.IsHandover {
			handoverStart = time.Time{}
		} else if handoverStart.IsZero() {
			handoverStart = time.Now()
		}
		select {
		case <-ctx.Done():
		case <-time.After(stepInterval):
		}
	}
}
