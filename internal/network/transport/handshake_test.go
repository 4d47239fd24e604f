package transport

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/certs"
)

func TestSimultaneousDialsLoseNoFrame(t *testing.T) {
	const nodeCount = 6
	for range 10 {
		t.Run("mesh", func(t *testing.T) {
			cluster := newTestCluster(t, nodeCount)
			for id := range ident.NodeID(nodeCount) {
				cluster.startNode(id + 1)
			}
			for _, node := range cluster.nodes {
				for id := range node.links {
					node.Send(id, []byte("frame"))
				}
			}
			for _, node := range cluster.nodes {
				cluster.runUntil("a frame from every peer", func() bool { return len(node.frames) == nodeCount-1 })
			}
			for _, node := range cluster.nodes {
				if node.upCount != nodeCount-1 || node.downCount != 0 {
					t.Fatalf("node %d has events %q, expected %d connections and no loss", node.self, node.events, nodeCount-1)
				}
			}
		})
	}
}

func requireQueuedFrame(t *testing.T, cluster *testCluster, node *testNode, session *tls.Conn) {
	t.Helper()
	cluster.runUntil("link up", func() bool { return node.upCount == 1 })
	const expected = "\x00\x00\x00\x06queued"
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(session, actual)
	requireNoError(t, err)
	if string(actual) != expected {
		t.Fatalf("read %q, expected %q", actual, expected)
	}
	requireEvents(t, node, "up")
}

func TestLowerNodeKeepsItsDial(t *testing.T) {
	const losingDialID = 7
	cluster := newTestCluster(t, 2)
	node := cluster.startNode(1)
	node.Send(2, []byte("queued"))
	outbound := cluster.acceptSession(2)
	requireHello(t, outbound, statusRequest)
	exchangeHellos(t, cluster.dialSession(cluster.issueNode(2), 1), losingDialID, statusDuplicate)

	requireNoError(t, writeHello(outbound, newTestHello(statusAccepted, losingDialID)))
	cluster.runUntil("link up", func() bool { return node.upCount == 1 })
	// The losing hello can also arrive after the winning dial has completed.
	exchangeHellos(t, cluster.dialSession(cluster.issueNode(2), 1), losingDialID, statusDuplicate)
	requireQueuedFrame(t, cluster, node, outbound)
}

func TestHigherNodeCancelsItsDial(t *testing.T) {
	cluster := newTestCluster(t, 2)
	node := cluster.startNode(2)
	node.Send(1, []byte("queued"))
	request := requireHello(t, cluster.acceptSession(1), statusRequest)
	inbound := cluster.dialSession(cluster.issueNode(1), 2)
	if reply := exchangeHellos(t, inbound, 7, statusAccepted); reply.dialID != request.dialID {
		t.Fatalf("reply cancels dial %d, expected %d", reply.dialID, request.dialID)
	}
	requireQueuedFrame(t, cluster, node, inbound)
}

func TestDuplicateDialIsRetriedWithItsFrames(t *testing.T) {
	cluster := newTestCluster(t, 2)
	node := cluster.startNode(2)
	node.Send(1, []byte("queued"))
	var session *tls.Conn
	for _, status := range []helloStatus{statusDuplicate, statusAccepted} {
		session = cluster.acceptSession(1)
		requireHello(t, session, statusRequest)
		requireNoError(t, writeHello(session, newTestHello(status, 0)))
	}
	requireQueuedFrame(t, cluster, node, session)
}

func TestStalledDialDoesNotBlockInboundConnection(t *testing.T) {
	cluster := newTestCluster(t, 2)
	node := cluster.startNode(1)
	// Nothing accepts on the listener of node 2, so this dial stalls in the TLS handshake.
	node.Send(2, []byte("queued"))
	inbound := cluster.dialSession(cluster.issueNode(2), 1)
	exchangeHellos(t, inbound, 7, statusAccepted)
	requireQueuedFrame(t, cluster, node, inbound)
}

func TestNewConnectionReplacesHalfOpenConnection(t *testing.T) {
	cluster := newTestCluster(t, 2)
	node := cluster.startNode(1)
	for index, frame := range []string{"\x00\x00\x00\x03old", "\x00\x00\x00\x03new"} {
		session := cluster.dialSession(cluster.issueNode(2), 1)
		exchangeHellos(t, session, uint64(index+1), statusAccepted)
		writeBytes(t, session, frame)
		cluster.runUntil("a frame", func() bool { return len(node.frames) == index+1 })
	}
	requireEvents(t, node, "up old down up new")
}

func TestFrameInSameRecordAsHelloIsDelivered(t *testing.T) {
	cluster := newTestCluster(t, 2)
	node := cluster.startNode(1)
	node.Send(2, nil)
	session := cluster.acceptSession(2)
	requireHello(t, session, statusRequest)
	var reply bytes.Buffer
	requireNoError(t, writeHello(&reply, newTestHello(statusAccepted, 0)))
	writeBytes(t, session, reply.String()+"\x00\x00\x00\x05early")
	cluster.runUntil("a frame", func() bool { return len(node.frames) == 1 })
	requireEvents(t, node, "up early")
}

