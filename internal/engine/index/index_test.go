package index

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// newTestSet returns an index for each prefix, which is also its name. Each byte of a value but '-' is a term.
func newTestSet(prefixes ...string) *Set {
	var definitions []protocol.IndexDefinition
	for _, prefix := range prefixes {
		definitions = append(definitions, protocol.IndexDefinition{Name: prefix, Prefix: prefix, Extract: func(_, value []byte, emit func([]byte)) {
			for position, character := range value {
				if character == '!' {
					panic("planned panic")
				}
				if character != '-' {
					emit(value[position : position+1])
				}
			}
		}})
	}
	return new(NewSet(definitions, slog.New(slog.DiscardHandler)))
}

func encodeWrite(key protocol.Key, value string) storage.Write {
	var w wire.Writer
	if value != "" {
		protocol.PutValue(&w, protocol.Value{Kind: protocol.ValueBytes, Bytes: []byte(value)})
	}
	return storage.Write{Key: append([]byte{byte(key.Space)}, key.Name...), Value: w.Data}
}

// fixture is a store and a model of its records, in which a deleted one is empty.
type fixture struct {
	*testing.T
	disk         *memdisk.Disk
	values       map[protocol.Key]string
	isUnreadable bool
	failure      FailureStatus
}

func newFixture(t *testing.T, budgetKeyCount int) *fixture {
	original := defaultBudget
	t.Cleanup(func() { defaultBudget = original })
	defaultBudget.keyCount = budgetKeyCount
	return &fixture{T: t, disk: memdisk.New(), values: map[protocol.Key]string{}}
}

func (f *fixture) NewIterator(storage.KeyRange) (storage.Iterator, error) {
	if f.isUnreadable {
		return nil, storage.ErrInterrupted
	}
	return f.disk.GetStore().NewIterator(storage.KeyRange{Upper: []byte{0xff, 0xff}})
}

func (f *fixture) writeCheckpoint(set *Set, changes map[protocol.Key]string) {
	var writes []storage.Write
	for _, key := range slices.SortedFunc(maps.Keys(changes), protocol.CompareKeys) {
		f.values[key], writes = changes[key], append(writes, encodeWrite(key, changes[key]))
	}
	f.disk.GetStore().Commit(storage.Batch{DeferredWrites: set.ExtendCheckpoint(slices.Values(writes), f, &f.failure)})
	f.disk.CompleteStore()
}

// checkTerm requires that the candidates are in order and complete.
func (f *fixture) checkTerm(x *Index, term string) (candidateCount int, _ error) {
	f.Helper()
	checkpoint, _ := f.NewIterator(storage.KeyRange{})
	defer func() { _ = checkpoint.Close() }()
	query := &protocol.Query{Index: x.Name, Term: term, Limit: 3}
	var candidates []protocol.Key
	for key, err := range x.NewReader(query).IterateCandidates(checkpoint) {
		if err != nil {
			return 0, err
		}
		if len(candidates) > 0 && query.CompareKeys(candidates[len(candidates)-1], key) >= 0 {
			f.Fatalf("candidate %q is repeated or out of order", key.Name)
		}
		candidates = append(candidates, key)
	}
	for key, value := range f.values {
		if _, isFound := slices.BinarySearchFunc(candidates, key, query.CompareKeys); !isFound && x.Covers(key) && strings.ContainsAny(value, term+"!") {
			f.Fatalf("index %q lacks record %q with the term %q", x.Name, key.Name, term)
		}
	}
	return len(candidates), nil
}

func generateChanges(count int, value string) map[protocol.Key]string {
	changes := map[protocol.Key]string{}
	for number := range count {
		changes[protocol.Key{Space: protocol.SpaceGlobal, Name: fmt.Sprint("a", number)}] = value
	}
	return changes
}

func TestIndexIsCompleteAcrossChangesOfRecordsAndDefinitions(t *testing.T) {
	f, random := newFixture(t, 40), rand.New(rand.NewPCG(1, 1))
	sets := []*Set{newTestSet(), newTestSet("a"), newTestSet("c1"), newTestSet("a", "c1")}
	set, checkedCount, refusedCount := sets[0], 0, 0
	for range 600 {
		if random.IntN(25) == 0 {
			set = sets[random.IntN(len(sets))]
		}
		changes := map[protocol.Key]string{}
		for range random.IntN(60) {
			name := fmt.Sprintf("%c%d", 'a'+random.IntN(4), random.IntN(50))
			key := protocol.NewApplicationKey([]string{"", "site"}[random.IntN(2)], []string{"", "", "z"}[random.IntN(3)], name)
			changes[key] = []string{"", "x", "y", "xy", "xx"}[random.IntN(5)]
		}
		f.writeCheckpoint(set, changes)
		for _, x := range set.indexes {
			if _, err := f.checkTerm(x, "x"); errors.Is(err, ErrBuilding) {
				refusedCount++
			} else {
				checkedCount++
			}
		}
	}
	if refusedCount == 0 || checkedCount < 5*refusedCount {
		t.Errorf("%d reads were checked and %d refused, expected a few refusals", checkedCount, refusedCount)
	}
}

func TestReadIsRefusedOnlyAboveTheByteLimitOfABuild(t *testing.T) {
	if defaultBudget != (scanBudget{keyCount: 262_144, byteCount: 128 << 20}) {
		t.Errorf("the limits %+v are not those of the manual", defaultBudget)
	}
	for valueBytes, expected := range map[int]error{50: nil, 1000: ErrBuilding} {
		f, set := newFixture(t, defaultBudget.keyCount), newTestSet("a")
		defaultBudget.byteCount = 10_000
		f.writeCheckpoint(newTestSet(), generateChanges(100, "x"+strings.Repeat("-", valueBytes)))
		if _, err := f.checkTerm(set.FindIndex("a"), "x"); !errors.Is(err, expected) {
			t.Errorf("with values of %d bytes the error is %v, expected %v", valueBytes, err, expected)
		}
		for range 20 {
			f.writeCheckpoint(set, nil)
		}
		if _, err := f.checkTerm(set.FindIndex("a"), "x"); err != nil {
			t.Errorf("with values of %d bytes the error after the build is %v", valueBytes, err)
		}
	}
}

