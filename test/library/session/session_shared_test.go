package session_test

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestOtherHolderCommitsAfterRequiredError(t *testing.T) {
	virtualtest.Run(t, testOtherHolderCommitsAfterRequiredError)
}

func testOtherHolderCommitsAfterRequiredError(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client, service := cluster.Dial(0), cluster.Dial(1)
	operations := map[string]func(*fencetx.Tx) error{
		"Add": func(tx *fencetx.Tx) error { return tx.Add(ctx, fencetx.Key{}, -1, 0, 1, fencetx.Required()) },
		"batch of a child": func(tx *fencetx.Tx) error {
			return tx.RunChild(ctx, runInvalidRequiredBatch)
		},
	}
	for name, failRequirement := range operations {
		virtualtest.RunStep(t, name+" in a resumed child", func(t *testing.T) {
			key, _, _ := fixture.NewKeys(t)
			// On a busy machine the abort can miss its timeout, which correctly gives an unknown outcome.
			for range 10 {
				owner := beginWithWrite(ctx, t, client, key)
				child, err := owner.BeginChild(ctx)
				fixture.RequireNoError(t, err)
				err = failRequirement(resumeSession(t, service, child.GetHandle()).Tx)
				_ = child.Abort(ctx)
				if _, commitErr := owner.Commit(ctx); !errors.Is(err, fencetx.ErrOutcomeUnknown) {
					fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
					if commitErr == nil {
						t.Error("the transaction committed after its required operation had failed")
					}
					return
				}
			}
			t.Error("no required error had a confirmed abort")
		})
		virtualtest.RunStep(t, name+" before GetHandle", func(t *testing.T) {
			key, _, _ := fixture.NewKeys(t)
			owner := beginWithWrite(ctx, t, client, key)
			fixture.CheckError(t, failRequirement(owner.Tx), fencetx.ErrInvalidArgument)
			// The handle is empty if the abort misses its timeout.
			if handle := owner.GetHandle(); handle != "" {
				_, err := resumeSession(t, service, handle).Commit(ctx)
				fixture.CheckError(t, err, fencetx.ErrAborted)
			}
		})
	}
	virtualtest.RunStep(t, "unconfirmed abort", func(t *testing.T) {
		key, _, _ := fixture.NewKeys(t)
		p := startProxy(t, cluster.GetURL(0))
		mutedClient := dialCluster(ctx, t, fencetx.ClientConfig{URLs: []string{p.url}, DisableDiscovery: true, FailureTimeout: time.Minute})
		resumed := resumeSession(t, mutedClient, beginWithWrite(ctx, t, client, key).GetHandle())
		p.isMuted.Store(true)
		fixture.CheckError(t, operations["Add"](resumed.Tx), fencetx.ErrOutcomeUnknown)
		fixture.CheckError(t, runInvalidRequiredBatch(ctx, resumed.Tx), fencetx.ErrOutcomeUnknown)
	})
}

func runInvalidRequiredBatch(ctx context.Context, tx *fencetx.Tx) error {
	batch := tx.NewBatch()
	batch.QueueAdd(fencetx.Key{}, -1, 0, 1, fencetx.Required())
	batch.Run(ctx)
	return batch.GetError(0)
}

func TestOtherHolderOvertakesReceipt(t *testing.T) {
	virtualtest.Run(t, testOtherHolderOvertakesReceipt)
}

