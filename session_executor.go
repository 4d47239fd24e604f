package fencetx

import (
	"context"
	"maps"
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/hosting"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// sessionExecutor runs the operations of a client's Tx as requests to its coordinator.
type sessionExecutor struct{ session *Session }

func (e sessionExecutor) AccessRecord(ctx context.Context, shard ident.GroupID, operation protocol.Operation) (protocol.Value, error) {
	response, err := e.session.sendOperation(ctx, protocol.Request{Kind: protocol.RequestAccess, Shard: shard, Operation: operation})
	return response.Value, err
}

func (e sessionExecutor) RunCall(ctx context.Context, call hosting.Call) ([]byte, error) {
	if call.IsOperation {
		value, err := e.AccessRecord(ctx, call.Shard, protocol.GetOperation(&wire.Reader{Data: call.Arguments}))
		return protocol.AppendOperationResult(nil, value), err
	}
	response, err := e.session.sendOperation(ctx, protocol.Request{Kind: protocol.RequestCall, Shard: call.Shard,
		Procedure: call.Procedure, Arguments: call.Arguments, Timeout: call.Timeout, IsLongRunning: call.IsLongRunning})
	return response.Result, err
}

func (e sessionExecutor) StartCall(ctx context.Context, call hosting.Call) hosting.Child {
	return e.session.startGoroutine(ctx, func(ctx context.Context) ([]byte, error) { return e.RunCall(ctx, call) })
}

func (e sessionExecutor) RunCalls(ctx context.Context, calls []hosting.Call, results []hosting.Result) {
	children := make([]hosting.Child, len(calls))
	for index, call := range calls {
		children[index] = e.StartCall(ctx, call)
	}
	for index, child := range children {
		results[index].Output, results[index].Err = child.Wait(ctx)
	}
}

func (e sessionExecutor) RunChild(ctx context.Context, _ *topology.Topology, body func(context.Context, *Tx) error) error {
	child, err := e.session.BeginChild(ctx)
	if err == nil {
		_, err = child.runBody(ctx, body)
	}
	return err
}

func (e sessionExecutor) StartChild(ctx context.Context, layout *topology.Topology, body func(context.Context, *Tx) error) hosting.Child {
	return e.session.startGoroutine(ctx, func(ctx context.Context) (_ []byte, err error) {
		// The caller cannot recover a panic of this goroutine, so it fails the child, as in a procedure.
		defer func() {
			if value := recover(); value != nil {
				err = txerror.New(CodeInternal, "subtransaction panicked: %v", value)
			}
		}()
		return nil, e.RunChild(ctx, layout, body)
	})
}

// sessionChild is the child behind a Future of a Session.
type sessionChild struct {
	parent *Session
	cancel context.CancelFunc
	// done is closed after result and err are set.
	done   chan struct{}
	result []byte
	err    error
	// isCancelled is protected by parent.mutex.
	isCancelled bool
}

func (s *Session) startGoroutine(ctx context.Context, run func(context.Context) ([]byte, error)) *sessionChild {
	ctx, cancel := context.WithCancel(ctx)
	c := &sessionChild{parent: s, cancel: cancel, done: make(chan struct{})}
	s.mutex.Lock()
	if s.children == nil {
		s.children = map[*sessionChild]struct{}{}
	}
	s.children[c] = struct{}{}
	s.mutex.Unlock()
	go func() {
		defer cancel()
		c.result, c.err = run(ctx)
		close(c.done)
	}()
	return c
}

// Wait implements child. After a cancellation it still waits, because only the goroutine's result
// tells whether the child's writes belong to the parent.
func (c *sessionChild) Wait(ctx context.Context) ([]byte, error) {
	select {
	case <-c.done:
	case <-ctx.Done():
		c.cancel()
		<-c.done
	}
	c.parent.mutex.Lock()
	delete(c.parent.children, c)
	c.parent.mutex.Unlock()
	return c.result, c.err
}

// Cancel implements child.
func (c *sessionChild) Cancel() {
	c.parent.mutex.Lock()
	c.isCancelled = true
	c.parent.mutex.Unlock()
	c.cancel()
}

// awaitChildren waits for the Futures that the caller has not waited for. One that failed without
// having been cancelled prevents the commit.
func (s *Session) awaitChildren(ctx context.Context) {
	s.mutex.Lock()
	children := slices.Collect(maps.Keys(s.children))
	s.mutex.Unlock()
	for _, c := range children {
		_, err := c.Wait(ctx)
		s.mutex.Lock()
		isCancelled := c.isCancelled
		s.mutex.Unlock()
		if err != nil && !isCancelled {
			s.recordFailure(err)
		}
	}
}
