//go:build !linux

package fsutil

import "github.com/cockroachdb/pebble/v2/vfs"

// EnableDirectIO leaves file buffered: only Linux has O_DIRECT.
func EnableDirectIO(vfs.File) {}
