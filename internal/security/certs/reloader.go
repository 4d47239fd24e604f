package certs

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

const (
	reloadInterval        = time.Second
	expiryWarningInterval = time.Hour
)

// NodeFiles names all PEM files of a node. Those of the client port are empty if it has no TLS.
type NodeFiles struct {
	Files
	ServerCertificateFile, ServerKeyFile string
}

// ListPaths returns the paths that are not empty.
func (f NodeFiles) ListPaths() []string {
	paths := []string{f.CAFile, f.CertificateFile, f.KeyFile, f.ServerCertificateFile, f.ServerKeyFile}
	return slices.DeleteFunc(paths, func(path string) bool { return path == "" })
}

// hashContents changes whenever the result of loadNodeCertificates can, other than by the passage of time.
func (f NodeFiles) hashContents() [sha256.Size]byte {
	var contents []byte
	for _, path := range f.ListPaths() {
		content, err := os.ReadFile(path)
		contents = fmt.Append(append(contents, content...), err)
	}
	return sha256.Sum256(contents)
}

// nodeCertificates is one valid state of a node's files.
type nodeCertificates struct {
	credentials   *Credentials
	serverKeyPair tls.Certificate
	expiries      []Expiry
}

func loadNodeCertificates(files NodeFiles, expected Identity) (*nodeCertificates, error) {
	credentials, err := LoadCredentials(files.Files)
	if err != nil {
		return nil, err
	}
	if credentials.identity != expected {
		return nil, fmt.Errorf("certificate %s names %s, expected %s", files.CertificateFile, credentials.identity.formatURI(), expected.formatURI())
	}
	leaf := credentials.keyPair.Leaf
	loaded := &nodeCertificates{credentials: credentials, expiries: []Expiry{newExpiry("node", leaf)}}
	if issuer := credentials.findIssuer(leaf); issuer != nil {
		loaded.expiries = append(loaded.expiries, newExpiry("ca", issuer))
	}
	if files.ServerCertificateFile == "" {
		return loaded, nil
	}
	loaded.serverKeyPair, err = loadKeyPair(files.ServerCertificateFile, files.ServerKeyFile)
	if err != nil {
		return nil, err
	}
	loaded.expiries = append(loaded.expiries, newExpiry("server", loaded.serverKeyPair.Leaf))
	return loaded, nil
}

// Reloader has the last valid content of a node's files. Its methods are safe for concurrent use.
type Reloader struct {
	files    NodeFiles
	identity Identity
	current  atomic.Pointer[nodeCertificates]
	// reloadError is nil unless the files differ from current and are invalid.
	reloadError atomic.Pointer[error]
	// loadedHash is that of the files behind current. Only WatchFiles uses it.
	loadedHash [sha256.Size]byte
}

// NewReloader loads files, whose node certificate must have identity. It accepts an expired server certificate,
// because the node's replicas do not depend on that.
func NewReloader(files NodeFiles, identity Identity) (*Reloader, error) {
	r := &Reloader{files: files, identity: identity}
	_, err := r.reloadFiles()
	return r, err
}

func (r *Reloader) reloadFiles() (isChanged bool, err error) {
	defer func() { r.reloadError.Store(&err) }()
	hash := r.files.hashContents()
	if hash == r.loadedHash {
		return false, nil
	}
	loaded, err := loadNodeCertificates(r.files, r.identity)
	if err != nil {
		return false, err
	}
	r.loadedHash = hash
	r.current.Store(loaded)
	return true, nil
}

// WatchFiles applies each valid change of the files and calls onReload, until ctx ends. It also warns of expiry.
func (r *Reloader) WatchFiles(ctx context.Context, logger *slog.Logger, onReload func()) {
	var nextWarningTime time.Time
	for {
		previousErr := r.GetReloadError()
		isChanged, err := r.reloadFiles()
		if isChanged {
			logger.Info("reloaded the certificates")
			onReload()
		}
		if err != nil && previousErr == nil {
			logger.Error("the certificate files are invalid; the previous certificates stay in effect", "error", err)
		}
		now := time.Now()
		isWarningDue := isChanged || now.After(nextWarningTime)
		for _, expiry := range r.ListExpiries() {
			if warning := expiry.FormatWarning(now); warning != "" && isWarningDue {
				logger.Warn("a certificate needs renewal", "warning", warning)
				nextWarningTime = now.Add(expiryWarningInterval)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadInterval):
		}
	}
}

// GetReloadError returns nil unless the files have changed and are invalid.
func (r *Reloader) GetReloadError() error { return *r.reloadError.Load() }

// ListExpiries describes the certificates in use. The caller must not modify the result.
func (r *Reloader) ListExpiries() []Expiry { return r.current.Load().expiries }

// CheckValidity returns an error if the files are invalid or a certificate in use has expired.
func (r *Reloader) CheckValidity(now time.Time) error {
	err := r.GetReloadError()
	for _, expiry := range r.ListExpiries() {
		if err == nil && now.After(expiry.NotAfter) {
			err = errors.New(expiry.FormatWarning(now))
		}
	}
	return err
}

// GetIdentity returns the identity that the node certificate asserts.
func (r *Reloader) GetIdentity() Identity { return r.identity }

// NewPeerTLSConfig is Credentials.NewPeerTLSConfig for the credentials that are current at each handshake.
func (r *Reloader) NewPeerTLSConfig() *tls.Config {
	return newPeerTLSConfig(func() *Credentials { return r.current.Load().credentials })
}

// HasTrustedIssuer is Credentials.HasTrustedIssuer for the current credentials.
func (r *Reloader) HasTrustedIssuer(certificate *x509.Certificate) bool {
	return r.current.Load().credentials.HasTrustedIssuer(certificate)
}

// GetServerCertificate is tls.Config.GetCertificate for the client port.
func (r *Reloader) GetServerCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return &r.current.Load().serverKeyPair, nil
}
