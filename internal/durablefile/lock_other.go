//go:build !unix

package durablefile

import (
	"errors"
	"os"
)

const lockExclusive, tryLockShared, tryLockExclusive = 0, 0, 0

func lockFile(*os.File, int) error { return errors.ErrUnsupported }
