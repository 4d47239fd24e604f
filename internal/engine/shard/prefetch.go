package shard

import (
	"github.com/galloway-freight/fencetx/internal/container/prefetch"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// maxPrefetchCount is the number of calls whose state is prefetched together. It fits in the processor's cache.
const maxPrefetchCount = 64

// CallHint names what a call is about to use. The name of Key is empty if it is unknown.
type CallHint struct {
	Transaction ident.TransactionID
	Key         protocol.Key
}

// PrefetchCalls prefetches the state of the calls that follow. It keeps no part of hints.
func (l *Leader) PrefetchCalls(hints []CallHint) {
	hashes := make([]uint32, 0, maxPrefetchCount)
	for _, hint := range hints[:min(len(hints), maxPrefetchCount)] {
		l.transactions.Prefetch(hint.Transaction)
		if hint.Key.Name != "" {
			hash := hashKey(hint.Key)
			l.cache.index.Prefetch(hash)
			hashes = append(hashes, hash)
		}
	}
	for _, hash := range hashes {
		if reference := l.cache.index.Peek(hash); reference != 0 {
			prefetch.Value(l.cache.getRecord(reference))
		}
	}
}
