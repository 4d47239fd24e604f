package generation

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// announceState passes the announcement of a node with state to receiver.
func announceState(t *testing.T, state State, receiver *Announcer) {
	t.Helper()
	sender := Announcer{Lifecycle: openLifecycle(t, &memoryStore{state: state}), Transmit: func(_ ident.NodeID, frame []byte) {
		if err := receiver.Receive(frame); err != nil || !IsAnnouncement(frame) {
			t.Fatalf("the frame %x is no announcement, or has the error %v", frame, err)
		}
	}}
	sender.Announce(1)
	sender.Flush()
}

func TestOtherInstanceStopsNode(t *testing.T) {
	receiver := &Announcer{Lifecycle: openLifecycle(t, &memoryStore{state: newState(first, PhaseActive, ID{})})}
	announceState(t, State{Instance: instance.Legacy, Generation: second}, receiver)
	if phase := receiver.Lifecycle.GetState().Phase; phase != PhaseActive {
		t.Fatalf("phase is %q after the announcement of another instance, expected the active one", phase)
	}
	announceState(t, newState(second, PhaseActive, ID{}), receiver)
	if phase := receiver.Lifecycle.GetState().Phase; phase != PhaseStopped {
		t.Errorf("phase is %q after the announcement of its own instance, expected %q", phase, PhaseStopped)
	}
}

func TestEmptyDirectoryJoinsLastGeneration(t *testing.T) {
	for _, heard := range [][]ID{{first, second}, {second, first}} {
		receiver := &Announcer{Lifecycle: openLifecycle(t, &memoryStore{})}
		for _, id := range heard {
			announceState(t, newState(id, PhaseActive, ID{}), receiver)
		}
		announceState(t, State{Instance: instance.Legacy, Generation: ID{9, 90}}, receiver)
		if id, err := receiver.Join(cluster); err != nil || id != second || receiver.Lifecycle.GetState().Generation != second {
			t.Errorf("after %v, Join returns %s and %v, expected %s", heard, id, err, second)
		}
	}
}
