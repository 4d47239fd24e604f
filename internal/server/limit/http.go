package limit

import (
	"cmp"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/connecterror"
)

const (
	// requestOverheadBytes stands for a request's goroutine and headers, so a Budget also bounds their number.
	requestOverheadBytes = 8 << 10
	// maxCompressionRatio is the highest ratio of gzip. A compressed body is charged as if it had that ratio.
	maxCompressionRatio = 1032
	// shortResponseTimeout bounds a response that no Budget covers.
	shortResponseTimeout = 5 * time.Second
)

// BufferedBody is a request's body that a port receives ahead of its reader.
type BufferedBody interface {
	// AdmitBody tells the port that the request is authenticated. Before that, it must charge the Budget nothing.
	AdmitBody()
}

// Handler applies the limits of one authenticated request to Next.
type Handler struct {
	Next   http.Handler
	Budget *Budget
	// MaxBodyBytes bounds a request's body. Next must apply it to the decompressed body too.
	MaxBodyBytes int64
	// WriteTimeout bounds each ProgressBytes of a response, and those of a body after its first.
	// http.Server.WriteTimeout would also bound the handler's own time.
	WriteTimeout time.Duration
	// IsRenewal gives the request the reserve of those that keep open transactions alive.
	IsRenewal bool
}

// setShortDeadline bounds the delivery of a small response outside a Handler. An HTTP/2 client could
// otherwise keep its goroutine for ever, by granting no flow-control window.
func setShortDeadline(writer http.ResponseWriter) {
	setWriteDeadline(writer, time.Now().Add(shortResponseTimeout))
}

func setWriteDeadline(writer http.ResponseWriter, deadline time.Time) {
	_ = http.NewResponseController(writer).SetWriteDeadline(deadline) // It fails only if the write will.
}

// WriteError answers request with err, in the Connect or gRPC protocol that it uses, and otherwise in JSON.
func WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	setShortDeadline(writer)
	var header http.Header
	if mayRunTransaction(request) || connecterror.HasRetryMark(request.Header) {
		header = request.Header
	}
	_ = connect.NewErrorWriter().Write(writer, request, connecterror.EncodeRefusal(header, err)) // A failure means that the client has gone.
}

// mayRunTransaction is false for pages, the Go client's handshake, and the admin, health and reflection services.
func mayRunTransaction(request *http.Request) bool {
	return request.Method != http.MethodGet && request.Method != http.MethodHead &&
		!strings.HasPrefix(request.RequestURI, "/fencetx.admin.") && !strings.HasPrefix(request.RequestURI, "/grpc.")
}

// ServeHTTP implements http.Handler.
func (h Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	connection := GetConnection(request.Context())
	connection.markAuthenticated()
	if buffered, isBuffered := request.Body.(BufferedBody); isBuffered {
		buffered.AdmitBody()
	}
	if err := connection.checkBacklog(); err != nil {
		WriteError(writer, request, err)
		return
	}
	acquire := (*Budget).AcquireBytes
	if h.IsRenewal {
		acquire = (*Budget).AcquireRenewalBytes
	}
	if err := acquire(h.Budget, requestOverheadBytes); err != nil {
		WriteError(writer, request, err)
		return
	}
	body := &chargedBody{ReadCloser: http.MaxBytesReader(writer, request.Body, h.MaxBodyBytes), budget: h.Budget,
		connection: connection, writer: writer, timeout: h.WriteTimeout, header: request.Header, maxBytes: h.MaxBodyBytes, ratio: 1,
		isRenewal: h.IsRenewal}
	body.remainingBytes.Store(h.MaxBodyBytes)
	defer body.releaseCharge()
	for _, name := range [...]string{"Content-Encoding", "Grpc-Encoding", "Connect-Content-Encoding"} {
		if cmp.Or(request.Header.Get(name), "identity") != "identity" {
			body.ratio = maxCompressionRatio
		}
	}
	// The server's own copy of the request keeps its body, which it inspects after the handler.
	limited := *request
	limited.Body = body
	h.Next.ServeHTTP(&timedWriter{ResponseWriter: writer, body: body, timeout: h.WriteTimeout}, &limited)
}

