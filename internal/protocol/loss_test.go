package protocol

import (
	"reflect"
	"testing"
)

func TestOutcomesCarryAckAndLosses(t *testing.T) {
	expected := &Outcomes{Pair: samplePair, Acked: 4, Closed: 50, Losses: []Loss{{MinTerm: 1030, From: 3}}, IsFromLeader: true}
	actual := &Outcomes{From: 1, Losses: []Loss{{MinTerm: 1}, {MinTerm: 2}}}
	if r := decodeMessage(actual, encodeMessage(expected)); r.Err != nil || r.HasMore() || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v with the error %v, expected %+v", actual, r.Err, expected)
	}
}
