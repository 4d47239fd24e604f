package backup_test

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
	"github.com/galloway-freight/fencetx/test/library/fixture"
)

func TestIncrementKeepsRemovedRecord(t *testing.T) {
	virtualtest.Run(t, testIncrementKeepsRemovedRecord)
}

func testIncrementKeepsRemovedRecord(t *testing.T) {
	ctx, source := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
	client := source.Dial()
	fixture.PutRecords(ctx, t, client, []fencetx.Record{{Key: fencetx.Key{Name: "unchanged"}, Value: make([]byte, 10_000)}})
	first, second, third := fixture.NewKeys(t)
	// first returns to an earlier value, second is deleted and created again, and third is new.
	states := []map[fencetx.Key]int64{{first: 1, second: 1, third: fixture.Absent},
		{first: 2, second: fixture.Absent, third: 1}, {first: 1, second: 1, third: 1}}
	var backups [][]byte
	for _, state := range states {
		fixture.RequireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
			for key, value := range state {
				if value == fixture.Absent {
					err = tx.Delete(ctx, key)
				} else {
					err = tx.PutCounter(ctx, key, value)
				}
				if err != nil {
					return err
				}
			}
			return nil
		}))
		backups = append(backups, fixture.WriteIncrement(ctx, t, client, backups...))
	}
	if length := max(len(backups[1]), len(backups[2])); length > 1000 {
		t.Errorf("an increment has %d bytes, expected no unchanged record", length)
	}
	for _, chain := range [][][]byte{nil, backups[1:], {backups[0], backups[2]}, {backups[1], backups[0]}, {backups[0][:99], backups[1]}} {
		_, err := fencetx.CheckBackupChain(ctx, fixture.OpenChain[io.Reader](chain...), nil)
		fixture.CheckError(t, err, fencetx.ErrBackupDamaged)
	}
	for point := 1; point < len(states); point++ {
		virtualtest.RunStep(t, fmt.Sprint("point=", point), func(t *testing.T) {
			ctx, target := fixture.StartCluster(t, fencetxtest.Options{StableLeaders: true})
			_, err := target.GetClient(0).RestoreChain(ctx, fixture.OpenChain[io.ReadSeeker](backups[:point+1]...), nil)
			fixture.RequireNoError(t, err)
			fixture.CheckCounters(ctx, t, target.GetClient(0), states[point])
		})
	}
}
