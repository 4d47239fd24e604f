package coordinator

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/network/link"
)

func TestRelayedShardIsPromptedLater(t *testing.T) {
	for isRelayed, timeout := range map[bool]time.Duration{false: 400 * time.Millisecond, true: 2500 * time.Millisecond} {
		replica, node := newTestReplica(t, nil)
		node.Links.SetPeerState(node.Routes.GetLeader(environmenttest.Shard), link.PeerState{IsRelayed: isRelayed})
		replica.BecomeLeader(1)
		proposeCommit(replica.leader, 0, false)
		replica.leader.batcher.Flush()
		for _, entry := range node.Proposals {
			if err := replica.Apply(1, entry); err != nil {
				t.Fatal(err)
			}
		}
		replica.leader.Advance()
		s := replica.leader.getStream(environmenttest.Shard)
		s.sendDueOutcomes(s.progressAt + timeout)
		isEarly := s.dirtyLink.IsLinked()
		s.sendDueOutcomes(s.progressAt + timeout + 1)
		if isEarly || !s.dirtyLink.IsLinked() {
			t.Errorf("isRelayed %t: the shard is not prompted right after %s", isRelayed, timeout)
		}
	}
}
