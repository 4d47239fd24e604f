package shard

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
)

// The skew gives the records runs of every length, and lets some abandon their spare versions.
func TestVersionsMatchSumOfDeltas(t *testing.T) {
	type commit struct {
		timestamp clock.Timestamp
		delta     int64
	}
	var versions versionLog
	random, records, commits := rand.New(rand.NewPCG(1, 2)), make([]lock.Record, 16), make([][]commit, 16)
	for now := clock.Timestamp(1000); now < 50_000; now++ {
		index := min(bits.TrailingZeros64(random.Uint64()), len(records)-1)
		record, next := &records[index], commit{now - clock.Timestamp(random.IntN(1000)), 1 + random.Int64N(9)}
		previous := record.Value
		record.Value.Counter += next.delta
		versions.addVersion(record, previous, true, 1, next.timestamp, now)
		if commits[index] = append(commits[index], next); now%10 != 0 {
			continue
		}
		versions.trimVersions(now-100-now%(4*maxRunDistance)/2, 1<<30)
		index = random.IntN(len(records))
		timestamp, expected := versions.oldest+clock.Timestamp(random.Int64N(int64(now-versions.oldest))), int64(0)
		for _, c := range commits[index] {
			if c.timestamp <= timestamp {
				expected += c.delta
			}
		}
		if actual := versions.readVersion(&records[index], timestamp, nil).Counter; actual != expected {
			t.Fatalf("at %d, record %d is %d at timestamp %d, expected %d", now, index, actual, timestamp, expected)
		}
	}
	if versions.trimVersions(clock.Never, 1<<30); versions.byteCount != 0 {
		t.Errorf("byteCount is %d without versions, expected 0", versions.byteCount)
	}
}
