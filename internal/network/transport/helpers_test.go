package transport

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/security/certs"
)

const (
	testClusterID = "test-cluster"
	testTimeout   = 30 * time.Second
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m)
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// logBuffer collects the log output of several goroutines.
type logBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

// String returns the output without the escapes of quotation marks.
func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return strings.ReplaceAll(b.buffer.String(), `\"`, `"`)
}

// testNode is a Transport with a Handler that records every call.
type testNode struct {
	*Transport
	logs logBuffer
	// events holds "up", "down" and each frame's content, in order of delivery.
	events    []string
	frames    [][]byte
	upCount   int
	downCount int
	// isPaused excludes the node from testCluster.runUntil.
	isPaused bool
}

func (n *testNode) HandleFrame(_ ident.NodeID, frame []byte) {
	n.frames = append(n.frames, wire.Retain(frame))
	n.events = append(n.events, string(frame[:min(len(frame), 32)]))
}

func (n *testNode) HandleLinkUp(ident.NodeID) {
	n.upCount++
	n.events = append(n.events, "up")
}

func (n *testNode) HandleLinkDown(ident.NodeID) {
	n.downCount++
	n.events = append(n.events, "down")
}

// testCluster runs the loops of all its nodes on the test's goroutine. It owns every peer address until
// the test ends, so that no dial can reach another program.
type testCluster struct {
	t         testing.TB
	authority *certs.Authority
	listeners map[ident.NodeID]*net.TCPListener
	nodes     []*testNode
}

func newTestCluster(t testing.TB, nodeCount int) *testCluster {
	authority, err := certs.NewAuthority(testClusterID)
	requireNoError(t, err)
	cluster := &testCluster{t: t, authority: authority, listeners: make(map[ident.NodeID]*net.TCPListener)}
	for index := range nodeCount {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, listener.Close()) })
		cluster.listeners[ident.NodeID(index+1)] = listener
	}
	return cluster
}

func (c *testCluster) issueNode(id ident.NodeID) *certs.Credentials {
	credentials, err := c.authority.IssueNode(id)
	requireNoError(c.t, err)
	return credentials
}

// duplicateListener returns a listener on the address of node id that can be closed independently.
func (c *testCluster) duplicateListener(id ident.NodeID) net.Listener {
	file, err := c.listeners[id].File()
	requireNoError(c.t, err)
	listener, err := net.FileListener(file)
	requireNoError(c.t, err)
	requireNoError(c.t, file.Close())
	return listener
}

func (c *testCluster) startNode(id ident.NodeID, options ...func(*Config)) *testNode {
	node := &testNode{}
	config := Config{
		ClusterID:   testClusterID,
		Self:        id,
		Listener:    c.duplicateListener(id),
		Peers:       make(map[ident.NodeID]Peer),
		Credentials: c.issueNode(id),
		Logger:      slog.New(slog.NewTextHandler(&node.logs, nil)),
	}
	for peerID, listener := range c.listeners {
		config.Peers[peerID] = Peer{Name: fmt.Sprintf("node-%d", peerID), Address: listener.Addr().String()}
	}
	for _, option := range options {
		option(&config)
	}
	var err error
	node.Transport, err = New(config)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { requireNoError(c.t, node.Close()) })
	c.nodes = append(c.nodes, node)
	return node
}

func (c *testCluster) stopNode(node *testNode) {
	node.isPaused = true
	requireNoError(c.t, node.Close())
}

func (c *testCluster) runUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(100 * time.Microsecond) {
		if time.Now().After(deadline) {
			for _, node := range c.nodes {
				c.t.Logf("node %d: events %q, log:\n%s", node.self, node.events[max(len(node.events)-10, 0):], &node.logs)
			}
			c.t.Fatalf("timeout waiting for %s", description)
		}
		for _, node := range c.nodes {
			if !node.isPaused {
				node.Poll(node)
				node.Flush()
			}
		}
	}
}

// deliverFrame sends content and waits for its arrival.
func (c *testCluster) deliverFrame(sender, receiver *testNode, content string) {
	c.t.Helper()
	sender.Send(receiver.self, []byte(content))
	c.runUntil("frame "+content, func() bool {
		return len(receiver.frames) > 0 && string(receiver.frames[len(receiver.frames)-1]) == content
	})
}

func (c *testCluster) waitForLog(node *testNode, expected string) {
	c.t.Helper()
	c.runUntil("log message "+expected, func() bool { return strings.Contains(node.logs.String(), expected) })
}

// startPair returns nodes 1 and 2, connected by node 1's frame "first". options apply to node 1.
func startPair(t testing.TB, options ...func(*Config)) (*testCluster, *testNode, *testNode) {
	cluster := newTestCluster(t, 2)
	sender, receiver := cluster.startNode(1, options...), cluster.startNode(2)
	cluster.deliverFrame(sender, receiver, "first")
	return cluster, sender, receiver
}

func setDelay(delay time.Duration) func(*Config) {
	return func(config *Config) {
		for id, peer := range config.Peers {
			peer.Delay = delay
			config.Peers[id] = peer
		}
	}
}

func requireEvents(t testing.TB, node *testNode, expected string) {
	t.Helper()
	if actual := strings.Join(node.events, " "); actual != expected {
		t.Fatalf("node %d has events %q, expected %q", node.self, actual, expected)
	}
}

// dialSession opens a TLS session to node id, for tests that script the other end.
func (c *testCluster) dialSession(credentials *certs.Credentials, id ident.NodeID) *tls.Conn {
	session, err := tls.Dial("tcp", c.listeners[id].Addr().String(), credentials.NewPeerTLSConfig())
	requireNoError(c.t, err)
	return c.adoptSession(session)
}

// acceptSession accepts a TLS session in the name of node id, which must not be running.
func (c *testCluster) acceptSession(id ident.NodeID) *tls.Conn {
	netConn, err := c.listeners[id].Accept()
	requireNoError(c.t, err)
	return c.adoptSession(tls.Server(netConn, c.issueNode(id).NewPeerTLSConfig()))
}

func (c *testCluster) adoptSession(session *tls.Conn) *tls.Conn {
	c.t.Cleanup(func() { _ = session.Close() })
	requireNoError(c.t, session.SetDeadline(time.Now().Add(testTimeout)))
	return session
}

func newTestHello(status helloStatus, dialID uint64) hello {
	body := helloBody{MinVersion: version.Current}
	return hello{version: version.Current, status: status, dialID: dialID, helloBody: body}
}

func requireHello(t testing.TB, session *tls.Conn, expected helloStatus) hello {
	t.Helper()
	message, err := readHello(session)
	requireNoError(t, err)
	if message.status != expected {
		t.Fatalf("hello has status %d, expected %d", message.status, expected)
	}
	return message
}

// exchangeHellos sends a request with dialID and checks the reply's status.
func exchangeHellos(t testing.TB, session *tls.Conn, dialID uint64, expected helloStatus) hello {
	t.Helper()
	requireNoError(t, writeHello(session, newTestHello(statusRequest, dialID)))
	return requireHello(t, session, expected)
}

func writeBytes(t testing.TB, session *tls.Conn, data string) {
	t.Helper()
	_, err := session.Write([]byte(data))
	requireNoError(t, err)
}
