package dispatch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// The batch interval is the mean latency divided by latencyPerInterval, so that batching adds about
	// 3% to the latency. Fewer than minBatchedRequests pending requests cannot fill a batch.
	latencyPerInterval = 32
	minBatchedRequests = 8
	// latencySmoothing is the inverse weight of one sample in the mean latency.
	latencySmoothing = 16
	// maxResponseBytes fits the response to the largest renewal, with a cause for each handle.
	maxResponseBytes = 256 << 20
	maxRefusalBytes  = 4 << 10
)

var errDrained = errors.New("the node is shutting down")

// stream is one connection to a node.
type stream struct {
	endpoint *endpoint
	cluster  *rpc.DescribeClusterResponse
	framer   *exchange.Framer
	queue    *exchange.Queue
	ctx      context.Context
	// cancel closes the connection.
	cancel context.CancelCauseFunc
	liveness
	// announcedVersion is that of the node's description, as of its last frame.
	announcedVersion atomic.Uint32
	slowness
	fetchMutex sync.Mutex

	mutex sync.Mutex
	// isClosed means that the stream takes no more requests.
	isClosed    bool
	lastID      uint64
	pending     map[uint64]pendingRequest
	meanLatency time.Duration
	// queuedOffset counts the bytes of all requests but renewals, and answeredOffset those up to the last answered request.
	queuedOffset, answeredOffset int64
}

type pendingRequest struct {
	waiter       *waiter
	kind         protocol.RequestKind
	isRepeatable bool
	startTime    time.Duration
	endOffset    int64
}

// newStream returns a stream that is not connected yet. It ends with its pool.
func newStream(e *endpoint) *stream {
	s := &stream{endpoint: e, cluster: &rpc.DescribeClusterResponse{}, queue: exchange.NewQueue(), pending: map[uint64]pendingRequest{}}
	s.ctx, s.cancel = context.WithCancelCause(e.pool.ctx)
	return s
}

// openStream returns an additional stream to e, unless ctx ends first.
func openStream(ctx context.Context, e *endpoint) (*stream, error) {
	s := newStream(e)
	defer context.AfterFunc(ctx, func() { s.cancel(context.Cause(ctx)) })()
	return s, s.openConnection()
}

// openConnection connects s and receives the cluster's description.
func (s *stream) openConnection() (err error) {
	defer time.AfterFunc(MaxConnectTime, func() { s.cancel(newSilenceError(MaxConnectTime)) }).Stop()
	defer func() {
		if err != nil {
			s.cancel(err)
			err = context.Cause(s.ctx)
		}
	}()
	startTime := s.endpoint.pool.getElapsed()
	connection, err := upgradeConnection(s.ctx, s.endpoint)
	if err != nil {
		return err
	}
	// Close reports only that the connection was already broken.
	context.AfterFunc(s.ctx, func() { _ = connection.Close() })
	s.framer = exchange.NewFramer(progressReader{connection, &s.hasReceived}, connection, maxResponseBytes)
	control, payload, err := s.framer.ReadFrame()
	if err != nil {
		return err
	}
	if control&exchange.ControlDraining != 0 {
		return errDrained
	}
	now := s.endpoint.pool.getElapsed()
	s.connectDuration = now - startTime
	s.lastFrameTime.Store(int64(now))
	return proto.Unmarshal(payload, s.cluster)
}

func newSilenceError(timeout time.Duration) error {
	return fmt.Errorf("no response within %s", timeout)
}

func upgradeConnection(ctx context.Context, e *endpoint) (io.ReadWriteCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, e.url.String()+exchange.Path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", exchange.Protocol)
	request.Header.Set(exchange.ShardMapHeader, "changes")
	response, err := e.pool.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if connection, ok := response.Body.(io.ReadWriteCloser); ok && response.StatusCode == http.StatusSwitchingProtocols {
		return connection, nil
	}
	// The status is the error, and the body only adds detail.
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalBytes))
	_ = response.Body.Close()
	e.pool.transport.CloseIdleConnections()
	var connectError struct{ Message string }
	if json.Unmarshal(text, &connectError) == nil {
		text = []byte(connectError.Message)
	}
	if response.StatusCode == http.StatusForbidden && connectError.Message != "" {
		return nil, txerror.New(txerror.PermissionDenied, "%.200s", text)
	}
	if response.StatusCode == http.StatusUnauthorized {
		return nil, txerror.New(txerror.Unauthenticated, "%.200s", text)
	}
	return nil, fmt.Errorf("upgrade to %s refused with status %s: %.200q", exchange.Protocol, response.Status, bytes.TrimSpace(text))
}

