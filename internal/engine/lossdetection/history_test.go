package lossdetection

import (
	"reflect"
	"testing"
)

func TestHistoryIsBoundedAndSurvivesACheckpoint(t *testing.T) {
	loss := Loss{Witness: 3, Evidence: Evidence{Mark: Mark{Term: 9, Nonce: 5, EntryCount: 4}, ReceivedAt: 7}, MinEntryCount: 5}
	h := history{loggedAt: 6, generation: 8, loss: loss, acceptedLoss: Loss{Witness: 2}}
	for term := range uint64(maxLeaderships + 1) {
		h.addLeadership(Mark{Term: term + 1, Nonce: 1})
		h.countEntry()
	}
	decoded, machineState, err := decodeCheckpoint(append(h.encodeCheckpoint(), "state"...))
	if err != nil || string(machineState) != "state" || !reflect.DeepEqual(decoded, h) || len(h.leaderships) != maxLeaderships {
		t.Fatalf("decoded %+v and %q, with error %v, expected %d leaderships and %+v", decoded, machineState, err, maxLeaderships, h)
	}
	for mark, expected := range map[Mark]uint64{
		{Term: 1, Nonce: 1, EntryCount: 1}: 0, // It has left the history.
		{Term: 2, Nonce: 1, EntryCount: 1}: 0,
		{Term: 2, Nonce: 1, EntryCount: 4}: 3,
		{Term: 2, Nonce: 3}:                1,
	} {
		if actual := decoded.countMissing(mark); actual != expected {
			t.Errorf("the history lacks %d entries of %+v, expected %d", actual, mark, expected)
		}
	}
}
