package tokenlist

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

const testInstance, roundTrip = 7, 80 * time.Millisecond

type testNode struct {
	*Replicator
	authenticator *auth.Authenticator
	stop          func()
	// isCutOff makes the node's requests, and those to it, time out.
	isCutOff atomic.Bool
}

// testCluster runs in virtual time.
type testCluster struct {
	*testing.T
	layout       *topology.Topology
	directory    string
	nodes        []atomic.Pointer[testNode]
	requestCount atomic.Int64
	// extraDelay is added to each round trip.
	extraDelay atomic.Int64
}

func runCluster(t *testing.T, nodeCount int, runCase func(c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{T: t, layout: &topology.Topology{}, directory: t.TempDir(), nodes: make([]atomic.Pointer[testNode], nodeCount)}
		c.checkSetup(os.WriteFile(filepath.Join(c.directory, "clients.toml"), []byte("clients = []"), 0o600))
		for index := range nodeCount {
			c.layout.Nodes = append(c.layout.Nodes, topology.Node{ID: ident.NodeID(index + 1), Name: fmt.Sprint("node-", index)})
		}
		for index := range nodeCount {
			c.startNode(index, testInstance)
			defer c.stopNode(index)
		}
		time.Sleep(time.Second)
		runCase(c)
	})
}

func (c *testCluster) checkSetup(err error) {
	c.Helper()
	if err != nil {
		c.Fatalf("setup: %v", err)
	}
}

func (c *testCluster) getNode(index int) *testNode { return c.nodes[index].Load() }

func (c *testCluster) getPath(index int) string { return filepath.Join(c.directory, fmt.Sprint(index)) }

func (c *testCluster) startNode(index int, instance uint64) {
	authenticator, err := auth.NewAuthenticator(filepath.Join(c.directory, "clients.toml"), nil)
	c.checkSetup(err)
	list, _ := Open(c.getPath(index), authenticator.SetClusterClients)
	list.SetCluster(instance, 0)
	n := &testNode{authenticator: authenticator}
	n.Replicator = &Replicator{List: list, Self: ident.NodeID(index + 1), GetTopology: func() *topology.Topology { return c.layout },
		Send: func(ctx context.Context, peer ident.NodeID, request *adminv1.ExchangeTokensRequest) (*adminv1.ExchangeTokensResponse, error) {
			c.requestCount.Add(1)
			time.Sleep(roundTrip + time.Duration(c.extraDelay.Load()))
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			target := c.getNode(int(peer) - 1)
			if target == nil {
				return nil, errors.New("connection refused")
			} else if target.isCutOff.Load() || n.isCutOff.Load() {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return target.HandleExchange(request)
		}}
	ctx, cancel := context.WithCancel(c.Context())
	var task sync.WaitGroup
	n.stop = func() { cancel(); task.Wait() }
	c.nodes[index].Store(n)
	task.Go(func() { n.Run(ctx, authenticator.Freshness.ConfirmList, func(err error) { c.Error(err) }) })
}

func (c *testCluster) stopNode(index int) {
	if n := c.nodes[index].Swap(nil); n != nil {
		n.stop()
	}
}

func (c *testCluster) issueToken(name string) string {
	c.Helper()
	response, err := c.getNode(0).Issue(c.Context(), &adminv1.IssueTokenRequest{Name: name, Rights: []string{"application"}}, "operator")
	c.checkSetup(err)
	return response.Token
}

func (c *testCluster) revokeToken(name string) {
	c.Helper()
	_, err := c.getNode(0).Revoke(c.Context(), name)
	c.checkSetup(err)
}

func (c *testCluster) authenticateToken(index int, token string) (*auth.Caller, error) {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.Header.Set("Authorization", "Bearer "+token)
	return c.getNode(index).authenticator.AuthenticateRequest(request)
}

// expectCode checks the answer to token at the nodes with indexes, or at all that run. The code 0 means acceptance.
func (c *testCluster) expectCode(expected txerror.Code, token string, indexes ...int) {
	c.Helper()
	if indexes == nil {
		for index := range c.nodes {
			indexes = append(indexes, index)
		}
	}
	for _, index := range indexes {
		if c.getNode(index) != nil {
			_, err := c.authenticateToken(index, token)
			c.expectError(expected, err)
		}
	}
}

func (c *testCluster) expectError(expected txerror.Code, err error) {
	c.Helper()
	if (err == nil) != (expected == 0) || err != nil && txerror.Convert(err).Code != expected {
		c.Fatalf("the error is %v, expected the code %v", err, expected)
	}
}

func TestChangeReachesEveryNodeOfALargeCluster(t *testing.T) {
	const nodeCount = 300
	runCluster(t, nodeCount, func(c *testCluster) {
		token := c.issueToken("a")
		c.expectCode(0, token)
		startTime := time.Now()
		c.revokeToken("a")
		c.expectCode(txerror.Unauthenticated, token)
		if duration := time.Since(startTime); duration > 2*time.Second {
			c.Errorf("the revocation took %s of virtual time", duration)
		}
		time.Sleep(time.Second)
		c.requestCount.Store(0)
		time.Sleep(time.Second)
		if count := c.requestCount.Load(); count > 2*nodeCount {
			c.Errorf("%d idle nodes sent %d requests in a second, expected at most 2 each", nodeCount, count)
		}
	})
}

func TestRestartedNodeAcceptsNoRevokedToken(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		revoked, kept := c.issueToken("a"), c.issueToken("b")
		c.stopNode(2)
		c.revokeToken("a")
		c.startNode(2, testInstance)
		c.expectCode(txerror.Unauthenticated, revoked, 2)
		c.stopNode(1)
		c.checkSetup(os.WriteFile(c.getPath(1), []byte("damaged"), 0o600))
		c.startNode(1, testInstance)
		c.expectCode(0, kept, 1)
	})
}

