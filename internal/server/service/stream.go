package service

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/server/batching"

	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/internal/security/audit"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/server/limit"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxPendingRequests bounds the unanswered requests of one stream.
	maxPendingRequests = 1 << 17
	// A stream with more than maxQueuedBytes of unsent responses is not read until they have left.
	maxQueuedBytes = 32 << 20
	// Requests that have started still add their responses, so the stream ends at maxOverflowBytes.
	maxOverflowBytes = 4 * maxQueuedBytes
	// reservedRenewalCount is the number of renewals that a stream takes beyond maxPendingRequests.
	reservedRenewalCount = 1024
	// minReportedBytes keeps the accounting of unsent responses off the path of a stream that keeps up.
	minReportedBytes = 64 << 10
	// backpressureDelay is the interval between checks of maxQueuedBytes, and the retry delay that a
	// refusal at maxPendingRequests suggests.
	backpressureDelay = 10 * time.Millisecond
)

// clientStream is the node's end of one Go client's stream. One goroutine submits its requests, one
// sends its responses and one watches the topology; a pending request has none.
type clientStream struct {
	service *Service
	queue   *exchange.Queue
	alarm   *batching.Alarm
	// caller is authenticated once, by the request that opened the stream.
	caller   sender
	transfer *frameTransfer
	// account receives the size of queue.
	account     *limit.Connection
	closeStream context.CancelFunc

	// mutex is taken under an executor's mutex, so it is never held during a call of the engine.
	mutex   sync.Mutex
	tickets map[uint64]engine.Ticket
}

// batchCharge is one frame's share of the node's budget. Its requests alias the frame, so the last
// response releases it. clientStream.mutex protects referenceCount.
type batchCharge struct {
	byteCount      int64
	referenceCount int
	// err refuses the frame's requests. Its cancellations and probes still take effect.
	err error
}

// serveStream upgrades the connection and serves it until either end closes it.
func (s *Service) serveStream(writer http.ResponseWriter, request *http.Request) {
	if upgrade := request.Header.Get("Upgrade"); upgrade != exchange.Protocol || request.ProtoMajor != 1 {
		writer.Header().Set("Upgrade", exchange.Protocol)
		http.Error(writer, fmt.Sprintf("Upgrade is %.64q over %s; this node supports %q over HTTP/1.1", upgrade, request.Proto, exchange.Protocol),
			http.StatusUpgradeRequired)
		return
	}
	versionReplaced := s.node.Live.WatchVersion()
	description, err := proto.Marshal(s.getDescription())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	if request.Header.Get(exchange.ShardMapHeader) == "" && s.node.Live.GetTopology().HasInterleavedGroups() {
		// The client would send one site's records to the shards of another.
		http.Error(writer, "the cluster has added a site after a split; build the client with the current library", http.StatusUpgradeRequired)
		return
	}
	defer s.streamCount.Add(-1)
	if s.streamCount.Add(1) > int64(s.tuning.MaxClientStreams) {
		limit.WriteError(writer, request, txerror.New(txerror.Overloaded, "the node has reached max-client-streams %d", s.tuning.MaxClientStreams))
		return
	}
	writer.Header().Set("Connection", "Upgrade")
	writer.Header().Set("Upgrade", exchange.Protocol)
	writer.WriteHeader(http.StatusSwitchingProtocols)
	connection, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(s.closeContext)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	transfer := &frameTransfer{connection: connection, reader: buffered, queue: exchange.NewQueue(), timeout: s.tuning.ClientIOTimeout.Duration}
	framer := exchange.NewFramer(transfer, transfer, exchange.MaxMessageBytes)
	writeFrame := func(payload []byte) error { return framer.WriteFrame(s.getControlWord(), payload) }
	if writeFrame(description) != nil {
		return
	}
	c := &clientStream{service: s, queue: transfer.queue, caller: sender{auth.GetCaller(request.Context()), audit.GetOrigin(request)},
		transfer: transfer, account: limit.GetConnection(request.Context()),
		closeStream: cancel, tickets: map[uint64]engine.Ticket{}}
	c.alarm = s.batches.NewAlarm(c.queue.RequestBatch)
	c.queue.UseAlarm(c.alarm.Set)
	defer c.caller.CallOnRevocation(cancel)()
	defer context.AfterFunc(s.drainContext, c.queue.RequestBatch)()
	go s.announceVersions(ctx, versionReplaced, c.queue)
	// A broken connection and a malformed frame both end the stream, which is how the client learns of them.
	go func() {
		defer cancel()
		_ = c.queue.SendBatches(ctx, func(batch []byte) error {
			defer c.reportUnsentBytes()
			return writeFrame(batch)
		})
	}()
	_ = c.receiveBatches(ctx, framer)
	c.cancelPending()
}

