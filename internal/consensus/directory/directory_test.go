package directory

import (
	"reflect"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func newDescriptor(epoch uint64) topology.Descriptor {
	descriptor := topology.NewDescriptor(1, 2, 3)
	descriptor.Epoch = epoch
	return descriptor
}

// newEntry returns an entry in state. Its descriptor has epoch 2, and that of a detached replica has epoch 1.
func newEntry(state ReplicaState) *Entry {
	e := &Entry{Group: 7, Descriptor: newDescriptor(1)}
	for _, event := range []Event{EventStart, EventDispute, EventSetAside}[:state] {
		e.ApplyEvent(event)
	}
	e.Descriptor = newDescriptor(2)
	return e
}

func TestEveryTransition(t *testing.T) {
	const absent, attached, disputed, setAsideDue = ReplicaAbsent, ReplicaAttached, ReplicaDisputed, ReplicaSetAsideDue
	// Each row has the result of its event in the four states.
	for event, results := range map[Event][4]ReplicaState{
		EventStart:    {attached, attached, disputed, setAsideDue},
		EventDispute:  {absent, disputed, disputed, setAsideDue},
		EventKeep:     {absent, attached, attached, setAsideDue},
		EventSetAside: {absent, attached, setAsideDue, setAsideDue},
		EventDelete:   {absent, absent, absent, absent},
	} {
		for state, expected := range results {
			e := newEntry(ReplicaState(state))
			expectedEpoch := uint64(2)
			if e.IsDetached() && expected >= disputed {
				expectedEpoch = 1
			}
			e.ApplyEvent(event)
			if epoch := e.GetReplicaDescriptor().Epoch; e.GetState() != expected || epoch != expectedEpoch {
				t.Errorf("event %d in state %d gives state %d and replica epoch %d, expected %d and %d",
					event, state, e.GetState(), epoch, expected, expectedEpoch)
			}
		}
	}
}

func TestDeletionEndsDamage(t *testing.T) {
	e := newEntry(ReplicaAttached)
	e.Damage, e.IsGenerationUnknown = Damage{Checkpoint: "checkpoint", Log: "log"}, true
	e.ApplyEvent(EventDelete)
	if expected := newEntry(ReplicaAbsent); !reflect.DeepEqual(e, expected) {
		t.Errorf("the entry is %+v, expected %+v", e, expected)
	}
}

func TestEveryStateOutlastsRestart(t *testing.T) {
	for state := range ReplicaSetAsideDue + 1 {
		stored := newEntry(state)
		stored.Damage, stored.IsGenerationUnknown = Damage{Checkpoint: "checkpoint", Log: "log"}, true
		// The topology makes the node a member, which a tombstone must override.
		loaded := &Entry{Group: stored.Group, Descriptor: newDescriptor(0)}
		loaded.ApplyEvent(EventStart)
		err := loaded.DecodeValue(stored.EncodeWrite().Value)
		if err != nil || loaded.GetState() != state || !reflect.DeepEqual(loaded.EncodeWrite(), stored.EncodeWrite()) {
			t.Errorf("state %d: loaded %+v with error %v, expected %+v", state, loaded, err, stored)
		}
	}
}

func TestStoredDescriptorReplacesNoLaterOne(t *testing.T) {
	e := &Entry{Descriptor: newDescriptor(3)}
	if err := e.DecodeValue(newEntry(ReplicaAttached).EncodeWrite().Value); err != nil || e.Descriptor.Epoch != 3 {
		t.Errorf("epoch is %d and error is %v, expected 3 and nil", e.Descriptor.Epoch, err)
	}
}

func TestMalformedValueIsRefused(t *testing.T) {
	value := newEntry(ReplicaAttached).EncodeWrite().Value
	for _, malformed := range [][]byte{nil, value[:len(value)-1], append([]byte{FormatVersion + 1}, value[1:]...)} {
		if err := new(Entry).DecodeValue(malformed); err == nil {
			t.Errorf("DecodeValue accepts %x", malformed)
		}
	}
}

func TestChangesAreTakenOnceInOrder(t *testing.T) {
	var d Directory
	later, earlier := d.AddEntry(5, newDescriptor(0)), d.AddEntry(2, newDescriptor(0))
	for _, e := range []*Entry{later, earlier, later} {
		d.SetDescriptor(e, newDescriptor(e.Descriptor.Epoch+1))
	}
	if changes := d.TakeChanges(); !slices.Equal(changes, []*Entry{earlier, later}) || d.HasChanges() || d.GetRevision() != 3 {
		t.Errorf("changes=%v, HasChanges=%t and revision=%d, expected groups 2 and 5, false and 3", changes, d.HasChanges(), d.GetRevision())
	}
	if d.FindEntry(5) != later || d.FindEntry(3) != nil || d.FindEntry(6) != nil {
		t.Error("FindEntry does not return exactly the added groups")
	}
}

func TestDigestsSelectTheDifferingPage(t *testing.T) {
	var own, peer Directory
	for id := ident.GroupID(1); id < 3*PageLength; id++ {
		own.AddEntry(id, newDescriptor(0))
		peer.AddEntry(id, newDescriptor(0))
	}
	own.SetDescriptor(own.FindEntry(1), newDescriptor(1))
	peer.SetDescriptor(peer.FindEntry(1), newDescriptor(1))
	changed := own.FindEntry(PageLength + 1)
	own.SetDescriptor(changed, newDescriptor(2))
	peer.SetDescriptor(peer.FindEntry(changed.Group), newDescriptor(1))
	var w wire.Writer
	peer.PutDigests(&w)
	if pages := own.ListDifferingPages(&wire.Reader{Data: w.Data}); !reflect.DeepEqual(pages, [][]*Entry{{changed}}) {
		t.Errorf("the differing pages are %v, expected only group %d", pages, changed.Group)
	}
}
