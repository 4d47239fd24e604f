package session_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/socket"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

// retainingProxy forwards TCP connections to a node. After retainRequests it keeps the client's next write, and
// discards the later ones and the end of the connection, so that deliverRequests creates a late copy.
type retainingProxy struct {
	url         string
	mutex       sync.Mutex
	isRetaining bool
	deliveries  map[net.Conn][]byte
}

func startRetainingProxy(t *testing.T, targetURL string) *retainingProxy {
	listener, err := socket.Listen("127.0.0.1:0")
	fixture.RequireNoError(t, err)
	p := &retainingProxy{url: "http://" + listener.Addr().String(), deliveries: map[net.Conn][]byte{}}
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			node, err := socket.Dial(t.Context(), "tcp", strings.TrimPrefix(targetURL, "http://"))
			if err != nil {
				_ = client.Close()
				continue
			}
			context.AfterFunc(t.Context(), func() { _ = node.Close() })
			go p.forwardRequests(node, client)
			go copyUnlessMuted(client, node, new(atomic.Bool))
		}
	}()
	return p
}

func (p *retainingProxy) forwardRequests(node, client net.Conn) {
	buffer := make([]byte, 32<<10)
	for length, err := client.Read(buffer); err == nil; length, err = client.Read(buffer) {
		p.mutex.Lock()
		isRetaining := p.isRetaining
		if isRetaining && p.deliveries[node] == nil {
			p.deliveries[node] = append([]byte(nil), buffer[:length]...)
		}
		p.mutex.Unlock()
		if !isRetaining {
			_, _ = node.Write(buffer[:length])
		}
	}
}

func (p *retainingProxy) retainRequests() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRetaining = true
}

// deliverRequests returns once the node has had a second to run the retained requests.
func (p *retainingProxy) deliverRequests(t *testing.T) {
	p.mutex.Lock()
	deliveries := p.deliveries
	p.deliveries = map[net.Conn][]byte{}
	p.mutex.Unlock()
	if len(deliveries) == 0 {
		t.Fatal("setup: the proxy has retained no request")
	}
	for node, data := range deliveries {
		_, _ = node.Write(data)
	}
	time.Sleep(time.Second)
}

// dialRetainingProxy returns a client that prefers a proxy of node 0 to node 1.
func dialRetainingProxy(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) (*fencetx.Client, *retainingProxy) {
	p := startRetainingProxy(t, cluster.GetURL(0))
	return dialCluster(ctx, t, fencetx.ClientConfig{URLs: []string{p.url, cluster.GetURL(1)}, DisableDiscovery: true}), p
}

func putCounter(key fencetx.Key, value int64) fixture.TxFunc {
	return func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, key, value) }
}

func TestLateCopyOfRun(t *testing.T) { virtualtest.Run(t, testLateCopyOfRun) }

func testLateCopyOfRun(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{})
	direct := cluster.Dial(2)
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		virtualtest.RunStep(t, fmt.Sprintf("arrives %s after the success", delay), func(t *testing.T) {
			_, key, _ := fixture.NewKeys(t)
			client, p := dialRetainingProxy(ctx, t, cluster)
			var runCount atomic.Int64
			p.retainRequests()
			fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
				runCount.Add(1)
				return tx.PutCounter(ctx, key, 1)
			}, fencetx.WithIdempotent()))
			fixture.RequireNoError(t, fixture.RunRoot(ctx, direct, putCounter(key, 2)))
			time.Sleep(delay)
			p.deliverRequests(t)
			if runCount.Load() != 2 {
				t.Fatalf("setup: the procedure ran %d times, expected the repeat and the late copy", runCount.Load())
			}
			fixture.CheckCounters(ctx, t, direct, map[fencetx.Key]int64{key: 2})
		})
	}
	virtualtest.RunStep(t, "records an error", func(t *testing.T) {
		key := fencetx.Key{Name: virtualtest.GetName(t)}
		client, p := dialRetainingProxy(ctx, t, cluster)
		var isLate atomic.Bool
		p.retainRequests()
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			if !isLate.Swap(true) {
				return nil
			}
			insertion, err := tx.Insert(ctx, key, []byte("accepted"))
			return errors.Join(err, insertion.RecordError([]byte("rejected"), fixture.ErrSoldOut))
		}, fencetx.WithIdempotent()))
		p.deliverRequests(t)
		fixture.CheckError(t, fixture.RunRoot(ctx, direct, func(ctx context.Context, tx *fencetx.Tx) error {
			_, err := tx.Get(ctx, key)
			return err
		}), fencetx.ErrNotFound)
	})
	virtualtest.RunStep(t, "still runs", func(t *testing.T) {
		first, second, _ := fixture.NewKeys(t)
		client, p := dialRetainingProxy(ctx, t, cluster)
		var isRepeat atomic.Bool
		fixture.RequireNoError(t, fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			if isRepeat.Swap(true) {
				return tx.PutCounter(ctx, second, 1)
			}
			// The node then seems silent, and receives no cancellation.
			p.retainRequests()
			time.Sleep(time.Second)
			return tx.PutCounter(ctx, first, 1)
		}, fencetx.WithIdempotent()))
		fixture.RequireNoError(t, fixture.RunRoot(ctx, direct, putCounter(first, 2)))
		time.Sleep(2 * time.Second)
		fixture.CheckCounters(ctx, t, direct, map[fencetx.Key]int64{first: 2, second: 1})
	})
}