// chargedBody acquires bytes as they arrive, so that a declared length occupies nothing.
type chargedBody struct {
	io.ReadCloser
	budget          *Budget
	connection      *Connection
	header          http.Header
	maxBytes, ratio int64
	readBytes       int64
	writer          http.ResponseWriter
	timeout         time.Duration
	progress        Progress
	pacer           Pacer
	isRenewal       bool
	isReleased      atomic.Bool
	// remainingBytes is how much more the request can be charged. It is 0 after releaseCharge.
	remainingBytes atomic.Int64
}

// releaseCharge returns the request's bytes to the Budget, at its first call, and returns their number.
func (b *chargedBody) releaseCharge() int64 {
	wasReleased := b.isReleased.Swap(true)
	if wasReleased {
		return 0
	}
	charge := requestOverheadBytes + b.maxBytes - b.remainingBytes.Swap(0)
	b.budget.ReleaseBytes(charge)
	return charge
}

func (b *chargedBody) Read(buffer []byte) (int, error) {
	var heldBytes int64
	if !b.isReleased.Load() {
		heldBytes = requestOverheadBytes + b.maxBytes - b.remainingBytes.Load()
	}
	b.connection.addReceivingBytes(heldBytes)
	count, err := b.pacer.Read(b.ReadCloser, buffer)
	b.connection.addReceivingBytes(-heldBytes)
	if count == 0 {
		return 0, err
	}
	// After the body's end, a deadline would cancel the handler of an HTTP/1 request.
	if err == nil && b.progress.AddBytes(count) {
		_ = http.NewResponseController(b.writer).SetReadDeadline(time.Now().Add(b.timeout)) // It fails only if the read will.
	}
	remaining := b.remainingBytes.Load()
	expansion := GetExpansionBytes(b.readBytes+int64(count)) - GetExpansionBytes(b.readBytes)
	b.readBytes += int64(count)
	charge, acquire := min(int64(count)*b.ratio+expansion, remaining), b.budget.AcquireBytes
	if b.isRenewal {
		acquire = b.budget.AcquireRenewalBytes
	} else if expansion > 0 {
		acquire = b.budget.AcquireExpansion
	}
	if budgetErr := acquire(charge); budgetErr != nil {
		// Connect passes its own error type to the client unchanged.
		return 0, connecterror.EncodeRefusal(b.header, budgetErr)
	}
	if !b.remainingBytes.CompareAndSwap(remaining, remaining-charge) {
		b.budget.ReleaseBytes(charge)
	}
	return count, err
}

// timedWriter fails a response that the client does not read.
type timedWriter struct {
	http.ResponseWriter
	body    *chargedBody
	timeout time.Duration
	// requestBytes is the request's former charge, which counts as unsent during each write.
	requestBytes int64
}

// Unwrap serves http.ResponseController.
func (w *timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// startWrite moves the request's memory from the Budget to its connection, so that a client that does not read
// causes no refusal for another. The caller subtracts the result from the connection after the write.
func (w *timedWriter) startWrite(byteCount int) (unsentBytes int64) {
	w.requestBytes += w.body.releaseCharge()
	unsentBytes = w.requestBytes + int64(byteCount)
	w.body.connection.AddUnsentBytes(unsentBytes)
	setWriteDeadline(w.ResponseWriter, time.Now().Add(w.timeout))
	return unsentBytes
}

// Write leaves its deadline in place for the flush that follows the handler.
func (w *timedWriter) Write(data []byte) (writtenCount int, _ error) {
	unsentBytes := w.startWrite(len(data))
	defer w.body.connection.AddUnsentBytes(-unsentBytes)
	for {
		count, err := w.ResponseWriter.Write(data[writtenCount:min(writtenCount+ProgressBytes, len(data))])
		if writtenCount += count; err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
		setWriteDeadline(w.ResponseWriter, time.Now().Add(w.timeout))
	}
}

// Flush implements http.Flusher. A streaming response may be idle for any time after it.
func (w *timedWriter) Flush() {
	unsentBytes := w.startWrite(0)
	defer w.body.connection.AddUnsentBytes(-unsentBytes)
	_ = http.NewResponseController(w.ResponseWriter).Flush() // The next Write reports a failure.
	setWriteDeadline(w.ResponseWriter, time.Time{})
}
