package recovery

import (
	"testing"

	"github.com/galloway-freight/fencetx/internal/consensus/entrylog"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func TestRecoveryEndsOnlyWithDurableLog(t *testing.T) {
	var p Progress
	if p.TryComplete(9) || p.HasJoined() {
		t.Fatalf("a new recovery is in phase %d", p.phase)
	}
	p.RecordJoin()
	if p.TryComplete(9) || !p.HasJoined() || p.HasCaughtUp() {
		t.Fatalf("after the join, the phase is %d, expected %d", p.phase, phaseCatchingUp)
	}
	p.RecordCatchUp(10)
	if p.TryComplete(9) || !p.HasCaughtUp() {
		t.Fatalf("before record 10 is durable, the phase is %d, expected %d", p.phase, phaseSyncing)
	}
	if !p.TryComplete(10) || !p.HasJoined() {
		t.Fatalf("once record 10 is durable, the phase is %d, expected %d", p.phase, phaseComplete)
	}
}

func TestCatchUpBeforeJoinPanics(t *testing.T) {
	defer func() {
		if _, isViolation := recover().(invariant.Violation); !isViolation {
			t.Error("RecordCatchUp has skipped a phase")
		}
	}()
	new(Progress).RecordCatchUp(1)
}

// newMembers has a voter for each 'v' of pattern, and a learner for each 'l'. Those in upper case have reported.
func newMembers(pattern string) (members []*Member) {
	for _, letter := range pattern {
		m := &Member{IsVoter: letter == 'v' || letter == 'V'}
		if letter == 'v' || letter == 'l' {
			m.DiscardReport()
		}
		members = append(members, m)
	}
	return members
}

func TestRequiredReports(t *testing.T) {
	for _, test := range []struct {
		pattern                string
		mayOmitVoter, expected bool
	}{
		{"VVL", false, true}, {"Vv", false, false}, {"VVl", false, false},
		{"VvV", true, true}, {"Vvv", true, false}, {"VVVl", true, false},
	} {
		if actual := HasRequiredReports(newMembers(test.pattern), test.mayOmitVoter); actual != test.expected {
			t.Errorf("HasRequiredReports returns %t for %+v", actual, test)
		}
	}
}

func TestLogMustCoverVotersAndLearners(t *testing.T) {
	members := newMembers("VL")
	members[0].Report.Last, members[1].Report.Last = entrylog.ID{Term: 2, Index: 9}, entrylog.ID{Term: 3, Index: 5}
	for last, expected := range map[entrylog.ID]bool{{Term: 2, Index: 9}: false, {Term: 3, Index: 4}: false, {Term: 3, Index: 5}: true} {
		if actual := CoversReports(members, last); actual != expected {
			t.Errorf("CoversReports returns %t for %+v, expected %t", actual, last, expected)
		}
	}
}

func TestLearnersCountInNoQuorum(t *testing.T) {
	members := newMembers("VVL")
	members[0].Report.IsBlank, members[2].Report.IsBlank = true, true
	if count := CountVoters(members, func(report Report) bool { return report.IsBlank }); count != 1 {
		t.Errorf("CountVoters returns %d, expected 1", count)
	}
}

func TestReportKeepsEachField(t *testing.T) {
	for _, expected := range []Report{{Term: 3, Last: entrylog.ID{Term: 2, Index: 9}}, {IsLogDamaged: true}, {IsBlank: true}, {IsBarredFromLeading: true}} {
		var w wire.Writer
		PutReport(&w, expected)
		r := wire.Reader{Data: w.Data}
		if report := ReadReport(&r); report != expected || r.Err != nil || r.HasMore() {
			t.Errorf("decoded %+v with error %v, expected %+v", report, r.Err, expected)
		}
	}
}
