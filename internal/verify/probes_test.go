package verify

import (
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/bench/history"
)

func newListRead(record int, list ...int) history.Step {
	return history.Step{Kind: history.StepReadList, Record: record, List: list}
}

func newCounterStep(kind string, count int64) history.Step {
	return history.Step{Kind: kind, Record: 2, Count: count}
}

// newProbeHistory returns a correct probe. The writers 1 and 3 commit, 4 aborts, and the reader 2 aborts at 4 s.
func newProbeHistory() *fixture {
	f := newFixture()
	addTransaction := func(name string, start, end time.Duration, attempt int, role, errorCode string, steps ...history.Step) {
		entry := f.addEntry(name, start, end, history.Entry{Operation: history.OperationProbe, Probe: &history.Probe{Attempt: attempt, Role: role, Timeout: 3 * time.Second, Steps: steps}})
		if entry.Response = (&history.Response{Status: history.StatusCommitted}); errorCode != "" {
			entry.Response, entry.Error = nil, &history.Error{Code: errorCode}
		}
	}
	appendStep := history.Step{Kind: history.StepAppend}
	addTransaction("first writer", 1, 2, 1, history.RoleWriter, "", newListRead(0), appendStep, newListRead(0, 1))
	addTransaction("reader", 3, 4, 2, history.RoleReader, "aborted")
	addTransaction("second writer", 3, 5, 3, history.RoleWriter, "", newListRead(0, 1), appendStep, newCounterStep(history.StepIncrement, 0), newCounterStep(history.StepReadCounter, 2))
	addTransaction("aborted writer", 5, 6, 4, history.RoleWriter, codeConflict)
	addTransaction("lock test", 11, 12, 5, history.RoleLockTest, "", newListRead(0, 1, 3))
	addTransaction("final", 20, 21, 6, history.RoleFinal, "", newListRead(0, 1, 3), newListRead(1, 1, 3), newCounterStep(history.StepReadCounter, 2))
	f.addEntry("orphan", 30, 30, history.Entry{Operation: history.OperationView, Probe: &history.Probe{Attempt: 2, Role: history.RoleReader, Elapsed: 5 * time.Second,
		Steps: []history.Step{newListRead(0, 1), newListRead(1, 1), newCounterStep(history.StepEqual, 1), newCounterStep(history.StepUnequal, 2)}}})
	return f
}

func setOrphanStep(index int, step history.Step) func(*fixture) {
	return func(f *fixture) { f.named["orphan"].Probe.Steps[index] = step }
}

func setFinalOrder(order ...int) func(*fixture) {
	return func(f *fixture) {
		f.named["final"].Probe.Steps = []history.Step{newListRead(0, order...), newCounterStep(history.StepReadCounter, int64(len(order)))}
	}
}

func (f *fixture) failLockTest(message string) {
	f.named["lock test"].Response, f.named["lock test"].Error = nil, &history.Error{Code: codeConflict, Message: message}
}

func TestCorrectProbeIsCounted(t *testing.T) {
	report := newProbeHistory().checkHistory(t)
	if !report.IsVerified || report.OrphanViewCount != 1 || report.LockTestCount != 1 || report.MaxOrphanLifetime != 4 {
		t.Errorf("expected one orphan that ran for 4 s, and one lock test:\n%s", report.FormatText())
	}
}