func TestUnregisteredIndexStaysComplete(t *testing.T) {
	f, set := newFixture(t, 10), newTestSet("a")
	f.writeCheckpoint(set, generateChanges(100, "y"))
	f.writeCheckpoint(newTestSet("a1", "a2", "a3"), generateChanges(1, "x"))
	defaultBudget.keyCount = 1000
	if count, err := f.checkTerm(set.indexes[0], "x"); count != 1 {
		t.Errorf("the term has %d candidates with error %v, expected 1", count, err)
	}
}

func TestUnreadableIndexStaysComplete(t *testing.T) {
	f, set := newFixture(t, 1000), newTestSet("a")
	f.writeCheckpoint(set, generateChanges(10, "y"))
	f.isUnreadable = true
	f.writeCheckpoint(set, generateChanges(1, "x"))
	f.isUnreadable = false
	if count, err := f.checkTerm(set.indexes[0], "x"); count != 1 {
		t.Errorf("the term has %d candidates with error %v, expected 1", count, err)
	}
}

func TestStaleEntriesAreRemoved(t *testing.T) {
	t.Run("deletions", func(t *testing.T) { checkStaleEntries(t, "") })
	t.Run("values without a term", func(t *testing.T) { checkStaleEntries(t, "-") })
}

func checkStaleEntries(t *testing.T, replacement string) {
	f, set := newFixture(t, 1000), newTestSet("a")
	f.writeCheckpoint(set, generateChanges(maxSegmentRecords+100, "x"))
	if count, err := f.checkTerm(set.indexes[0], "x"); count != maxSegmentRecords+100 {
		t.Fatalf("two segments have %d candidates with error %v", count, err)
	}
	f.writeCheckpoint(set, generateChanges(maxSegmentRecords+100, replacement))
	for range 200 {
		f.writeCheckpoint(set, generateChanges(100, "y"))
	}
	byteCount, _ := f.disk.GetStore().EstimateBytes(storage.KeyRange{Lower: []byte{0xff}, Upper: []byte{0xff, 0xff}})
	if count, _ := f.checkTerm(set.indexes[0], "x"); count != 0 || byteCount > 120_000 {
		t.Errorf("after deletions and overwrites, the index has %d stale candidates and %d bytes", count, byteCount)
	}
}

func TestFailedRecordIsCandidateOfEveryTerm(t *testing.T) {
	f, set := newFixture(t, 1000), newTestSet("a")
	changes := generateChanges(10, "x")
	maps.Copy(changes, generateChanges(2, "!"))
	f.writeCheckpoint(set, changes)
	for term, expectedCount := range map[string]int{"x": 10, "y": 2} {
		if count, err := f.checkTerm(set.indexes[0], term); count != expectedCount {
			t.Errorf("term %q has %d candidates with error %v, expected %d", term, count, err, expectedCount)
		}
	}
	// A restart loses the status.
	f.failure.description.Store(nil)
	f.writeCheckpoint(set, generateChanges(1, "x"))
	if description := f.failure.GetDescription(); !strings.Contains(description, `record "a1": planned panic`) {
		t.Errorf("the failure is %q, expected the remaining record", description)
	}
	f.writeCheckpoint(set, generateChanges(2, ""))
	if description := f.failure.GetDescription(); description != "" {
		t.Errorf("the failure is %q after the deletion of its record", description)
	}
}

func TestSegmentsOfVersion1AreRebuilt(t *testing.T) {
	f, set := newFixture(t, 1000), newTestSet("a")
	// These are the segments that version 1 had for a record whose function panics.
	withoutTerms := NewSet([]protocol.IndexDefinition{{Name: "a", Prefix: "a", Extract: func(_, _ []byte, _ func([]byte)) {}}}, nil)
	f.writeCheckpoint(&withoutTerms, generateChanges(2, "!"))
	checkpoint, _ := f.NewIterator(storage.KeyRange{})
	stored := slices.Clone(readValue(checkpoint, stateKey))
	_ = checkpoint.Close()
	stored[0] = 1
	f.disk.GetStore().Commit(storage.Batch{DeferredWrites: slices.Values([]storage.Write{{Key: stateKey, Value: stored}})})
	f.disk.CompleteStore()
	for range 2 {
		if count, err := f.checkTerm(set.indexes[0], "x"); count != 2 {
			t.Errorf("the term has %d candidates with error %v, expected 2", count, err)
		}
		f.writeCheckpoint(set, nil)
	}
}

func TestHashIsStableAndSeparatesSimilarTerms(t *testing.T) {
	const termCount = 200_000
	hashes := map[termHash]bool{}
	for number := range termCount {
		hashes[hashTerm(1, fmt.Appendf(nil, "site-%02d/V%d", number%40, number/40))] = true
	}
	// Random hashes of 28 bits would have 75 collisions, with a standard deviation of 9.
	if count := termCount - len(hashes); count > 120 {
		t.Errorf("%d terms have %d collisions", termCount, count)
	}
	if actual := fmt.Sprint(protocol.HashForIndex(1, []byte("k/1")), protocol.GetIndexPosition("k/booking-0123456789")); actual != "388513890 13037" {
		t.Errorf("the hashes have changed to %s, which invalidates stored segments", actual)
	}
}
