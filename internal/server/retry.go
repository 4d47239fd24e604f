package server

import (
	"net/http"
	"strings"

	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/internal/server/limit"
	"github.com/galloway-freight/fencetx/txerror"
)

// guardRetry returns the writer for request. A client takes a router's HTTP 404 for proof that its call did not run, but
// another copy of the request may have reached a node whose application has the method.
func guardRetry(writer http.ResponseWriter, request *http.Request) http.ResponseWriter {
	header := request.Header
	if connecterror.MayHaveCopy(header) && (strings.HasPrefix(header.Get("Content-Type"), "application/grpc") || header.Get("Connect-Protocol-Version") != "") {
		return &retryWriter{ResponseWriter: writer, request: request}
	}
	return writer
}

type retryWriter struct {
	http.ResponseWriter
	request    *http.Request
	isReplaced bool
}

// Unwrap serves http.ResponseController.
func (w *retryWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *retryWriter) WriteHeader(statusCode int) {
	if statusCode != http.StatusNotFound || !strings.HasPrefix(w.Header().Get("Content-Type"), "text/plain") {
		w.ResponseWriter.WriteHeader(statusCode)
		return
	}
	w.isReplaced = true
	limit.WriteError(w.ResponseWriter, w.request, txerror.New(txerror.Unimplemented, "the node has no method %.256q", w.request.URL.Path))
}

func (w *retryWriter) Write(data []byte) (int, error) {
	if w.isReplaced {
		return len(data), nil
	}
	return w.ResponseWriter.Write(data)
}
