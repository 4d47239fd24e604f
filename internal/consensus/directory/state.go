package directory

// ReplicaState says to whom a group's log records and store keys on this node belong.
type ReplicaState byte

// The values of ReplicaState.
const (
	// ReplicaAbsent means that the node has no replica. Any log record of the group is from a deleted one.
	ReplicaAbsent ReplicaState = iota
	// ReplicaAttached is a replica of the group as Entry.Descriptor describes it.
	ReplicaAttached
	// ReplicaDisputed is a replica of another generation than Entry.Descriptor. It stays intact and exchanges no data,
	// until a plan keeps or omits it.
	ReplicaDisputed
	// ReplicaSetAsideDue is a replica that its group has given up. It stays until its copy is durable.
	ReplicaSetAsideDue
)

// Event causes a change of ReplicaState.
type Event byte

// The values of Event.
const (
	// EventStart means that the node creates a replica, or finds one on its disk.
	EventStart Event = iota
	// EventDispute means that the replica leaves its group with its data.
	EventDispute
	// EventKeep means that the group's current generation includes the replica.
	EventKeep
	// EventSetAside means that the group gives up a disputed replica.
	EventSetAside
	// EventDelete means that the node deletes the replica's data.
	EventDelete
)

// ApplyEvent is the only transition function of ReplicaState. An event has no effect in a state that it does not name.
func (e *Entry) ApplyEvent(event Event) {
	switch {
	case event == EventStart && e.state == ReplicaAbsent:
		e.state = ReplicaAttached
	case event == EventDispute && e.state == ReplicaAttached:
		e.state, e.detachedDescriptor = ReplicaDisputed, new(e.Descriptor)
	case event == EventKeep && e.state == ReplicaDisputed:
		e.state, e.detachedDescriptor = ReplicaAttached, nil
	case event == EventSetAside && e.state == ReplicaDisputed:
		e.state = ReplicaSetAsideDue
	case event == EventDelete:
		e.state, e.detachedDescriptor = ReplicaAbsent, nil
		e.Damage, e.IsGenerationUnknown = Damage{}, false
	}
}

// GetState returns the state of the node's replica.
func (e *Entry) GetState() ReplicaState { return e.state }

// HasReplica reports any state but ReplicaAbsent.
func (e *Entry) HasReplica() bool { return e.state != ReplicaAbsent }

// IsDetached reports a replica that exchanges no message with its group.
func (e *Entry) IsDetached() bool { return e.state == ReplicaDisputed || e.state == ReplicaSetAsideDue }

// IsSetAsideDue reports ReplicaSetAsideDue.
func (e *Entry) IsSetAsideDue() bool { return e.state == ReplicaSetAsideDue }
