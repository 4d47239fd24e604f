package fencetx

import (
	"context"
	"fmt"

	"github.com/galloway-freight/fencetx/internal/builtin/query"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
)

// ErrIndexBuilding means that a shard has yet to add many of its stored records to an index that is new. Retry later.
var ErrIndexBuilding error = &Error{Code: CodeUnavailable, Reason: protocol.ReasonIndexBuilding, Message: "the index is being built"}

// Index finds records by terms that a function derives from them. Each shard maintains it for its own records, also
// for those that were stored before the index existed. Transactions write nothing for it. It is safe for concurrent use.
type Index struct{ name string }

// NewIndex declares an index, usually as a package-level variable. It panics if name is empty or longer than MaxKeyBytes.
func NewIndex(name string) *Index {
	if err := keyspace.CheckName("index name", name); err != nil {
		panic("fencetx: " + err.Error())
	}
	return &Index{name: name}
}

// Register defines the index over the byte-string records whose names start with prefix, at every site and with any
// affinity. It panics if the name is registered. Network clients may read it if they may read all those records.
//
// extract calls emit for each term of one record. It must be fast, safe for concurrent use, and depend only on its
// arguments, which it must neither modify nor retain. If its results change, the index needs a new name. While it panics
// for a record, a read that reaches that record fails with CodeInternal.
func (x *Index) Register(registry *Registry, prefix string, extract func(name, value []byte, emit func(term []byte))) {
	if registry.policy.FindIndex(x.name) != nil {
		panic(fmt.Sprintf("fencetx: index %q is already registered", x.name))
	}
	if extract == nil {
		panic(fmt.Sprintf("fencetx: extract of index %q is nil", x.name))
	}
	registry.policy.Indexes = append(registry.policy.Indexes, protocol.IndexDefinition{Name: x.name, Prefix: prefix, Extract: extract})
}

// Order is that of the records of a Lookup.
type Order uint8

// The orders.
const (
	// OrderAny is that of a hash of the names: it has no meaning, and never changes. A page costs only its own records.
	OrderAny = Order(protocol.OrderAny)
	// These are the byte order of the names, and its reverse. For each page, every shard sorts its names with the term, or
	// scans a bounded number of its records.
	// Records with an affinity count as above all others.
	OrderAscending  = Order(protocol.OrderAscending)
	OrderDescending = Order(protocol.OrderDescending)
)

// Lookup selects a page of the records that have one term.
type Lookup struct {
	// Site owns the records. An empty Site selects the global records.
	Site string
	// Term has at most MaxKeyBytes.
	Term  string
	Order Order
	// After, unless empty, selects the records that follow this name. It needs an Order other than OrderAny.
	After string
	// Limit bounds the records of the page. Cursor is that of the previous page of the same lookup.
	Limit  int
	Cursor string
}

func (x *Index) newRequest(lookup Lookup) *query.Request {
	return &query.Request{Site: lookup.Site, Index: x.name, Term: lookup.Term, Limit: lookup.Limit, Cursor: lookup.Cursor,
		Order: protocol.Order(lookup.Order), Start: lookup.After}
}

// Read returns a page of the records that have the term at the timestamp of tx, which must belong to a snapshot transaction.
func (x *Index) Read(ctx context.Context, tx *Tx, lookup Lookup) (Page, error) {
	return tx.readPage(ctx, x.newRequest(lookup))
}

// ReadIndex is Index.Read in a snapshot of its own, so each page has another timestamp. It takes the options of a snapshot.
func (c *Client) ReadIndex(ctx context.Context, index *Index, lookup Lookup, options ...RunOption) (Page, error) {
	return c.readPage(ctx, index.newRequest(lookup), options)
}
