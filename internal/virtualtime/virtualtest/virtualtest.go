// Package virtualtest runs tests of real nodes in virtual time (docs/internals/testing.md).
package virtualtest

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/socket"
	"github.com/galloway-freight/fencetx/internal/testmode"
	"github.com/galloway-freight/fencetx/internal/virtualtime"
)

// exitTimeout is the virtual time that goroutines have to end after a test's cleanup. One that remains fails the test.
const exitTimeout = time.Minute

// hangTimeout is the real time after which a bubble counts as hung. Package synctest detects no deadlock in which a
// goroutine waits for a sync.Mutex.
const hangTimeout = 8 * time.Minute

// stepNames maps a *testing.T to the full name of its current step.
var stepNames sync.Map

// Run runs test in a new bubble of testing/synctest, in the strict mode. The clock starts at the real time.
// It panics if t or a parent is parallel, for the reason that virtualtime.EmptyPools gives.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Setenv(testmode.StrictVariable, "1")
	virtualtime.EmptyPools()
	defer virtualtime.EmptyPools()
	virtualtime.EnableDetection()
	watchdog := time.AfterFunc(hangTimeout, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("%s has run for %v: a goroutine in the state sync.Mutex.Lock stops virtual time", t.Name(), hangTimeout))
	})
	defer watchdog.Stop()
	realTime := time.Now().Round(0)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(realTime))
		t.Cleanup(func() { time.Sleep(exitTimeout) })
		test(t)
	})
}

// RunSubtest is t.Run for a subtest with its own bubble. The caller is outside any bubble.
func RunSubtest(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Run(t, test) })
}

// RunStep replaces t.Run inside a bubble, where package testing forbids subtests. The step shares t, so Fatal ends the
// whole test, and its cleanup runs with the test's. Outside a bubble RunStep is t.Run.
func RunStep(t *testing.T, name string, step func(*testing.T)) {
	t.Helper()
	if !virtualtime.IsActive() {
		t.Run(name, step)
		return
	}
	parentName, hadFailed := GetName(t), t.Failed()
	stepNames.Store(t, parentName+"/"+strings.ReplaceAll(name, " ", "_"))
	defer func() {
		if t.Skipped() {
			t.Errorf("step %s called Skip, which would also skip the later steps", GetName(t))
		} else if t.Failed() && !hadFailed {
			t.Logf("the first failure is in step %s", GetName(t))
		}
		stepNames.Store(t, parentName)
	}()
	step(t)
}

// GetName returns t.Name, followed by the names of the current steps.
func GetName(t testing.TB) string {
	if name, hasStep := stepNames.Load(t); hasStep {
		return name.(string)
	}
	return t.Name()
}

// NewTransport returns an HTTP transport that reaches nodes in virtual and in real time. The test's cleanup closes
// its idle connections.
func NewTransport(t testing.TB) *http.Transport {
	transport := &http.Transport{DialContext: socket.Dial, Protocols: new(http.Protocols)}
	t.Cleanup(transport.CloseIdleConnections)
	return transport
}

// StartServer is httptest.NewServer for virtual and real time. The test's cleanup closes the server.
func StartServer(t testing.TB, handler http.Handler) *httptest.Server {
	t.Helper()
	listener, err := socket.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return server
}
