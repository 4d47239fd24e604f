package fencetx

import (
	"context"
	"fmt"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

// Caller describes the token on whose behalf code runs. The zero value means that there is none: in a timer, in a node's
// own request, and in a cluster that does not authenticate its clients.
type Caller struct {
	// Name is the name of the token.
	Name string
	// Attributes has the values of each attribute of the token. It is shared, so it must not be modified.
	Attributes map[string][]string
}

// GetAttribute returns the first value of the attribute key, or the empty string.
func (c Caller) GetAttribute(key string) string {
	if values := c.Attributes[key]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// GetCaller returns the token that began the transaction, for the context of any of its procedures on any node. For the
// context of a request to a handler of Application.Mount, it returns the token of that request.
func GetCaller(ctx context.Context) Caller { return convertCaller(protocol.GetCaller(ctx)) }

func convertCaller(caller *protocol.Caller) Caller {
	if caller == nil {
		return Caller{}
	}
	return Caller{Name: caller.Name, Attributes: caller.Attributes}
}

// ContextWithCaller returns a context with which a node's own Client begins transactions on behalf of caller. It serves
// tests, and handlers that identify their users themselves. A Client from Dial ignores it, because its token decides.
func ContextWithCaller(ctx context.Context, caller Caller) context.Context {
	return auth.WithCaller(ctx, auth.NewLocalCaller(caller.Name, caller.Attributes))
}

// WithoutCaller runs a procedure's call, and its descendants, with the zero Caller. A procedure uses it for work that
// its caller may cause but not request, such as a booking for another customer. It has no effect on a call of a
// Session, or on an alternative of CallFirst.
func WithoutCaller() CallOption {
	return func(s callSettings) callSettings { s.omitsCaller = true; return s }
}

// AuditRefusal adds to the audit log that action was refused to the caller of ctx. A transaction that fails with
// CodePermissionDenied is recorded without it, so it is for a refusal with another answer, such as CodeNotFound.
func AuditRefusal(ctx context.Context, action, reason string) {
	if caller := protocol.GetCaller(ctx); caller != nil && caller.ReportRefusal != nil {
		caller.ReportRefusal(ctx, action, reason)
	}
}

// RegisterAttribute makes `token issue --url` refuse a value of the attribute key for which checkValue returns an error.
// An attribute needs no registration. It panics if key is registered.
func (r *Registry) RegisterAttribute(key string, checkValue func(value string) error) {
	if _, exists := r.policy.AttributeChecks[key]; exists {
		panic(fmt.Sprintf("fencetx: attribute %q is already registered", key))
	}
	if r.policy.AttributeChecks == nil {
		r.policy.AttributeChecks = map[string]func(string) error{}
	}
	r.policy.AttributeChecks[key] = checkValue
}

// RegisterFilter hides events of the topic from callers with a token, on every interface to the feed. The node calls
// newFilter for each page. A nil result shows all events. An event that cannot be decoded is hidden by any other.
func (t *Topic[T]) RegisterFilter(registry *Registry, newFilter func(caller Caller) (isVisible func(key string, value *T) bool)) {
	if _, exists := registry.policy.EventFilters[t.name]; exists {
		panic(fmt.Sprintf("fencetx: topic %q already has a filter", t.name))
	}
	if registry.policy.EventFilters == nil {
		registry.policy.EventFilters = map[string]func(*protocol.Caller) nodeapi.EventFilter{}
	}
	registry.policy.EventFilters[t.name] = func(caller *protocol.Caller) nodeapi.EventFilter {
		isVisible := newFilter(convertCaller(caller))
		if isVisible == nil {
			return nil
		}
		return func(key, encoded []byte) bool {
			var value T
			return t.codec.decode(encoded, &value) == nil && isVisible(string(key), &value)
		}
	}
}
