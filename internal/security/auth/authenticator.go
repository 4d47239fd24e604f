package auth

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// reloadInterval bounds the delay between a change of the clients file and its effect.
const reloadInterval = 500 * time.Millisecond

// fingerprintLength hexadecimal digits of a token's hash tell it from other tokens that have had its name.
const fingerprintLength = 12

// Caller is the authenticated sender of a request. It is immutable.
type Caller struct {
	Name     string
	rights   []Right
	validity context.Context
	revoke   context.CancelFunc
	// principal has Name and the fingerprint of the token. It is empty for a caller without a token.
	principal string
}

// Anonymous is every caller of a node that does not authenticate, and the node's own code.
var Anonymous = &Caller{rights: knownRights, validity: context.Background()}

func newRevocableCaller(name string, rights []Right) *Caller {
	caller := &Caller{Name: name, rights: rights}
	caller.validity, caller.revoke = context.WithCancel(context.Background())
	return caller
}

// GetPrincipal returns the protocol.Request.Principal of the caller's requests.
func (c *Caller) GetPrincipal() string { return cmp.Or(c.principal, c.Name) }

// IsRevoked reports whether the caller's token is revoked, or its rights have changed.
func (c *Caller) IsRevoked() bool { return c.validity.Err() != nil }

// HasRight reports whether the caller has right, or one that includes it.
func (c *Caller) HasRight(right Right) bool {
	return slices.Contains(c.rights, right) || right == RightMetrics && c.HasRight(RightOperator)
}

// CheckRight returns a PermissionDenied error unless the caller has right.
func (c *Caller) CheckRight(right Right) error {
	if c.HasRight(right) {
		return nil
	}
	return txerror.New(txerror.PermissionDenied, "client %q does not have the right %q", c.Name, right)
}

// CallOnRevocation arranges a call of function once the caller's token is revoked or its rights change.
func (c *Caller) CallOnRevocation(function func()) (stop func() bool) {
	return context.AfterFunc(c.validity, function)
}

type callerKey struct{}

// WithCaller returns a context for which GetCaller returns caller.
func WithCaller(ctx context.Context, caller *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the caller of the request that ctx derives from, or Anonymous.
func GetCaller(ctx context.Context) *Caller {
	if caller, exists := ctx.Value(callerKey{}).(*Caller); exists {
		return caller
	}
	return Anonymous
}

// Authenticator maps tokens to callers, following the changes of a clients file.
type Authenticator struct {
	path string
	// callers is indexed by token hash. A reload replaces the map.
	callers atomic.Pointer[map[string]*Caller]
}

// NewAuthenticator reads the clients file at path.
func NewAuthenticator(path string) (*Authenticator, error) {
	a := &Authenticator{path: path}
	a.callers.Store(&map[string]*Caller{})
	_, err := a.reloadClients()
	return a, err
}

// WatchFile applies the file's changes until ctx ends. An invalid file changes nothing.
func (a *Authenticator) WatchFile(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	lastFailure := ""
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		isChanged, err := a.reloadClients()
		if isChanged {
			logger.Info("reloaded the clients file", "path", a.path, "client_count", len(*a.callers.Load()))
		}
		if err == nil {
			lastFailure = ""
		} else if err.Error() != lastFailure {
			lastFailure = err.Error()
			logger.Error("the clients file is invalid; the previous clients stay in effect", "error", err)
		}
	}
}

func (a *Authenticator) reloadClients() (isChanged bool, err error) {
	list, err := LoadClientList(a.path)
	if err != nil {
		return false, err
	}
	previous, next := *a.callers.Load(), make(map[string]*Caller, len(list.Clients))
	for _, client := range list.Clients {
		rights := slices.Sorted(slices.Values(client.Rights))
		caller := previous[client.TokenHash]
		if caller == nil || caller.Name != client.Name || !slices.Equal(caller.rights, rights) {
			caller, isChanged = newRevocableCaller(client.Name, rights), true
			caller.principal = protocol.NewPrincipal(client.Name, client.TokenHash[:fingerprintLength])
		}
		next[client.TokenHash] = caller
	}
	a.callers.Store(&next)
	for hash, caller := range previous {
		if next[hash] != caller {
			caller.revoke()
			isChanged = true
		}
	}
	return isChanged, nil
}

// AuthenticateRequest returns the owner of the request's token: a Bearer token or, because a browser can
// prompt only for that, the password of Basic authentication.
func (a *Authenticator) AuthenticateRequest(request *http.Request) (*Caller, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		_, token, _ = request.BasicAuth()
	}
	if token == "" {
		return nil, txerror.New(txerror.Unauthenticated, "the request has no token; send the header \"Authorization: Bearer TOKEN\", or set --token-file or %s", tokenFileVariable)
	}
	if caller := (*a.callers.Load())[hashToken(strings.TrimSpace(token))]; caller != nil {
		return caller, nil
	}
	return nil, txerror.New(txerror.Unauthenticated, "the token is revoked, or is not in this node's clients file")
}
