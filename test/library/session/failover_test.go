package session_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/socket"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// failureTimeout exceeds the delays of a healthy node on a busy machine.
const failureTimeout = 1500 * time.Millisecond

// proxy forwards TCP connections to a node. When muted it discards the node's responses, so the node
// still runs requests but appears to hang.
type proxy struct {
	url     string
	isMuted atomic.Bool
	// connectDelay precedes the first byte of each connection.
	connectDelay atomic.Int64
}

func startProxy(t *testing.T, targetURL string) *proxy {
	listener, err := socket.Listen("127.0.0.1:0")
	fixture.RequireNoError(t, err)
	p := &proxy{url: "http://" + listener.Addr().String()}
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			node, err := socket.Dial(t.Context(), "tcp", strings.TrimPrefix(targetURL, "http://"))
			if err != nil {
				_ = client.Close()
				continue
			}
			time.AfterFunc(time.Duration(p.connectDelay.Load()), func() { copyUnlessMuted(node, client, new(atomic.Bool)) })
			go copyUnlessMuted(client, node, &p.isMuted)
		}
	}()
	return p
}

func copyUnlessMuted(destination, source net.Conn, isMuted *atomic.Bool) {
	buffer := make([]byte, 32<<10)
	for {
		length, err := source.Read(buffer)
		if err == nil && !isMuted.Load() {
			_, err = destination.Write(buffer[:length])
		}
		if err != nil {
			_ = destination.Close()
			return
		}
	}
}

func dialCluster(ctx context.Context, t *testing.T, config fencetx.ClientConfig) *fencetx.Client {
	t.Helper()
	client, err := fencetx.Dial(ctx, config)
	fixture.RequireNoError(t, err)
	t.Cleanup(func() { fixture.RequireNoError(t, client.Close()) })
	return client
}

func TestSilentNode(t *testing.T) { virtualtest.Run(t, testSilentNode) }

func testSilentNode(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{})
	dialThroughProxy := func(t *testing.T) (*fencetx.Client, *proxy) {
		p := startProxy(t, cluster.GetURL(0))
		return dialCluster(ctx, t, fencetx.ClientConfig{URLs: []string{p.url, cluster.GetURL(1)}, FailureTimeout: failureTimeout}), p
	}
	virtualtest.RunStep(t, "slow request", func(t *testing.T) {
		client, _ := dialThroughProxy(t)
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(context.Context, *fencetx.Tx) error {
			time.Sleep(2 * failureTimeout)
			return nil
		}))
	})
	virtualtest.RunStep(t, "unknown outcome", func(t *testing.T) {
		_, key, _ := fixture.NewKeys(t)
		client, p := dialThroughProxy(t)
		p.isMuted.Store(true)
		_, err := fixture.IncrementProcedure.Run(ctx, client, fixture.Increment{Key: key, Delta: 1})
		fixture.CheckError(t, err, fencetx.ErrOutcomeUnknown)
		_, err = fixture.EchoProcedure.Run(ctx, client, nil)
		fixture.RequireNoError(t, err)
	})
	virtualtest.RunStep(t, "idempotency key", func(t *testing.T) {
		_, key, _ := fixture.NewKeys(t)
		client, p := dialThroughProxy(t)
		p.isMuted.Store(true)
		var info fencetx.RunInfo
		output, err := fixture.IncrementProcedure.Run(ctx, client, fixture.Increment{Key: key, Delta: 1},
			fencetx.WithIdempotencyKey("k"), fencetx.WithInfo(&info))
		if err != nil || output != 1 || info.AttemptCount < 2 {
			t.Errorf("output is %d, %v after %d attempts; expected 1 after a retry", output, err, info.AttemptCount)
		}
		fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{key: 1})
	})
	for _, test := range []struct {
		name     string
		options  []fencetx.RunOption
		isEarly  bool
		expected error
	}{
		{"snapshot", []fencetx.RunOption{fencetx.WithSnapshot()}, true, nil},
		{"idempotent", []fencetx.RunOption{fencetx.WithIdempotent()}, true, nil},
		{"caller repeats", []fencetx.RunOption{fencetx.WithCallerRepeat()}, true, fencetx.ErrOutcomeUnknown},
		{"last attempt", []fencetx.RunOption{fencetx.WithIdempotent(), fencetx.WithMaxAttempts(1)}, false, fencetx.ErrOutcomeUnknown},
		{"not idempotent", nil, false, fencetx.ErrOutcomeUnknown},
	} {
		virtualtest.RunStep(t, test.name, func(t *testing.T) {
			client, p := dialThroughProxy(t)
			p.isMuted.Store(true)
			start := time.Now()
			_, err := fixture.EchoProcedure.Run(ctx, client, nil, test.options...)
			if !errors.Is(err, test.expected) {
				t.Errorf("error is %v, expected %v", err, test.expected)
			}
			// The node's silence must not delay a new request either.
			_, err = fixture.EchoProcedure.Run(ctx, client, nil)
			fixture.RequireNoError(t, err)
			if elapsed := time.Since(start); elapsed < failureTimeout != test.isEarly {
				t.Errorf("two requests took %s with FailureTimeout %s, expected an early failover: %t", elapsed, failureTimeout, test.isEarly)
			}
		})
	}
	virtualtest.RunStep(t, "no substitute", func(t *testing.T) {
		p := startProxy(t, cluster.GetURL(0))
		client := dialCluster(ctx, t, fencetx.ClientConfig{URLs: []string{p.url}, DisableDiscovery: true, FailureTimeout: failureTimeout})
		p.isMuted.Store(true)
		start := time.Now()
		_, err := fixture.EchoProcedure.Run(ctx, client, nil, fencetx.WithCallerRepeat())
		fixture.CheckError(t, err, fencetx.ErrOutcomeUnknown)
		if elapsed := time.Since(start); elapsed < failureTimeout {
			t.Errorf("the client gave up its only node after %s, expected FailureTimeout %s", elapsed, failureTimeout)
		}
	})
	virtualtest.RunStep(t, "lost operation", func(t *testing.T) {
		_, second, third := fixture.NewKeys(t)
		client, p := dialThroughProxy(t)
		session := beginWithWrite(ctx, t, client, second)
		p.isMuted.Store(true)
		fixture.CheckError(t, session.PutCounter(ctx, third, 1), fencetx.ErrUnavailable)
		_, err := session.Commit(ctx)
		fixture.CheckError(t, err, fencetx.ErrUnavailable)
		fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{second: fixture.Absent, third: fixture.Absent})
	})
	virtualtest.RunStep(t, "lost commit", func(t *testing.T) {
		_, key, _ := fixture.NewKeys(t)
		client, p := dialThroughProxy(t)
		session := beginWithWrite(ctx, t, client, key)
		p.isMuted.Store(true)
		commitSession(ctx, t, session)
		fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{key: 1})
	})
}

