package fencetx

import (
	"strconv"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
)

// Limits. An operation past a limit fails with CodeInvalidArgument and changes nothing.
const (
	// MaxKeyBytes is the maximum length of Key.Name, a procedure name and an idempotency key.
	MaxKeyBytes = protocol.MaxKeyBytes
	// MaxAffinityBytes is the maximum length of Key.Affinity. With Key.Name it must be below MaxKeyBytes.
	MaxAffinityBytes = keyspace.MaxAffinityBytes
	// MaxValueBytes is the maximum length of a record's value.
	MaxValueBytes = protocol.MaxValueBytes
	// MaxPayloadBytes is the maximum length of a procedure's encoded input or output.
	MaxPayloadBytes = protocol.MaxPayloadBytes
	// MaxDepth is the maximum number of ancestors of a subtransaction.
	MaxDepth = protocol.MaxDepth
	// MaxRunningChildren is the maximum number of unfinished children of one Tx.
	MaxRunningChildren = protocol.MaxRunningChildren
)

// Key names a record. As the target of a call it selects the shard that owns the record, and the
// zero Key selects the location of the caller.
type Key struct {
	// Site owns the record. A record without a Site is global: the hash of Name places it.
	Site string
	Name string
	// Affinity, if not empty, is hashed in place of Name. The records of a Site that share an Affinity are always
	// on one shard, with the record whose Name equals it. It is part of the record's identity.
	Affinity string
}

// String formats the key for messages.
func (k Key) String() string { return string(k.appendText(nil)) }

func (k Key) appendText(text []byte) []byte {
	text = appendQuoted(text, k.Name)
	if k.Affinity != "" {
		text = appendQuoted(append(text, " with affinity "...), k.Affinity)
	}
	if k.Site == "" {
		return text
	}
	return appendQuoted(append(text, " at site "...), k.Site)
}

// appendQuoted is strconv.AppendQuote with a fast path for a value that needs no escape.
func appendQuoted(text []byte, value string) []byte {
	for _, character := range []byte(value) {
		if character < ' ' || character > '~' || character == '"' || character == '\\' {
			return strconv.AppendQuote(text, value)
		}
	}
	return append(append(append(text, '"'), value...), '"')
}

// ShardID identifies a shard. A procedure accesses the records of its own shard without a message,
// so a caller can group keys by ShardID and make one call for each group.
type ShardID uint32

// Timestamp orders the commits and snapshots of one cluster. It is not a wall-clock time.
type Timestamp int64