func TestIdempotentRunRefusesWaitingGoroutine(t *testing.T) {
	virtualtest.Run(t, testIdempotentRunRefusesWaitingGoroutine)
}

// The run's counter is at a random site, so some runs wait for it for longer than the goroutine's child takes.
func testIdempotentRunRefusesWaitingGoroutine(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{RoundTrip: 40 * time.Millisecond, FixedPlacement: true})
	client := cluster.Dial(0)
	for range 20 {
		var goroutines sync.WaitGroup
		err := fixture.RunRoot(ctx, client, func(ctx context.Context, tx *fencetx.Tx) error {
			goroutines.Go(func() {
				_ = tx.RunChild(ctx, func(context.Context, *fencetx.Tx) error {
					time.Sleep(10 * time.Millisecond)
					return nil
				})
			})
			time.Sleep(time.Millisecond)
			return nil
		}, fencetx.WithIdempotent())
		goroutines.Wait()
		fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
	}
}

func TestLateCopyOfRepeat(t *testing.T) { virtualtest.Run(t, testLateCopyOfRepeat) }

func testLateCopyOfRepeat(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{})
	_, key, _ := fixture.NewKeys(t)
	transport := virtualtest.NewTransport(t)
	service := rpc.NewTransactionServiceClient(&http.Client{Transport: transport}, cluster.GetURL(0))
	for _, step := range []struct {
		unknownCount uint32
		commits      bool
	}{{0, true}, {1, true}, {3, true}, {3, false}, {2, false}, {0, false}, {4, true}} {
		closureID := fixture.StoreClosure(putCounter(key, int64(step.unknownCount)))
		_, err := service.Run(ctx, connect.NewRequest(&rpc.RunRequest{Procedure: "closure", Arguments: fmt.Append(nil, closureID),
			Attempt: &rpc.RunAttempt{RunId: []byte("0123456789abcdef"), UnknownCount: step.unknownCount}}))
		if commits := err == nil; commits != step.commits {
			t.Errorf("attempt %d returned %v, expected a commit: %t", step.unknownCount, err, step.commits)
		}
	}
	_, err := service.Run(ctx, connect.NewRequest(&rpc.RunRequest{Procedure: "echo", Attempt: &rpc.RunAttempt{RunId: []byte("short")}}))
	if connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a run_id of 5 bytes returned %v, expected invalid_argument", err)
	}
}

func TestLateCopyOfPin(t *testing.T) { virtualtest.Run(t, testLateCopyOfPin) }

func testLateCopyOfPin(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{})
	_, key, _ := fixture.NewKeys(t)
	fixture.RequireNoError(t, fixture.RunRoot(ctx, cluster.Dial(2), putCounter(key, 1)))
	client, p := dialRetainingProxy(ctx, t, cluster)
	p.retainRequests()
	snapshot, err := client.OpenSnapshot(ctx)
	fixture.RequireNoError(t, err)
	defer snapshot.Close()
	p.deliverRequests(t)
	recordCount := 0
	for _, err := range snapshot.Scan(ctx, key) {
		fixture.RequireNoError(t, err)
		recordCount++
	}
	if recordCount != 1 {
		t.Errorf("the snapshot has %d records, expected 1", recordCount)
	}
}
