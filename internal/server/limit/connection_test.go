package limit

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

const testBudgetBytes = 1 << 20

// startAccountedServer answers /large with responseBytes bytes. The channel receives each evicted client's address.
func startAccountedServer(t *testing.T, responseBytes int) (*httptest.Server, *Budget, chan string) {
	budget, evictions, response := NewBudget(testBudgetBytes), make(chan string, 16), make([]byte, responseBytes)
	next := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if request.URL.Path == "/large" {
			_, _ = writer.Write(response)
		}
	})
	server := httptest.NewUnstartedServer(Handler{Next: next, Budget: budget, MaxBodyBytes: 1 << 20, WriteTimeout: time.Hour})
	server.Config.ConnContext = WithConnection
	server.Listener = &Listener{Listener: server.Listener, Budget: budget, MaxConnections: 16,
		OnEviction: func(client net.Addr, _ int64) { evictions <- client.String() }}
	server.Start()
	t.Cleanup(server.Close)
	return server, budget, evictions
}

func sendText(t *testing.T, server *httptest.Server, text string) net.Conn {
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	if _, err := io.WriteString(connection, text); err != nil {
		t.Fatal(err)
	}
	return connection
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting for %s", description)
		}
	}
}

func TestStalledClientIsEvictedWhileOthersAreServed(t *testing.T) {
	for name, text := range map[string]string{
		"unread response": "GET /large HTTP/1.1\r\nHost: test\r\n\r\n",
		"incomplete body": fmt.Sprintf("POST / HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s",
			testBudgetBytes, strings.Repeat("x", smallRequestBytes+testBudgetBytes*5/8/(1+expansionFactor))),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, budget, evictions := startAccountedServer(t, 32<<20)
			stalled := sendText(t, server, text)
			waitUntil(t, "the stall", func() bool { return budget.isUnderPressure() || len(evictions) > 0 })
			response, err := server.Client().Get(server.URL)
			if err != nil {
				t.Fatal(err)
			}
			_ = response.Body.Close()
			if response.StatusCode != http.StatusOK {
				t.Errorf("another client got status %d, expected 200", response.StatusCode)
			}
			waitUntil(t, "an eviction", func() bool { return len(evictions) > 0 })
			if evicted := <-evictions; evicted != stalled.LocalAddr().String() {
				t.Errorf("evicted %s, expected %s", evicted, stalled.LocalAddr())
			}
			waitUntil(t, "the release", func() bool { return budget.usedBytes.Load() == 0 && budget.unsentBytes.Load() == 0 })
		})
	}
}

func TestBacklogRefusesAndThenEvictsOnlyItsOwnClient(t *testing.T) {
	server, budget, _ := startAccountedServer(t, 0)
	sendText(t, server, "")
	sendText(t, server, "")
	waitUntil(t, "two connections", func() bool { return len(budget.listConnections()) == 2 })
	connections := budget.listConnections()
	large, small := connections[0], connections[1]
	large.AddUnsentBytes(minUnsentLimit)
	if large.checkBacklog() == nil || small.checkBacklog() != nil {
		t.Errorf("refusals are %v and %v, expected only the first", large.checkBacklog(), small.checkBacklog())
	}
	small.AddUnsentBytes(1)
	if remaining := budget.listConnections(); len(remaining) != 1 || remaining[0] != small || budget.unsentBytes.Load() != 1 {
		t.Errorf("%d connections with %d unsent bytes remain, expected 1 and 1", len(remaining), budget.unsentBytes.Load())
	}
}

func TestLargeFrameWaitsAndEvictsAStalledOne(t *testing.T) {
	server, budget, evictions := startAccountedServer(t, 0)
	sendText(t, server, "")
	sendText(t, server, "")
	waitUntil(t, "two connections", func() bool { return len(budget.listConnections()) == 2 })
	connections := budget.listConnections()
	stalled, waiting := connections[0], connections[1]
	if err := errors.Join(stalled.ReserveFrame(t.Context(), testBudgetBytes), waiting.ReserveFrame(t.Context(), minStalledBytes-1)); err != nil {
		t.Fatal(err)
	}
	result := make(chan error, 1)
	go func() { result <- waiting.ReserveFrame(t.Context(), minStalledBytes) }()
	waitUntil(t, "an eviction", func() bool { return len(evictions) > 0 })
	if evicted := <-evictions; evicted != stalled.RemoteAddr().String() || len(result) > 0 {
		t.Errorf("evicted %s with %d further frames reserved, expected %s and 0", evicted, len(result), stalled.RemoteAddr())
	}
	stalled.ReleaseFrame(testBudgetBytes)
	if err := <-result; err != nil {
		t.Error(err)
	}
}
