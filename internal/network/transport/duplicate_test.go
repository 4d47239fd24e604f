package transport

import (
	"errors"
	"testing"
)

func listenOnOtherAddress(config *Config) { config.Listener, config.ListenAddress = nil, "127.0.0.1:0" }

func TestClonedNodeTakesLink(t *testing.T) {
	cluster, original, peer := startPair(t)
	clone := cluster.startNode(1, listenOnOtherAddress)
	clone.Send(2, []byte("clone"))
	cluster.runUntil("the clone's failure", func() bool { return errors.Is(clone.GetFailure(), ErrIdentityInUse) || peer.downCount > 0 })
	requireEvents(t, peer, "up first")
	cluster.waitForLog(peer, "a second process connects from")
	cluster.deliverFrame(original, peer, "second")
	requireEvents(t, peer, "up first second")
	requireNoError(t, original.GetFailure())
}

func TestProcessAtConfiguredAddressReplacesEarlierClone(t *testing.T) {
	cluster, clone, peer := startPair(t, listenOnOtherAddress)
	original := cluster.startNode(1)
	cluster.deliverFrame(original, peer, "original")
	cluster.runUntil("link down", func() bool { return clone.downCount == 1 })
	clone.Send(2, []byte("clone"))
	cluster.runUntil("the clone's failure", func() bool { return errors.Is(clone.GetFailure(), ErrIdentityInUse) })
	requireEvents(t, peer, "up first down up original")
	requireNoError(t, original.GetFailure())
}
