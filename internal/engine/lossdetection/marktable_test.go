package lossdetection

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// A replica that reads every entry gets each received mark. One that misses entries gets no mark that was not received.
func TestLoggedMarksAreReceivedMarks(t *testing.T) {
	const ownGroup, term = ident.GroupID(2), 7
	rapid.Check(t, func(t *rapid.T) {
		leader := &Guard{group: ownGroup, leadership: leadership{state: stateServing}}
		tracker := &Tracker{guards: []*Guard{leader}}
		var complete, damaged markTable
		var received, logged []groupMark
		isImplied := func(marks []groupMark, m groupMark) bool {
			return slices.ContainsFunc(marks, func(other groupMark) bool { return other.group == m.group && other.implies(m.Mark) })
		}
		requireReceived := func(group ident.GroupID, m Mark) {
			if !isImplied(received, groupMark{group, m}) {
				t.Fatalf("the log has the mark %+v of group %d, which was not received", m, group)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"receive": func(t *rapid.T) {
				m := groupMark{group: rapid.SampledFrom([]ident.GroupID{1, 3, 4, 900}).Draw(t, "group")}
				m.Nonce, m.EntryCount = rapid.Uint32Range(1, 3).Draw(t, "nonce"), rapid.Uint64Range(0, 300).Draw(t, "entryCount")
				received = append(received, m)
				tracker.recordDependency(m.group, m.Mark)
			},
			"propose": func(t *rapid.T) {
				var w wire.Writer
				if hasChanges := leader.proposedMarks.encodeChanges(&w, tracker.dependencies, ownGroup); hasChanges {
					r := &wire.Reader{Data: w.Data}
					complete.applyChanges(term, r, func(group ident.GroupID, m Mark) {
						requireReceived(group, m)
						logged = append(logged, groupMark{group, m})
					})
					if r.Err != nil || r.HasMore() {
						t.Fatalf("the marks leave %d bytes and the error %v", len(r.Data), r.Err)
					}
					if isKept := rapid.Bool().Draw(t, "isKept"); isKept {
						damaged.applyChanges(term, &wire.Reader{Data: w.Data}, requireReceived)
					}
				}
				if index := slices.IndexFunc(received, func(m groupMark) bool { return !isImplied(logged, m) }); index >= 0 {
					t.Fatalf("no entry has the received mark %+v", received[index])
				}
			},
			"checkpoint": func(*rapid.T) {
				var w wire.Writer
				complete.putTable(&w)
				complete = readTable(&wire.Reader{Data: w.Data})
			},
		})
	})
}