func testOtherHolderOvertakesReceipt(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client, service := cluster.Dial(0), cluster.Dial(1)
	_, key, _ := fixture.NewKeys(t)
	resumeHandle := func(s *fencetx.Session) *fencetx.Session { return resumeSession(t, service, s.GetHandle()) }
	emitSecond := func(s *fencetx.Session) { fixture.RequireNoError(t, fixture.EmitTexts("second")(ctx, s.Tx)) }
	beginEmittingChild := func(s *fencetx.Session) *fencetx.Session {
		child, err := s.BeginChild(ctx)
		fixture.RequireNoError(t, err)
		emitSecond(child)
		return child
	}
	programs := map[string]func(s *fencetx.Session, emitFirst func(*fencetx.Session)){
		"resumed session calls": func(s *fencetx.Session, emitFirst func(*fencetx.Session)) {
			child, err := s.BeginChild(ctx)
			fixture.RequireNoError(t, err)
			resumed := resumeHandle(child)
			emitFirst(resumed)
			commitSession(ctx, t, resumed)
			emitSecond(s)
		},
		"call after GetHandle": func(s *fencetx.Session, emitFirst func(*fencetx.Session)) {
			s.GetHandle()
			emitFirst(s)
			emitSecond(s)
		},
		"call before GetHandle": func(s *fencetx.Session, emitFirst func(*fencetx.Session)) {
			emitFirst(s)
			fixture.RequireNoError(t, resumeHandle(s).RunChild(ctx, fixture.EmitTexts("second")))
		},
		"call after GetHandle of a child": func(s *fencetx.Session, emitFirst func(*fencetx.Session)) {
			resumed := resumeHandle(beginEmittingChild(s))
			emitFirst(s)
			commitSession(ctx, t, resumed)
		},
		"call before GetHandle of a child": func(s *fencetx.Session, emitFirst func(*fencetx.Session)) {
			child := beginEmittingChild(s)
			emitFirst(s)
			commitSession(ctx, t, resumeHandle(child))
		},
	}
	emitters := map[string]func(*fencetx.Session){
		"Call": func(s *fencetx.Session) {
			fixture.RequireNoError(t, fixture.CallAt(ctx, s.Tx, key, fixture.EmitTexts("first")))
		},
		"StartChild": func(s *fencetx.Session) {
			_, err := s.StartChild(ctx, fixture.EmitTexts("first")).Wait(ctx)
			fixture.RequireNoError(t, err)
		},
		"Batch": func(s *fencetx.Session) {
			batch := s.NewBatch()
			fixture.ClosureProcedure.Queue(batch, key, new(fixture.StoreClosure(fixture.EmitTexts("first"))))
			batch.Run(ctx)
			fixture.RequireNoError(t, batch.GetError(0))
		},
	}
	var request fencetx.FeedRequest
	for programName, program := range programs {
		for emitterName, emitFirst := range emitters {
			session, err := client.Begin(ctx)
			fixture.RequireNoError(t, err)
			program(session, emitFirst)
			commitSession(ctx, t, session)
			virtualtest.RunStep(t, programName+", "+emitterName, func(t *testing.T) {
				request.Cursor = fixture.CheckTexts(ctx, t, client, request, "first second")
			})
		}
	}
}

func TestOtherHolderCommitsAfterUnreadError(t *testing.T) {
	virtualtest.Run(t, testOtherHolderCommitsAfterUnreadError)
}

