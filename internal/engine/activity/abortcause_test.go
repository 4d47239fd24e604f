package activity

import (
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

func TestAbortCausesKeepEveryMessage(t *testing.T) {
	const count, limit = 30_000, 2 << 20
	var set abortCauseSet
	message := strings.Repeat("x", 4096)
	for sequence := range uint64(count) {
		set.addCause(ident.TransactionID{Sequence: sequence}, abortCause{err: &txerror.Error{Code: txerror.Expired, Message: message}})
	}
	byteCount, isCounted := 0, map[*txerror.Error]bool{}
	for sequence := range uint64(count) {
		err := set.causes.Get(ident.TransactionID{Sequence: sequence}).err
		if err.Code != txerror.Expired || sequence == count-1 && err.Message != message {
			t.Fatalf("the cause of transaction %d has the code %s and the message %.80q", sequence, err.Code, err.Message)
		}
		if !isCounted[err] {
			byteCount, isCounted[err] = byteCount+len(err.Message), true
		}
	}
	if byteCount > limit {
		t.Errorf("the messages have %d bytes, expected at most %d", byteCount, limit)
	}
}
