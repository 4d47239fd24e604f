package transaction_test

import (
	"errors"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

// A handler of Application.Mount may keep a Session after its request has ended.
func TestNodeClientRenewsAndCommitsForEachPrincipal(t *testing.T) {
	virtualtest.Run(t, testNodeClientRenewsAndCommitsForEachPrincipal)
}

func testNodeClientRenewsAndCommitsForEachPrincipal(t *testing.T) {
	const deadline = time.Second
	client := fencetxtest.Start(t, fencetx.Application{}, fencetxtest.Options{Deadline: deadline, StableLeaders: true}).GetClient(0)
	var sessions []*fencetx.Session
	for _, name := range []string{"first", "second"} {
		session, err := client.Begin(auth.WithCaller(t.Context(), &auth.Caller{Name: name}))
		if err != nil {
			t.Fatal(err)
		}
		sessions = append(sessions, session)
	}
	time.Sleep(2 * deadline)
	for index, session := range sessions {
		if _, _, err := client.GetOutcome(t.Context(), session.GetHandle()); !errors.Is(err, fencetx.ErrNotFound) {
			t.Errorf("GetOutcome of session %d without its principal: %v", index, err)
		}
		if _, err := session.Commit(t.Context()); err != nil {
			t.Errorf("Commit of session %d: %v", index, err)
		}
	}
}
