package faults

import (
	"context"
	"errors"
	"os"
)

func (s *sequence) killNodes(ctx context.Context) error { return s.killAndRestart(ctx, s.drawNodes(2)) }

func (s *sequence) restartAllNodes(ctx context.Context) error {
	// No fence clock runs while every node is stopped.
	s.current.IsClockFault = true
	return s.killAndRestart(ctx, s.random.Perm(len(s.Testbed.Nodes)))
}

func (s *sequence) killAndRestart(ctx context.Context, indexes []int) error {
	if err := s.Testbed.KillNodes(indexes); err != nil {
		return err
	}
	waitForDuration(ctx, s.drawFaultDuration())
	return s.Testbed.RestartNodes(indexes)
}

func (s *sequence) pauseNode(ctx context.Context) error {
	index := s.drawNodes(1)[0]
	s.current.IsClockFault = true
	err := s.Testbed.PauseProcess(index)
	waitForDuration(ctx, s.drawFaultDuration())
	return errors.Join(err, s.Testbed.ResumeProcess(index))
}

func (s *sequence) drainNode(ctx context.Context) error {
	indexes := s.drawNodes(1)
	// A process that has just started has no signal handler yet.
	if err := waitReady(ctx, s.Testbed); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := s.Testbed.DrainNode(ctx, indexes[0]); err != nil {
		return err
	}
	return s.Testbed.RestartNodes(indexes)
}

// changeDisk kills a node, calls change with its data directory, restarts it and waits for its recovery.
func (s *sequence) changeDisk(ctx context.Context, index int, change func(directory string) error) error {
	if err := s.Testbed.KillNodes([]int{index}); err != nil {
		return err
	}
	if err := change(s.Testbed.GetProcess(index).DataDirectory); err != nil {
		return err
	}
	if err := s.Testbed.RestartNodes([]int{index}); err != nil {
		return err
	}
	return waitReady(ctx, s.Testbed)
}

func (s *sequence) wipeNode(ctx context.Context) error {
	return s.changeDisk(ctx, s.drawNodes(1)[0], os.RemoveAll)
}

func (s *sequence) rollBackNode(ctx context.Context) error {
	index := s.drawNodes(1)[0]
	backup := s.Testbed.GetProcess(index).DataDirectory + ".backup"
	if err := s.changeDisk(ctx, index, func(directory string) error { return os.CopyFS(backup, os.DirFS(directory)) }); err != nil {
		return err
	}
	waitForDuration(ctx, s.drawFaultDuration())
	return s.changeDisk(ctx, index, func(directory string) error {
		return errors.Join(os.RemoveAll(directory), os.Rename(backup, directory))
	})
}
