package fencetx

import (
	"testing"
	"testing/synctest"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/security/auth"
)

func TestLostReceiptPreventsCommit(t *testing.T) {
	for hasSharedChild, expectedCode := range map[bool]Code{true: CodeUnavailable, false: 0} {
		synctest.Test(t, func(t *testing.T) {
			client, _ := newScriptedClient(0, CodeUnavailable)
			session := client.newSession(protocol.Handle{}, nil)
			session.caller = auth.Anonymous
			if hasSharedChild {
				client.newSession(protocol.Handle{}, session).GetHandle()
			}
			_, err := session.executor.RunCall(t.Context(), nodeapi.Call{})
			if handle := session.GetHandle(); getCode(err) != expectedCode || handle != "" || session.ctx.Err() == nil {
				t.Errorf("hasSharedChild=%t: the call returned %v, the handle is %q, and the session's context has error %v",
					hasSharedChild, err, handle, session.ctx.Err())
			}
		})
	}
}