func TestDistantNodeAcceptsNoRevokedToken(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		revoked := c.issueToken("a")
		c.stopNode(2)
		c.revokeToken("a")
		issued := c.issueToken("b")
		c.extraDelay.Store(int64(roundTimeout))
		c.startNode(2, testInstance)
		c.expectCode(txerror.Unauthenticated, revoked, 2)
		c.expectCode(0, issued, 2)
	})
}

func TestCutOffNodeAcceptsNoRevokedToken(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		revoked, kept := c.issueToken("a"), c.issueToken("b")
		c.getNode(2).isCutOff.Store(true)
		c.revokeToken("a")
		time.Sleep(auth.MaxListAge)
		c.expectCode(txerror.Unavailable, revoked, 2)
		for range 100 {
			startTime := time.Now()
			c.expectCode(0, kept, 0, 1)
			if waitTime := time.Since(startTime); waitTime > 0 {
				c.Fatalf("a token waited for %s at a node that reaches another", waitTime)
			}
			time.Sleep(100 * time.Millisecond)
		}
		c.getNode(2).isCutOff.Store(false)
		c.expectCode(txerror.Unauthenticated, revoked, 2)
	})
}

func TestOldCopyRevivesNoToken(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		token := c.issueToken("a")
		unrevoked := c.getNode(0).findTokens("a")
		c.revokeToken("a")
		_, err := c.getNode(0).HandleExchange(&adminv1.ExchangeTokensRequest{Instance: testInstance, Tokens: unrevoked})
		c.checkSetup(err)
		c.expectCode(txerror.Unauthenticated, token, 0)
	})
}

func TestRevocationIsDurable(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		token := c.issueToken("a")
		c.revokeToken("a")
		content, _ := os.ReadFile(c.getPath(1)) // A node without a file starts with an empty list.
		for index := range c.nodes {
			c.stopNode(index)
		}
		c.checkSetup(os.WriteFile(c.getPath(1), content, 0o600))
		c.startNode(1, testInstance)
		c.checkSetup(os.RemoveAll(c.getPath(2)))
		c.startNode(2, testInstance)
		c.expectCode(txerror.Unauthenticated, token, 1)
		if c.getNode(1).getLength() != 1 {
			c.Error("the node has lost its list")
		}
	})
}

func TestOpenConnectionWaitsAfterAPause(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		caller, err := c.authenticateToken(2, c.issueToken("a"))
		c.checkSetup(err)
		paused := c.getNode(2)
		c.stopNode(2)
		c.revokeToken("a")
		time.Sleep(auth.MaxListAge)
		c.expectError(txerror.Unavailable, caller.CheckValidity())
		ctx, cancel := context.WithCancel(c.Context())
		var task sync.WaitGroup
		defer task.Wait()
		defer cancel()
		task.Go(func() { paused.Run(ctx, paused.authenticator.Freshness.ConfirmList, func(error) {}) })
		c.expectError(txerror.Unauthenticated, caller.CheckValidity())
	})
}

