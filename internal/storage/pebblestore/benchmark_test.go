package pebblestore

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

func generateBookingKey(random *rand.Rand) []byte {
	return fmt.Appendf(nil, "r%d/booking/%016x", 3+random.IntN(3), random.Uint64())
}

// generateCheckpoint returns 100,000 new bookings of 195 bytes and 100,000 of 150,000 counters.
func generateCheckpoint(random *rand.Rand) storage.Batch {
	var batch storage.Batch
	for _, index := range random.Perm(150_000)[:100_000] {
		booking := binary.BigEndian.AppendUint64(nil, random.Uint64())
		for range 17 {
			booking = fmt.Appendf(booking, "\x07site-%02d", random.IntN(40))
			booking = append(booking, byte(random.Uint32()), byte(random.Uint32()), byte(random.IntN(4)))
		}
		counter := binary.BigEndian.AppendUint64(booking[:8:8], random.Uint64N(1_000_000))
		batch.Writes = append(batch.Writes,
			storage.Write{Key: generateBookingKey(random), Value: booking},
			storage.Write{Key: fmt.Appendf(nil, "r%d/voyage/%d", index%3, index/3), Value: counter})
	}
	return batch
}

// measureGets returns the mean CPU time of a Get in nanoseconds.
func measureGets(b *testing.B, store *Store, keys [][]byte) float64 {
	initialCPU := storagetest.GetCPUTime(b)
	for _, key := range keys {
		_, err := store.Get(key)
		storagetest.RequireNoError(b, err)
	}
	return float64(storagetest.GetCPUTime(b)-initialCPU) / float64(len(keys))
}

// BenchmarkCheckpoint reports the CPU time per key, sorting and compactions included, and then the
// times to get an absent and a stored key. Compaction cost depends on the batch count: use -benchtime=33x.
func BenchmarkCheckpoint(b *testing.B) {
	const getCount = 100_000
	directory, random := b.TempDir(), rand.New(rand.NewPCG(1, 1))
	storagetest.RequireNoError(b, Create(directory, Options{}))
	store, err := Open(directory, Options{})
	storagetest.RequireNoError(b, err)
	var cpuTime time.Duration
	var storedKeys [][]byte
	keyCount := 0
	for b.Loop() {
		batch := generateCheckpoint(random)
		keyCount += len(batch.Writes)
		for index := 0; index < 4000; index += 2 {
			storedKeys = append(storedKeys, batch.Writes[index].Key)
		}
		initialCPU := storagetest.GetCPUTime(b)
		store.Commit(batch)
		for isBusy := true; isBusy; {
			time.Sleep(20 * time.Millisecond)
			// The polling of a paced compaction would cost more than the compaction.
			store.compactionRate.Store(maxCompactionRate)
			durable, err := store.GetDurable()
			storagetest.RequireNoError(b, err)
			isBusy = durable < store.committed || store.db.Metrics().Compact.NumInProgress > 0
		}
		cpuTime += storagetest.GetCPUTime(b) - initialCPU
	}
	absentKeys := make([][]byte, getCount)
	for index := range absentKeys {
		absentKeys[index] = generateBookingKey(random)
	}
	b.ReportMetric(measureGets(b, store, absentKeys), "cpu-ns/absent-get")
	b.ReportMetric(measureGets(b, store, storedKeys), "cpu-ns/stored-get")
	b.ReportMetric(float64(cpuTime.Nanoseconds())/float64(keyCount), "cpu-ns/key")
	b.ReportMetric(float64(store.db.Metrics().Total().TablesSize>>20), "MiB")
	storagetest.RequireNoError(b, store.Close())
}
