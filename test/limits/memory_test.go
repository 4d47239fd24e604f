package limits

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
)

// TestLoadsBeyondTheMemoryLimit offers more than any node can hold. It is meant for nodes in cgroups with a memory
// limit, and fails if one of them exits or does not serve afterwards.
func TestLoadsBeyondTheMemoryLimit(t *testing.T) {
	if !*isFull {
		t.Skip("needs -full")
	}
	const loadDuration = 8 * time.Second
	value := make([]byte, fencetx.MaxValueBytes)
	lockRecords := func(count int) func(context.Context, *fencetx.Client, int) error {
		return func(ctx context.Context, client *fencetx.Client, number int) error {
			session, err := client.Begin(ctx)
			if records := (recordRange{First: number * count, Count: count}); err == nil {
				_, err = createCounters.Call(ctx, session.Tx, records.getKey(0), records)
			}
			return err
		}
	}
	runFanOuts := func(shape fanOut) func(context.Context, *fencetx.Client, int) error {
		return func(ctx context.Context, client *fencetx.Client, _ int) error {
			_, err := runFanOut.Run(ctx, client, shape, fencetx.WithIdempotent())
			return err
		}
	}
	for _, load := range []struct {
		name        string
		concurrency int
		run         func(ctx context.Context, client *fencetx.Client, number int) error
	}{
		{"small transactions", 256, lockRecords(15)},
		{"large transactions", 8, lockRecords(recordsPerCall)},
		{"large values", 64, func(ctx context.Context, client *fencetx.Client, number int) error {
			return client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
				return tx.Put(ctx, fencetx.Key{Site: targetSite, Name: fmt.Sprint("example/", number%256)}, value)
			})
		}},
		{"wide fan-outs", 200, runFanOuts(fanOut{Count: fencetx.MaxRunningChildren})},
		{"large outputs", 8, runFanOuts(fanOut{Count: 100, OutputBytes: 1 << 20})},
	} {
		t.Run(load.name, func(t *testing.T) {
			f := startCluster(t)
			ctx, cancel := context.WithTimeout(t.Context(), loadDuration)
			defer cancel()
			_ = runInParallel(load.concurrency, load.concurrency, func(number int) error {
				for ; ctx.Err() == nil; number += load.concurrency {
					if err := load.run(ctx, f.client, number); err != nil {
						time.Sleep(retryDelay)
					}
				}
				return nil
			})
			f.requireNoError(f.client.Close())
			ctx, cancel = context.WithTimeout(t.Context(), 4*loadDuration)
			defer cancel()
			_, err := createCounters.Run(ctx, f.dialClient(), recordRange{Prefix: "last", Count: 1}, fencetx.WithIdempotent())
			f.requireNoError(err)
		})
	}
}
