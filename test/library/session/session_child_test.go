package session_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestSessionEventsFollowProgramOrder(t *testing.T) {
	virtualtest.Run(t, testSessionEventsFollowProgramOrder)
}

func testSessionEventsFollowProgramOrder(t *testing.T) {
	const reservedRecordPrefix = "refused/"
	ctx, application := t.Context(), fixture.NewApplication()
	application.Registry.ReserveRecords(reservedRecordPrefix)
	client := fencetxtest.Start(t, application, fencetxtest.Options{StableLeaders: true}).Dial(0)
	_, second, third := fixture.NewKeys(t)
	programs := []func(*fencetx.Session) error{
		func(s *fencetx.Session) error {
			fixture.RequireNoError(t, fixture.CallAt(ctx, s.Tx, second, fixture.EmitTexts("first")))
			_, err := s.Get(ctx, fencetx.Key{Name: reservedRecordPrefix})
			fixture.CheckError(t, err, fencetx.ErrPermissionDenied)
			return fixture.EmitTexts("second")(ctx, s.Tx)
		},
		func(s *fencetx.Session) error {
			later := fixture.ClosureProcedure.Start(ctx, s.Tx, second, fixture.StoreClosure(fixture.EmitTexts("second")))
			_, err := s.Get(ctx, third)
			fixture.CheckError(t, err, fencetx.ErrNotFound)
			fixture.RequireNoError(t, fixture.CallAt(ctx, s.Tx, third, fixture.EmitTexts("first")))
			_, err = later.Wait(ctx)
			return err
		},
		func(s *fencetx.Session) error {
			child, err := s.BeginChild(ctx)
			fixture.RequireNoError(t, err)
			fixture.RequireNoError(t, errors.Join(fixture.CallAt(ctx, s.Tx, second, fixture.EmitTexts("first")), fixture.EmitTexts("second")(ctx, child.Tx)))
			_, err = child.Commit(ctx)
			return err
		},
	}
	for _, program := range programs {
		session, err := client.Begin(ctx)
		fixture.RequireNoError(t, err)
		fixture.RequireNoError(t, program(session))
		_, err = session.Commit(ctx)
		fixture.RequireNoError(t, err)
	}
	fixture.CheckTexts(ctx, t, client, fencetx.FeedRequest{}, "first second", "first second", "first second")
}

func TestUnreadCallKeepsLocks(t *testing.T) { virtualtest.Run(t, testUnreadCallKeepsLocks) }

func testUnreadCallKeepsLocks(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial(0)
	_, key, _ := fixture.NewKeys(t)
	session, err := client.Begin(ctx)
	fixture.RequireNoError(t, err)
	hasRead := make(chan error, 1)
	call := fixture.ClosureProcedure.Start(ctx, session.Tx, key, fixture.StoreClosure(func(ctx context.Context, tx *fencetx.Tx) error {
		_, err := tx.Get(ctx, key)
		hasRead <- err
		return nil
	}))
	fixture.CheckError(t, fixture.ReceiveValue(ctx, t, hasRead), fencetx.ErrNotFound)
	// A call that is cancelled before its reply frees its locks in any case.
	time.Sleep(300 * time.Millisecond)
	call.Cancel()
	limited, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	fixture.RequireNoError(t, fixture.RunRoot(limited, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, key, 1) }))
	_, err = session.Commit(ctx)
	fixture.RequireNoError(t, err)
}

func TestSessionContextsRefuseTopLevelTransactions(t *testing.T) {
	virtualtest.Run(t, testSessionContextsRefuseTopLevelTransactions)
}

func testSessionContextsRefuseTopLevelTransactions(t *testing.T) {
	ctx, cluster := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial()
	session, err := client.Begin(ctx)
	fixture.RequireNoError(t, err)
	runInner := func(ctx context.Context, _ *fencetx.Tx) error { return client.RunTransaction(ctx, fixture.EmitTexts()) }
	_, startErr := session.StartChild(ctx, runInner).Wait(ctx)
	procedureErr := fixture.RunRoot(ctx, client, func(_ context.Context, tx *fencetx.Tx) error { return tx.RunChild(ctx, runInner) })
	for _, err := range []error{runInner(session.GetContext(), nil), session.RunChild(ctx, runInner), startErr, procedureErr} {
		fixture.CheckError(t, err, &fencetx.Error{Code: fencetx.CodeInvalidArgument, Reason: "inside_transaction"})
	}
	fixture.RequireNoError(t, runInner(fencetx.DetachContext(session.GetContext()), nil))
	fixture.RequireNoError(t, session.Abort(ctx))
}
