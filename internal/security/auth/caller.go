package auth

import (
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// fingerprintLength hexadecimal digits of a token's hash tell it from other tokens that have had its name.
const fingerprintLength = 12

// ReasonRateLimited is the reason of the error for a request above its token's rate limit.
const ReasonRateLimited = "rate_limited"

// Caller is the authenticated sender of a request. It is safe for concurrent use.
type Caller struct {
	Name   string
	client Client
	// validity ends, with the refusal as its cause, when the token is revoked, suspended, changed or expired.
	validity context.Context
	revoke   context.CancelCauseFunc
	// identity is nil for a caller without a token.
	identity *protocol.Caller
	// limiter is nil without a rate limit, and freshness unless the cluster stores the token.
	limiter   *rate.Limiter
	freshness *Freshness
	// observations is nil for a caller without a token.
	observations *observationQueue
}

// Anonymous is every caller of a node that does not authenticate, and the node's own code.
var Anonymous = &Caller{client: Client{Rights: knownRights}, validity: context.Background()}

// NewLocalCaller returns a caller with all rights, for which the node's own code vouches.
func NewLocalCaller(name string, attributes map[string][]string) *Caller {
	caller := *Anonymous
	if name != "" || len(attributes) > 0 {
		caller.Name, caller.identity = name, protocol.NewCaller(name, "local", attributes)
	}
	return &caller
}

func newRevocableCaller(client Client) *Caller {
	caller := &Caller{Name: client.Name, client: client}
	caller.validity, caller.revoke = context.WithCancelCause(context.Background())
	return caller
}

// newTokenCaller requires a valid client.
func newTokenCaller(client Client, reportRefusal protocol.RefusalReporter) *Caller {
	caller := newRevocableCaller(client)
	attributes, _ := ParseAttributes(client.Attributes)
	caller.identity = protocol.NewCaller(client.Name, client.TokenHash[:fingerprintLength], attributes)
	caller.identity.ReportRefusal = reportRefusal
	caller.observations = &observationQueue{slots: make(chan struct{}, MaxRunningObservations)}
	if client.RateLimit > 0 {
		caller.limiter = rate.NewLimiter(rate.Limit(client.RateLimit), int(client.RateLimit))
	}
	if client.ExpiresAt != nil {
		timer := time.AfterFunc(time.Until(*client.ExpiresAt), caller.expireToken)
		caller.CallOnRevocation(func() { timer.Stop() })
	}
	return caller
}

func (c *Caller) expireToken() {
	c.revoke(txerror.New(txerror.Unauthenticated, "the token of client %q expired at %s", c.Name, c.client.ExpiresAt.UTC().Format(time.RFC3339)))
}

// GetPrincipal returns the protocol.Request.Principal of the caller's requests.
func (c *Caller) GetPrincipal() string {
	if c.identity == nil {
		return c.Name
	}
	return c.identity.Principal
}

// GetIdentity returns nil for a caller without a token.
func (c *Caller) GetIdentity() *protocol.Caller { return c.identity }

// IsNode reports that the caller has authenticated with the certificate of a node.
func (c *Caller) IsNode() bool { return c.Name == peerName }

// IsRevoked reports whether the caller's token is no longer valid, or has changed.
func (c *Caller) IsRevoked() bool { return c.validity.Err() != nil }

// HasClusterToken reports whether the cluster stores the caller's token, and not the node's clients file.
func (c *Caller) HasClusterToken() bool { return c.freshness != nil }

// CheckValidity returns an error unless the caller's token is still valid. For a token that the cluster stores, it first
// waits until the node has recently compared its list with its peers'.
func (c *Caller) CheckValidity() error {
	if c.identity == nil {
		return nil
	}
	if c.freshness != nil {
		if err := c.freshness.wait(); err != nil {
			return err
		}
	}
	return c.checkRevocation()
}

func (c *Caller) checkRevocation() error {
	// The timer misses a step of the wall clock.
	if expiresAt := c.client.ExpiresAt; expiresAt != nil && !time.Now().Before(*expiresAt) {
		c.expireToken()
	}
	if c.IsRevoked() {
		return context.Cause(c.validity)
	}
	return nil
}

// HasRight reports whether the caller has right, or one that includes it.
func (c *Caller) HasRight(right Right) bool {
	rights := c.client.Rights
	return slices.Contains(rights, right) || right != RightApplication && slices.Contains(rights, RightOperator) ||
		right == RightMetrics && slices.Contains(rights, RightViewer)
}

// CheckRight returns a PermissionDenied error unless the caller has right or one of alternatives.
func (c *Caller) CheckRight(right Right, alternatives ...Right) error {
	if c.HasRight(right) || slices.ContainsFunc(alternatives, c.HasRight) {
		return nil
	}
	return txerror.New(txerror.PermissionDenied, "client %q does not have the right %q", c.Name, right)
}

// CheckProcedure returns a PermissionDenied error unless the token's list allows the procedure name.
func (c *Caller) CheckProcedure(name string) error {
	if len(c.client.Allow) == 0 || c.isListed(name) {
		return nil
	}
	return c.newListError("procedure", name)
}

// CheckPath is CheckProcedure for the path of a request. The list may have the path or, for a method of a
// protobuf service, its name in the form package.Service/Method, Service/Method or Method.
func (c *Caller) CheckPath(path string) error {
	if len(c.client.Allow) == 0 || c.isListed(path) {
		return nil
	}
	service, method, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	dotIndex := strings.LastIndex(service, ".")
	if dotIndex < 0 || method == "" || strings.Contains(method, "/") {
		return c.newListError("path", path)
	}
	if c.isListed(path[1:]) || c.isListed(path[1+dotIndex+1:]) || c.isListed(method) {
		return nil
	}
	return c.newListError("method", method)
}

func (c *Caller) isListed(name string) bool {
	return slices.ContainsFunc(c.client.Allow, func(entry string) bool {
		prefix, isPattern := strings.CutSuffix(entry, "*")
		return entry == name || isPattern && strings.HasPrefix(name, prefix)
	})
}

func (c *Caller) newListError(kind, name string) error {
	return txerror.New(txerror.PermissionDenied, "the token of client %q does not allow the %s %.128q; it allows %.512s",
		c.Name, kind, name, strings.Join(c.client.Allow, ", "))
}

// CountRequest returns an Overloaded error if one more request exceeds the token's rate limit.
func (c *Caller) CountRequest() error {
	if c.limiter == nil || c.limiter.Allow() {
		return nil
	}
	err := txerror.New(txerror.Overloaded, "client %q is above its rate limit of %d requests per second", c.Name, c.client.RateLimit)
	err.Reason, err.RetryAfter = ReasonRateLimited, max(time.Second/time.Duration(c.client.RateLimit), 10*time.Millisecond)
	return err
}

// CallOnRevocation arranges a call of function once IsRevoked.
func (c *Caller) CallOnRevocation(function func()) (stop func() bool) {
	return context.AfterFunc(c.validity, function)
}

type callerKey struct{}

// callerContext gives its caller to GetCaller and to protocol.GetCaller.
type callerContext struct {
	context.Context
	caller *Caller
}

func (c *callerContext) Value(key any) any {
	switch key.(type) {
	case callerKey:
		return c.caller
	case protocol.CallerKey:
		return c.caller.identity
	default:
		return c.Context.Value(key)
	}
}

// WithCaller returns a context for which GetCaller returns caller.
func WithCaller(ctx context.Context, caller *Caller) context.Context {
	return &callerContext{Context: ctx, caller: caller}
}

// GetCaller returns the caller of the request that ctx derives from, or Anonymous.
func GetCaller(ctx context.Context) *Caller {
	if caller, exists := ctx.Value(callerKey{}).(*Caller); exists {
		return caller
	}
	return Anonymous
}
