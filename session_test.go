package fencetx_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

const sessionDeadline = time.Second

func TestSession(t *testing.T) { virtualtest.Run(t, testSession) }

func testSession(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{Deadline: sessionDeadline, StableLeaders: true})
	for name, test := range map[string]func(context.Context, *testing.T, *fencetxtest.Cluster){
		"outcomes":          testOutcomes,
		"renewal":           testRenewal,
		"dead client":       testDeadClient,
		"handle passing":    testHandlePassing,
		"invalid handles":   testInvalidHandles,
		"foreign handle":    testForeignHandle,
		"remote abort":      testRemoteAbort,
		"conflicts":         testConflicts,
		"transaction panic": testTransactionPanic,
	} {
		virtualtest.RunStep(t, name, func(t *testing.T) { test(ctx, t, cluster) })
	}
}

// beginWithWrite opens a transaction that has set the counter at key to 1.
func beginWithWrite(ctx context.Context, t *testing.T, client *fencetx.Client, key fencetx.Key, options ...fencetx.RunOption) *fencetx.Session {
	t.Helper()
	session, err := client.Begin(ctx, options...)
	requireNoError(t, err)
	requireNoError(t, session.PutCounter(ctx, key, 1))
	return session
}

// No repeat changes the answer for a handle from before a restore.
func testForeignHandle(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	for name, client := range map[string]*fencetx.Client{"in-process": cluster.GetClient(0), "network": cluster.Dial(1)} {
		session, err := client.Begin(ctx)
		requireNoError(t, err)
		handle, err := protocol.ParseHandle(string(session.GetHandle()))
		requireNoError(t, err)
		handle.Token[0]++
		_, err = resumeSession(t, client, fencetx.Handle(protocol.EncodeHandle(handle))).Commit(ctx)
		if !errors.Is(err, fencetx.ErrOutcomeUnknown) || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the %s client has the error %v, expected an unknown outcome without a timeout", name, err)
		}
		_ = session.Abort(ctx) // The transaction has no lock.
	}
}

// alterToken changes the half of the token that tells the handles of one transaction apart.
func alterToken(t *testing.T, handle fencetx.Handle) fencetx.Handle {
	t.Helper()
	parsed, err := protocol.ParseHandle(string(handle))
	requireNoError(t, err)
	copy(parsed.Token[8:], "altered")
	return fencetx.Handle(protocol.EncodeHandle(parsed))
}

func resumeSession(t *testing.T, client *fencetx.Client, handle fencetx.Handle) *fencetx.Session {
	t.Helper()
	session, err := client.Resume(handle)
	requireNoError(t, err)
	return session
}

func commitSession(ctx context.Context, t *testing.T, session *fencetx.Session) fencetx.Timestamp {
	t.Helper()
	timestamp, err := session.Commit(ctx)
	requireNoError(t, err)
	return timestamp
}

func checkOutcome(ctx context.Context, t *testing.T, client *fencetx.Client, handle fencetx.Handle, expected fencetx.Outcome, expectedTimestamp fencetx.Timestamp) {
	t.Helper()
	if outcome, timestamp, err := client.GetOutcome(ctx, handle); err != nil || outcome != expected || timestamp != expectedTimestamp {
		t.Errorf("outcome is %s at %d, %v; expected %s at %d", outcome, timestamp, err, expected, expectedTimestamp)
	}
}

func testOutcomes(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, second, third := newKeys(t)
	client, other := cluster.Dial(0), cluster.Dial(1)
	committed, aborted := beginWithWrite(ctx, t, client, second), beginWithWrite(ctx, t, client, third)
	checkOutcome(ctx, t, other, committed.GetHandle(), fencetx.OutcomeOpen, 0)

	timestamp := commitSession(ctx, t, committed)
	checkOutcome(ctx, t, other, committed.GetHandle(), fencetx.OutcomeCommitted, timestamp)
	if repeated := commitSession(ctx, t, resumeSession(t, other, committed.GetHandle())); timestamp == 0 || repeated != timestamp {
		t.Errorf("a repeated commit has timestamp %d, the first had %d", repeated, timestamp)
	}
	checkError(t, committed.Abort(ctx), fencetx.ErrAlreadyCommitted)
	checkError(t, committed.PutCounter(ctx, second, 2), fencetx.ErrAlreadyCommitted)
	checkError(t, resumeSession(t, other, committed.GetHandle()).Abort(ctx), fencetx.ErrAlreadyCommitted)

	requireNoError(t, aborted.Abort(ctx))
	requireNoError(t, resumeSession(t, other, aborted.GetHandle()).Abort(ctx))
	checkOutcome(ctx, t, other, aborted.GetHandle(), fencetx.OutcomeAborted, 0)
	for _, session := range []*fencetx.Session{aborted, resumeSession(t, other, aborted.GetHandle())} {
		_, err := session.Commit(ctx)
		checkError(t, err, fencetx.ErrAborted)
	}
	checkCounters(ctx, t, client, map[fencetx.Key]int64{second: 1, third: absent})
}

