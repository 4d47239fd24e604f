package shard

import (
	"bytes"
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A handover copies the newest versions: about maxCopiedVersions, in at most maxCopiedVersionBytes.
const maxCopiedVersions, maxCopiedVersionBytes = 32 << 10, 2 << 20

// slowCopyDivisor divides both limits on a slow node, so that the entry fits into the initial window of a link.
const slowCopyDivisor = 16

// encodeVersions returns a timestamp, and the versions that a read at or above it may need.
func (l *Leader) encodeVersions() []byte {
	log, now := &l.versions, l.env.Clock.GetNow()
	// The successor would not refuse a timestamp at which a restore was unfinished.
	age := now.Sub(max(log.oldest, l.replica.store.gate.incompleteUntil))
	maxCount, maxBytes := time.Duration(maxCopiedVersions), maxCopiedVersionBytes
	if l.replica.isNodeSlow {
		maxCount, maxBytes = maxCount/slowCopyDivisor, maxBytes/slowCopyDivisor
	}
	if count := time.Duration(log.lastNumber - log.droppedCount); count > maxCount {
		age = age / count * maxCount
	}
	for ; ; age /= 2 {
		if data := l.encodeVersionsAbove(now.Add(-age), maxBytes); data != nil {
			return data
		}
	}
}

// encodeVersionsAbove returns nil if the result would exceed maxBytes.
func (l *Leader) encodeVersionsAbove(horizon clock.Timestamp, maxBytes int) []byte {
	var w wire.Writer
	var chain []*version
	protocol.PutTimestamp(&w, horizon)
	for _, slab := range l.cache.slabs {
		for index := range slab {
			record := &slab[index].Record
			if !l.versions.hasVersionAbove(record, horizon) {
				continue
			}
			chain = l.versions.appendVersionsAbove(chain[:0], record, horizon)
			protocol.PutKey(&w, record.Key)
			w.PutCount(len(chain))
			for _, v := range slices.Backward(chain) {
				l.versions.putVersion(&w, v, horizon)
				if len(w.Data) > maxBytes {
					return nil
				}
			}
		}
	}
	return w.Data
}

// appendVersionsAbove appends the versions of record that were installed after horizon, newest first.
func (l *versionLog) appendVersionsAbove(chain []*version, record *lock.Record, horizon clock.Timestamp) []*version {
	for number := record.LastVersion; l.isRetained(number) && l.getVersion(number).installedAt > horizon; {
		v := l.getVersion(number)
		chain = append(chain, v)
		if v.previousDistance == 0 {
			break
		}
		number -= uint64(v.previousDistance)
	}
	return chain
}

func (l *versionLog) putVersion(w *wire.Writer, v *version, horizon clock.Timestamp) {
	operand := protocol.Value{Kind: v.replacedKind, Counter: v.operand}
	switch {
	case v.isDelta:
		operand.Kind = protocol.ValueCounter
	case v.replacedKind == protocol.ValueBytes:
		operand = protocol.Value{Kind: protocol.ValueBytes, Bytes: l.replaced.Get(int(v.operand - l.firstReplaced)).bytes}
	}
	w.PutInt(int64(v.installedAt - horizon))
	w.PutInt(int64(v.installedAt - v.committedAt))
	protocol.PutGroup(w, ident.GroupID(v.coordinatorIndex)+1)
	w.PutBool(v.isDelta)
	protocol.PutValue(w, operand)
}

// restoreVersions installs the result of encodeVersions in a new leader. It reads nothing from the store.
func (l *Leader) restoreVersions(data []byte) error {
	r := &wire.Reader{Data: data}
	horizon := protocol.GetTimestamp(r)
	for r.HasMore() {
		record := l.findOrAddUnloaded(protocol.GetKey(r))
		for range r.GetCount() {
			installedAt := horizon + clock.Timestamp(r.GetInt())
			committedAt := installedAt - clock.Timestamp(r.GetInt())
			coordinator, isDelta, previous := protocol.GetGroup(r), r.GetBool(), protocol.GetValue(r)
			if isDelta {
				previous.Counter = record.Value.Counter - previous.Counter
			}
			previous.Bytes = bytes.Clone(previous.Bytes)
			l.versions.addVersion(record, previous, isDelta, coordinator, committedAt, installedAt)
		}
	}
	l.versions.oldest = horizon
	return r.Err
}
