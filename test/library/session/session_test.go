package session_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestSession(t *testing.T) { virtualtest.Run(t, testSession) }

func testSession(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{Deadline: fixture.SessionDeadline, StableLeaders: true})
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
	fixture.RequireNoError(t, err)
	fixture.RequireNoError(t, session.PutCounter(ctx, key, 1))
	return session
}

// No repeat changes the answer for a handle from before a restore.
func testForeignHandle(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	for name, client := range map[string]*fencetx.Client{"in-process": cluster.GetClient(0), "network": cluster.Dial(1)} {
		session, err := client.Begin(ctx)
		fixture.RequireNoError(t, err)
		handle, err := protocol.ParseHandle(string(session.GetHandle()))
		fixture.RequireNoError(t, err)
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
	fixture.RequireNoError(t, err)
	copy(parsed.Token[8:], "altered")
	return fencetx.Handle(protocol.EncodeHandle(parsed))
}

func resumeSession(t *testing.T, client *fencetx.Client, handle fencetx.Handle) *fencetx.Session {
	t.Helper()
	session, err := client.Resume(handle)
	fixture.RequireNoError(t, err)
	return session
}

func commitSession(ctx context.Context, t *testing.T, session *fencetx.Session) fencetx.Timestamp {
	t.Helper()
	timestamp, err := session.Commit(ctx)
	fixture.RequireNoError(t, err)
	return timestamp
}

func checkOutcome(
	ctx context.Context, t *testing.T, client *fencetx.Client, handle fencetx.Handle, expected fencetx.Outcome, expectedTimestamp fencetx.Timestamp,
) {
	t.Helper()
	if outcome, timestamp, err := client.GetOutcome(ctx, handle); err != nil || outcome != expected || timestamp != expectedTimestamp {
		t.Errorf("outcome is %s at %d, %v; expected %s at %d", outcome, timestamp, err, expected, expectedTimestamp)
	}
}

func testOutcomes(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, second, third := fixture.NewKeys(t)
	client, other := cluster.Dial(0), cluster.Dial(1)
	committed, aborted := beginWithWrite(ctx, t, client, second), beginWithWrite(ctx, t, client, third)
	checkOutcome(ctx, t, other, committed.GetHandle(), fencetx.OutcomeOpen, 0)

	timestamp := commitSession(ctx, t, committed)
	checkOutcome(ctx, t, other, committed.GetHandle(), fencetx.OutcomeCommitted, timestamp)
	if repeated := commitSession(ctx, t, resumeSession(t, other, committed.GetHandle())); timestamp == 0 || repeated != timestamp {
		t.Errorf("a repeated commit has timestamp %d, the first had %d", repeated, timestamp)
	}
	fixture.CheckError(t, committed.Abort(ctx), fencetx.ErrAlreadyCommitted)
	fixture.CheckError(t, committed.PutCounter(ctx, second, 2), fencetx.ErrAlreadyCommitted)
	fixture.CheckError(t, resumeSession(t, other, committed.GetHandle()).Abort(ctx), fencetx.ErrAlreadyCommitted)

	fixture.RequireNoError(t, aborted.Abort(ctx))
	fixture.RequireNoError(t, resumeSession(t, other, aborted.GetHandle()).Abort(ctx))
	checkOutcome(ctx, t, other, aborted.GetHandle(), fencetx.OutcomeAborted, 0)
	for _, session := range []*fencetx.Session{aborted, resumeSession(t, other, aborted.GetHandle())} {
		_, err := session.Commit(ctx)
		fixture.CheckError(t, err, fencetx.ErrAborted)
	}
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{second: 1, third: fixture.Absent})
}

func testRenewal(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	first, second, third := fixture.NewKeys(t)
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
	fixture.CheckError(t, ended[0].Cause, fencetx.ErrExpired)
	commitSession(ctx, t, resumeSession(t, client, manual.GetHandle()))
	commitSession(ctx, t, automatic)
	_, err = abandoned.Commit(ctx)
	fixture.CheckError(t, err, fencetx.ErrExpired)
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{first: 1, second: 1, third: fixture.Absent})
}

