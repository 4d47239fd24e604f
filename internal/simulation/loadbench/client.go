package loadbench

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/procedurebinding"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// As in package dispatch, clients avoid a node for suspensionPeriod once it has given only outage errors for outageThreshold.
	outageThreshold, suspensionPeriod = 500 * time.Millisecond, 5 * time.Second
	substituteCount                   = 7
	// maxRepeatDelay bounds the uniform delay before the repeat of a request with an unknown outcome.
	maxRepeatDelay = 50 * time.Millisecond
)

// operationContext is the context and the nodeapi.RetryClock of one call of a freight.Client, in a task.
type operationContext struct {
	context.Context
	cancel  context.CancelFunc
	cluster *harness.Cluster
	// deadline is in simulated time.
	deadline time.Duration
}

// Value implements context.Context.
func (o *operationContext) Value(key any) any {
	if key == (nodeapi.RetryClockKey{}) {
		return o
	}
	return o.Context.Value(key)
}

// GetTime implements nodeapi.RetryClock.
func (o *operationContext) GetTime() time.Time { return time.Unix(0, int64(o.cluster.GetTime())) }

// DrawJitter implements nodeapi.RetryClock.
func (o *operationContext) DrawJitter(limit time.Duration) time.Duration {
	return o.cluster.DrawDuration(limit - 1)
}

// Sleep implements nodeapi.RetryClock.
func (o *operationContext) Sleep(_ context.Context, delay time.Duration) bool {
	o.cluster.Sleep(max(min(delay, o.deadline-o.cluster.GetTime()), 0))
	return o.cluster.GetTime() < o.deadline
}

// runOperation calls send in the calling task, and again while the outcome is unknown and deadline has not passed.
func (c *cluster) runOperation(deadline time.Duration, send func(context.Context) (freight.Result, error)) (freight.Result, error) {
	var unknownErr error
	for attemptCount := 0; ; {
		ctx := &operationContext{cluster: c.Cluster, deadline: deadline}
		ctx.Context, ctx.cancel = context.WithCancel(context.Background())
		result, err := send(ctx)
		ctx.cancel()
		attemptCount += result.AttemptCount
		result.AttemptCount = attemptCount
		if errors.Is(err, fencetx.ErrOutcomeUnknown) {
			unknownErr = err
		}
		if err == nil || unknownErr == nil {
			return result, err
		}
		if !ctx.Sleep(ctx, ctx.DrawJitter(maxRepeatDelay)) || fencetx.GetRetryClass(err) == fencetx.RetryNever {
			return result, unknownErr
		}
	}
}

// endpoint is what the clients know of a node.
type endpoint struct {
	node *harness.Node
	// avoidedUntil is the simulated time before which clients prefer every other node.
	avoidedUntil time.Duration
	// outageStart is the simulated time of the first outage error since the last other response, or 0.
	outageStart time.Duration
	// calls has the requests in flight by sequence number.
	calls map[uint64]*harness.Call
}

func (e *endpoint) recordResponse(err *txerror.Error, now time.Duration) {
	switch {
	case err == nil || err.Code != txerror.Unavailable && err.Code != txerror.Expired && err.Code != txerror.OutcomeUnknown:
		e.outageStart = 0
	case e.outageStart == 0:
		e.outageStart = now
	case now-e.outageStart >= outageThreshold:
		e.avoidedUntil = max(e.avoidedUntil, now+suspensionPeriod)
	}
}

// abandonCalls ends the requests in flight, and makes clients avoid the node until the simulated time end.
func (e *endpoint) abandonCalls(end time.Duration) {
	e.avoidedUntil = end
	for _, sequence := range slices.Sorted(maps.Keys(e.calls)) {
		e.calls[sequence].Abandon(txerror.New(txerror.OutcomeUnknown, "node %d is silent", e.node.GetID()))
	}
}

