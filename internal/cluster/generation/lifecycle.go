package generation

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/galloway-freight/fencetx/internal/engine/instance"
)

// ErrRefused matches the error of a transition that the state does not allow. The state is then unchanged.
var ErrRefused = errors.New("the data directory refuses the generation")

// Lifecycle is the state machine of a data directory. A transition is durable before GetState returns its result.
// Its methods are safe for concurrent use.
//
//	empty           --Join, Apply-->  active
//	active          --Observe------>  stopped
//	any other state --Freeze------->  frozen
//	frozen          --Apply-------->  active in a later generation, or frozen in one below its Reservation
//	stopped, frozen --Discard------>  empty
type Lifecycle struct {
	// mutex orders the transitions.
	mutex      sync.Mutex
	state      atomic.Pointer[State]
	store      Store
	drawRandom func() uint64
	onChange   func(State) error
}

// OpenLifecycle gives the directory a token if it has none. onChange may be nil. It receives each later state once
// that is durable, and must start no transition.
func OpenLifecycle(store Store, drawRandom func() uint64, onChange func(State) error) (*Lifecycle, error) {
	l := &Lifecycle{store: store, drawRandom: drawRandom}
	state := store.GetState()
	if state.Token == 0 {
		state.Token = l.drawToken()
		if err := l.saveState(state); err != nil {
			return nil, err
		}
	}
	l.state.Store(&state)
	l.onChange = onChange
	return l, nil
}

// GetState returns the durable state. It does not wait for a transition.
func (l *Lifecycle) GetState() State { return *l.state.Load() }

// Join makes an empty directory a member of an existing generation, without a plan.
func (l *Lifecycle) Join(cluster instance.ID, id ID) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.GetState()
	if !state.IsEmpty() || state.Phase != PhaseActive {
		return fmt.Errorf("%w %s: it is frozen or not empty", ErrRefused, id)
	}
	state.Instance, state.Generation = cluster, id
	return l.saveState(state)
}

// Freeze ends the directory's part in its generation. A frozen directory keeps its token, because its contents have not
// changed, so that an interrupted plan can be completed.
func (l *Lifecycle) Freeze() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.GetState()
	if state.Phase == PhaseFrozen {
		return nil
	}
	state.Phase, state.Token = PhaseFrozen, state.Token&lineageMask|l.drawToken()&^lineageMask
	return l.saveState(state)
}

// Apply starts generation next in an empty or frozen directory that has token, and stores plan with it. A repeat
// changes nothing. The node stops at once if it has heard of a generation that supersedes next, and stays frozen if it
// has reserved a higher counter.
func (l *Lifecycle) Apply(token Token, cluster instance.ID, next ID, plan []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.GetState()
	switch {
	case token != state.Token:
		return fmt.Errorf("%w %s: its token is %d, and the plan names %d", ErrRefused, next, state.Token, token)
	case !cluster.IsValid() || !next.IsValid():
		return fmt.Errorf("%w: the plan names no instance or no generation", ErrRefused)
	case state.IsEmpty():
	case cluster != state.Instance:
		return fmt.Errorf("%w %s: it has instance %s, and the plan names %s", ErrRefused, next, state.Instance, cluster)
	case next == state.Generation:
		return nil
	case state.Phase != PhaseFrozen:
		return fmt.Errorf("%w %s: it is neither empty nor frozen", ErrRefused, next)
	case next.Counter <= state.Generation.Counter:
		return fmt.Errorf("%w %s: it already has generation %s", ErrRefused, next, state.Generation)
	}
	applied := State{Instance: cluster, Generation: next, Token: token, Plan: plan}
	if state.Highest.Supersedes(next) {
		applied.Highest, applied.Phase = state.Highest, PhaseStopped
	}
	if state.Reservation.Counter > next.Counter {
		applied.Reservation, applied.Phase = state.Reservation, PhaseFrozen
	}
	return l.saveState(applied)
}

// Observe records a generation of the node's own instance. If that supersedes the node's, an active node stops.
func (l *Lifecycle) Observe(other ID) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.GetState()
	isKnown := state.Highest.IsValid() && other.Counter <= state.Highest.Counter
	if isKnown || !other.Supersedes(state.Generation) {
		return nil
	}
	state.Highest = other
	if state.Phase == PhaseActive {
		state.Phase = PhaseStopped
	}
	return l.saveState(state)
}

// Discard makes a superseded directory an empty one with a new token. erase deletes its data and its state atomically.
func (l *Lifecycle) Discard(erase func() error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.GetState().CheckDiscard(); err != nil {
		return err
	}
	if err := erase(); err != nil {
		return fmt.Errorf("erase the data directory: %w", err)
	}
	return l.saveState(State{Token: l.drawToken()})
}

// lineageMask selects the bits of a token that a freeze keeps.
const lineageMask Token = 0xffffffff << 32

// HasSameLineage reports that only freezes separate two tokens, so that they name one directory or copies of it.
func (t Token) HasSameLineage(other Token) bool {
	return t != 0 && other != 0 && (t^other)&lineageMask == 0
}

func (l *Lifecycle) drawToken() Token { return Token(l.drawRandom() | 1) }

func (l *Lifecycle) saveState(state State) error {
	if err := l.store.SaveState(state); err != nil {
		return fmt.Errorf("save the identity of the data directory: %w", err)
	}
	l.state.Store(&state)
	if l.onChange == nil {
		return nil
	}
	return l.onChange(state)
}
