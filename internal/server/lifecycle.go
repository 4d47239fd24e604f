package server

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/resource"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// engineRun is an engine and its executors. A process has one for each phase of each generation.
type engineRun struct {
	engine    *engine.Engine
	executors *executorPool
	// ctx ends when the run does.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

func (s *Server) getEngine() *engine.Engine { return s.run.Load().engine }

func (s *Server) getExecutors() *executorPool { return s.run.Load().executors }

// startEngine requires that no engine has used the directory since it was opened.
func (s *Server) startEngine() error {
	run, config, tuning := &engineRun{}, s.engineConfig, s.config.Tuning
	config.Log, config.Store, config.SetAside = s.directory.Log, s.directory.Store, s.directory
	run.executors, config.Schedulers = newExecutorPool(tuning.ExecutorCount, tuning.ParallelUtilization)
	config.GetBusyTime = run.executors.getBusyTime
	config.GetLoopBusyTime = func() time.Duration { return time.Duration(run.executors.loop.busyTime.Load()) }
	_, _ = rand.Read(config.Seed[:]) // It never returns an error.
	var err error
	if run.engine, err = engine.New(config); err != nil {
		return fmt.Errorf("recover from %s: %w", s.config.DataDirectory, err)
	}
	s.handleTopology(run.engine.GetTopology())
	run.executors.setExecutors(run.engine.GetExecutors(), s.transport.Wake)
	run.ctx, run.cancel = context.WithCancel(context.Background())
	run.tasks.Go(func() { run.executors.compensateSpinningTasks(run.ctx, s.logger) })
	if resource.IsDedicatedProcess() && resource.GetProcessorLimit() > 1 {
		run.tasks.Go(func() { run.executors.adaptProcessors(run.ctx) })
	}
	s.run.Store(run)
	if run.engine.IsStandby() {
		s.logger.Warn("the node does not serve", "reason", s.lifecycle.GetState().DescribePhase())
	}
	return nil
}

// stopEngine answers every pending request.
func (s *Server) stopEngine() {
	run := s.run.Load()
	run.cancel()
	run.tasks.Wait()
	run.engine.Close()
	run.executors.Close()
}

// lockStorage takes storageMutex. Its holder may be waiting for a stalled disk.
func (s *Server) lockStorage(ctx context.Context) error { return s.storageMutex.Acquire(ctx, 1) }

func (s *Server) unlockStorage() { s.storageMutex.Release(1) }

// restartEngine handles engine.ErrRestartRequired. Only the loop may call it.
func (s *Server) restartEngine() error {
	_ = s.lockStorage(context.Background()) // That context never ends.
	defer s.unlockStorage()
	s.stopEngine()
	s.hasBeenReady.Store(false)
	s.transport.ResetConnections()
	if s.lifecycle.GetState().IsEmpty() {
		// The generation that the node joins may not have removed the same nodes.
		s.peerCallers.ClearRevocations()
	}
	if err := s.directory.Reopen(); err != nil {
		return err
	}
	return s.startEngine()
}

// Freeze durably freezes the node for a forced recovery, and returns once its engine has stopped.
func (s *Server) Freeze(ctx context.Context) error {
	if err := s.lifecycle.Freeze(); err != nil {
		return err
	}
	return s.runInStandby(ctx, func() error { return nil })
}

// WithStorage passes the log, which has not been replayed, and the store of a frozen or stopped node to use. The batches
// that use commits, and the records that it syncs, are durable at the return. No engine starts before that.
func (s *Server) WithStorage(ctx context.Context, use func(storage.Log, storage.Store) error) error {
	return s.runInStandby(ctx, func() error {
		err := use(s.directory.Log, s.directory.Store)
		return errors.Join(err, s.directory.Reopen())
	})
}

// runInStandby waits until the engine of a frozen or stopped node has released the directory, and runs action.
func (s *Server) runInStandby(ctx context.Context, action func() error) error {
	for {
		active, err := s.tryInStandby(ctx, action)
		if active == nil {
			return err
		}
		select {
		case <-active.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// tryInStandby returns the run whose engine has yet to release the directory, or else nil and the result.
func (s *Server) tryInStandby(ctx context.Context, action func() error) (active *engineRun, _ error) {
	if err := s.lockStorage(ctx); err != nil {
		return nil, err
	}
	defer s.unlockStorage()
	switch run := s.run.Load(); {
	case run.ctx.Err() != nil:
		return nil, fmt.Errorf("node %s is shutting down", s.config.Name)
	case s.lifecycle.GetState().Phase == generation.PhaseActive:
		return nil, fmt.Errorf("node %s is neither frozen nor stopped", s.config.Name)
	case run.engine.IsStandby():
		return nil, action()
	default:
		return run, nil
	}
}
