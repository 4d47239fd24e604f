package limit

import (
	"bytes"
	"io"
	"net/http"
	"time"
)

const (
	// AnonymousTimeout bounds the arrival of a request without credentials, and the delivery of its response.
	AnonymousTimeout = 5 * time.Second
	// AnonymousRequestBytes stands for the goroutine and buffers of such a request.
	AnonymousRequestBytes = 16 << 10
	// headerFieldBytes stands for one entry of an http.Header.
	headerFieldBytes = 96
	// maxAnonymousBodyBytes is what the handler of such a request can read.
	maxAnonymousBodyBytes = 8 << 10
	// anonymousAllowanceBytes of each connection's anonymous requests never fail, so that no client can fail another's probe.
	anonymousAllowanceBytes = 80 << 10
	// anonymousDivisor is the ratio of a Budget to the additional memory for anonymous requests.
	anonymousDivisor = 4
	// A Budget permits one anonymous connection for each anonymousConnectionBytes, and at least minAnonymousConnections.
	anonymousConnectionBytes, minAnonymousConnections = 128 << 10, 256
)

// IsAuthenticated reports whether a request of c has reached a Handler. Until then c is anonymous.
func (c *Connection) IsAuthenticated() bool { return c.isAuthenticated.Load() }

func (c *Connection) markAuthenticated() {
	if c == nil || c.IsAuthenticated() {
		return
	}
	budget := c.listener.Budget
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	c.anonymousLink.Remove()
	c.isAuthenticated.Store(true)
	c.countStartedHandler()
}

// AcquireAnonymousBytes charges a request without credentials, and reports whether it may wait for its client. If not,
// an anonymous connection is closed. Any other may be a proxy's, so the caller ends only that request.
func (c *Connection) AcquireAnonymousBytes(byteCount int64) (isAcquired bool) {
	if c == nil {
		return true
	}
	budget := c.listener.Budget
	connectionBytes, nodeBytes := c.anonymousBytes.Add(byteCount), budget.anonymousBytes.Add(byteCount)
	if connectionBytes > anonymousAllowanceBytes && nodeBytes > budget.maxBytes/anonymousDivisor {
		c.ReleaseAnonymousBytes(byteCount)
		if !c.IsAuthenticated() {
			_ = c.Close() // The reads and writes that fail release the memory.
		}
		return false
	}
	return true
}

// ReleaseAnonymousBytes returns bytes that AcquireAnonymousBytes took.
func (c *Connection) ReleaseAnonymousBytes(byteCount int64) {
	if c != nil {
		c.anonymousBytes.Add(-byteCount)
		c.listener.Budget.anonymousBytes.Add(-byteCount)
	}
}

// ServeAnonymous answers a request that has no accepted credentials with next, which must write a small response at once.
// The request occupies nothing that one of a Handler needs.
func ServeAnonymous(writer http.ResponseWriter, request *http.Request, next http.Handler) {
	serveBounded(writer, request, func() {
		controller := http.NewResponseController(writer)
		_ = controller.SetReadDeadline(time.Now().Add(AnonymousTimeout)) // The gRPC port applies that timeout itself.
		body, err := io.ReadAll(io.LimitReader(request.Body, maxAnonymousBodyBytes))
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		discardBody(request)
		buffered := *request
		buffered.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(writer, &buffered)
	})
}

// RefuseAnonymous is ServeAnonymous for a response that does not depend on the body.
func RefuseAnonymous(writer http.ResponseWriter, request *http.Request, writeRefusal func()) {
	serveBounded(writer, request, func() {
		discardBody(request)
		writeRefusal()
	})
}

func serveBounded(writer http.ResponseWriter, request *http.Request, writeResponse func()) {
	connection, charge := GetConnection(request.Context()), AnonymousRequestBytes+getHeaderBytes(request)
	connection.countStartedHandler()
	if !connection.AcquireAnonymousBytes(charge) {
		discardBody(request)
		panic(http.ErrAbortHandler)
	}
	defer connection.ReleaseAnonymousBytes(charge)
	setShortDeadline(writer)
	writeResponse()
	if request.ProtoMajor == 2 {
		// net/http would otherwise wait for the client's window after the charge has ended.
		_ = http.NewResponseController(writer).Flush() // A failure means that the client has gone.
	}
}

// discardBody frees what HTTP/2 has buffered. HTTP/1 buffers nothing, and its Close would wait for the client.
func discardBody(request *http.Request) {
	if request.ProtoMajor == 2 {
		_ = request.Body.Close() // It cannot fail.
	}
}

func getHeaderBytes(request *http.Request) int64 {
	byteCount := len(request.Host) + len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			byteCount += headerFieldBytes + len(name) + len(value)
		}
	}
	return int64(byteCount)
}
