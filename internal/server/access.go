package server

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/audit"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/security/certs"
	"github.com/galloway-freight/fencetx/internal/server/limit"
	"github.com/galloway-freight/fencetx/internal/socket"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// peerServerName is the TLS server name by which a node asks for mutual TLS on another's client port.
	// No other connection is asked for a certificate, which would make a browser prompt for one.
	peerServerName  = "node.fencetx.internal"
	peerIdleTimeout = 30 * time.Second
	// applicationPattern is the route of the handler that Serve receives.
	applicationPattern = "/"
)

// configureAuthentication prepares TLS and tokens on the client port, and the client for other nodes' ports.
func (s *Server) configureAuthentication() error {
	peerTLS := newPeerTLSConfig(s.certificates)
	s.peerClient = newPeerClient(peerTLS)
	s.closers = append(s.closers, func() error {
		s.peerClient.CloseIdleConnections()
		return nil
	})
	if !s.config.Cluster.AuthenticateClients {
		return nil
	}
	s.clientTLS = &tls.Config{GetCertificate: s.certificates.GetServerCertificate}
	s.clientTLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName == peerServerName {
			return peerTLS, nil
		}
		return nil, nil
	}
	authenticator, err := auth.NewAuthenticator(s.config.ClientsPath, s.reportRefusal)
	if err != nil {
		return err
	}
	s.authenticator = authenticator
	s.startTask(func(ctx context.Context) { authenticator.WatchFile(ctx, s.logger) })
	return nil
}

func newPeerTLSConfig(certificates *certs.Reloader) *tls.Config {
	peerTLS := certificates.NewPeerTLSConfig()
	peerTLS.ServerName = peerServerName
	return peerTLS
}

func newPeerClient(peerTLS *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: socket.Dial, TLSClientConfig: peerTLS, IdleConnTimeout: peerIdleTimeout, DisableCompression: true,
	}}
}

// openAccessFiles opens the cluster's tokens and the audit log, which are in the data directory.
func (s *Server) openAccessFiles() {
	if s.authenticator == nil {
		return
	}
	s.openTokens()
	s.auditFiles = &audit.Files{Directory: s.config.DataDirectory, MaxFileBytes: audit.DefaultFileBytes}
	s.auditLog = audit.NewLog(s.config.Name, s.auditFiles, s.logger)
	s.startTask(func(ctx context.Context) { s.auditLog.Run(ctx, s.copyAuditEntries) })
}

// watchCertificates applies renewed certificates to new connections, and ends those that a removed CA had admitted.
func (s *Server) watchCertificates(ctx context.Context) {
	s.certificates.WatchFiles(ctx, s.logger, func() {
		s.transport.RequestIssuerCheck()
		s.peerClient.CloseIdleConnections()
	})
}

func (s *Server) getPeers() admin.Cluster {
	return admin.Cluster{Cluster: s.config.Live.GetCluster(), HTTPClient: s.peerClient}
}

// newAdminClient returns a client of another node's operator service, which authenticates as this node.
func (s *Server) newAdminClient(id ident.NodeID) *admin.Client {
	return admin.NewClientWith(s.peerClient, s.GetClientURL(id))
}

// authorizeRequests serves the routes of mux to the callers that may use them.
func (s *Server) authorizeRequests(mux *http.ServeMux, application http.Handler) http.Handler {
	crossOrigin := http.NewCrossOriginProtection()
	limited := limit.Handler{Next: mux, Budget: s.budget, MaxBodyBytes: exchange.MaxMessageBytes, WriteTimeout: s.config.Tuning.ClientIOTimeout.Duration}
	applicationMethods := findApplicationMethods(mux)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		pattern, limited := applicationPattern, limited
		if request.Method == http.MethodPost && applicationMethods[request.RequestURI] {
			limited.Next = application
		} else {
			_, pattern = mux.Handler(request)
		}
		if pattern == livenessPattern || pattern == readinessPattern || pattern == healthCheckPattern {
			// A probe must not fail because the budget is exhausted.
			limit.ServeAnonymous(writer, request, mux)
			return
		}
		if crossOrigin.Check(request) != nil || isForeignPageRequest(request) {
			refuseRequest(writer, request, txerror.New(txerror.PermissionDenied, "cross-origin request refused"))
			return
		}
		caller, err := s.authenticateRequest(request)
		isAudited := false
		if err == nil {
			isAudited, err = authorizeRoute(caller, pattern, request)
		} else if txerror.Convert(err).Code == txerror.Unauthenticated {
			writer.Header()["Www-Authenticate"] = []string{`Basic realm="fencetx"`, `Bearer realm="fencetx"`}
			writer.Header().Set("Connection", "close")
		}
		if err != nil {
			s.auditRefusal(caller, request, err)
		} else if pattern != applicationPattern {
			// Another origin could otherwise frame the dashboard and collect clicks on its controls.
			writer.Header().Set("X-Frame-Options", "DENY")
		}
		if err == nil {
			err = s.checkInstance(writer, request)
		}
		if err != nil {
			refuseRequest(writer, request, err)
			return
		}
		limited.IsRenewal = isRenewal(caller, request)
		if isObservation(pattern, request) {
			limited.Next = queueObservations(caller, limited.Next)
		}
		if isAudited {
			limited.Next = s.auditRequests(limited.Next)
		}
		ctx := request.Context()
		if caller != auth.Anonymous {
			limited.Next = revocableHandler{next: limited.Next, caller: caller}
			ctx = audit.WithOrigin(ctx, audit.GetOrigin(request))
		}
		limited.ServeHTTP(guardRetry(writer, request), request.WithContext(auth.WithCaller(ctx, caller)))
	})
}

// refuseRequest answers a request that reaches no limit.Handler with err.
func refuseRequest(writer http.ResponseWriter, request *http.Request, err error) {
	limit.RefuseAnonymous(writer, request, func() { limit.WriteError(writer, request, err) })
}

func (s *Server) authenticateRequest(request *http.Request) (*auth.Caller, error) {
	switch {
	case s.authenticator == nil:
		return auth.Anonymous, nil
	case len(request.TLS.PeerCertificates) > 0:
		// Only the configuration for peerServerName asks for a certificate, and it accepts only a node's.
		return s.authenticatePeer(request.TLS.PeerCertificates[0])
	default:
		return s.authenticator.AuthenticateRequest(request)
	}
}

func (s *Server) authenticatePeer(certificate *x509.Certificate) (*auth.Caller, error) {
	if !s.certificates.HasTrustedIssuer(certificate) {
		return nil, txerror.New(txerror.Unauthenticated, "the CA of this connection's certificate is no longer trusted")
	}
	identity, err := certs.GetIdentity(certificate)
	if err != nil {
		return nil, txerror.New(txerror.Unauthenticated, "%v", err)
	}
	if node := s.GetTopology().GetNode(identity.NodeID); node != nil && node.IsRemoved {
		return nil, txerror.New(txerror.Unauthenticated, "the certificate belongs to node %s, which is removed", node.Name)
	}
	return s.peerCallers.GetOrCreateCaller(identity.NodeID), nil
}

// isForeignPageRequest extends http.CrossOriginProtection to GET, which can start a profile. A page of
// another origin may only link to a document.
func isForeignPageRequest(request *http.Request) bool {
	site := request.Header.Get("Sec-Fetch-Site")
	return (site == "cross-site" || site == "same-site") &&
		(request.Header.Get("Sec-Fetch-Dest") != "document" || strings.HasPrefix(request.URL.Path, "/debug/"))
}
