package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"
)

// ErrRefused is wrapped by every error that rejects a peer's certificate.
var ErrRefused = errors.New("certificate refused")

// Credentials hold one certificate, its private key and the CA certificates that it trusts. They are immutable.
type Credentials struct {
	identity       Identity
	keyPair        tls.Certificate
	caCertificates []*x509.Certificate
	roots          *x509.CertPool
}

func newCredentials(identity Identity, keyPair tls.Certificate, caCertificates []*x509.Certificate) *Credentials {
	roots := x509.NewCertPool()
	for _, certificate := range caCertificates {
		roots.AddCert(certificate)
	}
	return &Credentials{identity: identity, keyPair: keyPair, caCertificates: caCertificates, roots: roots}
}

// GetIdentity returns the identity that the certificate asserts.
func (c *Credentials) GetIdentity() Identity {
	return c.identity
}

// NewPeerTLSConfig returns a mutual TLS 1.3 configuration, for both the dialling and the accepting side,
// that accepts only nodes of the same cluster.
func (c *Credentials) NewPeerTLSConfig() *tls.Config {
	return newPeerTLSConfig(func() *Credentials { return c })
}

func newPeerTLSConfig(getCredentials func() *Credentials) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &getCredentials().keyPair, nil
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &getCredentials().keyPair, nil
		},
		ClientAuth: tls.RequireAnyClientCert,
		// The default verification requires a host name. VerifyConnection replaces it on both sides.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := getCredentials().verifyNode(state.PeerCertificates[0], time.Now()); err != nil {
				return fmt.Errorf("%w: %w", ErrRefused, err)
			}
			return nil
		},
		SessionTicketsDisabled: true,
	}
}

// HasTrustedIssuer reports whether one of the CAs has signed certificate. It ignores expiry, which ends no established connection.
func (c *Credentials) HasTrustedIssuer(certificate *x509.Certificate) bool {
	return c.findIssuer(certificate) != nil
}

// findIssuer returns the CA certificate with the latest expiry among those that have signed certificate, or nil.
func (c *Credentials) findIssuer(certificate *x509.Certificate) (issuer *x509.Certificate) {
	for _, candidate := range c.caCertificates {
		if certificate.CheckSignatureFrom(candidate) == nil && (issuer == nil || candidate.NotAfter.After(issuer.NotAfter)) {
			issuer = candidate
		}
	}
	return issuer
}

func (c *Credentials) verifyNode(certificate *x509.Certificate, now time.Time) error {
	// The identity is compared before the signature only to produce the more specific error.
	identity, err := GetIdentity(certificate)
	switch {
	case err != nil:
		return err
	case identity.ClusterID != c.identity.ClusterID:
		return fmt.Errorf("peer belongs to cluster %q, expected %q", identity.ClusterID, c.identity.ClusterID)
	case identity.Role != RoleNode:
		return fmt.Errorf("peer has role %q, expected %q", identity.Role, RoleNode)
	}
	return c.verifyChain(certificate, now)
}

func (c *Credentials) verifyChain(certificate *x509.Certificate, now time.Time) error {
	_, err := certificate.Verify(x509.VerifyOptions{
		Roots:       c.roots,
		CurrentTime: now,
		KeyUsages:   []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	if err != nil {
		return fmt.Errorf("verify certificate %q against the CA of cluster %q: %w", certificate.Subject.CommonName, c.identity.ClusterID, err)
	}
	return nil
}
