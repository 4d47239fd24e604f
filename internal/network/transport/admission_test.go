package transport

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/resource"
	"github.com/galloway-freight/fencetx/internal/security/certs"
	sockets "github.com/galloway-freight/fencetx/internal/socket"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestIdleConnectionsExcludePeer(t *testing.T) { virtualtest.Run(t, testIdleConnectionsExcludePeer) }

func testIdleConnectionsExcludePeer(t *testing.T) {
	authority, err := certs.NewAuthority(testClusterID)
	requireNoError(t, err)
	cluster := &testCluster{t: t, authority: authority}
	node, err := New(Config{ClusterID: testClusterID, Self: 1, ListenAddress: "127.0.0.1:0", Credentials: cluster.issueNode(1),
		Peers: map[ident.NodeID]Peer{2: {Name: "node-2", Address: "127.0.0.1:1"}}})
	requireNoError(t, err)
	defer func() { requireNoError(t, node.Close()) }()
	openSession := func() *tls.Conn {
		netConn, err := sockets.Dial(t.Context(), "tcp", node.listener.Addr().String())
		requireNoError(t, err)
		t.Cleanup(func() { _ = netConn.Close() })
		return tls.Client(netConn, cluster.issueNode(2).NewPeerTLSConfig())
	}
	start, answered := time.Now(), openSession()
	requireNoError(t, answered.Handshake())
	for range 2 * resource.GetDescriptorLimit().GetHandshakes() {
		openSession()
	}
	requireNoError(t, openSession().Handshake())
	if elapsed := time.Since(start); elapsed > handshakeTimeout/5 {
		t.Fatalf("a peer behind idle connections has waited for %s, expected at most %s", elapsed, handshakeTimeout/5)
	}
	exchangeHellos(t, answered, 1, statusAccepted)
}
