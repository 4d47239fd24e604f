package lossdetection

import (
	"slices"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// The marks of an entry are a sequence number, a list of whole marks, and increments that end with 0. An increment
// is a varint with the distance to the previous increment's group, and in its low bits the rise of that group's entry
// count. If those are 0, a varint with the rise follows. So a typical mark takes one byte.
const (
	riseBits = 3
	riseMask = 1<<riseBits - 1
)

type groupMark struct {
	group ident.GroupID
	Mark
}

func putGroupMark(w *wire.Writer, m groupMark) {
	protocol.PutGroup(w, m.group)
	putMark(w, m.Mark)
}

func readGroupMark(r *wire.Reader) groupMark {
	m := groupMark{group: protocol.GetGroup(r), Mark: readMark(r)}
	if m.group > topology.MaxGroupCount {
		r.Fail()
		return groupMark{}
	}
	return m
}

// markTable has the last mark of each group in the entries of one term, to which the next entry's increments refer.
type markTable struct {
	term uint64
	// nextSequence counts the entries of term that have marks.
	nextSequence uint64
	// marks is indexed by group.
	marks []Mark
}

func (m *markTable) getMark(group ident.GroupID) Mark {
	if int(group) >= len(m.marks) {
		return Mark{}
	}
	return m.marks[group]
}

func (m *markTable) setMark(next groupMark) {
	m.marks = container.Extend(m.marks, int(next.group)+1)
	m.marks[next.group] = next.Mark
}

func (m *markTable) listMarks() (marks []groupMark) {
	for index, mark := range m.marks {
		if mark != (Mark{}) {
			marks = append(marks, groupMark{group: ident.GroupID(index), Mark: mark})
		}
	}
	return marks
}

func (m *markTable) putTable(w *wire.Writer) {
	w.PutUint(m.term)
	w.PutUint(m.nextSequence)
	wire.PutList(w, m.listMarks(), putGroupMark)
}

func readTable(r *wire.Reader) markTable {
	table := markTable{term: r.GetUint(), nextSequence: r.GetUint()}
	for _, mark := range wire.GetList(r, readGroupMark) {
		table.setMark(mark)
	}
	return table
}

// applyChanges reads the marks of an entry of term, and passes each to visit. If entries are missing before this one,
// as after damage, it skips the increments whose base is unknown, because a wrong mark would report a false loss.
func (m *markTable) applyChanges(term uint64, r *wire.Reader, visit func(ident.GroupID, Mark)) {
	sequence := r.GetUint()
	if term != m.term || sequence != m.nextSequence {
		clear(m.marks)
	}
	m.term, m.nextSequence = term, sequence+1
	for range r.GetCount() {
		if next := readGroupMark(r); r.Err == nil {
			m.setMark(next)
			visit(next.group, next.Mark)
		}
	}
	var index uint64
	for increment := r.GetUint(); increment != 0; increment = r.GetUint() {
		rise := increment & riseMask
		if rise == 0 {
			rise = r.GetUint()
		}
		if index += increment >> riseBits; index < uint64(len(m.marks)) && m.marks[index] != (Mark{}) && r.Err == nil {
			m.marks[index].EntryCount += rise
			visit(ident.GroupID(index), m.marks[index])
		}
	}
}

// markEncoder is a leader's markTable as of its last proposal.
type markEncoder struct {
	markTable
	// wholeMarks has the marks that the next entry needs and that are no increments.
	wholeMarks []groupMark
}

// addDisplaced adds a mark that the argument of the next encodeChanges may lack.
func (e *markEncoder) addDisplaced(displaced groupMark) {
	if !e.getMark(displaced.group).implies(displaced.Mark) && !slices.Contains(e.wholeMarks, displaced) {
		e.wholeMarks = append(e.wholeMarks, displaced)
	}
}

// encodeChanges writes those of current, which is indexed by group, that no earlier entry has. It omits ownGroup. Unless
// it reports changes, the caller must discard the output.
func (e *markEncoder) encodeChanges(w *wire.Writer, current []Mark, ownGroup ident.GroupID) (hasChanges bool) {
	for _, displaced := range e.wholeMarks {
		e.setMark(displaced)
	}
	e.marks = container.Extend(e.marks, len(current))
	for index, mark := range current {
		if group := ident.GroupID(index); group != ownGroup && !e.marks[index].IsSameLeadership(mark) {
			e.marks[index], e.wholeMarks = mark, append(e.wholeMarks, groupMark{group: group, Mark: mark})
		}
	}
	w.PutUint(e.nextSequence)
	wire.PutList(w, e.wholeMarks, putGroupMark)
	previousIndex := 0
	for index, mark := range current {
		if index == int(ownGroup) || mark.EntryCount <= e.marks[index].EntryCount {
			continue
		}
		distance, rise := uint64(index-previousIndex)<<riseBits, mark.EntryCount-e.marks[index].EntryCount
		if rise <= riseMask {
			w.PutUint(distance | rise)
		} else {
			w.PutUint(distance)
			w.PutUint(rise)
		}
		e.marks[index], previousIndex = mark, index
	}
	w.PutUint(0)
	hasChanges = previousIndex != 0 || len(e.wholeMarks) > 0
	if hasChanges {
		e.nextSequence, e.wholeMarks = e.nextSequence+1, e.wholeMarks[:0]
	}
	return hasChanges
}