// announceVersions sends a frame after each change of the topology, so that an idle client sees the control word too.
func (s *Service) announceVersions(ctx context.Context, versionReplaced <-chan struct{}, queue *exchange.Queue) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-versionReplaced:
			versionReplaced = s.node.Live.WatchVersion()
			queue.RequestBatch()
		}
	}
}

func (s *Service) getControlWord() uint32 {
	control := s.getDescription().Version << exchange.ControlVersionShift
	if s.drainContext.Err() != nil {
		control |= exchange.ControlDraining
	}
	if s.IsSlow != nil && s.IsSlow() {
		control |= exchange.ControlSlow
	}
	return control
}

// readFrame lets the stream be idle for any time between frames, but not within one.
func (c *clientStream) readFrame(ctx context.Context, framer *exchange.Framer) (interval uint32, batch []byte, err error) {
	byteCount, isComplete, err := framer.AwaitFrame()
	if err != nil {
		return 0, nil, err
	}
	if !isComplete {
		if err := c.account.ReserveFrame(ctx, byteCount); err != nil {
			return 0, nil, err
		}
		defer c.account.ReleaseFrame(byteCount)
		c.transfer.startFrame()
		defer c.transfer.endFrame()
	}
	return framer.ReadFrame()
}

func (c *clientStream) receiveBatches(ctx context.Context, framer *exchange.Framer) error {
	for {
		interval, batch, err := c.readFrame(ctx, framer)
		if err != nil {
			return err
		}
		c.queue.SetInterval(time.Duration(interval) * time.Microsecond)
		if len(batch) == 0 {
			c.queue.RequestBatch()
		}
		if err := c.handleBatch(batch); err != nil {
			return err
		}
		for c.queue.GetByteCount() > maxQueuedBytes && ctx.Err() == nil {
			time.Sleep(backpressureDelay)
		}
	}
}

func (c *clientStream) handleBatch(batch []byte) error {
	charge := &batchCharge{referenceCount: 1}
	if charge.err = c.service.budget.AcquireBytes(int64(len(batch))); charge.err == nil {
		charge.byteCount = int64(len(batch))
	}
	defer c.finishCharge(charge)
	return exchange.ReadRequests(batch, func(id uint64, request *protocol.Request) { c.handleEntry(id, request, charge) })
}

// chargeRenewal returns a separate charge for a renewal in a refused frame.
func (c *clientStream) chargeRenewal(request *protocol.Request) *batchCharge {
	const handleBytes = 64
	// Only the arguments, which a renewal does not use, alias the frame.
	request.Arguments = nil
	charge, byteCount := &batchCharge{referenceCount: 1}, handleBytes*int64(1+len(request.Handles))
	if charge.err = c.service.budget.AcquireRenewalBytes(byteCount); charge.err == nil {
		charge.byteCount = byteCount
	}
	return charge
}

// finishCharge drops the reference with which charge was created.
func (c *clientStream) finishCharge(charge *batchCharge) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseCharge(charge)
}

// releaseCharge requires c.mutex.
func (c *clientStream) releaseCharge(charge *batchCharge) {
	if charge.referenceCount--; charge.referenceCount == 0 {
		c.service.budget.ReleaseBytes(charge.byteCount)
	}
}

func (c *clientStream) sendResponse(id uint64, response *protocol.Response) {
	if c.queue.GetByteCount() > maxOverflowBytes {
		c.closeStream()
		return
	}
	c.queue.AddResponse(id, response)
	if c.queue.GetByteCount() >= minReportedBytes {
		c.reportUnsentBytes()
	}
}

