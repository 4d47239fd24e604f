package tokenlist

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// A request takes no further bucket or token above maxRequestBytes.
const maxRequestBytes = 512 << 10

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
