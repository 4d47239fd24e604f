package server

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/http2"

	"github.com/galloway-freight/fencetx/internal/server/limit"
)

// tlsListener ends TLS itself, so that each HTTP/2 connection is read through a limit.StreamGate. net/http has no hook
// for that in every Go version, so it receives such a connection as one of unencrypted HTTP/2.
type tlsListener struct {
	net.Listener
	config           *tls.Config
	handshakeTimeout time.Duration
	ctx              context.Context
	cancel           context.CancelFunc
	sessions         chan net.Conn
	acceptErrors     chan error
}

// newTLSListener starts to accept connections, until Close.
func newTLSListener(listener net.Listener, config *tls.Config, handshakeTimeout time.Duration) *tlsListener {
	l := &tlsListener{Listener: listener, config: config.Clone(), handshakeTimeout: handshakeTimeout,
		sessions: make(chan net.Conn), acceptErrors: make(chan error)}
	l.config.NextProtos = []string{http2.NextProtoTLS, "http/1.1"}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go l.acceptConnections()
	return l
}

func (l *tlsListener) acceptConnections() {
	for {
		connection, err := l.Listener.Accept()
		if err == nil {
			go l.runHandshake(connection)
			continue
		}
		// net/http applies its backoff before it takes the next error.
		select {
		case l.acceptErrors <- err:
		case <-l.ctx.Done():
			return
		}
	}
}

// runHandshake also delivers a session whose handshake has failed. net/http then logs the error, and answers plain HTTP.
func (l *tlsListener) runHandshake(connection net.Conn) {
	session := tls.Server(connection, l.config)
	// A connection that refuses a deadline is closed, and so fails its handshake.
	_ = session.SetDeadline(time.Now().Add(l.handshakeTimeout))
	err := session.HandshakeContext(l.ctx)
	_ = session.SetDeadline(time.Time{})
	var result net.Conn = session
	if state := session.ConnectionState(); err == nil && state.NegotiatedProtocol == http2.NextProtoTLS {
		gate := limit.NewStreamGate(session, connection.(*limit.Connection), func() {})
		result = &gatedSession{Conn: session, transport: connection, gate: gate, state: state}
	}
	select {
	case l.sessions <- result:
	case <-l.ctx.Done():
		_ = connection.Close() // It has carried no request.
	}
}

// Accept implements net.Listener.
func (l *tlsListener) Accept() (net.Conn, error) {
	select {
	case session := <-l.sessions:
		return session, nil
	case err := <-l.acceptErrors:
		return nil, err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *tlsListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// gatedSession has no method ConnectionState, by which net/http would recognize TLS.
type gatedSession struct {
	net.Conn
	transport net.Conn
	gate      *limit.StreamGate
	state     tls.ConnectionState
}

func (s *gatedSession) Read(buffer []byte) (int, error) { return s.gate.Read(buffer) }

// NetConn serves limit.WithConnection.
func (s *gatedSession) NetConn() net.Conn { return s.transport }

type tlsStateKey struct{}

// addConnectionContext is http.Server.ConnContext.
func addConnectionContext(ctx context.Context, connection net.Conn) context.Context {
	if session, isGated := connection.(*gatedSession); isGated {
		ctx = context.WithValue(ctx, tlsStateKey{}, &session.state)
	}
	return limit.WithConnection(ctx, connection)
}

// restoreTLSState sets Request.TLS for the requests of a gatedSession.
func restoreTLSState(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if state, isGated := request.Context().Value(tlsStateKey{}).(*tls.ConnectionState); isGated {
			request.TLS = state
		}
		next.ServeHTTP(writer, request)
	})
}