func testOtherHolderCommitsAfterUnreadError(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client, service := cluster.Dial(0), cluster.Dial(1)
	_, key, _ := fixture.NewKeys(t)
	debitCounter := func(ctx context.Context, tx *fencetx.Tx) error { return tx.Add(ctx, key, -1, 0, 1) }
	canceledContext, cancel := context.WithCancel(ctx)
	cancel()
	newCallStarter := func(callContext context.Context, at fencetx.Key) func(*fencetx.Tx) func() {
		return func(tx *fencetx.Tx) func() {
			future := fixture.ClosureProcedure.Start(callContext, tx, at, fixture.StoreClosure(debitCounter))
			return func() { _, _ = future.Wait(ctx) }
		}
	}
	for name, startFailure := range map[string]func(*fencetx.Tx) (readError func()){
		"call":          newCallStarter(ctx, key),
		"unsent call":   newCallStarter(canceledContext, key),
		"invalid call":  newCallStarter(ctx, fencetx.Key{Site: "absent", Name: "a"}),
		"running child": func(tx *fencetx.Tx) func() { return tx.StartChild(ctx, debitCounter).Cancel },
		"batch": func(tx *fencetx.Tx) func() {
			batch := tx.NewBatch()
			batch.QueueAdd(key, -1, 0, 1)
			batch.Run(ctx)
			return func() { _ = batch.GetError(0) }
		},
	} {
		for _, sharing := range []string{"top-level handle", "child handle", "later GetHandle"} {
			virtualtest.RunStep(t, name+"/"+sharing, func(t *testing.T) {
				worker, err := client.Begin(ctx)
				fixture.RequireNoError(t, err)
				defer func(top *fencetx.Session) { _ = top.Abort(ctx) }(worker)
				if sharing == "child handle" {
					worker, err = worker.BeginChild(ctx)
					fixture.RequireNoError(t, err)
				}
				if sharing != "later GetHandle" {
					worker = resumeSession(t, service, worker.GetHandle())
				}
				readError := startFailure(worker.Tx)
				committer := resumeSession(t, client, worker.GetHandle())
				_, err = committer.Commit(ctx)
				fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
				readError()
				commitSession(ctx, t, worker)
				commitSession(ctx, t, committer)
			})
		}
	}
	virtualtest.RunStep(t, "failure without Wait", func(t *testing.T) {
		owner, err := client.Begin(ctx)
		fixture.RequireNoError(t, err)
		worker := resumeSession(t, service, owner.GetHandle())
		worker.StartChild(ctx, debitCounter)
		_, err = worker.Commit(ctx)
		fixture.CheckError(t, err, fencetx.ErrNotFound)
		_, err = owner.Commit(ctx)
		fixture.CheckError(t, err, fencetx.ErrAborted)
	})
	virtualtest.RunStep(t, "success without Wait", func(t *testing.T) {
		worker := beginWithWrite(ctx, t, client, key)
		worker.GetHandle()
		worker.StartChild(ctx, debitCounter)
		commitSession(ctx, t, worker)
		fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{key: 0})
	})
}

func TestSharedSessionKeepsFanOutLimit(t *testing.T) {
	virtualtest.Run(t, testSharedSessionKeepsFanOutLimit)
}

func testSharedSessionKeepsFanOutLimit(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	key, _, _ := fixture.NewKeys(t)
	session, err := cluster.Dial(0).Begin(ctx)
	fixture.RequireNoError(t, err)
	session.GetHandle()
	fixture.RequireNoError(t, session.PutCounter(ctx, key, 1))
	for range fencetx.MaxRunningChildren {
		_, err := session.BeginChild(ctx)
		fixture.RequireNoError(t, err)
	}
	_, err = session.BeginChild(ctx)
	fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
}

func TestOtherHolderWaitsForUncommittedWork(t *testing.T) {
	virtualtest.Run(t, testOtherHolderWaitsForUncommittedWork)
}

func testOtherHolderWaitsForUncommittedWork(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client := cluster.Dial(0)
	virtualtest.RunStep(t, "both holders commit", func(t *testing.T) {
		first, second, third := fixture.NewKeys(t)
		owner := beginWithWrite(ctx, t, client, first)
		worker := resumeSession(t, client, owner.GetHandle())
		fixture.RequireNoError(t, errors.Join(worker.PutCounter(ctx, second, 1), owner.PutCounter(ctx, third, 1)))
		// A child can use the locks of its own holder's work.
		fixture.RequireNoError(t, worker.RunChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			return errors.Join(tx.Add(ctx, first, 1, 0, 9), tx.Add(ctx, second, 1, 0, 9))
		}))
		_, err := worker.Commit(ctx)
		fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
		commitSession(ctx, t, owner)
		fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{first: 2, second: 2, third: 1})
	})
	virtualtest.RunStep(t, "the debit reaches no coordinator", func(t *testing.T) {
		source, target, _ := fixture.NewKeys(t)
		owner, service := beginWithWrite(ctx, t, client, source), cluster.Dial(1)
		worker := resumeSession(t, service, owner.GetHandle())
		fixture.RequireNoError(t, errors.Join(worker.PutCounter(ctx, target, 1), service.Close()))
		worker.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error { return tx.Add(ctx, source, -1, 0, 1) })
		_, err := owner.Commit(ctx)
		fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
		fixture.RequireNoError(t, owner.Abort(ctx))
		fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{source: fixture.Absent, target: fixture.Absent})
	})
}

func TestCoordinatorRecordsFailure(t *testing.T) { virtualtest.Run(t, testCoordinatorRecordsFailure) }

