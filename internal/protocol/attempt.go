package protocol

import (
	"encoding/hex"

	"github.com/galloway-freight/fencetx/txerror"
)

// RunAttempt orders the attempts of one run that its client repeats without an idempotency key (rule N17).
// The zero value selects no ordering.
type RunAttempt struct {
	// RunID is random, and is the same in all attempts from the first with an unknown outcome.
	RunID [16]byte
	// UnknownCount is the number of earlier attempts with an unknown outcome.
	UnknownCount uint32
}

// NewRunAttempt fails unless runID has 16 bytes that are not all 0.
func NewRunAttempt(runID []byte, unknownCount uint32) (RunAttempt, error) {
	attempt := RunAttempt{UnknownCount: unknownCount}
	if copy(attempt.RunID[:], runID); len(runID) != len(attempt.RunID) || !attempt.IsSet() {
		return RunAttempt{}, txerror.New(txerror.InvalidArgument, "run_id is %.32x, expected %d random bytes", runID, len(attempt.RunID))
	}
	return attempt, nil
}

// IsSet reports whether a has a RunID.
func (a RunAttempt) IsSet() bool { return a.RunID != RunAttempt{}.RunID }

// GetKey returns the key of the counter that has the UnknownCount of the run's latest committed repeat. Its name is part
// of the disk format.
func (a RunAttempt) GetKey() Key {
	return Key{Space: SpaceSystem, Name: "fencetx.repeat/" + hex.EncodeToString(a.RunID[:])}
}
