package transport

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// halfClosingConn ends its output after the first write, and counts its input.
type halfClosingConn struct {
	*net.TCPConn
	onClosed  func()
	readCount int
}

func (c *halfClosingConn) Write(data []byte) (int, error) {
	count, err := c.TCPConn.Write(data)
	if err == nil {
		err = c.CloseWrite()
		c.onClosed()
	}
	return count, err
}

func (c *halfClosingConn) Read(buffer []byte) (int, error) {
	count, err := c.TCPConn.Read(buffer)
	if c.readCount += count; count > 0 {
		return 0, io.EOF
	}
	return 0, err
}

// waitForAcknowledgedClose returns once the kernel of the other end has the FIN of netConn.
func waitForAcknowledgedClose(t *testing.T, netConn net.Conn) {
	for state := uint8(0); state != unix.BPF_TCP_FIN_WAIT2; time.Sleep(time.Millisecond) {
		requireNoError(t, controlDescriptor(netConn, func(descriptor int) error {
			info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
			state = info.State
			return err
		}))
	}
}

func TestAbandonedDialCostsHandshake(t *testing.T) {
	cluster := newTestCluster(t, 2)
	netConn, err := net.DialTCP("tcp", nil, cluster.listeners[1].Addr().(*net.TCPAddr))
	requireNoError(t, err)
	defer func() { _ = netConn.Close() }()
	requireNoError(t, netConn.SetDeadline(time.Now().Add(testTimeout)))
	dialler := &halfClosingConn{TCPConn: netConn, onClosed: func() {
		waitForAcknowledgedClose(t, netConn)
		cluster.startNode(1)
	}}
	if err := tls.Client(dialler, cluster.issueNode(2).NewPeerTLSConfig()).Handshake(); err == nil || dialler.readCount > 0 {
		t.Errorf("the node has answered a closed connection with %d bytes, expected 0", dialler.readCount)
	}
}
