package fencetx_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestSessionEventsFollowProgramOrder(t *testing.T) {
	virtualtest.Run(t, testSessionEventsFollowProgramOrder)
}

func testSessionEventsFollowProgramOrder(t *testing.T) {
	const reservedRecordPrefix = "refused/"
	ctx, application := t.Context(), newApplication()
	application.Registry.ReserveRecords(reservedRecordPrefix)
	client := fencetxtest.Start(t, application, fencetxtest.Options{StableLeaders: true}).Dial(0)
	_, second, third := newKeys(t)
	programs := []func(*fencetx.Session) error{
		func(s *fencetx.Session) error {
			requireNoError(t, callAt(ctx, s.Tx, second, emitTexts("first")))
			_, err := s.Get(ctx, fencetx.Key{Name: reservedRecordPrefix})
			checkError(t, err, fencetx.ErrPermissionDenied)
			return emitTexts("second")(ctx, s.Tx)
		},
		func(s *fencetx.Session) error {
			later := closureProcedure.Start(ctx, s.Tx, second, storeClosure(emitTexts("second")))
			_, err := s.Get(ctx, third)
			checkError(t, err, fencetx.ErrNotFound)
			requireNoError(t, callAt(ctx, s.Tx, third, emitTexts("first")))
			_, err = later.Wait(ctx)
			return err
		},
		func(s *fencetx.Session) error {
			child, err := s.BeginChild(ctx)
			requireNoError(t, err)
			requireNoError(t, errors.Join(callAt(ctx, s.Tx, second, emitTexts("first")), emitTexts("second")(ctx, child.Tx)))
			_, err = child.Commit(ctx)
			return err
		},
	}
	for _, program := range programs {
		session, err := client.Begin(ctx)
		requireNoError(t, err)
		requireNoError(t, program(session))
		_, err = session.Commit(ctx)
		requireNoError(t, err)
	}
	checkTexts(ctx, t, client, fencetx.FeedRequest{}, "first second", "first second", "first second")
}

func TestUnreadCallKeepsLocks(t *testing.T) { virtualtest.Run(t, testUnreadCallKeepsLocks) }

func testUnreadCallKeepsLocks(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial(0)
	_, key, _ := newKeys(t)
	session, err := client.Begin(ctx)
	requireNoError(t, err)
	hasRead := make(chan error, 1)
	call := closureProcedure.Start(ctx, session.Tx, key, storeClosure(func(ctx context.Context, tx *fencetx.Tx) error {
		_, err := tx.Get(ctx, key)
		hasRead <- err
		return nil
	}))
	checkError(t, receiveValue(ctx, t, hasRead), fencetx.ErrNotFound)
	// A call that is cancelled before its reply frees its locks in any case.
	time.Sleep(300 * time.Millisecond)
	call.Cancel()
	limited, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	requireNoError(t, runRoot(limited, client, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, key, 1) }))
	_, err = session.Commit(ctx)
	requireNoError(t, err)
}

func TestSessionContextsRefuseTopLevelTransactions(t *testing.T) {
	virtualtest.Run(t, testSessionContextsRefuseTopLevelTransactions)
}

func testSessionContextsRefuseTopLevelTransactions(t *testing.T) {
	ctx, cluster := startCluster(t, fencetxtest.Options{StableLeaders: true})
	client := cluster.Dial()
	session, err := client.Begin(ctx)
	requireNoError(t, err)
	runInner := func(ctx context.Context, _ *fencetx.Tx) error { return client.RunTransaction(ctx, emitTexts()) }
	_, startErr := session.StartChild(ctx, runInner).Wait(ctx)
	for _, err := range []error{runInner(session.GetContext(), nil), session.RunChild(ctx, runInner), startErr} {
		checkError(t, err, &fencetx.Error{Code: fencetx.CodeInvalidArgument, Reason: "inside_transaction"})
	}
	requireNoError(t, runInner(fencetx.DetachContext(session.GetContext()), nil))
	requireNoError(t, session.Abort(ctx))
}
