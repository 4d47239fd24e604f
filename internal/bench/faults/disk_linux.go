package faults

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// damageTimeout is how long a node may run on a failing disk before it is killed.
const damageTimeout = 3 * time.Second

var platformKinds = []kind{{"full-disk", true, (*sequence).fillDisk}}

// fillDisk makes a node's writes fail beyond a file size, which needs no privileges, and then restarts
// the node on what it has written.
func (s *sequence) fillDisk(ctx context.Context) error {
	index := s.drawNodes(1)[0]
	process, extraBytes := s.Testbed.GetProcess(index), 4096+s.random.Int64N(64<<10)
	textLog, err := os.Stat(process.LogPath)
	if err := errors.Join(err, waitReady(ctx, s.Testbed)); err != nil {
		return err
	}
	// The limit leaves room for the node's last message.
	maxBytes := uint64(textLog.Size() + extraBytes)
	hasStopped, err := s.Testbed.RunDamagedNode(ctx, index, damageTimeout, func() error {
		return unix.Prlimit(process.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxBytes, Max: maxBytes}, nil)
	})
	if s.addDescription("stopped_itself=%t", hasStopped); err != nil {
		return err
	}
	return s.Testbed.RestartNodes([]int{index})
}
