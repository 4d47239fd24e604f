package operations

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
)

var childCounts = []int{16, 250, 4000}

var transactionOperations = []operation{
	{"interactive", []int{4, 32, 256}, prepareInteractive},
	{"deep-tree", []int{2, 8, 30}, prepareDeepTree},
	{"wide-tree", childCounts, newTreeOperation(treeShape{})},
	{"wide-tree-one-record", []int{4, 16, 64}, newTreeOperation(treeShape{HasOneRecord: true})},
	{"wide-tree-failures", childCounts, newTreeOperation(treeShape{HasFailures: true})},
	{"call-rounds", childCounts, newTreeOperation(treeShape{RoundSize: 16})},
	{"call-rounds-failures", childCounts, newTreeOperation(treeShape{RoundSize: 16, HasFailures: true})},
	{"local-children", childCounts, newTreeOperation(treeShape{IsLocal: true})},
	{"local-children-failures", childCounts, newTreeOperation(treeShape{IsLocal: true, HasFailures: true})},
	{"concurrent-adds", childCounts, prepareConcurrentAdds},
	{"waiting-readers", childCounts, prepareWaitingReaders},
}

var (
	writeProcedure    = fencetx.NewProcedure[write, struct{}]("operations.write")
	chainProcedure    = fencetx.NewProcedure[[]fencetx.Key, int]("operations.chain")
	treeProcedure     = fencetx.NewProcedure[treeShape, int]("operations.tree")
	childrenProcedure = fencetx.NewProcedure[[]write, int]("operations.children")
	addProcedure      = fencetx.NewProcedure[fencetx.Key, struct{}]("operations.add")
	readProcedure     = fencetx.NewProcedure[fencetx.Key, int64]("operations.read")

	errPlanned = fencetx.NewError("planned", "the child fails after its write")
)

func registerProcedures(registry *fencetx.Registry) {
	writeProcedure.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, input write) (struct{}, error) {
		return struct{}{}, input.executeWrite(ctx, tx)
	})
	countProcedure.RegisterPublic(registry, countRecords)
	chainProcedure.RegisterPublic(registry, runChain)
	treeProcedure.RegisterPublic(registry, runTree)
	childrenProcedure.RegisterPublic(registry, runLocalChildren)
	addProcedure.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, key fencetx.Key) (struct{}, error) {
		return struct{}{}, tx.Add(ctx, key, 1, 0, math.MaxInt64)
	})
	readProcedure.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, key fencetx.Key) (int64, error) {
		return tx.GetCounter(ctx, key)
	})
}

// write is the work of a leaf.
type write struct {
	Key       fencetx.Key
	IsFailing bool
}

func (w write) executeWrite(ctx context.Context, tx *fencetx.Tx) error {
	if err := tx.PutCounter(ctx, w.Key, 1); err != nil || !w.IsFailing {
		return err
	}
	return errPlanned
}

// runChain runs at the first of keys. It writes that, calls the next, and returns the number of keys written.
func runChain(ctx context.Context, tx *fencetx.Tx, keys []fencetx.Key) (int, error) {
	if err := tx.PutCounter(ctx, keys[0], 1); err != nil || len(keys) == 1 {
		return 1, err
	}
	depth, err := chainProcedure.Call(ctx, tx, keys[1], keys[1:])
	return depth + 1, err
}

func (f *fixture) generateKeys(count int) []fencetx.Key {
	keys := make([]fencetx.Key, count)
	for index := range keys {
		keys[index] = fencetx.Key{Site: f.getSite(index), Name: f.generateName()}
	}
	return keys
}

func prepareDeepTree(f *fixture, depth int) func() error {
	keys := f.generateKeys(depth)
	return func() error {
		actual, err := chainProcedure.Run(f.ctx, f.client, keys)
		return cmp.Or(err, checkEqual("depth", actual, depth))
	}
}

// prepareInteractive writes each record in a request of its own.
func prepareInteractive(f *fixture, recordCount int) func() error {
	keys := f.generateKeys(recordCount)
	return func() error {
		return f.client.RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			for _, key := range keys {
				if err := tx.PutCounter(ctx, key, 1); err != nil {
					return err
				}
			}
			return nil
		})
	}
}

