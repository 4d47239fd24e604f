package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
)

// logTailBytes is how much of a node's log is searched for its last line.
const logTailBytes = 2048

// process is one run of a node.
type process struct {
	command *exec.Cmd
	// exited ends once the process is reaped. Its cause describes the exit.
	exited          context.Context
	isExitRequested atomic.Bool
}

func startProcess(node Node, options Options) (*process, error) {
	logFile, err := os.OpenFile(node.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer func() { _ = logFile.Close() }() // Only the child writes, through its own descriptor.
	command := exec.Command(options.Executable, "node", "--config", node.ConfigPath)
	command.Env, command.Stdout, command.Stderr = options.Environment, logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	exited, markExited := context.WithCancelCause(context.Background())
	p := &process{command: command, exited: exited}
	startResult := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the forking thread ends, so that thread waits for the child.
		// It is never unlocked, so that no other goroutine inherits its priority.
		runtime.LockOSThread()
		if options.HasLowPriority {
			lowerThreadPriority()
		}
		startErr := command.Start()
		startResult <- startErr
		if startErr != nil {
			markExited(startErr)
			return
		}
		_ = command.Wait() // ProcessState holds the result.
		cause := fmt.Errorf("node %s ended (%s); last line of %s: %s", node.Name, command.ProcessState, node.LogPath, readLastLine(node.LogPath))
		markExited(cause)
		if options.OnExit != nil && !p.isExitRequested.Load() {
			node.PID = command.Process.Pid
			options.OnExit(node, cause)
		}
	}()
	if err := <-startResult; err != nil {
		return nil, fmt.Errorf("start node %s: %w", node.Name, err)
	}
	return p, nil
}

func (p *process) isRunning() bool { return p.exited.Err() == nil }

// requestExit sends signal, and marks the end of the process as expected.
func (p *process) requestExit(signal os.Signal) error {
	p.isExitRequested.Store(true)
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// readLastLine returns the last line of the file at path, or the text of the error that prevents it.
func readLastLine(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = file.Close() }()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // It fails on a shorter file, which is then read from its start.
	tail, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	tail = bytes.TrimSpace(tail)
	return string(tail[bytes.LastIndexByte(tail, '\n')+1:])
}