// runUntilClosed moves batches until the stream ends, then fails the pending requests.
func (s *stream) runUntilClosed() {
	var goroutines sync.WaitGroup
	goroutines.Go(s.checkLiveness)
	goroutines.Go(func() {
		// After a failed write, ReadFrame returns the responses that have arrived and then the reason.
		_ = s.queue.SendBatches(s.ctx, func(batch []byte) error {
			return s.framer.WriteFrame(uint32(s.queue.GetInterval().Microseconds()), batch)
		})
	})
	err, loss := s.receiveBatches(), ""
	// The client itself ends the stream of a silent or a drained node. No request has caused either.
	if s.ctx.Err() == nil && !errors.Is(err, errDrained) {
		loss = protocol.DescribeNodeLoss(s.cluster.GetNodeName())
	}
	s.cancel(err)
	s.stopRequests()
	s.mutex.Lock()
	pending := s.pending
	s.pending = nil
	s.mutex.Unlock()
	failRequests(maps.Values(pending), fmt.Sprintf("connection to %s lost: %v%s", s.endpoint.url, context.Cause(s.ctx), loss))
	goroutines.Wait()
}

// failRequests answers requests whose responses will not be read.
func failRequests(requests iter.Seq[pendingRequest], cause string) {
	unknown := newErrorResponse(txerror.OutcomeUnknown, "outcome unknown: %s", cause)
	unavailable := newErrorResponse(txerror.Unavailable, "%s", cause)
	for request := range requests {
		if hasEffect(request.kind) {
			request.waiter.deliver(unknown)
		} else {
			request.waiter.deliver(unavailable)
		}
	}
}

// stopRequests makes later requests use another stream, and returns the number of pending ones.
func (s *stream) stopRequests() int {
	s.endpoint.detachStream(s)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	return len(s.pending)
}

// dispatchRequest returns false if the stream is closed and request was therefore not sent.
func (s *stream) dispatchRequest(ctx context.Context, request *protocol.Request, now time.Duration) (protocol.Response, bool) {
	s.mutex.Lock()
	if s.isClosed {
		s.mutex.Unlock()
		return protocol.Response{}, false
	}
	s.lastID++
	id, offset := s.lastID, s.queuedOffset
	byteCount, err := s.queue.AddRequest(id, request)
	if err != nil {
		s.mutex.Unlock()
		return protocol.Response{Err: err}, true
	}
	w := newWaiter()
	if request.Kind != protocol.RequestRenew {
		s.queuedOffset += int64(byteCount)
	}
	// A large upload may itself delay the probes, and would do so at each node.
	isRepeatable := request.IsRepeatable && byteCount < minUploadBytes
	s.pending[id] = pendingRequest{waiter: w, kind: request.Kind, isRepeatable: isRepeatable, startTime: now,
		endOffset: s.queuedOffset}
	s.mutex.Unlock()
	if request.Kind == protocol.RequestRenew && s.hasBacklog(offset) {
		var bypass sync.WaitGroup
		defer bypass.Wait()
		bypassContext, cancel := context.WithCancel(ctx)
		defer cancel()
		renewal := *request
		bypass.Go(func() { s.bypassBacklog(bypassContext, renewal, offset) })
	}
	return w.awaitResponse(ctx, request.Kind, func() { s.queue.AddCancellation(id) }), true
}

func (s *stream) receiveBatches() error {
	for {
		control, batch, err := s.framer.ReadFrame()
		if err != nil {
			return err
		}
		s.hasReceived.Store(true)
		s.refreshView(control >> exchange.ControlVersionShift)
		s.isSlow.Store(control&exchange.ControlSlow != 0)
		if control&exchange.ControlDraining != 0 {
			s.stopRequests()
		}
		pendingCount, err := s.deliverBatch(batch)
		if err != nil {
			return err
		}
		if control&exchange.ControlDraining != 0 && pendingCount == 0 {
			return errDrained
		}
	}
}

// deliverBatch returns the number of requests that remain pending.
func (s *stream) deliverBatch(batch []byte) (int, error) {
	now := s.endpoint.pool.getElapsed()
	s.lastFrameTime.Store(int64(now))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pendingCount := len(s.pending)
	err := exchange.ReadResponses(batch, func(id uint64, response protocol.Response) {
		request, exists := s.pending[id]
		if !exists {
			return
		}
		delete(s.pending, id)
		s.answeredOffset = max(s.answeredOffset, request.endOffset)
		latency := min(now-request.startTime, 2*latencyPerInterval*exchange.MaxBatchInterval)
		s.meanLatency += (latency - s.meanLatency) / latencySmoothing
		s.endpoint.recordResponse(request.kind, response.Err, now)
		request.waiter.deliver(response)
	})
	if pendingCount < minBatchedRequests {
		s.queue.SetInterval(0)
	} else {
		s.queue.SetInterval(s.meanLatency / latencyPerInterval)
	}
	return len(s.pending), err
}