// TestFailover runs transactions through a client that knows one node, while that node fails.
func TestFailover(t *testing.T) {
	for name, failNode := range map[string]func(*fencetxtest.Cluster, int){
		"crash":     (*fencetxtest.Cluster).StopNode,
		"shutdown":  (*fencetxtest.Cluster).DrainNode,
		"partition": (*fencetxtest.Cluster).IsolateNode,
	} {
		virtualtest.RunSubtest(t, name, func(t *testing.T) {
			ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: time.Second})
			first, second, _ := fixture.NewKeys(t)
			client := cluster.Dial(0)
			const runsPerKey = 20
			var workers sync.WaitGroup
			progress := make(chan struct{}, 2*runsPerKey)
			for _, key := range []fencetx.Key{first, second} {
				workers.Go(func() {
					for index := range int64(runsPerKey) {
						option := fencetx.WithIdempotencyKey(key.Site + strings.Repeat("+", int(index)))
						if output, err := fixture.IncrementProcedure.Run(ctx, client, fixture.Increment{Key: key, Delta: 1}, option); err != nil ||
							output != index+1 {
							t.Errorf("run %d at %s returned %d, %v", index+1, key.Site, output, err)
							return
						}
						progress <- struct{}{}
					}
				})
			}
			fixture.ReceiveValue(ctx, t, progress)
			failNode(cluster, 0)
			workers.Wait()
			fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{first: runsPerKey, second: runsPerKey})
		})
	}
}

func TestRunTransactionSurvivesCoordinatorCrash(t *testing.T) {
	virtualtest.Run(t, testRunTransactionSurvivesCoordinatorCrash)
}

func testRunTransactionSurvivesCoordinatorCrash(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{})
	_, key, _ := fixture.NewKeys(t)
	client := cluster.Dial(0)
	stopCoordinator := sync.OnceFunc(func() { cluster.StopNode(0) })
	attemptCount := 0
	fixture.RequireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		_, err := fixture.IncrementProcedure.Call(ctx, tx, key, fixture.Increment{Key: key, Delta: 1})
		stopCoordinator()
		if attemptCount++; attemptCount == 1 {
			<-ctx.Done()
			return ctx.Err()
		}
		return err
	}))
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{key: 1})
}

func TestDial(t *testing.T) { virtualtest.Run(t, testDial) }