func testRenewal(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	first, second, third := newKeys(t)
	client := cluster.Dial(0)
	automatic := beginWithWrite(ctx, t, client, first)
	manual := beginWithWrite(ctx, t, cluster.GetClient(1), second, fencetx.WithManualRenewal())
	abandoned := beginWithWrite(ctx, t, client, third, fencetx.WithManualRenewal())
	for range 16 {
		time.Sleep(manual.GetDeadline() / 8)
		if ended, err := client.Renew(ctx, []fencetx.Handle{manual.GetHandle()}); err != nil || len(ended) != 0 {
			t.Fatalf("Renew returned %v, %v", ended, err)
		}
	}
	ended, err := client.Renew(ctx, []fencetx.Handle{manual.GetHandle(), abandoned.GetHandle()})
	if err != nil || len(ended) != 1 || ended[0].Handle != abandoned.GetHandle() || ended[0].Outcome != fencetx.OutcomeAborted {
		t.Fatalf("Renew returned %v, %v; expected only the abandoned transaction", ended, err)
	}
	checkError(t, ended[0].Cause, fencetx.ErrExpired)
	commitSession(ctx, t, resumeSession(t, client, manual.GetHandle()))
	commitSession(ctx, t, automatic)
	_, err = abandoned.Commit(ctx)
	checkError(t, err, fencetx.ErrExpired)
	checkCounters(ctx, t, client, map[fencetx.Key]int64{first: 1, second: 1, third: absent})
}

func testDeadClient(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, key, _ := newKeys(t)
	client := cluster.Dial(0)
	session := beginWithWrite(ctx, t, client, key)
	requireNoError(t, client.Close())
	checkError(t, session.PutCounter(ctx, key, 2), fencetx.ErrCanceled)
	_, err := echoProcedure.Run(ctx, client, nil)
	checkError(t, err, fencetx.ErrCanceled)
	if output, err := incrementProcedure.Run(ctx, cluster.GetClient(2), increment{key, 5}); err != nil || output != 5 {
		t.Errorf("output is %d, %v; expected 5, without the dead client's write", output, err)
	}
}

func testHandlePassing(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	first, second, third := newKeys(t)
	client, service := cluster.Dial(0), cluster.Dial(2)
	parent := beginWithWrite(ctx, t, client, first)

	child, err := parent.BeginChild(ctx)
	requireNoError(t, err)
	resumed := resumeSession(t, service, child.GetHandle())
	requireNoError(t, errors.Join(resumed.Add(ctx, first, 1, 0, 10), resumed.PutCounter(ctx, second, 1)))
	commitSession(ctx, t, resumed)
	commitSession(ctx, t, child)

	child, err = resumeSession(t, service, parent.GetHandle()).BeginChild(ctx)
	requireNoError(t, err)
	requireNoError(t, errors.Join(child.PutCounter(ctx, third, 1), child.Abort(ctx)))
	if err := resumeSession(t, service, child.GetHandle()).PutCounter(ctx, third, 2); err == nil {
		t.Error("a write in an aborted child succeeded")
	}
	commitSession(ctx, t, parent)
	checkCounters(ctx, t, client, map[fencetx.Key]int64{first: 2, second: 1, third: absent})
}

func testInvalidHandles(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	key, _, _ := newKeys(t)
	client := cluster.Dial(0)
	_, err := client.Resume("not a handle")
	checkError(t, err, fencetx.ErrInvalidArgument)
	_, err = client.Begin(ctx, fencetx.WithSnapshot())
	checkError(t, err, fencetx.ErrInvalidArgument)

	session := beginWithWrite(ctx, t, client, key)
	altered := resumeSession(t, client, alterToken(t, session.GetHandle()))
	checkError(t, altered.PutCounter(ctx, key, 2), &fencetx.Error{Code: fencetx.CodeAborted, Reason: "unknown_handle"})
	checkError(t, altered.Abort(ctx), fencetx.ErrNotFound)
	commitSession(ctx, t, session)
	checkCounters(ctx, t, client, map[fencetx.Key]int64{key: 1})
}

func testRemoteAbort(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	key, _, _ := newKeys(t)
	session := beginWithWrite(ctx, t, cluster.Dial(0), key)
	requireNoError(t, resumeSession(t, cluster.GetClient(1), session.GetHandle()).Abort(ctx))
	receiveValue(ctx, t, session.GetContext().Done())
	checkError(t, context.Cause(session.GetContext()), fencetx.ErrAborted)
}

func testConflicts(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, key, _ := newKeys(t)
	client := cluster.Dial(0)
	holder := beginWithWrite(ctx, t, client, key)
	_, err := incrementProcedure.Run(ctx, client, increment{key, 1}, fencetx.WithConflictTimeout(50*time.Millisecond))
	checkError(t, err, fencetx.ErrConflict)

	var info fencetx.RunInfo
	requireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		err := tx.Add(ctx, key, 1, 0, 10, fencetx.NoWait())
		if errors.Is(err, fencetx.ErrConflict) {
			commitSession(ctx, t, holder)
		}
		return err
	}, fencetx.WithInfo(&info)))
	if info.AttemptCount < 2 || info.Timestamp == 0 {
		t.Errorf("info is %+v, expected a commit after a retry", info)
	}
	checkCounters(ctx, t, client, map[fencetx.Key]int64{key: 2})
}

func testTransactionPanic(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	key, _, _ := newKeys(t)
	client := cluster.Dial(0)
	defer func() {
		if value := recover(); value != errSoldOut {
			t.Errorf("recovered %v, expected the body's panic", value)
		}
		checkCounters(ctx, t, client, map[fencetx.Key]int64{key: absent})
	}()
	requireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		requireNoError(t, tx.PutCounter(ctx, key, 1))
		panic(errSoldOut)
	}))
}
