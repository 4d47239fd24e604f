//go:build !unix

package quarantine

import (
	"errors"
	"os"
)

func openCrashChannel() (reader, writer *os.File, _ error) { return nil, nil, errors.ErrUnsupported }
