package protocol

import (
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestRenewalResponseDoesNotRepeatLongCauses(t *testing.T) {
	const handleCount = 10_000
	cause := txerror.NewTimeout(txerror.Expired, "%s", strings.Repeat("x", 1000))
	var w wire.Writer
	AppendResponse(&w, &Response{Ended: slices.Repeat([]Ended{{Outcome: OutcomeAborted, Cause: cause}}, handleCount)})
	ended := ReadResponse(&wire.Reader{Data: w.Data}).Ended
	if len(w.Data) > maxCauseBytes+40*handleCount || len(ended) != handleCount {
		t.Fatalf("the response has %d bytes and %d handles", len(w.Data), len(ended))
	}
	if first, last := ended[0].Cause, ended[handleCount-1].Cause; *first != *cause || last.Code != cause.Code || last.Reason != cause.Reason {
		t.Errorf("the first cause is %#v and the last %#v", first, last)
	}
}
