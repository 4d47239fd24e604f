package server

import (
	"context"
	"io"
	"net/http"

	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/server/limit"
	"github.com/galloway-freight/fencetx/txerror"
)

var errRevoked = txerror.New(txerror.OutcomeUnknown, "the request's credential was revoked, or its rights changed, before its response")

// revocableHandler ends a request when its caller is revoked: its context ends, and next neither reads nor writes any more.
type revocableHandler struct {
	next   http.Handler
	caller *auth.Caller
}

func (h revocableHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer h.caller.CallOnRevocation(cancel)()
	request = request.WithContext(ctx)
	request.Body = revocableBody{ReadCloser: request.Body, caller: h.caller}
	guarded := &revocableWriter{ResponseWriter: writer, caller: h.caller}
	h.next.ServeHTTP(guarded, request)
	if !h.caller.IsRevoked() {
		return
	}
	if guarded.hasStarted {
		// The client must not take a part of the response for all of it.
		panic(http.ErrAbortHandler)
	}
	clear(writer.Header())
	limit.WriteError(writer, request, errRevoked)
}

type revocableBody struct {
	io.ReadCloser
	caller *auth.Caller
}

func (b revocableBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if b.caller.IsRevoked() {
		return 0, errRevoked
	}
	return count, err
}

type revocableWriter struct {
	http.ResponseWriter
	caller     *auth.Caller
	hasStarted bool
}

// Unwrap serves http.ResponseController.
func (w *revocableWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *revocableWriter) startWrite() (isPermitted bool) {
	isPermitted = !w.caller.IsRevoked()
	w.hasStarted = w.hasStarted || isPermitted
	return isPermitted
}

func (w *revocableWriter) WriteHeader(statusCode int) {
	if w.startWrite() {
		w.ResponseWriter.WriteHeader(statusCode)
	}
}

func (w *revocableWriter) Write(data []byte) (int, error) {
	if !w.startWrite() {
		return 0, errRevoked
	}
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher.
func (w *revocableWriter) Flush() {
	if w.startWrite() {
		_ = http.NewResponseController(w.ResponseWriter).Flush() // The next Write reports a failure.
	}
}
