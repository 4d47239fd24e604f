package fencetx

import (
	"testing"
	"testing/synctest"

	"github.com/galloway-freight/fencetx/internal/hosting"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

func TestLostReceiptPreventsCommit(t *testing.T) {
	for isSharedFirst, expectedCode := range map[bool]Code{true: CodeOutcomeUnknown, false: 0} {
		synctest.Test(t, func(t *testing.T) {
			client, _ := newScriptedClient(0, CodeUnavailable)
			session := client.newSession(protocol.Handle{}, nil)
			if isSharedFirst {
				session.GetHandle()
			}
			_, err := session.executor.RunCall(t.Context(), hosting.Call{})
			if handle := session.GetHandle(); getCode(err) != expectedCode || (handle != "") != isSharedFirst || session.ctx.Err() == nil {
				t.Errorf("isSharedFirst=%t: the call returned %v, the handle is %q, and the session's context has error %v", isSharedFirst, err, handle, session.ctx.Err())
			}
		})
	}
}