func testDeadClient(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, key, _ := fixture.NewKeys(t)
	client := cluster.Dial(0)
	session := beginWithWrite(ctx, t, client, key)
	fixture.RequireNoError(t, client.Close())
	fixture.CheckError(t, session.PutCounter(ctx, key, 2), fencetx.ErrCanceled)
	_, err := fixture.EchoProcedure.Run(ctx, client, nil)
	fixture.CheckError(t, err, fencetx.ErrCanceled)
	if output, err := fixture.IncrementProcedure.Run(ctx, cluster.GetClient(2), fixture.Increment{Key: key, Delta: 5}); err != nil || output != 5 {
		t.Errorf("output is %d, %v; expected 5, without the dead client's write", output, err)
	}
}

func testHandlePassing(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	first, second, third := fixture.NewKeys(t)
	client, service := cluster.Dial(0), cluster.Dial(2)
	parent := beginWithWrite(ctx, t, client, first)

	child, err := parent.BeginChild(ctx)
	fixture.RequireNoError(t, err)
	resumed := resumeSession(t, service, child.GetHandle())
	fixture.RequireNoError(t, errors.Join(resumed.Add(ctx, first, 1, 0, 10), resumed.PutCounter(ctx, second, 1)))
	commitSession(ctx, t, resumed)
	commitSession(ctx, t, child)

	child, err = resumeSession(t, service, parent.GetHandle()).BeginChild(ctx)
	fixture.RequireNoError(t, err)
	fixture.RequireNoError(t, errors.Join(child.PutCounter(ctx, third, 1), child.Abort(ctx)))
	if err := resumeSession(t, service, child.GetHandle()).PutCounter(ctx, third, 2); err == nil {
		t.Error("a write in an aborted child succeeded")
	}
	commitSession(ctx, t, parent)
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{first: 2, second: 1, third: fixture.Absent})
}

func testInvalidHandles(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	key, _, _ := fixture.NewKeys(t)
	client := cluster.Dial(0)
	_, err := client.Resume("not a handle")
	fixture.CheckError(t, err, fencetx.ErrInvalidArgument)
	_, err = client.Begin(ctx, fencetx.WithSnapshot())
	fixture.CheckError(t, err, fencetx.ErrInvalidArgument)

	session := beginWithWrite(ctx, t, client, key)
	altered := resumeSession(t, client, alterToken(t, session.GetHandle()))
	fixture.CheckError(t, altered.PutCounter(ctx, key, 2), &fencetx.Error{Code: fencetx.CodeAborted, Reason: "unknown_handle"})
	fixture.CheckError(t, altered.Abort(ctx), fencetx.ErrNotFound)
	commitSession(ctx, t, session)
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{key: 1})
}

func testRemoteAbort(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	key, _, _ := fixture.NewKeys(t)
	session := beginWithWrite(ctx, t, cluster.Dial(0), key)
	fixture.RequireNoError(t, resumeSession(t, cluster.GetClient(1), session.GetHandle()).Abort(ctx))
	fixture.ReceiveValue(ctx, t, session.GetContext().Done())
	fixture.CheckError(t, context.Cause(session.GetContext()), fencetx.ErrAborted)
}

func testConflicts(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	_, key, _ := fixture.NewKeys(t)
	client := cluster.Dial(0)
	holder := beginWithWrite(ctx, t, client, key)
	_, err := fixture.IncrementProcedure.Run(ctx, client, fixture.Increment{Key: key, Delta: 1}, fencetx.WithConflictTimeout(50*time.Millisecond))
	fixture.CheckError(t, err, fencetx.ErrConflict)

	var info fencetx.RunInfo
	fixture.RequireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		err := tx.Add(ctx, key, 1, 0, 10, fencetx.NoWait())
		if errors.Is(err, fencetx.ErrConflict) {
			commitSession(ctx, t, holder)
		}
		return err
	}, fencetx.WithInfo(&info)))
	if info.AttemptCount < 2 || info.Timestamp == 0 {
		t.Errorf("info is %+v, expected a commit after a retry", info)
	}
	fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{key: 2})
}

func testTransactionPanic(ctx context.Context, t *testing.T, cluster *fencetxtest.Cluster) {
	key, _, _ := fixture.NewKeys(t)
	client := cluster.Dial(0)
	defer func() {
		if value := recover(); value != fixture.ErrSoldOut {
			t.Errorf("recovered %v, expected the body's panic", value)
		}
		fixture.CheckCounters(ctx, t, client, map[fencetx.Key]int64{key: fixture.Absent})
	}()
	fixture.RequireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		fixture.RequireNoError(t, tx.PutCounter(ctx, key, 1))
		panic(fixture.ErrSoldOut)
	}))
}