// treeShape describes an activity with ChildCount children, each of which writes a record.
type treeShape struct {
	Sites      []string
	Prefix     string
	ChildCount int
	// HasFailures fails every second child, so that no two failures merge into one range.
	HasFailures  bool
	HasOneRecord bool
	// IsLocal runs the children in sequence at one shard, and not as parallel calls.
	IsLocal bool
	// RoundSize, unless 0, is the number of calls that run in parallel.
	RoundSize int
}

func newTreeOperation(shape treeShape) func(*fixture, int) func() error {
	return func(f *fixture, childCount int) func() error {
		shape.Sites, shape.Prefix, shape.ChildCount = f.sites, f.generateName(), childCount
		if shape.IsLocal || shape.HasOneRecord {
			shape.Sites = f.sites[1:2]
		}
		expected := childCount
		if shape.HasFailures {
			expected /= 2
		}
		return func() error {
			actual, err := treeProcedure.Run(f.ctx, f.client, shape, fencetx.WithMaxAttempts(1))
			return cmp.Or(err, checkEqual("number of committed children", actual, expected))
		}
	}
}

// runTree returns the number of children that succeeded.
func runTree(ctx context.Context, tx *fencetx.Tx, shape treeShape) (successCount int, err error) {
	writes, calls := make([]write, shape.ChildCount), make([]fencetx.Call[write], shape.ChildCount)
	for index := range writes {
		key := fencetx.Key{Site: shape.Sites[index%len(shape.Sites)], Name: shape.Prefix}
		if !shape.HasOneRecord {
			key.Name = fmt.Sprintf("%s-%d", shape.Prefix, index)
		}
		writes[index] = write{Key: key, IsFailing: shape.HasFailures && index%2 == 1}
		calls[index] = fencetx.Call[write]{At: key, Input: writes[index]}
	}
	if shape.IsLocal {
		return childrenProcedure.Call(ctx, tx, writes[0].Key, writes)
	}
	for round := range slices.Chunk(calls, cmp.Or(shape.RoundSize, len(calls))) {
		for _, result := range writeProcedure.CallAll(ctx, tx, round) {
			if err := countSuccess(&successCount, result.Err); err != nil {
				return 0, err
			}
		}
	}
	return successCount, nil
}

func runLocalChildren(ctx context.Context, tx *fencetx.Tx, writes []write) (successCount int, err error) {
	for _, work := range writes {
		if err := countSuccess(&successCount, tx.RunChild(ctx, work.executeWrite)); err != nil {
			return 0, err
		}
	}
	return successCount, nil
}

// countSuccess increments count if childErr is nil. It returns childErr unless that is errPlanned.
func countSuccess(count *int, childErr error) error {
	if childErr == nil {
		*count++
	} else if errors.Is(childErr, errPlanned) {
		return nil
	}
	return childErr
}

func (f *fixture) createCounter() fencetx.Key {
	key := f.generateKeys(2)[1]
	_, err := writeProcedure.Run(f.ctx, f.client, write{Key: key})
	f.requireSuccess(err)
	return key
}

// prepareConcurrentAdds has transactionCount transactions add to one counter at once.
func prepareConcurrentAdds(f *fixture, transactionCount int) func() error {
	key := f.createCounter()
	return func() error {
		var transactions errgroup.Group
		for range transactionCount {
			transactions.Go(func() error {
				_, err := addProcedure.Run(f.ctx, f.client, key)
				return err
			})
		}
		err := transactions.Wait()
		value, readErr := readProcedure.Run(f.ctx, f.client, key)
		return cmp.Or(err, readErr, checkEqual("counter", value, int64(1+transactionCount)))
	}
}

// prepareWaitingReaders has transactionCount transactions use one counter at once. Every 16th adds to it, and
// the others read it under a lock, so that most wait in one queue.
func prepareWaitingReaders(f *fixture, transactionCount int) func() error {
	const addInterval = 16
	key := f.createCounter()
	return func() error {
		var transactions errgroup.Group
		for index := range transactionCount {
			transactions.Go(func() (err error) {
				if index%addInterval == 0 {
					_, err = addProcedure.Run(f.ctx, f.client, key)
				} else {
					_, err = readProcedure.Run(f.ctx, f.client, key)
				}
				return err
			})
		}
		return transactions.Wait()
	}
}
