package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"log/slog"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// reloadInterval bounds the delay between a change of the clients file and its effect.
const reloadInterval = 500 * time.Millisecond

// callerMap is indexed by the hash of a token. It is immutable.
type callerMap map[[sha256.Size]byte]*Caller

// Authenticator maps tokens to callers. It follows a clients file, and the tokens that the cluster stores.
type Authenticator struct {
	Freshness Freshness

	path                        string
	reportRefusal               protocol.RefusalReporter
	fileCallers, clusterCallers atomic.Pointer[callerMap]
	fileError                   atomic.Pointer[error]
}

// NewAuthenticator reads the clients file at path. reportRefusal may be nil.
func NewAuthenticator(path string, reportRefusal protocol.RefusalReporter) (*Authenticator, error) {
	a := &Authenticator{path: path, reportRefusal: reportRefusal, Freshness: Freshness{origin: time.Now()}}
	a.fileCallers.Store(&callerMap{})
	a.clusterCallers.Store(&callerMap{})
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
			logger.Info("reloaded the clients file", "path", a.path, "client_count", len(*a.fileCallers.Load()))
		}
		if err == nil {
			lastFailure = ""
		} else if err.Error() != lastFailure {
			lastFailure = err.Error()
			logger.Error("the clients file is invalid; the previous clients stay in effect", "error", err)
		}
	}
}

// GetFileError returns the result of the last attempt to load the clients file.
func (a *Authenticator) GetFileError() error { return *a.fileError.Load() }

func (a *Authenticator) reloadClients() (isChanged bool, err error) {
	// GetFileError reads loadErr concurrently, so it must not be the result err, which the return statement assigns.
	list, loadErr := LoadClientList(a.path)
	a.fileError.Store(&loadErr)
	if loadErr != nil {
		return false, loadErr
	}
	return a.replaceCallers(&a.fileCallers, list.Clients, nil), nil
}

// SetClusterClients replaces the clients that the cluster stores, which must be valid. Its calls must not overlap.
func (a *Authenticator) SetClusterClients(clients []Client) {
	a.replaceCallers(&a.clusterCallers, clients, &a.Freshness)
}

// replaceCallers keeps the Caller of each unchanged client, and revokes the others.
func (a *Authenticator) replaceCallers(target *atomic.Pointer[callerMap], clients []Client, freshness *Freshness) (isChanged bool) {
	previous, next := *target.Load(), make(callerMap, len(clients))
	for _, client := range clients {
		var hash [sha256.Size]byte
		_, _ = hex.Decode(hash[:], []byte(client.TokenHash)) // The client is valid.
		client.Rights = slices.Sorted(slices.Values(client.Rights))
		caller := previous[hash]
		if caller == nil || !reflect.DeepEqual(caller.client, client) {
			caller, isChanged = newTokenCaller(client, a.reportRefusal), true
			caller.freshness = freshness
			if client.Refusal != nil {
				caller.revoke(client.Refusal)
			}
		}
		next[hash] = caller
	}
	target.Store(&next)
	for hash, caller := range previous {
		if successor := next[hash]; successor == nil {
			caller.revoke(errUnknownToken)
			isChanged = true
		} else if successor != caller {
			caller.revoke(cmp.Or(successor.client.Refusal, errTokenChanged))
		}
	}
	return isChanged
}

var (
	errUnknownToken = txerror.New(txerror.Unauthenticated, "the token is revoked, or is neither in this node's clients file nor issued by this cluster")
	errTokenChanged = txerror.New(txerror.Unavailable, "the token's settings have changed; repeat the request")
)

// ListFileClients returns the clients of the file, in no order.
func (a *Authenticator) ListFileClients() (clients []Client) {
	for _, caller := range *a.fileCallers.Load() {
		clients = append(clients, caller.client)
	}
	return clients
}

// AuthenticateRequest returns the owner of the request's token: a Bearer token or, because a browser can
// prompt only for that, the password of Basic authentication. With an error, it returns nil unless it knows the token.
func (a *Authenticator) AuthenticateRequest(request *http.Request) (*Caller, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		_, token, _ = request.BasicAuth()
	}
	if token == "" {
		return nil, txerror.New(txerror.Unauthenticated,
			"the request has no token; send the header \"Authorization: Bearer TOKEN\", or set --token-file or %s", tokenFileVariable)
	}
	hash := sha256.Sum256([]byte(strings.TrimSpace(token)))
	caller := (*a.fileCallers.Load())[hash]
	if caller == nil {
		if err := a.Freshness.wait(); err != nil {
			return nil, err
		}
		caller = (*a.clusterCallers.Load())[hash]
	}
	if caller == nil {
		return nil, errUnknownToken
	}
	return caller, caller.checkRevocation()
}
