package index

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/pebblestore"
)

// A checkpoint has the bookings of one of 40 shards in 20 s at 60,000 a second.
const checkpointRecords, recordTerms, termBytes, valueBytes = 30_000, 19, 4, 400

var benchmarkSet = NewSet([]protocol.IndexDefinition{{Name: "terms", Prefix: "k/", Extract: func(_, value []byte, emit func([]byte)) {
	for term := range slices.Chunk(value[len(value)-recordTerms*termBytes:], termBytes) {
		emit(term)
	}
}}}, nil)

// benchmarkStore is a Pebble store of records whose terms have a Zipf distribution at each of 40 sites.
type benchmarkStore struct {
	*pebblestore.Store
	b       *testing.B
	random  *rand.Rand
	durable chan struct{}
}

func openBenchmarkStore(b *testing.B) *benchmarkStore {
	s := &benchmarkStore{b: b, random: rand.New(rand.NewPCG(1, 1)), durable: make(chan struct{}, 1024)}
	directory := b.TempDir()
	if err := pebblestore.Create(directory, pebblestore.Options{}); err != nil {
		b.Fatal(err)
	}
	store, err := pebblestore.Open(directory, pebblestore.Options{OnDurable: func() { s.durable <- struct{}{} }})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = store.Close() })
	s.Store = store
	return s
}

func (s *benchmarkStore) NewIterator(storage.KeyRange) (storage.Iterator, error) {
	return s.Store.NewIterator(storage.KeyRange{Upper: []byte{0xff, 0xff}})
}

func (s *benchmarkStore) generateWrites() (writes []storage.Write) {
	ranks := rand.NewZipf(s.random, 1.01, 1, 40_000)
	for range checkpointRecords {
		value := make([]byte, valueBytes-recordTerms*termBytes, valueBytes)
		for range recordTerms {
			value = binary.BigEndian.AppendUint32(value, uint32(ranks.Uint64())*40+s.random.Uint32N(40))
		}
		key := protocol.Key{Space: protocol.SpaceGlobal, Name: fmt.Sprintf("k/%016x", s.random.Uint64())}
		writes = append(writes, encodeWrite(key, string(value)))
	}
	return writes
}

func (s *benchmarkStore) commitWrites(writes iter.Seq[storage.Write]) {
	s.Commit(storage.Batch{DeferredWrites: writes})
	<-s.durable
}

// addKeyPerTerm is the conventional index, for comparison.
func addKeyPerTerm(writes []storage.Write) []storage.Write {
	for _, write := range writes {
		benchmarkSet.indexes[0].Extract(nil, write.Value, func(term []byte) {
			writes = append(writes, storage.Write{Key: slices.Concat([]byte{0xff, 0}, term, write.Key), Value: []byte{}})
		})
	}
	slices.SortFunc(writes, func(left, right storage.Write) int { return slices.Compare(left.Key, right.Key) })
	return slices.CompactFunc(writes, func(left, right storage.Write) bool { return slices.Equal(left.Key, right.Key) })
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCheckpoint reports the CPU time and the stored bytes of one replica for each record.
func BenchmarkCheckpoint(b *testing.B) {
	for _, design := range []string{"none", "segments", "key-per-term"} {
		b.Run("index="+design, func(b *testing.B) {
			s := openBenchmarkStore(b)
			batches := make([]iter.Seq[storage.Write], b.N)
			for number := range batches {
				switch writes := s.generateWrites(); design {
				case "segments":
					batches[number] = benchmarkSet.ExtendCheckpoint(slices.Values(writes), s, &FailureStatus{})
				case "key-per-term":
					batches[number] = slices.Values(addKeyPerTerm(writes))
				default:
					batches[number] = slices.Values(writes)
				}
			}
			b.ResetTimer()
			start := getCPUTime()
			for _, batch := range batches {
				s.commitWrites(batch)
			}
			byteCount, _ := s.EstimateBytes(storage.KeyRange{Upper: []byte{0xff, 0xff}})
			b.ReportMetric(float64(getCPUTime()-start)/float64(b.N*checkpointRecords), "cpu-ns/record")
			b.ReportMetric(float64(byteCount)/float64(b.N*checkpointRecords), "bytes/record")
		})
	}
}

// BenchmarkCandidates reads the first 10 candidates of a frequent and of a rare term.
func BenchmarkCandidates(b *testing.B) {
	s, checkpointCount := openBenchmarkStore(b), 0
	for _, targetCount := range []int{1, 10, 84} {
		for ; checkpointCount < targetCount; checkpointCount++ {
			s.commitWrites(benchmarkSet.ExtendCheckpoint(slices.Values(s.generateWrites()), s, &FailureStatus{}))
		}
		for _, rank := range []uint32{0, 100} {
			query := &protocol.Query{Index: "terms", Term: string(binary.BigEndian.AppendUint32(nil, 40*rank)), Limit: 10}
			b.Run(fmt.Sprintf("records=%d/rank=%d", checkpointCount*checkpointRecords, rank), func(b *testing.B) {
				for b.Loop() {
					s.readCandidates(query)
				}
			})
		}
	}
}

func (s *benchmarkStore) readCandidates(query *protocol.Query) {
	checkpoint, _ := s.NewIterator(storage.KeyRange{})
	defer func() { _ = checkpoint.Close() }()
	count := 0
	for _, err := range benchmarkSet.indexes[0].NewReader(query).IterateCandidates(checkpoint) {
		if err != nil {
			s.b.Fatal(err)
		}
		count++
		if count == query.Limit {
			return
		}
	}
}
