package limit

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"connectrpc.com/connect"
)

func startServer(t *testing.T, isHTTP2 bool, budget *Budget, next http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(Handler{Next: next, Budget: budget, MaxBodyBytes: 1 << 20, WriteTimeout: 200 * time.Millisecond})
	server.EnableHTTP2 = isHTTP2
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

func TestUnreadResponseEndsItsHandler(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		ended := make(chan struct{})
		server := startServer(t, isHTTP2, NewBudget(1<<20), func(writer http.ResponseWriter, _ *http.Request) {
			defer close(ended)
			for chunk := make([]byte, 64<<10); ; {
				if _, err := writer.Write(chunk); err != nil {
					return
				}
			}
		})
		response, err := server.Client().Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		select {
		case <-ended:
		case <-time.After(time.Minute):
			t.Errorf("the %s handler still waits for its client", response.Proto)
		}
		_ = response.Body.Close()
	}
}

func TestCompressedBodyIsChargedAtTheHighestRatio(t *testing.T) {
	for encoding, isRefused := range map[string]bool{"identity": false, "gzip": true} {
		budget, request := NewBudget(64<<10), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat("x", 100)))
		request.Header.Set("Content-Encoding", encoding)
		var err error
		next := func(_ http.ResponseWriter, request *http.Request) { _, err = request.Body.Read(make([]byte, 100)) }
		Handler{Next: http.HandlerFunc(next), Budget: budget, MaxBodyBytes: 1 << 20}.ServeHTTP(httptest.NewRecorder(), request)
		if usedBytes := budget.usedBytes.Load(); (err != nil) != isRefused || usedBytes != 0 {
			t.Errorf("%s: error %v, and %d bytes are not released", encoding, err, usedBytes)
		}
	}
}

func TestLargeBodiesAreChargedForTheirDecodedFormAndLeaveRoomForSmallOnes(t *testing.T) {
	const budgetBytes, bodyBytes = 16 << 20, 200_000
	budget := NewBudget(budgetBytes)
	// sendRequests nests its requests, so that all are pending until one is refused.
	var sendRequests func(byteCount int, onRefusal func()) (count int)
	sendRequests = func(byteCount int, onRefusal func()) (count int) {
		next := func(_ http.ResponseWriter, request *http.Request) {
			if _, err := io.Copy(io.Discard, request.Body); err != nil {
				onRefusal()
				return
			}
			count = 1 + sendRequests(byteCount, onRefusal)
		}
		request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat("x", byteCount)))
		Handler{Next: http.HandlerFunc(next), Budget: budget, MaxBodyBytes: 8 << 20}.ServeHTTP(httptest.NewRecorder(), request)
		return count
	}
	smallCount := 0
	largeCount := sendRequests(bodyBytes, func() { smallCount = sendRequests(1000, func() {}) })
	if usedBytes := budget.usedBytes.Load(); largeCount != 5 || smallCount < 400 || usedBytes != 0 {
		t.Errorf("%d large and %d small requests were pending, and %d bytes are not released; expected 5, at least 400 and 0",
			largeCount, smallCount, usedBytes)
	}
}

func TestRefusedRetryIsDefinite(t *testing.T) {
	for name, budgetBytes := range map[string]int64{"request": requestOverheadBytes - 1, "body": requestOverheadBytes} {
		for attemptCount, expected := range map[string]string{"1": "overloaded", "2": "outcome_unknown"} {
			request, recorder := httptest.NewRequest(http.MethodPost, "/", strings.NewReader("{}")), httptest.NewRecorder()
			request.Header = http.Header{"Content-Type": {"application/json"}, "X-Envoy-Attempt-Count": {attemptCount}}
			next := func(writer http.ResponseWriter, request *http.Request) {
				_, err := io.ReadAll(request.Body)
				_ = connect.NewErrorWriter().Write(writer, request, err)
			}
			Handler{Next: http.HandlerFunc(next), Budget: NewBudget(budgetBytes), MaxBodyBytes: 1 << 20}.ServeHTTP(recorder, request)
			if code := recorder.Header().Get("Fencetx-Code"); code != expected {
				t.Errorf("the refusal of the %s of attempt %s has code %q, expected %q", name, attemptCount, code, expected)
			}
		}
	}
}

// deadlineRecorder counts the calls of an http.ResponseController.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	readCount, writeCount int
}

func (r *deadlineRecorder) SetReadDeadline(time.Time) error {
	r.readCount++
	return nil
}

func (r *deadlineRecorder) SetWriteDeadline(time.Time) error {
	r.writeCount++
	return nil
}

func TestProgressRestartsBothTimeouts(t *testing.T) {
	const chunkCount = 8
	recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
	echo := func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(iotest.OneByteReader(request.Body))
		_, _ = writer.Write(body)
	}
	request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat("x", chunkCount*ProgressBytes)))
	Handler{Next: http.HandlerFunc(echo), Budget: NewBudget(16 << 20), MaxBodyBytes: 1 << 20}.ServeHTTP(recorder, request)
	if recorder.readCount != chunkCount || recorder.writeCount != chunkCount || recorder.Body.Len() != chunkCount*ProgressBytes {
		t.Errorf("%d bytes had %d read and %d write deadlines, expected %d each", recorder.Body.Len(), recorder.readCount, recorder.writeCount, chunkCount)
	}
}

func TestFullBudgetRefusesHTTPRenewal(t *testing.T) {
	const maxBytes = 1 << 20
	budget := NewBudget(maxBytes)
	if err := budget.AcquireBytes(maxBytes); err != nil {
		t.Fatal(err)
	}
	for path, isExpected := range map[string]bool{"/service/Renew": true, "/service/Book": false} {
		isAdmitted := false
		next := func(_ http.ResponseWriter, request *http.Request) {
			_, err := io.Copy(io.Discard, request.Body)
			isAdmitted = err == nil
		}
		request := httptest.NewRequest(http.MethodPost, path, strings.NewReader(strings.Repeat("x", 5000)))
		Handler{Next: http.HandlerFunc(next), Budget: budget, MaxBodyBytes: maxBytes, IsRenewal: isExpected}.ServeHTTP(httptest.NewRecorder(), request)
		if usedBytes := budget.usedBytes.Load(); isAdmitted != isExpected || usedBytes != maxBytes {
			t.Errorf("%s: isAdmitted=%t and usedBytes=%d, expected %t and %d", path, isAdmitted, usedBytes, isExpected, maxBytes)
		}
	}
}
