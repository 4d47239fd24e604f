package generation

import (
	"errors"
	"fmt"

	"github.com/galloway-freight/fencetx/internal/engine/instance"
)

// Token identifies the contents of an empty or frozen data directory. It is random and not 0. A freeze draws its lower half again.
type Token uint64

// Phase says whether a node runs its engine.
type Phase string

const (
	// PhaseActive is the phase of a node that runs its engine, which includes a node with an empty directory.
	PhaseActive Phase = ""
	// PhaseFrozen is the phase of a node that waits for the plan of a forced recovery.
	PhaseFrozen Phase = "frozen"
	// PhaseStopped is the phase of a node that has heard of a generation that supersedes its own.
	PhaseStopped Phase = "stopped"
)

// State is what a data directory records about its membership. The zero value is that of a new directory.
type State struct {
	// Instance and Generation are zero until the node has joined a cluster.
	Instance   instance.ID `json:"instance,omitzero"`
	Generation ID          `json:"generation,omitzero"`
	Token      Token       `json:"token,omitzero,string"`
	// Highest is the generation with the highest counter among those that have superseded Generation, or zero.
	Highest ID    `json:"highest_generation,omitzero"`
	Phase   Phase `json:"phase,omitzero"`
	// Reservation is zero unless the directory is frozen.
	Reservation Reservation `json:"reservation,omitzero"`
	// Plan is the argument of the Lifecycle.Apply that started Generation. It is immutable.
	Plan []byte `json:"plan,omitempty"`
}

// IsEmpty reports that the directory has not joined a cluster.
func (s State) IsEmpty() bool { return !s.Instance.IsValid() }

// GetNextCounter returns the lowest counter of a generation above every one that the node has heard of.
func (s State) GetNextCounter() uint64 { return max(s.Generation.Counter, s.Highest.Counter) + 1 }

// CheckDiscard fails unless the node has heard of a higher counter. Until then no other side is known to continue.
// An empty directory hears of none, and has nothing to lose.
func (s State) CheckDiscard() error {
	if s.Highest.Counter <= s.Generation.Counter && (!s.IsEmpty() || s.Phase != PhaseFrozen) {
		return errors.New("the node has heard of no later generation, so the cluster may still need its data; " +
			"finish `fencetx recover` on the side to keep, and let that side reach this node")
	}
	return nil
}

// DescribePhase says why the node does not serve, and what continues it. It returns "" in PhaseActive.
func (s State) DescribePhase() string {
	switch {
	case s.Phase == PhaseFrozen && s.IsEmpty():
		return "it is empty and frozen for a forced recovery; repeat `fencetx recover` if that was interrupted, " +
			"and otherwise run `fencetx discard`"
	case s.Phase == PhaseFrozen && s.CheckDiscard() == nil:
		return "it is frozen, and other nodes have started a later generation; repeat `fencetx recover` if that was " +
			"interrupted, and otherwise run `fencetx export-replicas` and `fencetx discard`"
	case s.Phase == PhaseFrozen:
		return "it is frozen for a forced recovery; if that was interrupted, repeat `fencetx recover`"
	case s.Phase == PhaseStopped && s.CheckDiscard() != nil:
		return fmt.Sprintf("its generation %s has met generation %s of another forced recovery; "+
			"run `fencetx recover` on the side to keep", s.Generation, s.Highest)
	case s.Phase == PhaseStopped:
		return fmt.Sprintf("a forced recovery has started generation %s without it, and its directory may have the "+
			"only copy of commits of generation %s; save them with `fencetx export-replicas`, then run `fencetx discard`",
			s.Highest, s.Generation)
	default:
		return ""
	}
}

// Store keeps the State of one data directory.
type Store interface {
	GetState() State
	// SaveState replaces the state atomically, and returns when it is durable.
	SaveState(State) error
}
