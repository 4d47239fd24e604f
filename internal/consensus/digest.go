package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// The store's checksums cannot find a value that was wrong before it was written. So the leader periodically
// appends a digest entry. Each replica checkpoints at exactly that entry, hashes the records of that checkpoint
// at a low rate, and sends the result to the others. A replica that differs from a quorum is damaged.

const (
	// digestEntryTag is the whole data of a digest entry.
	digestEntryTag = 0xFD
	// digestBytesPerInterval is the stored size of a checkpoint that adds one DigestInterval between digests.
	digestBytesPerInterval = 8 << 20
	maxDigestIntervals     = 360
	maxDigestBackoffShift  = 9
	// A node hashes at most this much in one tick, in the background.
	digestPairsPerTick, digestBytesPerTick = 256, 64 << 10
	// digestRepeatCount is the number of times for each DigestInterval that a replica sends its digest.
	digestRepeatCount = 4
)

func isDigestEntry(data []byte) bool { return len(data) > 0 && data[0] == digestEntryTag }

// digest summarizes the records as of the entry at index. An index of 0 means none.
type digest struct{ index, sum uint64 }

type digestState struct {
	// digestEntryAt is when the replica last applied or proposed a digest entry.
	digestEntryAt time.Duration
	// digestEntryIndex is that of the last applied digest entry. isDigestOmitted reports that the replica did not scan at it.
	digestEntryIndex uint64
	isDigestOmitted  bool
	// isDigestProposed holds from a leader's proposal of a digest entry to its application.
	isDigestProposed bool
	// digestBackoffShift counts the consecutive digest entries that the leader has proposed while a voter owed its digest.
	digestBackoffShift int
	// digestScan is nil unless a digest is being computed.
	digestScan *digestScan
	digest     digest
	// verifiedIndex is that of the last digest on which this replica agreed with a quorum.
	verifiedIndex uint64
	// sendDigestAt is 0 until the first digest.
	sendDigestAt time.Duration
}

type digestScan struct {
	index     uint64
	startedAt time.Duration
	// iterator is nil until the checkpoint at index is durable.
	iterator storage.Iterator
	hash     hash.Hash
	pairs    wire.Writer
	// mutex is locked from the request of a hashPairs to its end. It guards hash, pairs, isFinished and the use of iterator.
	mutex      sync.Mutex
	isFinished bool
}

func (h *Host) advanceDigests() {
	if h.config.DigestInterval == 0 {
		return
	}
	var oldest *group
	for _, g := range h.groups {
		if s := g.digestScan; s != nil && s.iterator != nil && (oldest == nil || s.startedAt < oldest.digestScan.startedAt) {
			oldest = g
		}
	}
	if oldest != nil {
		oldest.advanceDigestScan()
	}
	for _, g := range h.groups {
		g.proposeDueDigest()
		g.sendDueDigest()
	}
}

// proposeDueDigest doubles the interval while a voter is late. The others would have replaced their digests before it has its own.
func (g *group) proposeDueDigest() {
	h, backoffShift := g.host, 0
	if slices.ContainsFunc(g.members, g.owesDigest) {
		backoffShift = min(g.digestBackoffShift+1, maxDigestBackoffShift)
	}
	interval := h.config.DigestInterval * time.Duration(min((1+g.storedBytes/digestBytesPerInterval)<<backoffShift, maxDigestIntervals))
	if !g.isServing || g.handover.target != nil || g.digestScan != nil || h.now-g.digestEntryAt < interval {
		return
	}
	// The entry replaces a checkpoint that is due, so that it adds no table to the store.
	if g.isCheckpointDue() || g.checkpoint == nil && h.now >= g.checkpointAt {
		g.digestEntryAt, g.digestBackoffShift, g.isDigestProposed = h.now, backoffShift, true
		g.scheduleCheckpoint()
		g.proposeEntry([]byte{digestEntryTag})
	}
}

func (g *group) owesDigest(m *member) bool {
	return m.IsVoter && m.isRecovered && m.repairIndex == 0 && g.isReachable(m) && m.digest.index < g.digestEntryIndex
}

// mustPostponeEntry makes a follower that has omitted a digest wait for its disk at the next digest entry, so that
// continuous checkpoints cannot exempt it from every comparison.
func (g *group) mustPostponeEntry(data []byte) bool {
	return g.isDigestOmitted && isDigestEntry(data) && g.state != raft.StateLeader && g.checkpoint != nil && g.mayStartDigestScan()
}

func (g *group) mayStartDigestScan() bool {
	return g.recovery.IsComplete() && g.digestScan == nil && g.inbound == nil
}