func testCoordinatorRecordsFailure(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	httpClient := &http.Client{Transport: virtualtest.NewTransport(t)}
	client, service := cluster.Dial(0), rpc.NewTransactionServiceClient(httpClient, cluster.GetURL(1))
	addToAbsentCounter := func(handle string, rollsBack bool) {
		request := &rpc.AddRequest{Handle: handle, Key: &rpc.Key{Name: "absent"}, Delta: 1, RollbackOnFailure: rollsBack}
		if _, err := service.Add(ctx, connect.NewRequest(request)); connect.CodeOf(err) != connect.CodeNotFound {
			t.Errorf("the Add returned %v, expected not_found", err)
		}
	}
	abortChild := func(handle string, keepsParent ...bool) {
		child, err := service.BeginChild(ctx, connect.NewRequest(&rpc.BeginChildRequest{Handle: handle, RollbackOnFailure: true, KeepParentKey: 7}))
		fixture.RequireNoError(t, err)
		for _, keepParent := range keepsParent {
			_, err = service.Abort(ctx, connect.NewRequest(&rpc.AbortRequest{Handle: child.Msg.Handle, KeepParent: keepParent, KeepParentKey: 7}))
			fixture.RequireNoError(t, err)
		}
	}
	for name, test := range map[string]struct {
		runFailure func(handle string)
		expected   error
	}{
		"plain operation":           {func(handle string) { addToAbsentCounter(handle, false) }, nil},
		"recorded operation":        {func(handle string) { addToAbsentCounter(handle, true) }, fencetx.ErrNotFound},
		"discarded child":           {func(handle string) { abortChild(handle, true, false) }, nil},
		"failed child":              {func(handle string) { abortChild(handle, false) }, fencetx.ErrAborted},
		"discarded after a failure": {func(handle string) { abortChild(handle, false, true) }, fencetx.ErrAborted},
	} {
		owner, err := client.Begin(ctx)
		fixture.RequireNoError(t, err)
		test.runFailure(string(owner.GetHandle()))
		if _, err = owner.Commit(ctx); !errors.Is(err, test.expected) {
			t.Errorf("%s: the commit returned %v, expected %v", name, err, test.expected)
		}
	}
}

func TestSharedSessionAbortsAfterRefusedCommit(t *testing.T) {
	virtualtest.Run(t, testSharedSessionAbortsAfterRefusedCommit)
}

func testSharedSessionAbortsAfterRefusedCommit(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	key, _, _ := fixture.NewKeys(t)
	owner := beginWithWrite(ctx, t, cluster.GetClient(0), key)
	p := startProxy(t, cluster.GetURL(0))
	client := dialCluster(ctx, t, fencetx.ClientConfig{URLs: []string{p.url}, DisableDiscovery: true, FailureTimeout: time.Minute})
	worker := resumeSession(t, client, owner.GetHandle())
	_, err := owner.BeginChild(ctx)
	fixture.RequireNoError(t, err)
	_, err = worker.Commit(ctx)
	fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
	// The proxy drops only responses, so the abort arrives.
	p.isMuted.Store(true)
	writeContext, cancel := context.WithCancel(ctx)
	defer time.AfterFunc(time.Second, cancel).Stop()
	fixture.CheckError(t, worker.PutCounter(writeContext, key, 2), fencetx.ErrOutcomeUnknown)
	for start := time.Now(); errors.Is(err, fencetx.ErrInvalidArgument) && time.Since(start) < 20*time.Second; {
		time.Sleep(10 * time.Millisecond)
		_, err = owner.Commit(ctx)
	}
	fixture.CheckError(t, err, fencetx.ErrAborted)
}

func TestSharedSessionKeepsFailuresConsecutive(t *testing.T) {
	virtualtest.Run(t, testSharedSessionKeepsFailuresConsecutive)
}

