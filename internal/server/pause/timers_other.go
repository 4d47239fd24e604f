//go:build !linux

package pause

import (
	"errors"
	"time"
)

func replaceTimers(_, _ time.Duration, count int) error {
	if count > 0 {
		return errors.New("pauses need Linux")
	}
	return nil
}