func testDial(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{NodesPerSite: 2, StableLeaders: true})
	urls := []string{cluster.GetURL(0)}
	muted := startProxy(t, cluster.GetURL(0))
	muted.isMuted.Store(true)
	for expectedText, config := range map[string]fencetx.ClientConfig{
		"URLs is empty":      {},
		`"127.0.0.1:7400"`:   {URLs: []string{"127.0.0.1:7400"}},
		`HomeSite "site-99"`: {URLs: urls, HomeSite: "site-99"},
		"FailureTimeout -1s": {URLs: urls, FailureTimeout: -time.Second},
	} {
		if _, err := fencetx.Dial(ctx, config); !errors.Is(err, fencetx.ErrInvalidArgument) || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %#v, expected an invalid argument with %q", err, expectedText)
		}
	}
	_, err := fencetx.Dial(ctx, fencetx.ClientConfig{URLs: []string{muted.url}, FailureTimeout: 50 * time.Millisecond})
	fixture.CheckError(t, err, fencetx.ErrUnavailable)

	// With a HomeSite the seed serves only discovery, so its silence loses no request.
	seed := startProxy(t, cluster.GetURL(0))
	client := dialCluster(ctx, t, fencetx.ClientConfig{URLs: []string{seed.url + "/"}, HomeSite: "site-03"})
	seed.isMuted.Store(true)
	if !slices.Equal(client.GetSites(), cluster.GetSites()) {
		t.Errorf("sites are %v, expected %v", client.GetSites(), cluster.GetSites())
	}
	// Each site has two shards, and the node refuses a record that the client placed at the wrong one.
	fixture.RequireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
		for name := range strings.SplitSeq("abcdefgh", "") {
			err = errors.Join(err, tx.Put(ctx, fencetx.Key{Name: name}, nil), tx.Put(ctx, fencetx.Key{Site: "site-02", Name: name}, nil))
		}
		return err
	}, fencetx.WithMaxAttempts(1)))
}

func TestClientReturnsToPreferredNode(t *testing.T) {
	virtualtest.Run(t, testClientReturnsToPreferredNode)
}

func testClientReturnsToPreferredNode(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	preferred, fallback := startProxy(t, cluster.GetURL(0)), startProxy(t, cluster.GetURL(1))
	client := dialCluster(ctx, t, fencetx.ClientConfig{URLs: []string{preferred.url, fallback.url}, DisableDiscovery: true, FailureTimeout: failureTimeout})
	for _, silent := range []*proxy{preferred, fallback} {
		silent.isMuted.Store(true)
		_, err := fixture.EchoProcedure.Run(ctx, client, nil, fencetx.WithIdempotent())
		fixture.RequireNoError(t, err)
		silent.isMuted.Store(false)
	}
}

func TestClientRefusesOtherServers(t *testing.T) { virtualtest.Run(t, testClientRefusesOtherServers) }

func testClientRefusesOtherServers(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	_, other := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := dialCluster(ctx, t, fencetx.ClientConfig{URLs: []string{cluster.GetURL(0), other.GetURL(0)}, DisableDiscovery: true})
	cluster.StopNode(0)
	_, err := fixture.EchoProcedure.Run(ctx, client, nil, fencetx.WithSnapshot(), fencetx.WithMaxAttempts(3))
	fixture.CheckError(t, err, fencetx.ErrUnavailable)

	webServer := virtualtest.StartServer(t, http.NotFoundHandler())
	defer webServer.Close()
	if _, err := fencetx.Dial(ctx, fencetx.ClientConfig{URLs: []string{webServer.URL}}); !errors.Is(err, fencetx.ErrUnavailable) ||
		!strings.Contains(err.Error(), "404") {
		t.Errorf("error is %#v, expected an unavailable node with status 404", err)
	}
}

func TestCommitWaitsForAQuorumOfSlowDisks(t *testing.T) {
	virtualtest.Run(t, testCommitWaitsForAQuorumOfSlowDisks)
}

func testCommitWaitsForAQuorumOfSlowDisks(t *testing.T) {
	const delay = 200 * time.Millisecond
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	for index := range 3 {
		fault := &adminv1.InjectResourceFaultRequest{WriteDelay: durationpb.New(delay)}
		fixture.RequireNoError(t, admin.NewClient(cluster.GetURL(index)).InjectResourceFault(ctx, fault))
	}
	client, records := cluster.Dial(), fixture.GenerateRecords("site-01")[:1]
	start := time.Now()
	fixture.PutRecords(ctx, t, client, records)
	if elapsed := time.Since(start); elapsed < delay {
		t.Errorf("the commit took %s, expected at least %s", elapsed, delay)
	}
}

func TestSlowConnectionOpensWithinDeadline(t *testing.T) {
	virtualtest.Run(t, testSlowConnectionOpensWithinDeadline)
}

func testSlowConnectionOpensWithinDeadline(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	key, _, _ := fixture.NewKeys(t)
	p := startProxy(t, cluster.GetURL(0))
	p.connectDelay.Store(int64(5 * time.Second))
	config := fencetx.ClientConfig{URLs: []string{p.url}, DisableDiscovery: true}
	_, err := fencetx.Dial(context.WithoutCancel(ctx), config)
	fixture.CheckError(t, err, fencetx.ErrUnavailable)
	client := dialCluster(ctx, t, config)
	// A lost response closes the connection, so that the write needs a second slow one.
	p.isMuted.Store(true)
	_, err = client.Begin(ctx, fencetx.WithMaxAttempts(1))
	fixture.CheckError(t, err, fencetx.ErrUnavailable)
	p.isMuted.Store(false)
	commitSession(ctx, t, beginWithWrite(ctx, t, client, key))
}