// applyDigestEntry omits this digest if the replica is busy or is catching up.
func (g *group) applyDigestEntry() {
	g.digestEntryAt, g.digestEntryIndex, g.isDigestProposed = g.host.now, g.appliedIndex, false
	if g.isDigestOmitted = !g.mayStartDigestScan() || g.checkpoint != nil; !g.isDigestOmitted {
		g.digestScan = &digestScan{index: g.appliedIndex, startedAt: g.host.now, hash: sha256.New()}
		g.startCheckpoint()
	}
}

// openDigestScan runs when a checkpoint has become durable, before the next one starts.
func (g *group) openDigestScan() {
	s := g.digestScan
	if s == nil || s.iterator != nil {
		return
	}
	var err error
	if s.iterator, err = g.newRecordReader().NewIterator(storage.KeyRange{Upper: []byte{storage.DerivedKeyTag}}); err != nil {
		g.digestScan = nil
		g.handleReadError("compute digest", err)
	}
}

// hashPairs hashes the pairs of one tick, and unlocks s.mutex.
func (s *digestScan) hashPairs() {
	defer s.mutex.Unlock()
	hasMore := true
	s.pairs.Data = s.pairs.Data[:0]
	for count := 0; hasMore && count < digestPairsPerTick && len(s.pairs.Data) < digestBytesPerTick; count++ {
		var key, value []byte
		if key, value, hasMore = s.iterator.Next(); hasMore {
			s.pairs.PutBytes(key)
			s.pairs.PutBytes(value)
		}
	}
	s.hash.Write(s.pairs.Data)
	s.isFinished = !hasMore
}

func (g *group) advanceDigestScan() {
	s := g.digestScan
	isIdle := s.mutex.TryLock()
	if !isIdle {
		return
	}
	if !s.isFinished {
		g.host.config.Store.RunInBackground(s.hashPairs)
		return
	}
	s.mutex.Unlock()
	if err := g.stopDigestScan(); err == nil {
		g.digest, g.sendDigestAt = digest{index: s.index, sum: binary.BigEndian.Uint64(s.hash.Sum(nil))}, g.host.now
		g.sendDueDigest()
		g.compareDigests()
	}
}

func (g *group) stopDigestScan() (err error) {
	if s := g.digestScan; s != nil && s.iterator != nil {
		s.mutex.Lock()
		err = s.iterator.Close()
		s.mutex.Unlock()
		g.handleReadError("compute digest", err)
	}
	g.digestScan = nil
	return err
}

// resetDigest follows the loss or the replacement of the checkpoint.
func (g *group) resetDigest() {
	_ = g.stopDigestScan()
	g.digest = digest{}
}

func (g *group) sendDueDigest() {
	if g.sendDigestAt == 0 || g.host.now < g.sendDigestAt {
		return
	}
	g.sendDigestAt = g.host.now + g.host.config.DigestInterval/digestRepeatCount
	for _, m := range g.members {
		w := g.beginMessage(m, kindDigest)
		w.PutUint(g.digest.index)
		w.PutFixed(g.digest.sum)
		g.sendMessage(m, false)
	}
}

func (g *group) handleDigest(m *member, r *wire.Reader) {
	if received := (digest{index: entrylog.ReadOrdinal(r), sum: r.GetFixed()}); r.Err == nil && received != m.digest {
		m.digest = received
		g.compareDigests()
	}
}

// countVoters returns the number of voters whose digest is d.
func (g *group) countVoters(d digest) (count int) {
	if g.isVoter() && g.digest == d {
		count++
	}
	for _, m := range g.members {
		if m.IsVoter && m.digest == d {
			count++
		}
	}
	return count
}

func (g *group) hasOtherDigest(m *member) bool {
	return g.digest.index != 0 && m.digest.index == g.digest.index && m.digest.sum != g.digest.sum
}

// isDigestDisputed reports that another replica's records differ, and that no quorum confirms this one's.
func (g *group) isDigestDisputed() bool {
	return g.verifiedIndex != g.digest.index && slices.ContainsFunc(g.members, g.hasOtherDigest)
}

func (g *group) compareDigests() {
	if g.digest.index != 0 && g.countVoters(g.digest) > g.getRemoteQuorum() {
		g.verifiedIndex = g.digest.index
	}
	for _, m := range g.members {
		if !g.hasOtherDigest(m) {
			continue
		}
		g.logger.Error("the records of two replicas differ", "peer", m.peer.id, "index", g.digest.index)
		if g.countVoters(m.digest) > g.getRemoteQuorum() {
			g.recordReadError(fmt.Errorf("%w: the records at index %d differ from those of a quorum", storage.ErrDamaged, g.digest.index))
		}
	}
}