func TestCommandsNeedAMajority(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		token := c.issueToken("a")
		c.getNode(2).isCutOff.Store(true)
		c.getNode(3).isCutOff.Store(true)
		_, err := c.getNode(0).Issue(c.Context(), &adminv1.IssueTokenRequest{Name: "b", Rights: []string{"viewer"}}, "operator")
		c.expectError(txerror.Unavailable, err)
		_, err = c.getNode(0).Revoke(c.Context(), "a")
		c.expectError(txerror.OutcomeUnknown, err)
		c.expectCode(txerror.Unauthenticated, token, 0, 1)
		c.getNode(2).isCutOff.Store(false)
		c.getNode(3).isCutOff.Store(false)
		time.Sleep(auth.MaxListAge)
		c.expectCode(txerror.Unauthenticated, token)
	})
}

func TestRecoverySuspendsTokens(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		revoked, kept := c.issueToken("a"), c.issueToken("b")
		c.stopNode(2)
		c.revokeToken("a")
		c.stopNode(0)
		c.stopNode(1)
		c.startNode(2, testInstance)
		survivor := c.getNode(2)
		survivor.SetCluster(testInstance, 1)
		c.expectError(txerror.Unavailable, survivor.ResumeAfterRecovery(c.Context(), 0))
		// A recovery needs a second node, which may be empty.
		c.checkSetup(os.Remove(c.getPath(1)))
		c.startNode(1, testInstance)
		c.getNode(1).SetCluster(testInstance, 1)
		c.expectCode(txerror.Unavailable, revoked)
		_, err := survivor.Resume(c.Context(), []string{"b"})
		c.checkSetup(err)
		c.expectCode(0, kept)

		// A later recovery with a majority resumes only the tokens that it has suspended itself.
		c.getNode(1).SetCluster(testInstance, 2)
		survivor.SetCluster(testInstance, 2)
		c.expectError(0, survivor.ResumeAfterRecovery(c.Context(), 1))
		c.expectCode(0, kept)
		c.expectCode(txerror.Unavailable, revoked)
	})
}

func TestNewInstanceTakesNoEarlierToken(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		token := c.issueToken("a")
		c.stopNode(0)
		c.startNode(0, testInstance+1)
		time.Sleep(auth.MaxListAge)
		c.expectCode(txerror.Unauthenticated, token, 0)
	})
}

func TestTokenExpires(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		request := &adminv1.IssueTokenRequest{Name: "a", Rights: []string{"application"}, ExpiresIn: durationpb.New(time.Minute)}
		response, err := c.getNode(0).Issue(c.Context(), request, "operator")
		c.checkSetup(err)
		_, err = c.getNode(1).Issue(c.Context(), request, "operator")
		c.expectError(txerror.InvalidArgument, err)
		caller, err := c.authenticateToken(1, response.Token)
		c.expectError(0, err)
		time.Sleep(time.Minute)
		if !caller.IsRevoked() {
			c.Error("the expiry has not ended the token's streams")
		}
		c.expectCode(txerror.Unauthenticated, response.Token)
		c.expectCode(0, c.issueToken("a"))
	})
}

// The fixture has the tokens "active" and "revoked". Every later version must read it.
func TestFileOfVersion1Opens(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.stopNode(0)
		content, err := os.ReadFile("testdata/tokens-1")
		c.checkSetup(errors.Join(err, os.WriteFile(c.getPath(0), content, 0o600)))
		c.startNode(0, testInstance)
		caller, err := c.authenticateToken(0, "active")
		c.expectError(0, err)
		c.expectError(txerror.PermissionDenied, caller.CheckProcedure("unlisted"))
		if revoked, err := c.authenticateToken(0, "revoked"); revoked == nil || err == nil || caller.GetIdentity().Attributes["account"][0] != "s:1" {
			c.Errorf("the fixture gives the caller %+v, and the error %v for its revoked token", caller.GetIdentity(), err)
		}
	})
}
