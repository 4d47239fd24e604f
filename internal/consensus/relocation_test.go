package consensus

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// newClusterWithoutQuorum returns a cluster in which group 2 has load, and node 1 has uncommitted entries of group 1.
func newClusterWithoutQuorum(t *testing.T) *testCluster {
	c := newCluster(t, 1, 3, 2, smallLimits)
	c.waitUntilSettled()
	c.filter = func(p *packet) bool {
		r := &wire.Reader{Data: p.payload[2:]}
		r.GetFixed()
		return p.getKind() != kindRaft || r.GetUint32() != 1
	}
	for range 3 {
		c.proposeEntry(c.getNode(1), 0)
	}
	c.runFor(time.Second)
	c.proposalRate = 0.5
	return c
}

func TestGroupWithoutQuorumDoesNotRetainTheLog(t *testing.T) {
	c := newClusterWithoutQuorum(t)
	lastIndex := c.getStatus(1).LastIndex
	c.runFor(30 * time.Second)
	if count := c.getNode(1).disk.GetLog().GetRecordCount(); count > 400 {
		t.Errorf("the log has %d of about 3000 records, expected at most 400", count)
	}
	c.restartNode(1, nil)
	requireEqual(t, "last index after a restart", c.getStatus(1).LastIndex, lastIndex)
	c.filter, c.proposalRate = nil, 0
	c.waitUntilSettled()
}

func TestTruncationBeforeRelocationIsDurable(t *testing.T) {
	c := newClusterWithoutQuorum(t)
	g := c.getGroup(1)
	position := g.lastPosition
	c.waitUntil("the entries are written again", func() bool { return g.lastPosition != position })
	c.getNode(1).isLogStalled = true
	c.runFor(100 * time.Millisecond)
	requireEqual(t, "first retained record", g.firstPosition, position)
}

// untruncatedLog keeps every record.
type untruncatedLog struct{ storage.Log }

func (untruncatedLog) Truncate(storage.Position) {}

func TestReplayDropsCheckpointedEntries(t *testing.T) {
	c := newSettledCluster(t, smallLimits)
	config := &c.getNode(2).host.config
	config.Log = untruncatedLog{config.Log}
	c.runLoad(20 * time.Second)
	c.restartNode(2, nil)
	if byteCount, limit := c.getGroup(2).log.ByteCount, 2*smallLimits.CheckpointBytes; byteCount > limit {
		t.Errorf("the replay kept %d bytes of entries, expected at most %d", byteCount, limit)
	}
	c.waitUntilSettled()
}
