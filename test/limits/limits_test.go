package limits

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// recordsPerCall keeps a call well within its deadline.
const recordsPerCall = 5000

func TestTransactionsAtTheirLimits(t *testing.T) {
	runLimitCases(t, []limitCase{
		{"locks at one shard", checkManyLocks}, {"writes at one shard", checkLargeWrites}, {"locks of all transactions", checkShardTotal},
		{"depth and failed children", checkNesting}, {"fan-out", checkFanOuts}, {"subtransactions", checkSubtransactions},
		{"freight requests", checkFreightRequests}, {"open transactions", checkOpenTransactions},
	})
}

// getCallOptions lets a call with thousands of operations outlast a deadline, unless -full promises an idle machine.
func getCallOptions() []fencetx.CallOption {
	if *isFull {
		return nil
	}
	return []fencetx.CallOption{fencetx.WithLongRunning()}
}

// callForRange calls procedure for the first count records of the case, in parts.
func callForRange[Out any](ctx context.Context, f *fixture, tx *fencetx.Tx, procedure *fencetx.Procedure[recordRange, Out], count int) (outputs []Out, _ error) {
	for first := 0; first < count; first += recordsPerCall {
		records := recordRange{Prefix: f.prefix, First: first, Count: min(recordsPerCall, count-first)}
		output, err := procedure.Call(ctx, tx, records.getKey(0), records, getCallOptions()...)
		if err != nil {
			return nil, err
		}
		outputs = append(outputs, output)
	}
	return outputs, nil
}

func (f *fixture) requireSum(recordCount, expected int) {
	f.Helper()
	var sums []int64
	f.requireNoError(f.client.RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
		sums, err = callForRange(ctx, f, tx, sumCounters, recordCount)
		return err
	}, fencetx.WithIdempotent(), fencetx.WithConflictTimeout(caseTimeout)))
	actual := 0
	for _, sum := range sums {
		actual += int(sum)
	}
	if actual != expected {
		f.Fatalf("the sum of %d counters is %d, expected %d", recordCount, actual, expected)
	}
}

// checkManyLocks fails over during the installation of the deltas, none of which may be lost or repeated.
func checkManyLocks(f *fixture) {
	count := scaleCount(1_000_000)
	for _, procedure := range []*fencetx.Procedure[recordRange, struct{}]{createCounters, incrementCounters} {
		f.requireNoError(f.client.RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			_, err := callForRange(ctx, f, tx, procedure, count)
			return err
		}, fencetx.WithConflictTimeout(caseTimeout)))
	}
	if *isFull {
		time.Sleep(200 * time.Millisecond)
	}
	f.startFailover()
	f.requireSum(count, 2*count)
}

func checkLargeWrites(f *fixture) {
	const maxCount = protocol.MaxShardBytes / fencetx.MaxValueBytes
	value := bytes.Repeat([]byte{7}, fencetx.MaxValueBytes)
	getKey := func(index int) fencetx.Key {
		name := fmt.Sprintf("example/%s%d/", f.prefix, index)
		return fencetx.Key{Site: targetSite, Name: name + strings.Repeat("x", fencetx.MaxKeyBytes-len(name))}
	}
	putAll := func(ctx context.Context, tx *fencetx.Tx, count int) error {
		var writers errgroup.Group
		for index := range count {
			writers.Go(func() error { return tx.Put(ctx, getKey(index), value) })
		}
		return writers.Wait()
	}
	f.requireError(f.client.RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) error { return putAll(ctx, tx, maxCount+1) }), fencetx.ErrInvalidArgument)
	f.requireNoError(f.client.RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		defer f.startFailover()
		return putAll(ctx, tx, maxCount)
	}, fencetx.WithIdempotent()))
	f.requireNoError(f.client.RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		return runInParallel(4*maxCount, 4*maxCount, func(index int) error {
			actual, err := tx.Get(ctx, getKey(index%maxCount))
			if err == nil && !bytes.Equal(actual, value) {
				return fmt.Errorf("record %d has %d bytes that differ from the %d written", index%maxCount, len(actual), len(value))
			}
			return err
		})
	}, fencetx.WithIdempotent()))
}

// checkShardTotal fills the shard with the read locks of transactions that then expire.
func checkShardTotal(f *fixture) {
	const sessionCount = 4
	count := scaleCount(protocol.NewSettings().ShardLimits.MaxLocks/sessionCount - 100)
	lockRecords := func() error {
		session, err := f.client.Begin(f.ctx)
		if err != nil {
			return err
		}
		abortSession := func() { _ = session.Abort(context.WithoutCancel(f.ctx)) } // It may have expired.
		f.Cleanup(abortSession)
		_, err = callForRange(f.ctx, f, session.Tx, sumCounters, count)
		if err != nil {
			abortSession()
		}
		return err
	}
	for range sessionCount {
		f.requireNoError(f.retryTransaction(lockRecords))
	}
	if *isFull {
		f.requireError(lockRecords(), fencetx.ErrConflict)
	}
	f.startFailover()
}

