package transport

import (
	"fmt"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

func BenchmarkIdlePollAndFlush(b *testing.B) {
	for _, peerCount := range []int{1, 3000} {
		b.Run(fmt.Sprintf("connections=%d", peerCount), func(b *testing.B) {
			cluster := newTestCluster(b, 1)
			node := cluster.startNode(1, func(config *Config) {
				for index := range ident.NodeID(peerCount) {
					config.Peers[index+2] = Peer{}
				}
			})
			for id := range node.links {
				exchangeHellos(b, cluster.dialSession(cluster.issueNode(id), 1), 1, statusAccepted)
			}
			cluster.runUntil("all links", func() bool { return node.upCount == peerCount })
			for b.Loop() {
				node.Poll(node)
				node.Flush()
			}
		})
	}
}

func BenchmarkWakeOutsideWait(b *testing.B) {
	node := newTestCluster(b, 1).startNode(1)
	for b.Loop() {
		node.Wake()
	}
}
