package gap

import (
	"reflect"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func newID(sequence uint64) ident.TransactionID {
	return ident.TransactionID{Coordinator: 1, Term: 1, Sequence: sequence}
}

func TestGapsOfOneCoordinatorMerge(t *testing.T) {
	var ledger Ledger
	ledger.AddGap(Gap{Coordinator: 2, From: 1, To: 2, Causes: LostIntents})
	ledger.AddGap(Gap{Coordinator: 1, From: 10, To: 40, Causes: LostCommits})
	ledger.AddGap(Gap{Coordinator: 1, From: 20, To: 30, Causes: AbortedIntents})
	expected := []Gap{{Coordinator: 1, From: 10, To: 40, Causes: LostCommits | AbortedIntents},
		{Coordinator: 2, From: 1, To: 2, Causes: LostIntents}}
	if actual := ledger.ListGaps(); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the gaps are %+v, expected %+v", actual, expected)
	}
}

func TestLedgerBoundsIntentsAcrossCheckpoint(t *testing.T) {
	var ledger Ledger
	ledger.AddGap(Gap{Coordinator: 1, To: 1, Causes: AbortedIntents})
	ledger.SetCheck(Check{Coordinator: 1, CoordinatorTerm: 2, ShardTerm: 3})
	third := make([]byte, MaxIntentBytes/3)
	ledger.AddIntent(newID(1), third, third)

	var w wire.Writer
	PutLedger(&w, &ledger)
	r := &wire.Reader{Data: w.Data}
	restored := ReadLedger(r)
	if r.Err != nil || r.HasMore() || !reflect.DeepEqual(restored, ledger) {
		t.Fatalf("the restored ledger differs from the original, with the error %v", r.Err)
	}
	restored.AddIntent(newID(1), []byte("repeated"))
	restored.AddIntent(newID(2), third)
	restored.AddIntent(newID(3), []byte("small"))
	if g := restored.GetGap(1); g.IntentCount != 3 || g.OmittedCount != 1 || len(restored.ListIntents()) != 2 {
		t.Fatalf("the gap is %+v with %d kept intents, expected 3 intents of which 1 is omitted", g, len(restored.ListIntents()))
	}
}
