package shard

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/txerror"
)

// View is the records of one prefix at one timestamp: a cursor over the checkpoint, and an overlay
// with every record that may differ from it. A Pin builds it. It does not change afterwards, so it
// outlives the leader's versions. It closes when it is idle for its timeout, and with the term.
type View struct {
	leader      *Leader
	id          protocol.ViewID
	prefix      protocol.Prefix
	idleTimeout time.Duration
	timer       timer.Timer
	byteCount   int
	// ownership is that of the shard during the whole Pin.
	ownership ownershipCache
	// getOverlay returns the overlay in key order. It is nil until the Pin has finished.
	getOverlay func() []storage.Write
	// getChangePages is nil unless the view has only changes. It then has no checkpoint.
	getChangePages func() [][]byte

	// mutex protects checkpoint and isClosed, which are written only under an executor's mutex as well.
	mutex      sync.Mutex
	checkpoint storage.Iterator
	isClosed   bool
}

func (l *Leader) findView(token uint64) *View {
	if index := slices.IndexFunc(l.views, func(v *View) bool { return v.id.Token == token }); index >= 0 {
		return l.views[index]
	}
	return nil
}

func (l *Leader) newViewLost(id protocol.ViewID) *txerror.Error {
	err := *protocol.ErrViewLost
	err.Message = fmt.Sprintf("shard %s no longer has the snapshot at timestamp %d: its leader changed, or the snapshot expired or was closed", l.getName(), id.Timestamp)
	return &err
}

// RenewView returns a finished view and restarts its idle timeout.
func (l *Leader) RenewView(id protocol.ViewID) (*View, *txerror.Error) {
	v := l.findView(id.Token)
	if v == nil || v.id.Timestamp != id.Timestamp || v.getOverlay == nil {
		return nil, l.newViewLost(id)
	}
	v.setTimer()
	return v, nil
}

// CloseView closes the view of token, if there is one.
func (l *Leader) CloseView(token uint64) {
	if v := l.findView(token); v != nil {
		v.Close()
	}
}

func (v *View) setTimer() {
	env := v.leader.env
	env.Timers.Set(&v.timer, env.Clock.GetNow().Add(v.idleTimeout), v)
}

// HandleTimer closes an abandoned view.
func (v *View) HandleTimer() { v.Close() }

// Close releases the view. It waits for at most one ReadPage. A read error stops the node, unless damage has caused it.
func (v *View) Close() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isClosed {
		return
	}
	l := v.leader
	v.isClosed, l.views = true, slices.DeleteFunc(l.views, func(other *View) bool { return other == v })
	v.timer.Stop()
	if v.checkpoint != nil {
		if err := v.checkpoint.Close(); storage.IsFatal(err) {
			l.reportFailure(fmt.Errorf("read the snapshot at timestamp %d: %w", v.id.Timestamp, err))
		}
	}
}

// ReadPage appends to page the records of prefix whose keys are above after, in key order and in the
// encoding of protocol.PutRecord. It stops once page has maxBytes, and reports whether records remain.
// The caller must not hold an executor's mutex.
func (v *View) ReadPage(page *wire.Writer, prefix protocol.Prefix, after protocol.Key, maxBytes int) (hasMore bool, err *txerror.Error) {
	required := []byte(prefix)
	if !bytes.HasPrefix(required, []byte(v.prefix)) {
		return false, txerror.New(txerror.InvalidArgument, "prefix %.64q is outside the snapshot's prefix %.64q", prefix, v.prefix)
	}
	start := append(appendStoredKey(nil, after), 0)
	if bytes.Compare(start, required) < 0 {
		start = required
	}
	overlay := v.getOverlay()
	index, _ := slices.BinarySearchFunc(overlay, start, func(w storage.Write, key []byte) int { return bytes.Compare(w.Key, key) })
	overlay = overlay[index:]

	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isClosed || v.checkpoint == nil {
		return false, v.leader.newViewLost(v.id)
	}
	v.checkpoint.Seek(start)
	key, value, hasStored := v.checkpoint.Next()
	for hasStored || len(overlay) > 0 {
		next := storage.Write{Key: key, Value: value}
		if len(overlay) > 0 && (!hasStored || bytes.Compare(overlay[0].Key, key) <= 0) {
			next, overlay = overlay[0], overlay[1:]
		}
		if !bytes.HasPrefix(next.Key, required) {
			break
		}
		if next.Value != nil && (v.ownership.isInitial || v.ownership.ownsKey(decodeStoredKey(next.Key))) {
			if hasMore = len(page.Data) >= maxBytes; hasMore {
				break
			}
			page.PutByte(next.Key[0])
			page.PutBytes(next.Key[1:])
			page.Data = append(page.Data, next.Value...)
		}
		if hasStored && bytes.Equal(next.Key, key) {
			key, value, hasStored = v.checkpoint.Next()
		}
	}
	if err := v.checkpoint.GetError(); err != nil {
		return false, txerror.New(txerror.Unavailable, "shard %s cannot read its store: %v", v.leader.getName(), err)
	}
	return hasMore, nil
}
