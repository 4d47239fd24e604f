package entrylog

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
)

// newEntries returns the entries from firstIndex to lastIndex, each with one byte of data.
func newEntries(term, firstIndex, lastIndex uint64) (entries []*raftpb.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: &index, Data: []byte{1}})
	}
	return entries
}

func checkLog(t *testing.T, l *Log, base, last ID, positions ...storage.Position) {
	t.Helper()
	if l.Base != base || l.GetLastID() != last || !slices.Equal(l.positions, positions) || l.ByteCount != len(positions)*(1+entryOverheadBytes) {
		t.Errorf("the log is %+v, expected base %v, last entry %v and positions %v", l, base, last, positions)
	}
}

func TestAppendReplacesSuffixAndKeepsAliases(t *testing.T) {
	l := &Log{Base: ID{1, 10}}
	l.AppendEntries(newEntries(1, 11, 14), 5)
	unsent := l.Entries
	l.AppendEntries(newEntries(2, 12, 13), 6)
	checkLog(t, l, ID{1, 10}, ID{2, 13}, 5, 6, 6)
	if term := unsent[1].GetTerm(); term != 1 {
		t.Errorf("the entry of an unsent message has term %d, expected 1", term)
	}
	for id, expected := range map[ID]bool{{1, 9}: false, {1, 10}: true, {1, 11}: true, {1, 12}: false, {2, 13}: true, {1, 14}: false} {
		if actual := l.ContainsEntry(id); actual != expected {
			t.Errorf("ContainsEntry returns %t for %v, expected %t", actual, id, expected)
		}
	}
}

func TestPositionsFollowCompactionAndRelocation(t *testing.T) {
	l := &Log{}
	l.AppendEntries(newEntries(1, 1, 3), 5)
	l.AppendEntries(newEntries(1, 4, 4), 9)
	l.DropFirst()
	l.RaisePositions(2, 7)
	checkLog(t, l, ID{1, 1}, ID{1, 4}, 5, 7, 9)
	if next, end := l.GetPositionAfter(2), l.GetPositionAfter(4); next != 7 || end != 0 {
		t.Errorf("the positions after indexes 2 and 4 are %d and %d, expected 7 and 0", next, end)
	}
}

func TestTermOrdersLogsBeforeIndex(t *testing.T) {
	ascending := []ID{{}, {1, 1}, {1, 9}, {2, 1}}
	for leftIndex, left := range ascending {
		for rightIndex, right := range ascending {
			if actual := left.IsAtLeast(right); actual != (leftIndex >= rightIndex) {
				t.Errorf("%v.IsAtLeast(%v) returns %t", left, right, actual)
			}
		}
	}
}

func TestOrdinalThatCouldOverflowIsRefused(t *testing.T) {
	for id, isValid := range map[ID]bool{{maxOrdinal, 1}: true, {maxOrdinal + 1, 1}: false, {1, maxOrdinal + 1}: false} {
		var w wire.Writer
		PutID(&w, id)
		r := wire.Reader{Data: w.Data}
		if decoded := ReadID(&r); (r.Err == nil) != isValid || (decoded == id) != isValid {
			t.Errorf("ReadID of %v returns %v with error %v", id, decoded, r.Err)
		}
	}
}
