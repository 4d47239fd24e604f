package topology

import (
	"fmt"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// originBits bounds Descriptor.Origin. The list of changes has at most 1 MiB.
	originBits = 20
	// replacedFlag, in the encoding of Origin, reports a list of integers that is no longer used.
	replacedFlag = 1 << originBits
	// minimumsFlag, in the encoding of Origin, reports that MinLog and MinTerm end the descriptor.
	minimumsFlag = replacedFlag << 1
	// maxEpoch keeps GetVersion within 62 bits.
	maxEpoch = 1<<42 - 1
	// maxMemberCount bounds each list of a Descriptor.
	maxMemberCount = 16
)

// LogPosition identifies an entry of a group's log. The zero value precedes every entry.
type LogPosition struct{ Term, Index uint64 }

// Descriptor is the committed membership of one group. The group changes it by an entry in its own log. It is
// immutable: its slices are shared.
type Descriptor struct {
	// Epoch counts the descriptor entries of the group's log.
	Epoch uint64
	// Origin is, in epoch 0, the version of the topology that last changed the voters. It is 0 in later epochs.
	Origin uint64
	// Generation is the epoch of the last forced recovery that could not exclude a loss of the group's commits, or 0.
	// Logs of different generations may conflict.
	Generation uint64
	// MinLog is the end of the log from which the last forced recovery continued. No shorter log wins an election.
	MinLog LogPosition
	// MinTerm exceeds the terms of earlier generations. An operator has accepted the loss of entries below it.
	MinTerm uint64
	// Voters are in order of preference for the leadership.
	Voters []ident.NodeID
	// Learners receive the log and count in no quorum.
	Learners []ident.NodeID
	// Placement has the voters that the group converges to while these nodes answer, in order of preference.
	Placement []ident.NodeID
	// HashRange is the range with which a shard started. Topology.GetOwnership has the current one.
	HashRange shardmap.HashRange
}

// NewDescriptor returns the descriptor with which a group starts on voters.
func NewDescriptor(voters ...ident.NodeID) Descriptor {
	return Descriptor{Voters: voters, Placement: voters}
}

// GetVersion orders the descriptors of one group.
func (d *Descriptor) GetVersion() uint64 { return d.Epoch<<originBits | d.Origin }

// GetPreferredLeader returns the voter that leads while it is healthy.
func (d *Descriptor) GetPreferredLeader() ident.NodeID { return d.Voters[0] }

// ListMembers returns the voters and then the learners.
func (d *Descriptor) ListMembers() []ident.NodeID { return slices.Concat(d.Voters, d.Learners) }

// HasVoter reports whether node is a voter.
func (d *Descriptor) HasVoter(node ident.NodeID) bool { return slices.Contains(d.Voters, node) }

// HasMember reports whether node is a voter or a learner.
func (d *Descriptor) HasMember(node ident.NodeID) bool {
	return d.HasVoter(node) || slices.Contains(d.Learners, node)
}

// HasSoleVoter reports that a replicated group would commit with one copy. Only data of a cluster version below 8 has
// such a descriptor, and the group waits for a forced recovery.
func (d *Descriptor) HasSoleVoter() bool { return len(d.Voters) == 1 && len(d.Placement) > 1 }

// IsRecovered reports whether a forced recovery has ever chosen the group's voters.
func (d *Descriptor) IsRecovered() bool { return d.Generation != 0 || d.hasMinimums() }

func (d *Descriptor) hasMinimums() bool { return d.MinLog != LogPosition{} || d.MinTerm != 0 }

// IsStable reports that the group has ReplicaCount voters and no learner.
func (d *Descriptor) IsStable() bool { return len(d.Voters) == ReplicaCount && len(d.Learners) == 0 }

// IsPlaced reports that the members are exactly the placement.
func (d *Descriptor) IsPlaced() bool {
	return len(d.Learners) == 0 && slices.Equal(d.Voters, d.Placement)
}

// MemberState is a node's position on the path absent, learner, voter.
type MemberState int

// The states of a node in a descriptor. One entry moves a node to an adjacent state.
const (
	MemberAbsent MemberState = iota
	MemberLearner
	MemberVoter
)

// GetMemberState returns the state of node.
func (d *Descriptor) GetMemberState(node ident.NodeID) MemberState {
	switch {
	case d.HasVoter(node):
		return MemberVoter
	case d.HasMember(node):
		return MemberLearner
	default:
		return MemberAbsent
	}
}

// WithMemberState returns a copy of d in which node has state. It comes last in its list.
func (d *Descriptor) WithMemberState(node ident.NodeID, state MemberState) Descriptor {
	next := *d
	isNode := func(id ident.NodeID) bool { return id == node }
	next.Voters = slices.DeleteFunc(slices.Clone(d.Voters), isNode)
	next.Learners = slices.DeleteFunc(slices.Clone(d.Learners), isNode)
	switch state {
	case MemberVoter:
		next.Voters = append(next.Voters, node)
	case MemberLearner:
		next.Learners = append(next.Learners, node)
	case MemberAbsent:
	}
	return next
}

