package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"

	"golang.org/x/net/http2"

	"github.com/galloway-freight/fencetx/internal/server/limit"
)

// gateHTTP2 makes server read each HTTP/2 connection over TLS through a limit.StreamGate, for which net/http has no hook.
//
//nolint:staticcheck // http.Server, which replaces these deprecated names, serves HTTP/2 over TLS only on a *tls.Conn.
func gateHTTP2(server *http.Server) error {
	http2Server := &http2.Server{}
	if err := http2.ConfigureServer(server, http2Server); err != nil {
		return fmt.Errorf("configure HTTP/2: %w", err)
	}
	serveSession := func(server *http.Server, session *tls.Conn, handler http.Handler) {
		ctx := limit.WithConnection(context.Background(), session)
		gated := gatedSession{Conn: session, gate: limit.NewStreamGate(session, limit.GetConnection(ctx), func() {})}
		http2Server.ServeConn(gated, &http2.ServeConnOpts{Context: ctx, BaseConfig: server, Handler: handler})
	}
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){http2.NextProtoTLS: serveSession}
	return nil
}

type gatedSession struct {
	*tls.Conn
	gate *limit.StreamGate
}

func (s gatedSession) Read(buffer []byte) (int, error) { return s.gate.Read(buffer) }
