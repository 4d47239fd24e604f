// Package ident defines the identifiers of nodes, Raft groups, transactions and activities.
package ident

import (
	"cmp"
	"fmt"
)

// NodeID identifies a node. IDs start at 1; 0 means no node.
type NodeID uint32

// GroupID identifies a Raft group, which is a shard or a coordinator. IDs start at 1; 0 means no group.
type GroupID uint32

// MaxGroupID is the highest GroupID.
const MaxGroupID = 1 << 16

// TransactionID identifies one attempt of a top-level transaction. A snapshot transaction has no
// coordinator: its Coordinator is 0 and its Term is the issuing node's ID.
type TransactionID struct {
	Coordinator GroupID
	Term        uint32
	Sequence    uint64
}

// Compare orders transaction IDs by coordinator, term and sequence.
func (id TransactionID) Compare(other TransactionID) int {
	return cmp.Or(cmp.Compare(id.Coordinator, other.Coordinator), cmp.Compare(id.Term, other.Term), cmp.Compare(id.Sequence, other.Sequence))
}

// String formats the ID as coordinator.term.sequence.
func (id TransactionID) String() string {
	return fmt.Sprintf("%d.%d.%d", id.Coordinator, id.Term, id.Sequence)
}