func (c *clientStream) reportUnsentBytes() {
	c.account.UpdateUnsentBytes(func(int64) int64 { return int64(c.queue.GetByteCount()) })
}

func (c *clientStream) handleEntry(id uint64, request *protocol.Request, charge *batchCharge) {
	if request == nil {
		c.cancelRequest(id)
		return
	}
	if request.Kind == protocol.RequestRenew && charge.err != nil {
		charge = c.chargeRenewal(request)
		defer c.finishCharge(charge)
	}
	expansion, err := c.acquireExpansion(request)
	if err == nil {
		err = c.reserveTicket(id, request, charge)
	}
	if err != nil {
		c.service.budget.ReleaseBytes(expansion)
		c.sendResponse(id, &protocol.Response{Err: txerror.Convert(err)})
		return
	}
	// A stored value must not keep its whole batch in memory.
	request.Operation.Value.Bytes = bytes.Clone(request.Operation.Value.Bytes)
	isReadWrite, isFeed := request.Kind == protocol.RequestRun, request.Kind == protocol.RequestReadFeed
	done := func(response protocol.Response) {
		c.service.auditFailure(c.caller, request, response.Err)
		c.mutex.Lock()
		delete(c.tickets, id)
		c.releaseCharge(charge)
		c.mutex.Unlock()
		if expansion > 0 {
			c.service.budget.ReleaseBytes(expansion)
		}
		c.sendResponse(id, &response)
		if isReadWrite && response.Err == nil {
			// The coordinator's log has already batched the commits.
			c.alarm.Set(0)
		}
	}
	if isFeed {
		done = c.addFeedFilter(done)
	}
	ticket := c.service.submitter.Submit(request, done)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isPending := c.tickets[id]; isPending {
		c.tickets[id] = ticket
	}
}

// addFeedFilter filters a page on a goroutine of its own, because the application's code must not run under an executor's mutex.
func (c *clientStream) addFeedFilter(done func(protocol.Response)) func(protocol.Response) {
	caller := c.caller.GetIdentity()
	if caller == nil {
		return done
	}
	return func(response protocol.Response) {
		go func() {
			response.Result = c.service.filterPage(caller, response.Result)
			done(response)
		}()
	}
}

// acquireExpansion charges a large input for its decoded form, and returns the charge.
func (c *clientStream) acquireExpansion(request *protocol.Request) (int64, error) {
	expansion := limit.GetExpansionBytes(int64(len(request.Arguments)))
	if expansion == 0 {
		return 0, nil
	}
	if err := c.service.budget.AcquireExpansion(expansion); err != nil {
		return 0, err
	}
	return expansion, nil
}

// reserveTicket marks id as pending before Submit, which may complete the request before it returns.
func (c *clientStream) reserveTicket(id uint64, request *protocol.Request, charge *batchCharge) error {
	if c.service.drainContext.Err() != nil {
		// The request did not start, so the client may repeat it at another node in the same transaction.
		return txerror.New(txerror.Overloaded, "node %s is shutting down", c.service.node.Name)
	}
	if err := cmp.Or(c.service.admitRequest(c.caller, request), charge.err); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maxCount := maxPendingRequests
	if request.Kind == protocol.RequestRenew {
		maxCount += reservedRenewalCount
	}
	if len(c.tickets) >= maxCount {
		failure := txerror.New(txerror.Overloaded, "the stream has %d pending requests, which is the limit", len(c.tickets))
		failure.RetryAfter = backpressureDelay
		return failure
	}
	var unassigned engine.Ticket
	c.tickets[id] = unassigned
	charge.referenceCount++
	return nil
}

func (c *clientStream) cancelRequest(id uint64) {
	c.mutex.Lock()
	ticket, isPending := c.tickets[id]
	c.mutex.Unlock()
	if isPending {
		c.service.submitter.Cancel(ticket)
	}
}

func (c *clientStream) cancelPending() {
	c.mutex.Lock()
	ids := slices.Collect(maps.Keys(c.tickets))
	c.mutex.Unlock()
	for _, id := range ids {
		c.cancelRequest(id)
	}
}