func checkNesting(f *fixture) {
	runChildren := func(count int) error {
		return f.client.RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			defer f.startFailover()
			records := recordRange{Prefix: f.prefix, Count: count}
			_, err := failChildren.Call(ctx, tx, records.getKey(0), records, getCallOptions()...)
			return err
		}, fencetx.WithIdempotent())
	}
	f.requireNoError(runChildren(2 * protocol.MaxFailedChildren))
	f.requireError(runChildren(2*protocol.MaxFailedChildren+3), fencetx.ErrInvalidArgument)
	f.requireSum(3*protocol.MaxFailedChildren, protocol.MaxFailedChildren)
	if depth, err := nestCalls.Run(f.ctx, f.client, fencetx.MaxDepth, fencetx.WithIdempotent()); err != nil || depth != fencetx.MaxDepth {
		f.Errorf("the calls reached depth %d with error %v, expected %d", depth, err, fencetx.MaxDepth)
	}
	_, err := nestCalls.Run(f.ctx, f.client, fencetx.MaxDepth+1, fencetx.WithIdempotent())
	f.requireError(err, fencetx.ErrInvalidArgument)
}

func checkFanOuts(f *fixture) {
	defer time.AfterFunc(100*time.Millisecond, f.startFailover).Stop()
	for _, shape := range []fanOut{
		{Count: 100, OutputBytes: 1 << 20},
		{Count: scaleCount(100), OutputBytes: fencetx.MaxPayloadBytes},
		{Count: scaleCount(100), InputBytes: fencetx.MaxPayloadBytes},
		{Count: fencetx.MaxRunningChildren, OutputBytes: scaleCount(60_000)},
	} {
		var info fencetx.RunInfo
		byteCount, err := runFanOut.Run(f.ctx, f.client, shape, fencetx.WithIdempotent(), fencetx.WithInfo(&info))
		if err != nil || byteCount != shape.Count*shape.OutputBytes {
			f.Fatalf("the fan-out %+v returned %d bytes and error %v", shape, byteCount, err)
		}
		f.Logf("%+v: %+v", shape, info)
	}
	f.startFailover()
	_, err := runFanOut.Run(f.ctx, f.client, fanOut{Count: fencetx.MaxRunningChildren + 1}, fencetx.WithIdempotent())
	f.requireError(err, fencetx.ErrInvalidArgument)
	if *isFull {
		// The caller's limit or that of the link refuses it, whichever is reached first.
		_, err = runFanOut.Run(f.ctx, f.client, fanOut{Count: 1000, OutputBytes: 1 << 20}, fencetx.WithIdempotent(), fencetx.WithMaxAttempts(3))
		if !errors.Is(err, fencetx.ErrOverloaded) {
			f.requireError(err, fencetx.ErrInvalidArgument)
		}
		// Together these exceed the executor's limit on outputs, so some must be repeated.
		f.requireNoError(runInParallel(6, 6, func(int) error {
			_, err := runFanOut.Run(f.ctx, f.client, fanOut{Count: 100, OutputBytes: 1 << 20}, fencetx.WithIdempotent())
			return err
		}))
	}
	f.requireNoError(runInParallel(scaleCount(200), 200, func(int) error {
		_, err := runFanOut.Run(f.ctx, f.client, fanOut{Count: fencetx.MaxRunningChildren}, fencetx.WithIdempotent())
		return err
	}))
}

func runInParallel(count, concurrency int, run func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}

func checkSubtransactions(f *fixture) {
	count := scaleCount(65_536)
	f.requireNoError(f.retryTransaction(func() error {
		session, err := f.client.Begin(f.ctx)
		if err != nil {
			return err
		}
		err = runInParallel(count, 256, func(index int) error {
			child, err := session.BeginChild(f.ctx)
			if records := (recordRange{Prefix: f.prefix, First: index, Count: 1}); err == nil {
				_, err = createCounters.Call(f.ctx, child.Tx, records.getKey(0), records)
			}
			if err == nil {
				_, err = child.Commit(f.ctx)
			}
			return err
		})
		if err != nil {
			return errors.Join(err, session.Abort(f.ctx))
		}
		if *isFull {
			_, err = session.BeginChild(f.ctx)
			f.requireError(err, fencetx.ErrInvalidArgument)
		}
		f.startFailover()
		_, err = session.Commit(f.ctx)
		return err
	}))
	f.requireSum(count, count)
}

