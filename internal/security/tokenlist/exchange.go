package tokenlist

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

const (
	// A node compares its list with that of one neighbour, in turn, every roundInterval. Two rounds of roundTimeout fit auth.MaxListAge.
	roundInterval, roundTimeout = 500 * time.Millisecond, 800 * time.Millisecond
	// A request takes no further bucket or token above maxRequestBytes.
	maxRequestBytes = 512 << 10
)

// Replicator keeps a node's List equal to those of the other nodes.
type Replicator struct {
	*List
	Self        ident.NodeID
	GetTopology func() *topology.Topology
	// Send calls HandleExchange at another node.
	Send func(context.Context, ident.NodeID, *adminv1.ExchangeTokensRequest) (*adminv1.ExchangeTokensResponse, error)

	// commandMutex keeps two commands at one node from issuing the same name.
	commandMutex sync.Mutex
}

func (l *List) getDigests() (instance, digest uint64, bucketDigests [bucketCount]uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, bucketDigest := range l.digests {
		digest ^= bucketDigest
	}
	return l.instance, digest, l.digests
}

func (l *List) selectBuckets(buckets []byte) []*adminv1.StoredToken {
	if len(buckets) == 0 {
		return nil
	}
	return l.selectTokens(func(stored *adminv1.StoredToken) bool { return slices.Contains(buckets, stored.Sha256[0]) })
}

// HandleExchange answers another node. It succeeds only once the node's whole list is durable.
func (l *List) HandleExchange(request *adminv1.ExchangeTokensRequest) (*adminv1.ExchangeTokensResponse, error) {
	if err := l.mergeTokens(request.Instance, request.Tokens); err != nil {
		return nil, err
	}
	instance, digest, bucketDigests := l.getDigests()
	response := &adminv1.ExchangeTokensResponse{Instance: instance, Tokens: l.selectBuckets(request.Buckets)}
	if digest != request.Digest {
		response.BucketDigests = bucketDigests[:]
	}
	return response, nil
}

// exchangeWith merges the lists of this node and of peer. It takes one round trip if they differ only in changed.
func (r *Replicator) exchangeWith(ctx context.Context, peer ident.NodeID, changed []*adminv1.StoredToken) error {
	instance, digest, bucketDigests := r.getDigests()
	response, err := r.Send(ctx, peer, &adminv1.ExchangeTokensRequest{Instance: instance, Digest: digest, Tokens: changed})
	if err != nil || len(response.BucketDigests) != bucketCount {
		return err
	}
	var differing []byte
	for bucket, peerDigest := range response.BucketDigests {
		if peerDigest != bucketDigests[bucket] {
			differing = append(differing, byte(bucket))
		}
	}
	var buckets [bucketCount][]*adminv1.StoredToken
	for _, stored := range r.selectBuckets(differing) {
		buckets[stored.Sha256[0]] = append(buckets[stored.Sha256[0]], stored)
	}
	for len(differing) > 0 && err == nil {
		request := &adminv1.ExchangeTokensRequest{Instance: instance, Digest: digest}
		for byteCount := 0; len(differing) > 0 && byteCount < maxRequestBytes; differing = differing[1:] {
			tokens := buckets[differing[0]]
			request.Buckets, request.Tokens = append(request.Buckets, differing[0]), append(request.Tokens, tokens...)
			byteCount += proto.Size(&adminv1.TokenFile{Tokens: tokens})
		}
		if response, err = r.Send(ctx, peer, request); err == nil {
			// A slow disk must not delay the round, so the caller saves the file.
			err = r.applyTokens(response.Instance, response.Tokens)
		}
	}
	return err
}

// Run compares the list with those of the node's neighbours until ctx ends, and passes the start time of each finished
// round to confirmList. A node has at most four neighbours, whatever the size of the cluster.
func (r *Replicator) Run(ctx context.Context, confirmList func(startTime time.Time), reportError func(error)) {
	var saver sync.WaitGroup
	defer saver.Wait()
	saveRequests := make(chan struct{}, 1)
	defer close(saveRequests)
	saver.Go(func() {
		for range saveRequests {
			if err := r.saveFile(); err != nil {
				reportError(err)
			}
		}
	})
	var layout *topology.Topology
	var neighbours []ident.NodeID
	var previousStartTime time.Time
	for round := 0; ctx.Err() == nil; round++ {
		if current := r.GetTopology(); current != layout {
			layout, neighbours = current, current.ListOverlayPeers(r.Self)
		}
		startTime, selected := time.Now(), neighbours
		switch {
		case startTime.Sub(previousStartTime) >= auth.MaxListAge:
			// The node has started or was paused, so it may have missed a change.
		case r.getLength() == 0:
			// An empty list accepts no token, and a neighbour that has one starts the exchange.
			selected = nil
		case len(neighbours) > 0:
			selected = neighbours[round%len(neighbours):][:1]
		}
		r.runRound(ctx, layout, selected)
		previousStartTime = startTime
		// No peer answers a removed node, so it learns of no revocation.
		if !layout.GetNode(r.Self).IsRemoved {
			confirmList(startTime)
		}
		select {
		case saveRequests <- struct{}{}:
		default:
		}
		select {
		case <-ctx.Done():
		case <-time.After(roundInterval - time.Since(startTime)):
		}
	}
}

// runRound replaces each neighbour that has not answered in half of roundTimeout with a random node, so that the failure
// of all neighbours does not isolate this node.
func (r *Replicator) runRound(ctx context.Context, layout *topology.Topology, neighbours []ident.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	for _, neighbour := range neighbours {
		result := make(chan error, 1)
		exchanges.Go(func() { result <- r.exchangeWith(ctx, neighbour, nil) })
		exchanges.Go(func() {
			select {
			case err := <-result:
				if err == nil {
					return
				}
			case <-time.After(roundTimeout / 2):
			}
			if other := layout.Nodes[rand.N(len(layout.Nodes))]; !other.IsRemoved && other.ID != r.Self && !slices.Contains(neighbours, other.ID) {
				_ = r.exchangeWith(ctx, other.ID, nil) // The next round tries again.
			}
		})
	}
}
