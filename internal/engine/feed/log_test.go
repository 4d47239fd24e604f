package feed

import (
	"bytes"
	"maps"
	"testing"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// testReplica is a log with its store.
type testReplica struct {
	log   *Log
	store map[string][]byte
}

func (r *testReplica) applyRecords(t *rapid.T, data []byte) {
	reader := wire.Reader{Data: data}
	for reader.HasMore() {
		r.log.ApplyRecord(reader.GetByte(), &reader)
	}
	if reader.Err != nil {
		t.Fatal(reader.Err)
	}
}

func (r *testReplica) writeCheckpoint() (state []byte) {
	var w wire.Writer
	if writes := r.log.BeginCheckpoint(&w); writes != nil {
		for write := range writes {
			r.store[string(write.Key)] = write.Value
		}
	}
	maps.DeleteFunc(r.store, func(_ string, value []byte) bool { return value == nil })
	r.log.EndCheckpoint()
	return w.Data
}

// Digests compare the replicas' stores, whose checkpoints and restarts are at different entries.
func TestStoreDependsOnlyOnTheRecords(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second := &testReplica{NewLog(nil), map[string][]byte{}}, &testReplica{NewLog(nil), map[string][]byte{}}
		for index := range rapid.IntRange(1, 60).Draw(t, "record count") {
			kind := rapid.SampledFrom([]byte{recordChange, recordChange, recordChange, recordSeal, recordTrim}).Draw(t, "kind")
			w := wire.Writer{Data: []byte{kind}}
			switch kind {
			case recordChange:
				events := make([]byte, rapid.SampledFrom([]int{1, segmentBytes / 2}).Draw(t, "size"))
				changefeed.PutChange(&w, changefeed.Change{Timestamp: clock.Timestamp(index + 1), Events: events})
			case recordTrim:
				w.PutUint(rapid.Uint64Range(0, first.log.getEndNumber()).Draw(t, "number"))
			}
			first.applyRecords(t, w.Data)
			second.applyRecords(t, w.Data)
			if rapid.Bool().Draw(t, "checkpoint") {
				state := second.writeCheckpoint()
				if rapid.Bool().Draw(t, "restart") {
					second.log = NewLog(nil)
					second.applyRecords(t, state)
				}
			}
		}
		isStateEqual := bytes.Equal(first.writeCheckpoint(), second.writeCheckpoint())
		if !isStateEqual || !maps.EqualFunc(first.store, second.store, bytes.Equal) || len(second.store) != first.log.segments.GetLength() {
			t.Fatalf("equal states: %t; the stores have %d and %d segments", isStateEqual, len(first.store), len(second.store))
		}
	})
}