// checkOpenTransactions opens transactions that each hold a lock at the shard, and lets them expire together.
func checkOpenTransactions(f *fixture) {
	client := f.dialClient()
	// The unrelated writes need the remainder.
	sessions := make([]*fencetx.Session, scaleCount(protocol.NewSettings().MaxOpenTransactions-100))
	f.requireNoError(runInParallel(len(sessions), 256, func(index int) error {
		return f.retryTransaction(func() (err error) {
			sessions[index], err = client.Begin(f.ctx)
			if records := (recordRange{Prefix: f.prefix, First: index, Count: 1}); err == nil {
				_, err = createCounters.Call(f.ctx, sessions[index].Tx, records.getKey(0), records)
			}
			return err
		})
	}))
	f.startFailover()
	if *isFull {
		time.Sleep(getPauseDuration() + sessions[0].GetDeadline())
		ended := slices.DeleteFunc(slices.Clone(sessions), func(session *fencetx.Session) bool { return session.GetContext().Err() == nil })
		if len(ended) > 0 {
			f.Errorf("%d of %d transactions have ended early, the first with: %v", len(ended), len(sessions), context.Cause(ended[0].GetContext()))
		}
	}
	f.requireNoError(client.Close())
	f.requireSum(len(sessions), 0)
}

func checkFreightRequests(f *fixture) {
	const maxSlots, maxBerths, maxChoices, maxEntries = 1000, 32, 16, 5000
	client := freight.NewClient(f.client)
	items := []freight.Item{{Kind: freight.KindBerth, Site: targetSite, ID: f.prefix}}
	booking, query := freight.Booking{ID: strings.Repeat(f.prefix, 256)}, freight.Query{}
	for index := range maxEntries {
		id := fmt.Sprintf("%s%0255d", f.prefix, index)
		items = append(items, freight.Item{Kind: freight.KindVoyage, Site: targetSite, ID: id, Quantity: 2})
		query.Voyages = append(query.Voyages, freight.Record{Site: targetSite, ID: id})
		if index < maxSlots {
			booking.Slots = append(booking.Slots, freight.SlotRequest{Site: targetSite, Voyage: id, Count: 1})
		}
	}
	booking.Berths = make([]freight.BerthRequest, maxBerths)
	for index := range maxBerths * maxChoices {
		request := &booking.Berths[index/maxChoices]
		request.Choices = append(request.Choices, freight.BerthWindow{Site: targetSite, Berth: f.prefix, Window: int64(index)})
	}
	_, err := client.Load(f.ctx, items, nil)
	f.requireNoError(err)
	f.startFailover()
	// The freight client returns a refusal with a long retry hint to its caller.
	f.requireNoError(f.retryTransaction(func() error {
		_, err := client.Book(f.ctx, booking)
		return err
	}))
	f.requireNoError(runInParallel(scaleCount(300), 300, func(int) error {
		return f.retryTransaction(func() error {
			quote, err := client.Quote(f.ctx, query)
			if err == nil && (quote.Voyages[maxSlots-1] != 1 || quote.Voyages[maxSlots] != 2) {
				return fmt.Errorf("the last booked voyage and the next have %v slots, expected 1 and 2", quote.Voyages[maxSlots-1:][:2])
			}
			return err
		})
	}))
}

func TestRunawayProcedures(t *testing.T) {
	f := startCluster(t)
	// requireRefusal starts runs that time out, until the node refuses their procedure.
	requireRefusal := func(f *fixture, concurrency int, run func(options ...fencetx.RunOption) error) {
		f.requireNoError(runInParallel(concurrency, concurrency, func(int) error {
			for f.ctx.Err() == nil {
				err := run(fencetx.WithTransactionTimeout(200*time.Millisecond), fencetx.WithMaxAttempts(1))
				if errors.Is(err, fencetx.ErrOverloaded) && strings.Contains(err.Error(), "have not returned") {
					return nil
				}
				time.Sleep(10 * time.Millisecond)
			}
			return errors.New("the node never refused the procedure")
		}))
	}
	f.runCase("blocked", "", false, func(f *fixture) {
		requireRefusal(f, 500, func(options ...fencetx.RunOption) error {
			_, err := blockForEver.Run(f.ctx, f.client, struct{}{}, options...)
			return err
		})
	})
	if !*isFull {
		// Spinning procedures would take the processors of other packages' tests.
		return
	}
	f.runCase("spinning", "", false, func(f *fixture) {
		f.requireNoError(runInParallel(50, 50, func(int) error {
			_, err := spinFor.Run(f.ctx, f.client, 2*time.Second, fencetx.WithMaxAttempts(1))
			return err
		}))
		requireRefusal(f, 50, func(options ...fencetx.RunOption) error {
			_, err := spinFor.Run(f.ctx, f.client, time.Hour, options...)
			return err
		})
		time.Sleep(3 * time.Second)
	})
}
