package generation

import (
	"errors"
	"reflect"
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/instance"
)

const storedToken, drawnToken = 5, 7

var (
	cluster                   = instance.ID{CreatedAt: 1, Nonce: 8}
	initial                   = GetInitialID(cluster)
	first, concurrent, second = ID{1, 10}, ID{1, 11}, ID{2, 20}
)

type memoryStore struct {
	state State
	err   error
}

func (s *memoryStore) GetState() State { return s.state }

func (s *memoryStore) SaveState(state State) error {
	if s.err == nil {
		s.state = state
	}
	return s.err
}

func openLifecycle(t *testing.T, store Store) *Lifecycle {
	t.Helper()
	l, err := OpenLifecycle(store, func() uint64 { return drawnToken }, nil)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func newState(id ID, phase Phase, highest ID) State {
	return State{Instance: cluster, Generation: id, Token: storedToken, Phase: phase, Highest: highest}
}

func TestTransitions(t *testing.T) {
	observe := func(id ID) func(*Lifecycle) error { return func(l *Lifecycle) error { return l.Observe(id) } }
	apply := func(token Token, cluster instance.ID, id ID) func(*Lifecycle) error {
		return func(l *Lifecycle) error { return l.Apply(token, cluster, id, nil) }
	}
	join := func(l *Lifecycle) error { return l.Join(cluster, first) }
	empty, emptyFrozen := State{Token: storedToken}, State{Token: storedToken, Phase: PhaseFrozen}
	active, frozen := newState(first, PhaseActive, ID{}), newState(first, PhaseFrozen, ID{})
	stopped, recovered := newState(first, PhaseStopped, second), newState(second, PhaseActive, ID{})
	informed, refrozen := newState(first, PhaseFrozen, second), newState(first, PhaseFrozen, second)
	refrozen.Token = drawnToken
	for name, test := range map[string]struct {
		state      State
		transition func(*Lifecycle) error
		// expected is zero for a refusal.
		expected State
	}{
		"empty directory joins":            {empty, join, active},
		"frozen directory does not join":   {emptyFrozen, join, State{}},
		"member does not join":             {recovered, join, State{}},
		"own generation":                   {active, observe(first), active},
		"lower counter":                    {active, observe(initial), active},
		"equal counter":                    {active, observe(concurrent), newState(first, PhaseStopped, concurrent)},
		"higher counter":                   {active, observe(second), stopped},
		"highest generation rises":         {newState(first, PhaseStopped, concurrent), observe(second), stopped},
		"highest generation does not fall": {stopped, observe(concurrent), stopped},
		"frozen directory stays frozen":    {frozen, observe(second), informed},
		"freeze draws a token":             {stopped, (*Lifecycle).Freeze, refrozen},
		"repeated freeze keeps the token":  {frozen, (*Lifecycle).Freeze, frozen},
		"plan for an empty directory":      {emptyFrozen, apply(storedToken, cluster, first), active},
		"plan for a frozen directory":      {frozen, apply(storedToken, cluster, second), recovered},
		"plan that a peer has applied":     {informed, apply(storedToken, cluster, second), recovered},
		"superseded plan":                  {newState(initial, PhaseFrozen, second), apply(storedToken, cluster, first), stopped},
		"repeated plan":                    {stopped, apply(storedToken, cluster, first), stopped},
		"plan with another token":          {frozen, apply(drawnToken, cluster, second), State{}},
		"plan of another instance":         {frozen, apply(storedToken, instance.Legacy, second), State{}},
		"plan without a generation":        {empty, apply(storedToken, cluster, ID{}), State{}},
		"plan for an active directory":     {active, apply(storedToken, cluster, second), State{}},
		"plan with an equal counter":       {frozen, apply(storedToken, cluster, concurrent), State{}},
	} {
		store := &memoryStore{state: test.state}
		l := openLifecycle(t, store)
		var expectedErr error
		if test.expected.Token == 0 {
			test.expected, expectedErr = test.state, ErrRefused
		}
		if err := test.transition(l); !errors.Is(err, expectedErr) {
			t.Errorf("%s: error is %v, expected %v", name, err, expectedErr)
		}
		if !reflect.DeepEqual(store.state, test.expected) || !reflect.DeepEqual(l.GetState(), test.expected) {
			t.Errorf("%s: state is %+v, stored as %+v, expected %+v", name, l.GetState(), store.state, test.expected)
		}
	}
}

func TestNewDirectoryGetsDurableToken(t *testing.T) {
	store := &memoryStore{}
	if token := openLifecycle(t, store).GetState().Token; token != drawnToken || store.state.Token != drawnToken {
		t.Errorf("token is %d, stored as %d, expected %d", token, store.state.Token, drawnToken)
	}
}

func TestUnsavedStateIsNotPublished(t *testing.T) {
	store := &memoryStore{state: newState(first, PhaseFrozen, ID{}), err: errors.New("disk is full")}
	l := openLifecycle(t, store)
	if err := l.Apply(storedToken, cluster, second, nil); !errors.Is(err, store.err) || l.GetState().Generation != first {
		t.Errorf("error is %v and state is %+v, expected the store's error and no change", err, l.GetState())
	}
}

func TestDiscardNeedsHigherCounter(t *testing.T) {
	for _, test := range []struct {
		state     State
		isAllowed bool
	}{
		{newState(first, PhaseActive, ID{}), false},
		{newState(first, PhaseFrozen, ID{}), false},
		{newState(first, PhaseStopped, concurrent), false},
		{newState(first, PhaseStopped, second), true},
		{newState(first, PhaseFrozen, second), true},
	} {
		store, isErased := &memoryStore{state: test.state}, false
		err := openLifecycle(t, store).Discard(func() error {
			isErased = true
			return nil
		})
		expected := test.state
		if test.isAllowed {
			expected = State{Token: drawnToken}
		}
		if (err == nil) != test.isAllowed || isErased != test.isAllowed || !reflect.DeepEqual(store.state, expected) {
			t.Errorf("%+v: error is %v, isErased is %t and state is %+v, expected %+v", test.state, err, isErased, store.state, expected)
		}
	}
}

func TestFailedErasureKeepsState(t *testing.T) {
	store, cause := &memoryStore{state: newState(first, PhaseStopped, second)}, errors.New("disk is read-only")
	if err := openLifecycle(t, store).Discard(func() error { return cause }); !errors.Is(err, cause) || store.state.IsEmpty() {
		t.Errorf("error is %v and state is %+v, expected the erasure's error and no change", err, store.state)
	}
}