func testSharedSessionKeepsFailuresConsecutive(t *testing.T) {
	ctx := t.Context() // The children may need longer than the timeout of startCluster.
	_, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	key, _, _ := fixture.NewKeys(t)
	session := beginWithWrite(ctx, t, cluster.GetClient(0), key)
	session.GetHandle()
	for index := range fencetx.MaxRunningChildren + 100 {
		_, err := session.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			return cmp.Or[error](tx.PutCounter(ctx, key, 2), fencetx.NewError("rejected", "the child fails"))
		}).Wait(ctx)
		if !errors.Is(err, fencetx.ErrApplication) {
			t.Fatalf("child %d returned %v, expected its own error", index, err)
		}
	}
	_, err := session.Commit(ctx)
	fixture.RequireNoError(t, err)
	fixture.CheckCounters(ctx, t, cluster.GetClient(0), map[fencetx.Key]int64{key: 1})
}

func TestSharedSessionCommitsAtDepthLimit(t *testing.T) {
	virtualtest.Run(t, testSharedSessionCommitsAtDepthLimit)
}

func testSharedSessionCommitsAtDepthLimit(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	key, _, _ := fixture.NewKeys(t)
	session := beginWithWrite(ctx, t, cluster.GetClient(0), key)
	sessions := []*fencetx.Session{session}
	for range fencetx.MaxDepth {
		// Sharing costs no level, so the last of these operations is at the limit.
		session.GetHandle()
		fixture.RequireNoError(t, session.Add(ctx, key, 1, 0, 99))
		child, err := session.BeginChild(ctx)
		fixture.RequireNoError(t, err)
		session, sessions = child, append(sessions, child)
	}
	session.GetHandle()
	batch := session.NewBatch()
	batch.QueueAdd(key, 1, 0, 99)
	batch.Run(ctx)
	fixture.CheckError(t, batch.GetError(0), fencetx.ErrInvalidArgument)
	for _, openSession := range slices.Backward(sessions) {
		_, err := openSession.Commit(ctx)
		fixture.RequireNoError(t, err)
	}
	fixture.CheckCounters(ctx, t, cluster.GetClient(0), map[fencetx.Key]int64{key: 1 + fencetx.MaxDepth})
}

func TestResumedSessionCommitsAfterCancel(t *testing.T) {
	virtualtest.Run(t, testResumedSessionCommitsAfterCancel)
}

func testResumedSessionCommitsAfterCancel(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	client := cluster.Dial(0)
	_, key, _ := fixture.NewKeys(t)
	owner, err := client.Begin(ctx)
	fixture.RequireNoError(t, err)
	started := make(chan struct{})
	worker := resumeSession(t, client, owner.GetHandle())
	future := fixture.ClosureProcedure.Start(ctx, worker.Tx, key, fixture.StoreClosure(func(ctx context.Context, _ *fencetx.Tx) error {
		close(started)
		<-ctx.Done()
		return ctx.Err()
	}), fencetx.WithTimeout(20*time.Second))
	select {
	case <-started:
	case <-ctx.Done():
		t.Fatal("the call did not start")
	}
	// Without an acknowledgement the call runs until its revocation.
	cluster.CutLink(1, 0)
	future.Cancel()
	_, err = worker.Commit(ctx)
	cluster.HealLinks()
	fixture.RequireNoError(t, err)
}

func TestChildOfResumedSessionKeepsCaller(t *testing.T) {
	virtualtest.Run(t, testChildOfResumedSessionKeepsCaller)
}

func testChildOfResumedSessionKeepsCaller(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: 30 * time.Second, StableLeaders: true})
	ctx = auth.WithCaller(ctx, &auth.Caller{Name: "first"})
	client := cluster.GetClient(0)
	owner, err := client.Begin(ctx)
	fixture.RequireNoError(t, err)
	child, err := resumeSession(t, client, owner.GetHandle()).BeginChild(ctx)
	fixture.RequireNoError(t, err)
	release := make(chan struct{})
	future := child.StartChild(ctx, func(context.Context, *fencetx.Tx) error {
		<-release
		return nil
	})
	if child.GetHandle() == "" {
		t.Error("the handle is empty")
	}
	close(release)
	_, err = future.Wait(ctx)
	fixture.RequireNoError(t, err)
	commitSession(ctx, t, child)
	commitSession(ctx, t, owner)
}
