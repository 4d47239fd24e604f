package protocol

import (
	"fmt"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// MessageKind identifies the type of a message. It has 6 bits of the message's first byte, and is part of the wire format.
//
// Each kind is declared beside its message, with a number from the range of its subject:
//
//	 1 to 31  Raft, transactions and client requests
//	32 to 37  routing
//	38 to 43  failover
//	44 to 49  contention
//	50 to 55  local quotes
//	56 to 61  splits
type MessageKind uint8

// MaxMessageKind is the highest kind. Package link uses the two values above it for fragments and their acknowledgements.
const MaxMessageKind MessageKind = 61

// Message is one message between nodes. A frame is a concatenation of messages.
//
// The methods describe the message to the links and the executors. A new type declares all of them itself, even if it
// embeds another message, calls registerMessage, and gets a case in the executor's handleMessage.
type Message interface {
	GetKind() MessageKind
	// GetRouting is called at the sender, so it may use fields that are not encoded.
	GetRouting() Routing
	// IsValid checks, at the receiver, the decoded IDs that handlers use as indexes.
	IsValid(known KnownIDs) bool
	Encode(w *wire.Writer)
	// Decode replaces every field.
	Decode(r *wire.Reader)
}

// Borrower is a Message whose decoded fields alias the buffer of its frame. Call is none, because the runtime retains
// the fields of a call only if it is not a direct one.
type Borrower interface {
	// RetainFields replaces each such field, so that handlers may keep any.
	RetainFields(retainer *wire.Retainer)
}

// KnownIDs has the nodes and groups of the receiver's topology.
type KnownIDs interface {
	HasNode(id ident.NodeID) bool
	HasGroup(id ident.GroupID) bool
	HasShard(id ident.GroupID) bool
	HasCoordinator(id ident.GroupID) bool
}

// constructors is indexed by kind. It does not change after the initialization of the package.
var constructors [MaxMessageKind + 1]func() Message

// registerMessage makes NewMessage construct T, and returns its kind. It panics if the kind is out of range or taken.
func registerMessage[T any, P interface {
	*T
	Message
}]() MessageKind {
	kind := P(new(T)).GetKind()
	if kind == 0 || kind > MaxMessageKind || constructors[kind] != nil {
		panic(fmt.Sprintf("kind %d of %T is taken or outside 1 to %d", kind, P(nil), MaxMessageKind))
	}
	constructors[kind] = func() Message { return P(new(T)) }
	return kind
}

// NewMessage returns an empty message of kind, or nil if no message has that kind.
func NewMessage(kind MessageKind) Message {
	if kind > MaxMessageKind || constructors[kind] == nil {
		return nil
	}
	return constructors[kind]()
}