func TestPlantedProbeAnomalies(t *testing.T) {
	const lateElapsed = 6100 * time.Millisecond
	endSnapshotRun := func(rootID uint32) func(*fixture) {
		return func(f *fixture) {
			orphan, reader := f.named["orphan"].Probe, f.named["reader"]
			orphan.Elapsed, orphan.RootID, reader.Probe.Role, reader.End = lateElapsed, 1, history.RoleSnapshot, 6*time.Second
			f.addEntry("root end", 30, 30, history.Entry{Operation: history.OperationView,
				Probe: &history.Probe{Attempt: 2, RootID: rootID, Elapsed: time.Second, IsRootEnd: true}})
		}
	}
	checkAnomalies(t, newProbeHistory, []anomaly{
		{"orphan reads half of a commit", setOrphanStep(1, newListRead(1, 1, 3)), KindView, "read_list(record 0)=[1], read_list(record 1)=[1 3]"},
		{"orphan reads an aborted write", setOrphanStep(0, newListRead(0, 1, 4)), KindView, "[1 4]"},
		{"orphan reads a failed child's write", setOrphanStep(0, newListRead(0, -3)), KindView, "[-3]"},
		{"escrow succeeds in another state", setOrphanStep(2, newCounterStep(history.StepEqual, 2)), KindView, "equal(record 2)=2"},
		{"escrow fails in another state", setOrphanStep(3, newCounterStep(history.StepUnequal, 1)), KindView, "unequal(record 2)=1"},
		{"activity of no transaction", func(f *fixture) { f.named["orphan"].Probe.Attempt = 9 }, KindView, "no client sent"},
		{"own write is missing", func(f *fixture) { f.named["first writer"].Probe.Steps[2] = newListRead(0) }, KindSerializability, "append(record 0)"},
		{"lost update", func(f *fixture) { f.named["second writer"].Probe.Steps[0] = newListRead(0) }, KindSerializability, "attempt 3"},
		{"commit in part", func(f *fixture) { f.named["final"].Probe.Steps[1] = newListRead(1, 1) }, KindSerializability, "(final)"},
		{"stale locking read", func(f *fixture) { f.named["lock test"].Probe.Steps[0] = newListRead(0, 1) }, KindRealTime, "the first 2 to 2"},
		{"stale snapshot", func(f *fixture) {
			f.named["lock test"].Probe.Role, f.named["lock test"].Probe.Steps[0] = history.RoleSnapshot, newListRead(0, 1)
		}, KindRealTime, "the first 2 to 2"},
		{"lost commit", setFinalOrder(1), KindDurability, "writer 3"},
		{"abort that committed", setFinalOrder(1, 3, 4), KindAtMostOnce, "4 is an aborted"},
		{"writer commits twice", setFinalOrder(1, 3, 3), KindAtMostOnce, "3 is an aborted transaction, an aborted child or a repeat"},
		{"unknown outcome that committed", func(f *fixture) {
			setFinalOrder(1, 3, 4)(f)
			f.named["aborted writer"].Error.Code = codeOutcomeUnknown
		}, "", ""},

		{"late activity", func(f *fixture) { f.named["orphan"].Probe.Elapsed = lateElapsed }, KindCleanup, "not cancelled 5.1s after"},
		{"late activity whose client is answered late", func(f *fixture) {
			f.named["orphan"].Probe.Elapsed, f.named["reader"].End = lateElapsed, 6*time.Second
			f.addEntry("root end", 30, 30, history.Entry{Operation: history.OperationView, Probe: &history.Probe{Attempt: 2, Elapsed: time.Second, IsRootEnd: true}})
		}, KindCleanup, "not cancelled 5.1s after"},
		{"late activity of a snapshot's run", endSnapshotRun(1), KindCleanup, "not cancelled 5.1s after"},
		{"activity after the end of another run", endSnapshotRun(2), "", ""},
		{"late activity in the lazy variant", func(f *fixture) {
			f.named["orphan"].Probe.Elapsed, f.named["header"].Header.Elimination = lateElapsed, "lazy"
		}, "", ""},
		{"late activity after a clock fault", func(f *fixture) {
			f.named["orphan"].Probe.Elapsed = lateElapsed
			f.addEntry("pause", 4, 5, history.Entry{Operation: history.OperationFault, IsClockFault: true})
		}, "", ""},
		{"late activity after a partition", func(f *fixture) {
			f.named["orphan"].Probe.Elapsed = lateElapsed
			f.addEntry("partition", 4, 5, history.Entry{Operation: history.OperationFault})
		}, KindCleanup, "not cancelled"},
		{"late lock", func(f *fixture) { f.failLockTest("is locked by another transaction") }, KindCleanup, "5s after the end"},
		{"lock within the bound", func(f *fixture) {
			f.failLockTest("is locked by another transaction")
			f.named["lock test"].Start -= time.Millisecond
		}, "", ""},
		{"in-doubt intent", func(f *fixture) { f.failLockTest("has an in-doubt intent") }, "", ""},
	})
}