func TestFailedDialsBackOffAndDiscardFrames(t *testing.T) {
	cluster := newTestCluster(t, 2)
	listener := cluster.duplicateListener(2)
	var acceptor sync.WaitGroup
	acceptor.Go(func() {
		for netConn, err := listener.Accept(); err == nil; netConn, err = listener.Accept() {
			_ = netConn.Close()
		}
	})
	sender, startTime := cluster.startNode(1), time.Now()
	for failureCount := 1; failureCount <= 7; failureCount++ {
		sender.Send(2, []byte("lost"))
		cluster.runUntil("link down", func() bool { return sender.downCount == failureCount })
	}
	if elapsed := time.Since(startTime); elapsed < maxBackoff || sender.links[2].backoff != maxBackoff {
		t.Fatalf("7 dials took %v with backoff %v, expected the limit of %v", elapsed, sender.links[2].backoff, maxBackoff)
	}
	if logCount := strings.Count(sender.logs.String(), "peer dial failed"); logCount > 1+int(time.Since(startTime)/logInterval) {
		t.Fatalf("logged %d dial failures, expected one per %v", logCount, logInterval)
	}
	requireNoError(t, listener.Close())
	acceptor.Wait()

	receiver := cluster.startNode(2)
	cluster.deliverFrame(sender, receiver, "delivered")
	requireEvents(t, receiver, "up delivered")
}

func TestMisconfiguredPeerIsRefused(t *testing.T) {
	useNewAuthority := func(clusterID string) func(*Config) {
		authority, err := certs.NewAuthority(clusterID)
		requireNoError(t, err)
		credentials, err := authority.IssueNode(2)
		requireNoError(t, err)
		return func(config *Config) { config.ClusterID, config.Credentials = clusterID, credentials }
	}
	for name, test := range map[string]struct {
		acceptorOption          func(*Config)
		diallerLog, acceptorLog string
	}{
		"foreign cluster": {useNewAuthority("other"), `peer belongs to cluster "other", expected "test-cluster"`, "same cluster ID and CA"},
		"foreign CA":      {useNewAuthority(testClusterID), "signed by unknown authority", "same cluster ID and CA"},
		"unknown node":    {func(config *Config) { delete(config.Peers, 1) }, "node 1 is not among the configured peers of node 2", "certificate names node 1"},
		"fingerprint":     {func(config *Config) { config.Fingerprint = "lazy" }, `"lazy" of node 2 differs from this node's ""`, `"" of node 1 differs from this node's "lazy"`},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 2)
			dialler, acceptor := cluster.startNode(1), cluster.startNode(2, test.acceptorOption)
			dialler.Send(2, []byte("lost"))
			cluster.runUntil("link down", func() bool { return dialler.downCount == 1 })
			cluster.waitForLog(dialler, test.diallerLog)
			cluster.waitForLog(acceptor, test.acceptorLog)
			requireEvents(t, dialler, "down")
			requireEvents(t, acceptor, "")
		})
	}
}

func TestWrongNodeAtAddressIsRefused(t *testing.T) {
	cluster := newTestCluster(t, 3)
	dialler, acceptor := cluster.startNode(1, func(config *Config) { config.Peers[2] = config.Peers[3] }), cluster.startNode(3)
	dialler.Send(2, []byte("lost"))
	cluster.waitForLog(dialler, "names node 3, expected node 2")
	cluster.runUntil("link down", func() bool { return dialler.downCount == 1 })
	requireEvents(t, acceptor, "")
}

func TestHelloOfOtherVersionIsRefused(t *testing.T) {
	for number, body := range map[version.Number]string{3: "text", 7: `{"min_version":4}`, version.Current + 1: `{"min_version":8}`} {
		cluster := newTestCluster(t, 2)
		node := cluster.startNode(1)
		inbound := cluster.dialSession(cluster.issueNode(2), 1)
		writeBytes(t, inbound, fmt.Sprintf("FNTX\x00%c\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00%c%s", number, len(body), body))
		requireHello(t, inbound, statusIncompatible)
		cluster.waitForLog(node, fmt.Sprintf("node 2 has cluster version %d, but this node's has %d", number, version.Current))
	}
}

func TestClientCertificateIsRefused(t *testing.T) {
	cluster := newTestCluster(t, 1)
	node := cluster.startNode(1)
	credentials, err := cluster.authority.IssueClient("operator")
	requireNoError(t, err)
	cluster.dialSession(credentials, 1)
	cluster.waitForLog(node, `peer has role "client", expected "node"`)
}

func TestPlaintextOnPeerPortIsRefused(t *testing.T) {
	cluster := newTestCluster(t, 1)
	node := cluster.startNode(1)
	netConn, err := net.Dial("tcp", cluster.listeners[1].Addr().String())
	requireNoError(t, err)
	_, err = io.WriteString(netConn, "GET /livez HTTP/1.1\r\n\r\n")
	requireNoError(t, err)
	cluster.waitForLog(node, "does not look like a TLS handshake")
	requireNoError(t, netConn.Close())
}

func TestNewValidatesConfig(t *testing.T) {
	cluster := newTestCluster(t, 1)
	for expected, option := range map[string]func(*Config){
		"":                       func(*Config) {},
		"Credentials is nil":     func(config *Config) { config.Credentials = nil },
		`role "node" and node 2`: func(config *Config) { config.Self = 2 },
		`cluster "other"`:        func(config *Config) { config.ClusterID = "other" },
		"has 1025 bytes":         func(config *Config) { config.Fingerprint = strings.Repeat("x", MaxFingerprintBytes+1) },
		"address already in use": func(config *Config) { config.ListenAddress = cluster.listeners[1].Addr().String() },
	} {
		config := Config{ClusterID: testClusterID, Self: 1, ListenAddress: "127.0.0.1:0", Credentials: cluster.issueNode(1)}
		option(&config)
		transport, err := New(config)
		if expected == "" {
			requireNoError(t, err)
			requireNoError(t, transport.Close())
		} else if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("New returned error %v, expected %q", err, expected)
		}
	}
}