// Validate returns an error unless d has a voter and a placement, and lists no node twice.
func (d *Descriptor) Validate() error {
	if d.Epoch > maxEpoch || d.Origin>>originBits != 0 {
		return fmt.Errorf("descriptor has Epoch=%d and Origin=%d, above their limits", d.Epoch, d.Origin)
	}
	for _, nodes := range [][]ident.NodeID{d.Voters, d.ListMembers(), d.Placement} {
		distinct := slices.Compact(slices.Sorted(slices.Values(nodes)))
		if len(nodes) == 0 || len(nodes) > maxMemberCount || distinct[0] == 0 || len(distinct) != len(nodes) {
			return fmt.Errorf("descriptor lists nodes %v; expected 1 to %d distinct, non-zero IDs", nodes, maxMemberCount)
		}
	}
	return nil
}

// PutNodes encodes a list of node IDs.
func PutNodes(w *wire.Writer, nodes []ident.NodeID) {
	wire.PutList(w, nodes, func(w *wire.Writer, id ident.NodeID) { w.PutUint32(uint32(id)) })
}

// GetNodes decodes the result of PutNodes.
func GetNodes(r *wire.Reader) []ident.NodeID {
	return wire.GetList(r, func(r *wire.Reader) ident.NodeID { return ident.NodeID(r.GetUint32()) })
}

// PutDescriptor encodes d. The encoding is part of the disk and wire formats.
func PutDescriptor(w *wire.Writer, d *Descriptor) {
	w.PutUint(d.Epoch)
	if d.hasMinimums() {
		w.PutUint(d.Origin | minimumsFlag)
	} else {
		w.PutUint(d.Origin)
	}
	w.PutUint(d.Generation)
	PutNodes(w, d.Voters)
	PutNodes(w, d.Learners)
	PutNodes(w, d.Placement)
	w.PutUint(d.HashRange.Lower)
	w.PutUint(d.HashRange.Upper)
	if d.hasMinimums() {
		w.PutUint(d.MinLog.Term)
		w.PutUint(d.MinLog.Index)
		w.PutUint(d.MinTerm)
	}
}

// GetDescriptor decodes the result of PutDescriptor, and fails r unless it is valid.
func GetDescriptor(r *wire.Reader) Descriptor {
	d := Descriptor{Epoch: r.GetUint(), Origin: r.GetUint(), Generation: r.GetUint(), Voters: GetNodes(r), Learners: GetNodes(r),
		Placement: GetNodes(r), HashRange: shardmap.HashRange{Lower: r.GetUint(), Upper: r.GetUint()}}
	if d.Origin&replacedFlag != 0 {
		wire.GetList(r, (*wire.Reader).GetUint)
	}
	if d.Origin&minimumsFlag != 0 {
		d.MinLog = LogPosition{Term: r.GetUint(), Index: r.GetUint()}
		d.MinTerm = r.GetUint()
	}
	d.Origin &^= replacedFlag | minimumsFlag
	if d.Validate() != nil {
		r.Fail()
	}
	return d
}

// SetInitial replaces the descriptor of epoch 0, in a topology that is still being built.
func (g *Group) SetInitial(voters []ident.NodeID, origin int) {
	g.Initial = Descriptor{Origin: uint64(origin), Voters: voters, Placement: voters, HashRange: g.Initial.HashRange}
	g.mergeDescriptor(g.Initial)
}

func (g *Group) mergeDescriptor(d Descriptor) {
	if d.GetVersion() >= g.Descriptor.GetVersion() {
		g.Descriptor, g.Replicas = d, d.Voters
	}
}

// HasNodes reports whether t has every node that d names. A node can learn of a descriptor before the change
// that adds one of its members.
func (t *Topology) HasNodes(d *Descriptor) bool {
	return int(slices.Max(slices.Concat(d.Voters, d.Learners, d.Placement))) <= len(t.Nodes)
}

// MergeDescriptors returns t with each result of getDescriptor that is newer and passes HasNodes. The result
// has the version of t, and is t itself if nothing is newer.
func (t *Topology) MergeDescriptors(getDescriptor func(ident.GroupID) *Descriptor) *Topology {
	next := t
	for index := range t.Groups {
		group := &t.Groups[index]
		d := getDescriptor(group.ID)
		if d == nil || d.GetVersion() <= group.Descriptor.GetVersion() || !t.HasNodes(d) {
			continue
		}
		if next == t {
			next = new(*t)
			next.initial, next.Groups = t.GetInitial(), slices.Clone(t.Groups)
		}
		next.Groups[index].mergeDescriptor(*d)
	}
	return next
}

// FindDescriptor returns the descriptor of a group, or nil if the group is unknown.
func (t *Topology) FindDescriptor(id ident.GroupID) *Descriptor {
	if group := t.GetGroup(id); group != nil {
		return &group.Descriptor
	}
	return nil
}

// GetNodeNames returns the names of nodes. A node that t lacks is named by its ID.
func (t *Topology) GetNodeNames(nodes []ident.NodeID) []string {
	names := make([]string, len(nodes))
	for index, id := range nodes {
		names[index] = fmt.Sprintf("#%d", id)
		if node := t.GetNode(id); node != nil {
			names[index] = node.Name
		}
	}
	return names
}

// RecoveryEpochGap is the rise of the epoch in a forced recovery. It puts the planned descriptor above those in the log
// of a replica, whether or not they were committed.
const RecoveryEpochGap = 1 << 20
