package tokenlist

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

const (
	// A node compares its list with that of one neighbour, in turn, every roundInterval.
	roundInterval = 500 * time.Millisecond
	// A random node replaces a neighbour that has not answered in substituteDelay.
	substituteDelay = 400 * time.Millisecond
	// A node whose list has expired waits up to roundTimeout for all neighbours, because the first may have missed a change too.
	roundTimeout = 800 * time.Millisecond
	// comparisonTimeout covers a new connection to a distant node. Rounds overlap meanwhile.
	comparisonTimeout = 4 * time.Second
)

// confirmation is the start time of the latest round that has confirmed the list.
type confirmation struct {
	mutex       sync.Mutex
	startTime   time.Time
	confirmList func(startTime time.Time)
}

func (c *confirmation) recordRound(startTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if startTime.After(c.startTime) {
		c.startTime = startTime
		c.confirmList(startTime)
	}
}

func (c *confirmation) getAge() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.startTime)
}

// Run compares the list with those of the node's neighbours until ctx ends, and passes the start time of each round
// that a peer has answered to confirmList. A node has at most four neighbours, whatever the size of the cluster.
func (r *Replicator) Run(ctx context.Context, confirmList func(startTime time.Time), reportError func(error)) {
	var saver, rounds sync.WaitGroup
	defer saver.Wait()
	saveRequests := make(chan struct{}, 1)
	defer close(saveRequests)
	defer rounds.Wait()
	saver.Go(func() {
		for range saveRequests {
			if err := r.saveFile(); err != nil {
				reportError(err)
			}
		}
	})
	confirmed := confirmation{confirmList: confirmList}
	var layout *topology.Topology
	var neighbours []ident.NodeID
	for index := 0; ctx.Err() == nil; index++ {
		if current := r.GetTopology(); current != layout {
			layout, neighbours = current, current.ListOverlayPeers(r.Self)
		}
		age := confirmed.getAge()
		next := round{replicator: r, layout: layout, peers: neighbours, startTime: time.Now(), isListExpired: age >= auth.MaxListAge}
		switch {
		case next.isListExpired:
			// The node has started, was paused or is cut off, so it may have missed a change.
		case r.getLength() == 0:
			// An empty list accepts no token, and a neighbour that has one starts the exchange.
			next.peers = nil
		case age < auth.MaxListAge/2 && len(neighbours) > 0:
			next.peers = neighbours[index%len(neighbours):][:1]
		}
		rounds.Go(func() {
			next.runExchanges(ctx, confirmed.recordRound)
			select {
			case saveRequests <- struct{}{}:
			default:
			}
		})
		select {
		case <-ctx.Done():
		case <-time.After(roundInterval):
		}
	}
}

// round is one comparison of the list with those of peers.
type round struct {
	replicator    *Replicator
	layout        *topology.Topology
	peers         []ident.NodeID
	startTime     time.Time
	isListExpired bool
}

// runExchanges returns once every exchange has ended, and may call confirmList before that.
func (q *round) runExchanges(ctx context.Context, confirmList func(startTime time.Time)) {
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	results := make(chan bool, len(q.peers))
	for _, peer := range q.peers {
		exchanges.Go(func() { q.exchangeOrSubstitute(ctx, peer, results) })
	}
	timeout, awaitsAll, isAnswered := time.After(roundTimeout), q.isListExpired, false
	mayConfirm := func() bool { return isAnswered || len(q.peers) == 0 || q.replicator.getLength() == 0 }
	for pendingCount := len(q.peers); pendingCount > 0 && (awaitsAll || !mayConfirm()); {
		select {
		case isSuccess := <-results:
			pendingCount, isAnswered = pendingCount-1, isAnswered || isSuccess
		case <-timeout:
			awaitsAll = false
		}
	}
	// No peer answers a removed node, so it learns of no revocation.
	if mayConfirm() && !q.layout.GetNode(q.replicator.Self).IsRemoved {
		confirmList(q.startTime)
	}
}

// exchangeOrSubstitute sends one result. It also asks a random node if peer fails or is late, so that the failure of
// all neighbours does not isolate this node.
func (q *round) exchangeOrSubstitute(ctx context.Context, peer ident.NodeID, results chan<- bool) {
	r := q.replicator
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	errs := make(chan error, 2)
	exchanges.Go(func() { errs <- r.exchangeWith(ctx, peer, nil) })
	pendingCount, isSuccess := 1, false
	select {
	case err := <-errs:
		pendingCount, isSuccess = 0, err == nil
	case <-time.After(substituteDelay):
	}
	other := q.layout.Nodes[rand.N(len(q.layout.Nodes))]
	if !isSuccess && !other.IsRemoved && other.ID != r.Self && !slices.Contains(q.peers, other.ID) {
		pendingCount++
		exchanges.Go(func() { errs <- r.exchangeWith(ctx, other.ID, nil) })
	}
	for ; pendingCount > 0 && !isSuccess; pendingCount-- {
		isSuccess = <-errs == nil
	}
	results <- isSuccess
}
