// Package nodeapi is the interface between the library, which clients link, and the node that hosts it.
//
// Invariant: neither this package nor the root package imports the engine, consensus, storage or the server.
package nodeapi

import (
	"context"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/lossless"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

// Library is what a node needs of the unexported parts of the root package. The type parameters are that
// package's types of the same names, which this package cannot import.
type Library[Tx, Client, Registry any] struct {
	NewTx func(executor Executor[Tx], layout *topology.Topology) Tx
	// NewClient returns an in-process client, and the function that stops its renewals.
	NewClient func(dispatcher Dispatcher, getLayout func() *topology.Topology, getInstance func() *rpc.Instance) (client *Client, stop func())
	// CopyRegistry returns values that later changes of registry do not affect. registry may be nil.
	CopyRegistry func(registry *Registry) (map[string]Procedure[Tx], Policy)
	// AddFaultProcedures calls register, and lists the procedures that it adds to registry in Policy.FaultProcedures.
	AddFaultProcedures func(registry *Registry, register func())
}

// RootLibrary is the Library that the root package sets when it is initialized.
var RootLibrary any

// Procedure is an entry of a registry.
type Procedure[Tx any] struct {
	Handle Handler[Tx]
	// Canonicalize is nil if an input has only one encoding.
	Canonicalize Canonicalizer
	// EstimateMemory is nil if the application decodes the input, or nothing does.
	EstimateMemory lossless.MemoryEstimator
}

// Canonicalizer returns the same bytes for all encodings of one input, with or without its fields that are zero.
// earlier is not nil if the encoding is JSON and describesEarlierForms is set.
type Canonicalizer func(arguments []byte, describesEarlierForms bool) (canonical []byte, earlier *lossless.EarlierForms)

// Handler is a procedure with encoded input and output.
type Handler[Tx any] func(ctx context.Context, tx Tx, arguments []byte) ([]byte, error)

// TransactionKey is the key of a context value that is true in the code of a transaction.
type TransactionKey struct{}

// Dispatcher delivers one request to a node, at most once. Package dispatch states the contract.
type Dispatcher interface {
	Dispatch(ctx context.Context, request protocol.Request) protocol.Response
}

// Policy is what an application lets network clients reach. fencetx.Registry describes the rules.
type Policy struct {
	// IsPublic has an entry for each procedure of the application.
	IsPublic map[string]bool
	// FaultProcedures has the names of the procedures that exist only with enable-fault-injection.
	FaultProcedures []string
	// PublicPrefixes and ReservedPrefixes select records by the start of their names.
	PublicPrefixes, ReservedPrefixes []string
	// ReplicatedPrefixes selects the counters of which nodes keep copies.
	ReplicatedPrefixes []string
	// ExpirableRules has the names of the retention rules that a node's configuration may run.
	ExpirableRules []string
	// Topics has an entry for each registered topic.
	Topics  map[string]TopicAccess
	Indexes []protocol.IndexDefinition
	// EventFilters is indexed by topic. Each function returns nil if its caller may read all events.
	EventFilters map[string]func(*protocol.Caller) EventFilter
	// AttributeChecks is indexed by the key of a token's attribute.
	AttributeChecks map[string]func(value string) error
}

// EventFilter reports whether a reader of the feed receives an event.
type EventFilter func(key, value []byte) (isVisible bool)

// FindIndex returns the index with the given name, or nil.
func (p *Policy) FindIndex(name string) *protocol.IndexDefinition {
	for position := range p.Indexes {
		if p.Indexes[position].Name == name {
			return &p.Indexes[position]
		}
	}
	return nil
}

// TopicAccess is fencetx.TopicAccess.
type TopicAccess struct{ CanRead, CanEmit bool }

// MergeContexts returns a context with the values of ctx that ends, with the same cause, when ctx or
// other ends.
func MergeContexts(ctx, other context.Context) (context.Context, context.CancelFunc) {
	merged, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(other, func() { cancel(context.Cause(other)) })
	return merged, func() {
		stop()
		cancel(nil)
	}
}
