package transport

import (
	"testing"
	"time"
)

func TestUnansweredConnectionIsClosed(t *testing.T) {
	cluster := newTestCluster(t, 2)
	node := cluster.startNode(1)
	// The kernel acknowledges the data of this session, and nothing answers it.
	exchangeHellos(t, cluster.dialSession(cluster.issueNode(2), 1), 1, statusAccepted)
	cluster.runUntil("link up", func() bool { return node.upCount == 1 })
	runChecks := func() {
		for range maxSilentChecks + 1 {
			node.checkConnections()
		}
		node.Poll(node)
	}
	runChecks()
	requireEvents(t, node, "up")

	node.Send(2, []byte("discarded"))
	node.Flush()
	runChecks()
	requireEvents(t, node, "up down")
	cluster.waitForLog(node, "peer connection is silent")
	cluster.deliverFrame(node, cluster.startNode(2), "redialled")
}

func TestKeepalivesPreserveOneWayTraffic(t *testing.T) {
	cluster, sender, receiver := startPair(t)
	receiver.SetFault(1, Fault{ExtraDelay: time.Hour})
	receiver.Poll(receiver)
	receiver.Send(1, []byte("delayed"))
	for range 2 * maxSilentChecks {
		cluster.deliverFrame(sender, receiver, "odd")
		cluster.deliverFrame(sender, receiver, "even")
		sender.checkConnections()
		receiver.checkConnections()
		cluster.runUntil("a keepalive", func() bool { return !sender.links[2].connection.isAwaitingInput })
	}
	requireEvents(t, sender, "up")
}
