package directory

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// The store key of an entry is KeyPrefix and the group, in 4 big-endian bytes. Its value is FormatVersion, HasReplica,
// the descriptor, the two reasons of damage and IsGenerationUnknown.
// The entry of a detached replica has the replica's own descriptor there, and continues with an unused integer, the
// group's descriptor and an unused flag. From cluster version 8, IsSetAsideDue follows.
const (
	KeyPrefix     = 'd'
	FormatVersion = 1
)

// Entry is what a node knows of one group.
type Entry struct {
	Group      ident.GroupID
	Descriptor topology.Descriptor
	// Only ApplyEvent and DecodeValue change state and detachedDescriptor, which is nil unless IsDetached.
	state              ReplicaState
	detachedDescriptor *topology.Descriptor
	Damage             Damage
	// IsGenerationUnknown reports that the replica's descriptor was lost, so that Descriptor may precede the replica.
	// A confirmation ends that.
	IsGenerationUnknown bool
	// IsDemotionUnchecked reports that the group may have lost the replica's commits before it demoted the replica.
	// A confirmation ends that. It is not stored, so a restart sets it again.
	IsDemotionUnchecked bool
	Confirmation        Confirmation
	// WasStored reports that the entry was read from the store, and ReadError is the damage that prevented that.
	WasStored bool
	ReadError error
	// Ticket is the last batch that wrote the entry.
	Ticket storage.Ticket
	// ResetPosition is the log record that precedes a replica which is about to start, or 0.
	ResetPosition storage.Position
}

// Damage is stored, so it outlasts a restart. Each field is a reason, or empty.
type Damage struct {
	// A replica with a damaged checkpoint keeps its log, acknowledges entries and votes. It applies nothing, does
	// not lead and sends no snapshot, until a snapshot of its leader replaces the checkpoint.
	Checkpoint string
	// A replica with a damaged log knows that it may have lost entries. That ends with its recovery.
	Log string
}

// GetReason returns the empty string if nothing is damaged.
func (d Damage) GetReason() string { return cmp.Or(d.Checkpoint, d.Log) }

// Confirmation is the state of the requests for a group's current descriptor.
type Confirmation struct {
	// Authority is the last node that was known to have the current descriptor.
	Authority ident.NodeID
	// NextRequestAt paces the requests to Authority, and NextQueryAt those to all voters.
	NextRequestAt, NextQueryAt time.Duration
	// ConfirmedUntil is the end of the validity of the last answer.
	ConfirmedUntil time.Duration
	// ServedVersion is the last version of the descriptor with which another node has served, or 0.
	ServedVersion uint64
}

// GetReplicaDescriptor returns the last descriptor of the history that the replica belongs to.
func (e *Entry) GetReplicaDescriptor() *topology.Descriptor {
	return cmp.Or(e.detachedDescriptor, &e.Descriptor)
}

// AwaitsDemotionCheck reports that IsDemotionUnchecked keeps the replica.
func (e *Entry) AwaitsDemotionCheck() bool { return e.IsDemotionUnchecked && !e.IsDetached() }

// GetKey returns the store key of a group's entry.
func GetKey(id ident.GroupID) []byte {
	return binary.BigEndian.AppendUint32([]byte{KeyPrefix}, uint32(id))
}

// EncodeWrite returns the write that stores e.
func (e *Entry) EncodeWrite() storage.Write {
	w := wire.Writer{Data: []byte{FormatVersion}}
	w.PutBool(e.HasReplica())
	topology.PutDescriptor(&w, e.GetReplicaDescriptor())
	w.PutString(e.Damage.Checkpoint)
	w.PutString(e.Damage.Log)
	w.PutBool(e.IsGenerationUnknown)
	if e.IsDetached() {
		w.PutInt(0)
		topology.PutDescriptor(&w, &e.Descriptor)
		w.PutBool(true)
		w.PutBool(e.IsSetAsideDue())
	}
	return storage.Write{Key: GetKey(e.Group), Value: w.Data}
}

// DecodeValue loads a stored value into a new entry. It keeps Descriptor unless the stored one is later.
func (e *Entry) DecodeValue(value []byte) error {
	r := &wire.Reader{Data: value}
	if version := r.GetByte(); version != FormatVersion {
		return fmt.Errorf("format version is %d, expected %d", version, FormatVersion)
	}
	e.state = ReplicaAbsent
	if hasReplica := r.GetBool(); hasReplica {
		e.state = ReplicaAttached
	}
	stored := topology.GetDescriptor(r)
	e.Damage = Damage{Checkpoint: r.GetString(), Log: r.GetString()}
	e.IsGenerationUnknown = r.GetBool()
	if r.HasMore() {
		r.GetInt()
	}
	if r.HasMore() {
		e.state, e.detachedDescriptor = ReplicaDisputed, new(stored)
		stored = topology.GetDescriptor(r)
		r.GetBool()
	}
	if isSetAsideDue := r.HasMore() && r.GetBool(); isSetAsideDue {
		e.state = ReplicaSetAsideDue
	}
	if r.Err == nil && stored.GetVersion() > e.Descriptor.GetVersion() {
		e.Descriptor = stored
	}
	return r.Err
}
