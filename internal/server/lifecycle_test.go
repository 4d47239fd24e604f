package server

import (
	"net/http"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/storage"
)

func checkRefusal(t *testing.T, server *Server, expectedText string) {
	t.Helper()
	responses := make(chan protocol.Response, 1)
	request := &protocol.Request{Kind: protocol.RequestRun, Procedure: "absent"}
	server.Submit(request, func(response protocol.Response) { responses <- response })
	if err := (<-responses).Err; err == nil || !strings.Contains(err.Message, expectedText) {
		t.Errorf("error is %v, expected %q", err, expectedText)
	}
}

func TestFrozenNodesAnswerAndStartAnotherGeneration(t *testing.T) {
	layout := newLayout(t, false)
	servers := []*Server{startServer(t, layout, 0), startServer(t, layout, 1), startServer(t, layout, 2)}
	checkNoError(t, layout.Bootstrap(t.Context()))
	checkNoError(t, layout.WaitNodesReady(t.Context(), []int{0, 1, 2}))
	if err := servers[0].WithStorage(t.Context(), func(storage.Log, storage.Store) error { return nil }); err == nil {
		t.Error("an active node has released its storage")
	}
	for _, server := range servers {
		checkNoError(t, server.Freeze(t.Context()))
	}
	checkNoError(t, servers[0].Shutdown(t.Context()))
	servers[0] = startServer(t, layout, 0)
	if status := servers[0].GetClusterStatus(t.Context()); status.IsHealthy || len(status.Nodes) != len(servers) {
		t.Errorf("status is %v, expected an unhealthy cluster whose nodes all answer", status)
	}
	for index, server := range servers {
		checkRefusal(t, server, "frozen")
		checkResponse(t, http.DefaultClient, newRequest(t, "GET", layout.Nodes[index].URL+"/livez"), http.StatusOK, "ok")
		recordCount := 0
		checkNoError(t, server.WithStorage(t.Context(), func(log storage.Log, _ storage.Store) error {
			return log.Replay(func(storage.Position, []byte) error {
				recordCount++
				return nil
			})
		}))
		if recordCount == 0 {
			t.Errorf("the log of node %d has no record", index)
		}
		state := server.lifecycle.GetState()
		checkNoError(t, server.lifecycle.Apply(state.Token, state.Instance, generation.ID{Counter: 1, Nonce: 1}, nil))
	}
	for _, server := range servers {
		waitUntil(t, "readiness", func() bool { return server.hasEnoughReplicas(true) })
	}
}
