package fencetx_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func openChain[Input any](backups ...[]byte) (chain []Input) {
	for _, content := range backups {
		chain = append(chain, any(bytes.NewReader(content)).(Input))
	}
	return chain
}

func writeIncrement(ctx context.Context, t *testing.T, client *fencetx.Client, chain ...[]byte) []byte {
	t.Helper()
	var output bytes.Buffer
	_, err := client.WriteIncrementalBackup(ctx, &output, openChain[io.Reader](chain...), nil)
	requireNoError(t, err)
	return output.Bytes()
}

func TestIncrementKeepsRemovedRecord(t *testing.T) {
	virtualtest.Run(t, testIncrementKeepsRemovedRecord)
}

func testIncrementKeepsRemovedRecord(t *testing.T) {
	ctx, source := startCluster(t, fencetxtest.Options{StableLeaders: true})
	client := source.Dial()
	putRecords(ctx, t, client, []fencetx.Record{{Key: fencetx.Key{Name: "unchanged"}, Value: make([]byte, 10_000)}})
	first, second, third := newKeys(t)
	// first returns to an earlier value, second is deleted and created again, and third is new.
	states := []map[fencetx.Key]int64{{first: 1, second: 1, third: absent}, {first: 2, second: absent, third: 1}, {first: 1, second: 1, third: 1}}
	var backups [][]byte
	for _, state := range states {
		requireNoError(t, client.RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
			for key, value := range state {
				if value == absent {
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
		backups = append(backups, writeIncrement(ctx, t, client, backups...))
	}
	if length := max(len(backups[1]), len(backups[2])); length > 1000 {
		t.Errorf("an increment has %d bytes, expected no unchanged record", length)
	}
	for _, chain := range [][][]byte{nil, backups[1:], {backups[0], backups[2]}, {backups[1], backups[0]}, {backups[0][:99], backups[1]}} {
		_, err := fencetx.CheckBackupChain(ctx, openChain[io.Reader](chain...), nil)
		checkError(t, err, fencetx.ErrBackupDamaged)
	}
	for point := 1; point < len(states); point++ {
		virtualtest.RunStep(t, fmt.Sprint("point=", point), func(t *testing.T) {
			ctx, target := startCluster(t, fencetxtest.Options{StableLeaders: true})
			_, err := target.GetClient(0).RestoreChain(ctx, openChain[io.ReadSeeker](backups[:point+1]...), nil)
			requireNoError(t, err)
			checkCounters(ctx, t, target.GetClient(0), states[point])
		})
	}
}
