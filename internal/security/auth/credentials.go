package auth

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"github.com/galloway-freight/fencetx/internal/socket"
	"github.com/galloway-freight/fencetx/txerror"
)

// The environment variables that apply where Credentials name nothing.
const (
	tokenVariable     = "FENCETX_TOKEN"
	tokenFileVariable = "FENCETX_TOKEN_FILE"
	caFileVariable    = "FENCETX_CA_FILE"
)

const idleConnectionTimeout = 30 * time.Second

// tokenPattern is the syntax of a Bearer token in RFC 6750.
var tokenPattern = regexp.MustCompile(`^[\w.~+/-]+=*$`)

// userAgent is nil unless the process runs a command.
var userAgent atomic.Pointer[string]

// SetUserAgent names the command of this process in its requests with a token, for the audit log.
func SetUserAgent(name string) { userAgent.Store(&name) }

// Credentials are what a client needs for https URLs. fencetx.ClientConfig describes the fields.
type Credentials struct {
	Token, TokenFile, CAFile string
	TLS                      *tls.Config
}

// AddFlags adds --token-file and --ca-file. No flag takes the token itself, because other users of a
// machine can read a process's arguments.
func (c *Credentials) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.TokenFile, "token-file", "", "`file` with the client's token, for an https URL (default: the variable "+tokenVariable+")")
	flags.StringVar(&c.CAFile, "ca-file", "", "PEM `file` of the CA that signed the nodes' certificates (default: the system's CAs)")
}

// NewHTTPClient returns a client that uses NewTransport and follows no redirect, which could take the
// token to another host.
func (c Credentials) NewHTTPClient() *http.Client {
	return &http.Client{Transport: c.NewTransport(), CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// Transport is an HTTP/1.1 http.RoundTripper that adds the token to https requests, and never to others.
// A failure that is caused by the credentials, and precedes the request, is a CredentialsError.
type Transport struct {
	plain, secure *http.Transport
	credentials   Credentials
	// configureTLS configures secure. A client of only http URLs never calls it.
	configureTLS func() error
	// lastToken is nil until a token has been loaded.
	lastToken atomic.Pointer[string]
}

// CredentialsError is the failure of a request that no handler has received.
type CredentialsError struct{ Failure *txerror.Error }

func (e CredentialsError) Error() string { return e.Failure.Message }

func (e CredentialsError) Unwrap() error { return e.Failure }

// NewTransport returns a Transport that reads the CA file at its first https request, and the token at each.
func (c Credentials) NewTransport() *Transport {
	t := &Transport{plain: newBaseTransport(), secure: newBaseTransport(), credentials: c}
	t.configureTLS = sync.OnceValue(func() (err error) {
		t.secure.TLSClientConfig, err = c.LoadTLSConfig()
		return err
	})
	return t
}

// loadFiles returns the current token, or the previous one while a rotation leaves the file absent or empty.
func (t *Transport) loadFiles() (string, error) {
	if err := t.configureTLS(); err != nil {
		return "", err
	}
	token, err := t.credentials.LoadToken()
	if err == nil {
		t.lastToken.Store(&token)
	} else if lastToken := t.lastToken.Load(); lastToken != nil {
		return *lastToken, nil
	}
	return token, err
}

// LoadToken returns the token from c or the environment, or the empty string if neither names one.
func (c Credentials) LoadToken() (string, error) {
	token, path, source := c.Token, c.TokenFile, "Token"
	if token == "" && path == "" {
		token, path, source = os.Getenv(tokenVariable), os.Getenv(tokenFileVariable), tokenVariable
	}
	if strings.HasPrefix(path, tokenPrefix) && !strings.ContainsAny(path, "./") {
		return "", txerror.New(txerror.InvalidArgument, "the path of the token file is itself a token; pass a token in %s", tokenVariable)
	}
	if token == "" && path != "" {
		content, err := os.ReadFile(path)
		if err != nil {
			return "", txerror.New(txerror.InvalidArgument, "read the token file: %v", err)
		}
		token, source = strings.TrimPrefix(string(content), "\uFEFF"), "token file "+path
	}
	if token = strings.TrimSpace(token); (token != "" || path != "") && !tokenPattern.MatchString(token) {
		return "", txerror.New(txerror.InvalidArgument, "%s does not hold exactly one token", source)
	}
	return token, nil
}

// LoadTLSConfig returns a new configuration that trusts the CAs from c or the environment.
func (c Credentials) LoadTLSConfig() (*tls.Config, error) {
	tlsConfig, path := cmp.Or(c.TLS, &tls.Config{}).Clone(), c.CAFile
	if tlsConfig.RootCAs == nil {
		path = cmp.Or(path, os.Getenv(caFileVariable))
	}
	if path == "" {
		return tlsConfig, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, txerror.New(txerror.InvalidArgument, "read the CA file: %v", err)
	}
	if tlsConfig.RootCAs = x509.NewCertPool(); !tlsConfig.RootCAs.AppendCertsFromPEM(content) {
		return nil, txerror.New(txerror.InvalidArgument, "CA file %s has no PEM certificate", path)
	}
	return tlsConfig, nil
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme != "https" {
		return t.sendPlain(request)
	}
	token, err := t.loadFiles()
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close() // The contract of RoundTrip requires it, and err is the failure.
		}
		return nil, CredentialsError{txerror.Convert(err)}
	}
	if token != "" {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", "Bearer "+token)
		if name := userAgent.Load(); name != nil {
			request.Header.Set("User-Agent", *name)
		}
	}
	response, err := t.secure.RoundTrip(request)
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return nil, CredentialsError{txerror.New(txerror.Unauthenticated, "%s: %v; check the host name, and --ca-file or %s",
			request.URL.Host, err, caFileVariable)}
	}
	return response, err
}

func (t *Transport) sendPlain(request *http.Request) (*http.Response, error) {
	response, err := t.plain.RoundTrip(request)
	// Package net/http answers plain HTTP on a TLS port, and nothing else, with this version and status.
	if err == nil && response.StatusCode == http.StatusBadRequest && !response.ProtoAtLeast(1, 1) {
		_ = response.Body.Close() // The status is the failure.
		return nil, CredentialsError{txerror.New(txerror.Unauthenticated, "%s requires TLS and a token; use https://%[1]s", request.URL.Host)}
	}
	return response, err
}

// CloseIdleConnections closes the connections that have no request in progress.
func (t *Transport) CloseIdleConnections() {
	t.plain.CloseIdleConnections()
	t.secure.CloseIdleConnections()
}

func newBaseTransport() *http.Transport {
	transport := &http.Transport{Protocols: new(http.Protocols), IdleConnTimeout: idleConnectionTimeout, DisableCompression: true,
		DialContext: socket.Dial}
	transport.Protocols.SetHTTP1(true)
	return transport
}