// dispatcher stands for the connection pool of a client at one site. Requests and responses take no time.
type dispatcher struct {
	cluster *cluster
	home    *endpoint
	// substitutes are the substituteCount entry nodes nearest to home.
	substitutes []*endpoint
}

func (d *dispatcher) selectEndpoint() *endpoint {
	isUsable := func(e *endpoint) bool {
		return !e.node.IsStopped() && !e.node.GetEngine().IsSlow() && d.cluster.GetTime() >= e.avoidedUntil
	}
	if isUsable(d.home) {
		return d.home
	}
	start := d.cluster.GetRandom().IntN(len(d.substitutes))
	for offset := range d.substitutes {
		if substitute := d.substitutes[(start+offset)%len(d.substitutes)]; isUsable(substitute) {
			return substitute
		}
	}
	if d.home.node.IsStopped() {
		return d.substitutes[start]
	}
	return d.home
}

// Dispatch implements nodeapi.Dispatcher. ctx must derive from an operationContext.
func (d *dispatcher) Dispatch(ctx context.Context, request protocol.Request) protocol.Response {
	operation, selected := nodeapi.GetRetryClock(ctx).(*operationContext), d.selectEndpoint()
	request.Timeout = max(operation.deadline-d.cluster.GetTime(), time.Millisecond)
	call, sequence := selected.node.Submit(&request), d.cluster.NewSequence()
	selected.calls[sequence] = call
	response := call.WaitForResponse()
	delete(selected.calls, sequence)
	selected.recordResponse(response.Err, d.cluster.GetTime())
	switch {
	case response.Err == nil:
	case response.Err.Code == txerror.OutcomeUnknown && request.Kind == protocol.RequestRunSnapshot:
		response.Err = txerror.New(txerror.Unavailable, "%s", response.Err.Message)
	case response.Err.Code == txerror.OutcomeUnknown:
		// Package freight would wait for its repeat in real time. runOperation repeats the request instead.
		operation.cancel()
	}
	return response
}

// clients has a real client for each entry node.
type clients struct {
	bySite    [][]*freight.Client
	endpoints map[ident.NodeID]*endpoint
}

func newClients(c *cluster) *clients {
	siteCount := len(c.layout.Sites)
	result := &clients{bySite: make([][]*freight.Client, siteCount), endpoints: map[ident.NodeID]*endpoint{}}
	siteEndpoints := make([][]*endpoint, siteCount)
	for site := range siteCount {
		for _, id := range c.listEntryNodes(site) {
			if result.endpoints[id] == nil {
				result.endpoints[id] = &endpoint{node: c.GetNode(id), calls: map[uint64]*harness.Call{}}
			}
			siteEndpoints[site] = append(siteEndpoints[site], result.endpoints[id])
		}
	}
	for site, homes := range siteEndpoints {
		nearest := slices.Concat(siteEndpoints...)
		getRoundTrip := func(e *endpoint) time.Duration {
			return c.layout.GetRoundTrip(site, c.layout.GetNode(e.node.GetID()).Site)
		}
		slices.SortStableFunc(nearest, func(left, right *endpoint) int { return cmp.Compare(getRoundTrip(left), getRoundTrip(right)) })
		for _, home := range homes {
			others := slices.DeleteFunc(slices.Clone(nearest), func(e *endpoint) bool { return e == home })
			pool := &dispatcher{cluster: c, home: home, substitutes: slices.Clone(others[:min(len(others), substituteCount)])}
			result.bySite[site] = append(result.bySite[site], c.newFreightClient(pool))
		}
	}
	return result
}

func (c *cluster) newFreightClient(pool nodeapi.Dispatcher) *freight.Client {
	// The client opens no hold, so it has no renewals to stop.
	client, _ := procedurebinding.NewClient(pool, c.getLayout, nil)
	return freight.NewClient(client)
}

func (c *clients) selectClient(site, index int) *freight.Client {
	return c.bySite[site][index%len(c.bySite[site])]
}
