package service

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/server/batching"
	"github.com/galloway-freight/fencetx/internal/server/limit"
	"github.com/galloway-freight/fencetx/txerror"
)

// largeResultSubmitter answers each request at once with 1 MiB.
type largeResultSubmitter struct{}

func (largeResultSubmitter) Submit(_ *protocol.Request, done func(protocol.Response)) engine.Ticket {
	done(protocol.Response{Result: make([]byte, 1<<20)})
	return engine.Ticket{}
}

func (largeResultSubmitter) Cancel(engine.Ticket) {}

// countingSubmitter counts the requests that it answers.
type countingSubmitter struct {
	largeResultSubmitter
	requestCount int
}

func (s *countingSubmitter) Submit(request *protocol.Request, done func(protocol.Response)) engine.Ticket {
	s.requestCount++
	return s.largeResultSubmitter.Submit(request, done)
}

func TestUnreadStreamNeverTimesOut(t *testing.T) { checkUnreadStreamEnds(t, 24, 2*time.Second) }

// The blocked write holds one batch of up to maxOverflowBytes, which the queue no longer counts.
func TestUnreadStreamIsUnbounded(t *testing.T) {
	checkUnreadStreamEnds(t, 2*maxOverflowBytes>>20+64, time.Hour)
}

// checkUnreadStreamEnds requires that the node runs requestCount requests of a client that reads no response, and ends the stream.
func checkUnreadStreamEnds(t *testing.T, requestCount int, timeout time.Duration) {
	layout, err := devcluster.NewLayout(devcluster.Options{DataDirectory: t.TempDir(), SiteCount: 3})
	if err != nil {
		t.Fatal(err)
	}
	node, err := config.LoadNode(layout.Nodes[0].ConfigPath)
	if err = errors.Join(err, layout.Close()); err != nil {
		t.Fatal(err)
	}
	submitter := &countingSubmitter{}
	s := &Service{node: node, submitter: submitter, budget: limit.NewBudget(1 << 20), drainContext: context.Background(), closeContext: t.Context(),
		batches: &batching.Schedule{}, tuning: config.Tuning{MaxClientStreams: 1, ClientIOTimeout: config.Duration{Duration: timeout}}}
	panicValues := make(chan any, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer func() { panicValues <- recover() }()
		s.serveStream(writer, request)
	}))
	defer server.Close()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = connection.Close() }()
	if err := sendRequests(connection, requestCount); err != nil {
		t.Fatal(err)
	}
	select {
	case value := <-panicValues:
		if value != nil || submitter.requestCount != requestCount {
			t.Errorf("the stream ended after %d requests with the panic value %v, expected %d and nil", submitter.requestCount, value, requestCount)
		}
	case <-time.After(time.Minute):
		t.Error("the stream is still open")
	}
}

// silentSubmitter answers no request.
type silentSubmitter struct{ largeResultSubmitter }

func (silentSubmitter) Submit(*protocol.Request, func(protocol.Response)) engine.Ticket {
	return engine.Ticket{}
}

func TestPendingRequestsPastTheLimitAreRefused(t *testing.T) {
	s := &Service{submitter: silentSubmitter{}, budget: limit.NewBudget(1 << 30), drainContext: context.Background()}
	c := &clientStream{service: s, caller: sender{Caller: auth.Anonymous}, queue: exchange.NewQueue(), tickets: map[uint64]engine.Ticket{}}
	if err := c.handleBatch(encodeRequests(maxPendingRequests + 1)); err != nil {
		t.Fatal(err)
	}
	var codes []txerror.Code
	err := c.queue.SendBatches(t.Context(), func(batch []byte) error {
		return errors.Join(io.EOF, exchange.ReadResponses(batch, func(_ uint64, response protocol.Response) { codes = append(codes, response.Err.Code) }))
	})
	if !slices.Equal(codes, []txerror.Code{txerror.Overloaded}) {
		t.Errorf("response codes = %v, error %v; expected one refusal", codes, err)
	}
}

func encodeRequests(requestCount int) []byte {
	var batch wire.Writer
	for id := range uint64(requestCount) {
		batch.PutUint(id << 1)
		protocol.AppendRequest(&batch, &protocol.Request{Kind: protocol.RequestBegin})
	}
	return batch.Data
}

func sendRequests(connection io.ReadWriter, requestCount int) error {
	if _, err := fmt.Fprintf(connection, "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", exchange.Protocol); err != nil {
		return err
	}
	if _, err := bufio.NewReader(connection).ReadString('\n'); err != nil {
		return err
	}
	return exchange.NewFramer(connection, connection, 0).WriteFrame(0, encodeRequests(requestCount))
}

// BenchmarkAdmitRequest measures all that a request on a stream pays for authorization.
func BenchmarkAdmitRequest(b *testing.B) {
	s := &Service{policy: nodeapi.Policy{IsPublic: map[string]bool{"freight.book": true, "freight.ops": false}}}
	request := &protocol.Request{Kind: protocol.RequestRun, Procedure: "freight.book"}
	b.ReportAllocs()
	for b.Loop() {
		if err := s.admitRequest(sender{Caller: auth.Anonymous}, request); err != nil {
			b.Fatal(err)
		}
	}
}

// countRefusedRenewals returns how many of the renewals that follow beginCount pending requests are refused.
func countRefusedRenewals(t *testing.T, budget *limit.Budget, beginCount, renewalCount int) int {
	s := &Service{submitter: silentSubmitter{}, budget: budget, drainContext: context.Background()}
	c := &clientStream{service: s, caller: sender{Caller: auth.Anonymous}, queue: exchange.NewQueue(), tickets: map[uint64]engine.Ticket{}}
	var renewals wire.Writer
	for index := range renewalCount {
		renewals.PutUint(uint64(beginCount+index) << 1)
		protocol.AppendRequest(&renewals, &protocol.Request{Kind: protocol.RequestRenew})
	}
	if err := errors.Join(c.handleBatch(encodeRequests(beginCount)), c.handleBatch(renewals.Data)); err != nil {
		t.Fatal(err)
	}
	return beginCount + renewalCount - len(c.tickets)
}

func TestFullStreamRefusesRenewal(t *testing.T) {
	if count := countRefusedRenewals(t, limit.NewBudget(1<<30), maxPendingRequests, reservedRenewalCount+1); count != 1 {
		t.Errorf("%d renewals were refused, expected only the one beyond the reserve", count)
	}
}

func TestFullBudgetRefusesRenewal(t *testing.T) {
	const maxBytes, reservedCount = 4096, 8
	budget := limit.NewBudget(maxBytes)
	if err := budget.AcquireBytes(maxBytes); err != nil {
		t.Fatal(err)
	}
	if count := countRefusedRenewals(t, budget, 0, reservedCount+1); count != 1 {
		t.Errorf("%d renewals were refused, expected only the one beyond the reserve", count)
	}
}
