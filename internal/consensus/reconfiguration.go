package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// minVoterCount leaves a restarted voter another one whose report covers what it has forgotten.
	minVoterCount = 2
	// maxLagTimeouts is the lag behind the leader's log, in election timeouts, up to which a member is current.
	maxLagTimeouts = 3
)

// Replication is a leader's view of its group.
type Replication struct {
	Descriptor topology.Descriptor
	// Current lists the members that are recovered and keep up with the log.
	Current []ident.NodeID
	// IsCopying reports that a learner answers and is not yet current.
	IsCopying bool
	// HasPendingDescriptor reports that a proposed descriptor has not committed yet.
	HasPendingDescriptor bool
}

// GetStoredBytes estimates the compressed size of the checkpoint of a hosted group.
func (h *Host) GetStoredBytes(id ident.GroupID) int { return h.groupsByID[id].storedBytes }

// GetReplication describes a group between BecomeLeader and StepDown.
func (h *Host) GetReplication(id ident.GroupID) Replication {
	g := h.groupsByID[id]
	result := Replication{Descriptor: g.descriptor, HasPendingDescriptor: g.hasPendingDescriptor()}
	if g.recovery.IsComplete() {
		result.Current = append(result.Current, h.config.Self)
	}
	for _, m := range g.members {
		if g.isCurrent(m) {
			result.Current = append(result.Current, m.peer.id)
		} else if !m.IsVoter && g.isReachable(m) {
			result.IsCopying = true
		}
	}
	return result
}

func (g *group) isCurrent(m *member) bool {
	return m.isRecovered && g.host.now-m.replicatedAsOf < maxLagTimeouts*g.host.config.ElectionTimeout
}

// hasPendingDescriptor requires a serving leader, which has committed every entry of earlier terms.
func (g *group) hasPendingDescriptor() bool { return g.proposedEpoch > g.descriptor.Epoch }

// ProposeDescriptor appends next, with the following epoch, to the log of a group that this node leads. It
// returns an error unless rules N3 and N4 permit the change. Like any proposal, an accepted one may be lost.
func (h *Host) ProposeDescriptor(id ident.GroupID, next topology.Descriptor) error {
	g := h.groupsByID[id]
	if g == nil || !g.isServing {
		return fmt.Errorf("node %d does not lead group %d", h.config.Self, id)
	}
	if g.hasPendingDescriptor() {
		return fmt.Errorf("epoch %d has not committed", g.proposedEpoch)
	}
	next.Epoch, next.Origin = g.descriptor.Epoch+1, 0
	if err := errors.Join(next.Validate(), g.checkTransition(&next)); err != nil {
		return err
	}
	w := wire.Writer{Data: []byte{descriptorEntryTag}}
	topology.PutDescriptor(&w, &next)
	g.proposedEpoch = next.Epoch
	g.proposeEntry(w.Data)
	return nil
}

func (g *group) checkTransition(next *topology.Descriptor) error {
	current := &g.descriptor
	nodes := slices.Concat(current.ListMembers(), next.ListMembers())
	changed := slices.Compact(slices.DeleteFunc(nodes, func(id ident.NodeID) bool {
		return current.GetMemberState(id) == next.GetMemberState(id)
	}))
	if len(changed) == 0 {
		return nil
	}
	id := changed[0]
	from, to := current.GetMemberState(id), next.GetMemberState(id)
	switch {
	case len(changed) > 1:
		return fmt.Errorf("the descriptor changes nodes %v, expected one node", changed)
	case from != topology.MemberLearner && to != topology.MemberLearner:
		return fmt.Errorf("node %d must first become a learner", id)
	case id == g.host.config.Self:
		return fmt.Errorf("node %d must first hand over the leadership", id)
	case from == topology.MemberVoter && len(next.Voters) < minVoterCount:
		return fmt.Errorf("voter count %d is below the minimum %d", len(next.Voters), minVoterCount)
	case to == topology.MemberVoter && !g.isCurrent(g.findMember(uint64(id))):
		return fmt.Errorf("learner %d has not recovered and caught up", id)
	default:
		return nil
	}
}

// PlacementRequest asks the leader of Group to replace the placement Previous with Next.
type PlacementRequest struct {
	Group          ident.GroupID
	Previous, Next []ident.NodeID
	// SkipsHandover makes a leader that YieldLeadership applies to transfer without waiting for its machine.
	SkipsHandover bool
}

// RequestPlacement sends request to the voters of its group. It may be lost, so the caller repeats it until
// GetDescriptor shows the result.
func (h *Host) RequestPlacement(request PlacementRequest) {
	for _, voter := range h.GetDescriptor(request.Group).Voters {
		if voter == h.config.Self {
			h.applyPlacementRequest(request)
			continue
		}
		w := h.beginPayload(kindPlacementRequest)
		w.PutUint32(uint32(request.Group))
		topology.PutNodes(w, request.Previous)
		topology.PutNodes(w, request.Next)
		w.PutBool(request.SkipsHandover)
		h.config.Send(voter, w.Data, false)
	}
}

func (h *Host) handlePlacementRequest(r *wire.Reader) {
	request := PlacementRequest{
		Group: ident.GroupID(r.GetUint32()), Previous: topology.GetNodes(r), Next: topology.GetNodes(r), SkipsHandover: r.GetBool(),
	}
	if r.Err == nil {
		h.applyPlacementRequest(request)
	}
}

func (h *Host) applyPlacementRequest(request PlacementRequest) {
	g := h.groupsByID[request.Group]
	if g == nil || !g.isMachineLeading() || !slices.Equal(g.descriptor.Placement, request.Previous) {
		return
	}
	if !slices.Equal(request.Previous, request.Next) {
		next := g.descriptor
		next.Placement = request.Next
		if err := h.ProposeDescriptor(g.id, next); err != nil {
			g.logger.Debug("refused a placement", "error", err)
		}
	} else if request.SkipsHandover && g.handover.target != nil && h.now < g.yieldUntil {
		g.beginTransfer()
	}
}
