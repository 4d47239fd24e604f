package generation

import (
	"bytes"
	"fmt"
)

// ReplacePlan stores plan in a directory that has token and is in generation id.
func (l *Lifecycle) ReplacePlan(token Token, id ID, plan []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.GetState()
	if token != state.Token || id != state.Generation {
		return fmt.Errorf("%w %s: it has another token or generation", ErrRefused, id)
	}
	if bytes.Equal(plan, state.Plan) {
		return nil
	}
	state.Plan = plan
	return l.saveState(state)
}
