package transport

import (
	"bytes"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

type testIntroducer struct {
	own      []byte
	received map[ident.NodeID][]byte
}

func (i *testIntroducer) EncodeIntroduction() []byte { return i.own }

func (i *testIntroducer) HandleIntroduction(from ident.NodeID, introduction []byte) {
	i.received[from] = introduction
}

func TestRefusedDialExchangesIntroductions(t *testing.T) {
	c := newTestCluster(t, 2)
	// The first exceeds the socket buffers, as the topology and the evidence of a large cluster may.
	dialler := &testIntroducer{own: bytes.Repeat([]byte("dialler "), 1<<17), received: map[ident.NodeID][]byte{}}
	acceptor := &testIntroducer{own: []byte("acceptor"), received: map[ident.NodeID][]byte{}}
	first := c.startNode(1, func(config *Config) { config.Introducer = dialler })
	second := c.startNode(2, func(config *Config) {
		config.Introducer = acceptor
		delete(config.Peers, 1)
	})
	c.runUntil("both introductions", func() bool {
		first.Send(2, []byte("frame"))
		return dialler.received[2] != nil && acceptor.received[1] != nil && second.HasAllIntroductions() && second.GetUnknownPeer() == 1
	})
	if !bytes.Equal(dialler.received[2], acceptor.own) || !bytes.Equal(acceptor.received[1], dialler.own) {
		t.Errorf("the nodes received %d and %d bytes that differ from the introductions", len(dialler.received[2]), len(acceptor.received[1]))
	}
	if len(second.events) > 0 {
		t.Errorf("the acceptor has the events %q, expected no link", second.events)
	}
}
