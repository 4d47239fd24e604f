package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

// The request arrives after the clients have stopped, and its transaction outlasts a read of the whole feed.
func TestFinalFeedReadWaitsForDelayedRequest(t *testing.T) {
	s := startSimulation(t)
	w := s.workload
	root := w.newTransaction(false)
	root.body = func(running *scope) error {
		running.step.Event = string(running.token)
		err := running.activity.EmitEvent(context.Background(), encodeEvents(running.step.Event))
		s.cluster.Sleep(time.Second)
		return err
	}
	unstarted := w.listUnstartedTransactions()
	client := s.cluster.Spawn(func() { w.runOneShot(w.drawNode(), root, protocol.Request{}, false) })
	s.waitUntil("the start of the transaction", func() bool { return root.transaction.Name != "" })
	s.readFinalFeed(unstarted)
	s.waitUntil("the response", client.IsDone)
	if root.transaction.LoggedTimestamp == 0 {
		t.Fatalf("no commit is logged for %s", root.transaction)
	}
	if err := w.checkFeedReads(w.getHistory()); err != nil {
		t.Error(err)
	}
}
