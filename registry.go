package fencetx

import (
	"fmt"
	"net/http"

	"github.com/galloway-freight/fencetx/internal/builtin/retention"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
)

// Application is the code that a node hosts. Every field is optional.
type Application struct {
	// Version names the build of this code, which `status` and the dashboard show for each node. cli.Options.Version sets it too.
	Version  string
	Registry *Registry
	// Mount adds the application's own HTTP or Connect handlers to the node's client port. client runs
	// transactions at this node without a network round trip. Mount runs once, before the port opens.
	// The same handlers answer the calls to the node's gRPC port.
	//
	// The handlers receive only requests with the application right. Pass client a request's context, so
	// that a handle works only for the credential that began its transaction.
	Mount func(mux *http.ServeMux, client *Client)
}

// Registry holds the procedures that a node hosts, and what its network clients may reach. Every node
// of a cluster needs the same content, except during an upgrade. The zero value is empty and ready to
// use. Fill it before node.Start, from one goroutine.
//
// The restrictions apply to Clients from Dial and to the transaction service. Procedures and the node's
// own Client reach everything.
type Registry struct {
	handlers       map[string]nodeapi.Procedure[Tx]
	policy         nodeapi.Policy
	retentionRules retention.Rules
}

// NewRegistry returns an empty Registry.
func NewRegistry() *Registry { return &Registry{} }

// PublishRecords lets network clients read and write, with Tx.Get, Tx.Put and the like, the records whose
// names start with one of prefixes. The empty prefix selects all. Other records are reachable only through
// procedures, except on a loopback node without authentication, such as one of `dev`.
func (r *Registry) PublishRecords(prefixes ...string) {
	r.policy.PublicPrefixes = append(r.policy.PublicPrefixes, prefixes...)
}

// ReserveRecords keeps network clients from the records whose names start with one of prefixes. It
// overrides PublishRecords, and applies to `dev` too.
func (r *Registry) ReserveRecords(prefixes ...string) {
	r.policy.ReservedPrefixes = append(r.policy.ReservedPrefixes, prefixes...)
}

// ReplicateCounters lets each node keep a copy of the counters whose names start with one of prefixes, except those
// with an affinity. The root of a snapshot that accepts a staleness of 500 ms or more then reads them without a round
// trip, from the same state as all its other reads. A node keeps the copy of a shard only while such snapshots read it.
func (r *Registry) ReplicateCounters(prefixes ...string) {
	r.policy.ReplicatedPrefixes = append(r.policy.ReplicatedPrefixes, prefixes...)
}

func (r *Registry) addHandler(name string, procedure nodeapi.Procedure[Tx]) {
	if _, exists := r.handlers[name]; exists {
		panic(fmt.Sprintf("fencetx: procedure %q is already registered", name))
	}
	if r.handlers == nil {
		r.handlers, r.policy.IsPublic = map[string]nodeapi.Procedure[Tx]{}, map[string]bool{}
	}
	r.handlers[name], r.policy.IsPublic[name] = procedure, false
}
