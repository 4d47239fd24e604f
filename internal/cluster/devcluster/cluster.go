package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/galloway-freight/fencetx/internal/durablefile"
)

// stopTimeout is how long Stop waits for the nodes before it kills them.
const stopTimeout = 5 * time.Second

// Cluster is the processes of a Layout. Its methods are safe for concurrent use. An index is a node's ID minus 1.
type Cluster struct {
	*Layout
	options Options
	// processorCount is each node's share of the machine.
	processorCount int

	mutex sync.Mutex
	// processes holds each node's most recent process, or nil.
	processes []*process
	isStopped bool
}

// Start starts every node and waits until transactions can commit. ctx bounds only that wait.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	var err error
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	layout, err := NewLayout(options)
	if err != nil {
		return nil, err
	}
	if err := layout.checkDataExists(); err != nil {
		return nil, errors.Join(err, layout.Close())
	}
	cluster := &Cluster{Layout: layout, options: options, processes: make([]*process, len(layout.Nodes)),
		processorCount: max(runtime.GOMAXPROCS(0)/len(layout.Nodes), 1)}
	for index := range layout.Nodes {
		if err := cluster.Restart(index); err != nil {
			return nil, errors.Join(err, cluster.Stop())
		}
	}
	if err := cluster.WaitReady(ctx); err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return cluster, nil
}

// GetNodes returns the nodes with their current PIDs.
func (c *Cluster) GetNodes() []Node {
	nodes := slices.Clone(c.Nodes)
	for index := range nodes {
		nodes[index].PID = c.getProcess(index).command.Process.Pid
	}
	return nodes
}

func (c *Cluster) getProcess(index int) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[index]
}

// WriteManifest writes cluster.json atomically and returns its path. Stop removes the file.
func (c *Cluster) WriteManifest() (string, error) {
	content, err := json.MarshalIndent(Manifest{Nodes: c.GetNodes()}, "", "  ")
	if err != nil {
		return "", err
	}
	path := filepath.Join(c.Directory, manifestFileName)
	return path, durablefile.ReplaceContent(path, 0o644, append(content, '\n'))
}

// Restart starts a new process for a node whose process has ended. It does not wait for readiness.
func (c *Cluster) Restart(index int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.processes[index]; c.isStopped || previous != nil && previous.isRunning() {
		return fmt.Errorf("cannot start node %s: it is running or the cluster has stopped", c.Nodes[index].Name)
	}
	// Each process would otherwise size its scheduler for the whole machine. A later entry overrides an earlier one.
	options, processorCount := c.options, c.processorCount
	if options.LargeSiteProcessorCount > 0 && index/max(options.NodesPerSite, 1) == options.LargeSite {
		processorCount = max(processorCount, options.LargeSiteProcessorCount)
	}
	options.Environment = slices.Concat([]string{fmt.Sprint("GOMAXPROCS=", processorCount)}, os.Environ(), options.Environment)
	started, err := startProcess(c.Nodes[index], options)
	if err == nil {
		c.processes[index] = started
	}
	return err
}

// Signal sends signal to a node's process.
func (c *Cluster) Signal(index int, signal os.Signal) error {
	return c.getProcess(index).command.Process.Signal(signal)
}

// Kill sends SIGKILL to a node, unless its process has ended, and waits for the end.
func (c *Cluster) Kill(index int) error {
	target := c.getProcess(index)
	if err := target.requestExit(syscall.SIGKILL); err != nil {
		return err
	}
	<-target.exited.Done()
	return nil
}

// Drain sends SIGTERM to a node and returns the result of WaitExit.
func (c *Cluster) Drain(ctx context.Context, index int) (int, error) {
	if err := c.getProcess(index).requestExit(syscall.SIGTERM); err != nil {
		return 0, err
	}
	return c.WaitExit(ctx, index)
}

// WaitExit waits for a node's process to end, and returns its exit code, which is -1 after a fatal signal.
func (c *Cluster) WaitExit(ctx context.Context, index int) (int, error) {
	target := c.getProcess(index)
	select {
	case <-target.exited.Done():
		return target.command.ProcessState.ExitCode(), nil
	case <-ctx.Done():
		return 0, fmt.Errorf("node %s is still running: %w", c.Nodes[index].Name, ctx.Err())
	}
}

// Wipe kills a node and deletes its data directory.
func (c *Cluster) Wipe(index int) error {
	if err := c.Kill(index); err != nil {
		return err
	}
	return os.RemoveAll(c.Nodes[index].DataDirectory)
}

// WaitReady blocks until every node is ready, except those that Kill or Drain has ended. It fails, with the end
// of the node's log, if any other process has ended. The first call in a new directory creates the cluster.
func (c *Cluster) WaitReady(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var indexes []int
	for index := range c.Nodes {
		if target := c.getProcess(index); !target.isExitRequested.Load() {
			indexes = append(indexes, index)
			defer context.AfterFunc(target.exited, func() { cancel(context.Cause(target.exited)) })()
		}
	}
	if err := c.Bootstrap(ctx); err != nil {
		return err
	}
	return c.WaitNodesReady(ctx, indexes)
}

// Stop ends every process and releases the directory. A later call does nothing.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	wasStopped := c.isStopped
	c.isStopped = true
	c.mutex.Unlock()
	if wasStopped {
		return nil
	}
	err := c.removeManifest()
	var indexes []int
	for index := range c.Nodes {
		if target := c.getProcess(index); target != nil {
			indexes = append(indexes, index)
			// SIGINT skips the drain, which is futile when no node remains. SIGCONT resumes a paused node.
			err = errors.Join(err, target.requestExit(syscall.SIGINT), target.requestExit(syscall.SIGCONT))
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	for _, index := range indexes {
		if _, waitErr := c.WaitExit(ctx, index); waitErr != nil {
			err = errors.Join(err, c.Kill(index))
		}
	}
	return errors.Join(err, c.Close())
}
