package limits

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight/freightservice"
)

// nodeVariable makes the test binary a node.
const nodeVariable = "LIMITS_TEST_NODE"

func TestMain(m *testing.M) {
	if os.Getenv(nodeVariable) != "" {
		os.Exit(cli.Execute(cli.NewCommand("limits", newApplication(), cli.Options{})))
	}
	m.Run()
}

// recordRange names Count records of targetSite.
type recordRange struct {
	Prefix       string
	First, Count int
}

func (r recordRange) getKey(offset int) fencetx.Key {
	return fencetx.Key{Site: targetSite, Name: fmt.Sprintf("%s%x", r.Prefix, r.First+offset)}
}

// fanOut describes Count parallel calls of resizePayload.
type fanOut struct{ Count, InputBytes, OutputBytes int }

var (
	createCounters    = fencetx.NewProcedure[recordRange, struct{}]("test.create_counters")
	incrementCounters = fencetx.NewProcedure[recordRange, struct{}]("test.increment_counters")
	sumCounters       = fencetx.NewProcedure[recordRange, int64]("test.sum_counters")
	// failChildren creates each counter in a child, and fails those at odd offsets.
	failChildren = fencetx.NewProcedure[recordRange, struct{}]("test.fail_children")
	// nestCalls calls itself as often as its input says, at alternating sites, and returns the number of calls.
	nestCalls = fencetx.NewProcedure[int, int]("test.nest_calls")
	// resizePayload returns as many bytes as the first four of its input say.
	resizePayload = fencetx.NewProcedure[[]byte, []byte]("test.resize_payload")
	// runFanOut returns the total size of the outputs.
	runFanOut    = fencetx.NewProcedure[fanOut, int]("test.run_fan_out")
	spinFor      = fencetx.NewProcedure[time.Duration, struct{}]("test.spin_for")
	blockForEver = fencetx.NewProcedure[struct{}, struct{}]("test.block_for_ever")
)

var errPlanned = errors.New("planned failure")

func newApplication() fencetx.Application {
	application := freightservice.NewApplication()
	registerCounterProcedures(application.Registry)
	registerCallProcedures(application.Registry)
	spinFor.RegisterPublic(application.Registry, func(_ context.Context, _ *fencetx.Tx, duration time.Duration) (struct{}, error) {
		for start := time.Now(); ; {
			if time.Since(start) >= duration {
				return struct{}{}, nil
			}
		}
	})
	blockForEver.RegisterPublic(application.Registry, func(context.Context, *fencetx.Tx, struct{}) (struct{}, error) { select {} })
	return application
}

func registerCounterProcedures(registry *fencetx.Registry) {
	type operation func(ctx context.Context, tx *fencetx.Tx, key fencetx.Key, offset int) error
	registerLoop := func(procedure *fencetx.Procedure[recordRange, struct{}], runOperation operation) {
		procedure.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, records recordRange) (_ struct{}, err error) {
			for offset := 0; offset < records.Count && err == nil; offset++ {
				err = runOperation(ctx, tx, records.getKey(offset), offset)
			}
			return struct{}{}, err
		})
	}
	registerLoop(createCounters, func(ctx context.Context, tx *fencetx.Tx, key fencetx.Key, _ int) error {
		return tx.PutCounter(ctx, key, 1)
	})
	registerLoop(incrementCounters, func(ctx context.Context, tx *fencetx.Tx, key fencetx.Key, _ int) error {
		return tx.Add(ctx, key, 1, 0, math.MaxInt64)
	})
	registerLoop(failChildren, func(ctx context.Context, tx *fencetx.Tx, key fencetx.Key, offset int) error {
		err := tx.RunChild(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			if err := tx.PutCounter(ctx, key, 1); err != nil || offset%2 == 0 {
				return err
			}
			return errPlanned
		})
		if err != nil && strings.Contains(err.Error(), errPlanned.Error()) {
			return nil
		}
		return err
	})
	sumCounters.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, records recordRange) (sum int64, _ error) {
		for offset := range records.Count {
			value, err := tx.GetCounter(ctx, records.getKey(offset))
			if err != nil && !errors.Is(err, fencetx.ErrNotFound) {
				return 0, err
			}
			sum += value
		}
		return sum, nil
	})
}

func registerCallProcedures(registry *fencetx.Registry) {
	nestCalls.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, remainingCount int) (int, error) {
		if remainingCount == 0 {
			return 0, nil
		}
		key := fencetx.Key{Site: []string{targetSite, clientSite}[remainingCount%2], Name: "any"}
		count, err := nestCalls.Call(ctx, tx, key, remainingCount-1)
		return count + 1, err
	})
	resizePayload.RegisterPublic(registry, func(_ context.Context, _ *fencetx.Tx, input []byte) ([]byte, error) {
		return make([]byte, binary.LittleEndian.Uint32(input)), nil
	})
	runFanOut.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, shape fanOut) (byteCount int, _ error) {
		call := fencetx.Call[[]byte]{At: fencetx.Key{Site: targetSite, Name: "any"}, Input: make([]byte, max(shape.InputBytes, 4))}
		binary.LittleEndian.PutUint32(call.Input, uint32(shape.OutputBytes))
		for _, result := range resizePayload.CallAll(ctx, tx, slices.Repeat([]fencetx.Call[[]byte]{call}, shape.Count)) {
			if result.Err != nil {
				return 0, result.Err
			}
			byteCount += len(result.Output)
		}
		return byteCount, nil
	})
}
