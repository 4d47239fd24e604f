package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// backdatePeriod keeps a new certificate valid when the issuer's or a verifier's wall clock is wrong. A short-lived
	// one gets less, so that the last quarter of its validity, in which it counts as overdue, is not all of its use.
	backdatePeriod = 30 * 24 * time.Hour
	validityPeriod = 10 * 365 * 24 * time.Hour
	// MaxServerValidity keeps the client port's certificate within the 825 days that macOS and iOS accept, which
	// count both NotBefore and NotAfter.
	MaxServerValidity = 824*24*time.Hour - backdatePeriod
)

// Authority is the certificate authority (CA) of one cluster. Nodes do not need its private key.
type Authority struct {
	keyPair tls.Certificate
}

// NewAuthority generates a self-signed CA for clusterID.
func NewAuthority(clusterID string) (*Authority, error) {
	if clusterID == "" {
		return nil, errors.New("create CA: cluster ID is empty")
	}
	keyPair, err := generateKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "fencetx CA", Organization: []string{clusterID}},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, nil, validityPeriod)
	if err != nil {
		return nil, fmt.Errorf("create CA for cluster %q: %w", clusterID, err)
	}
	return &Authority{keyPair: keyPair}, nil
}

// GetClusterID returns the ID of the cluster that the CA signs for.
func (a *Authority) GetClusterID() string {
	return a.keyPair.Leaf.Subject.Organization[0]
}

// IssueNode generates a key and a certificate for the node nodeID.
func (a *Authority) IssueNode(nodeID ident.NodeID) (*Credentials, error) {
	return a.issueCredentials(Identity{ClusterID: a.GetClusterID(), Role: RoleNode, NodeID: nodeID},
		fmt.Sprintf("fencetx node %d", nodeID), x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth)
}

// IssueClient generates a key and a certificate that cannot act as a node. name becomes the common name.
func (a *Authority) IssueClient(name string) (*Credentials, error) {
	return a.issueCredentials(Identity{ClusterID: a.GetClusterID(), Role: RoleClient}, name, x509.ExtKeyUsageClientAuth)
}

func (a *Authority) issueCredentials(identity Identity, commonName string, usages ...x509.ExtKeyUsage) (*Credentials, error) {
	if err := identity.validateFields(); err != nil {
		return nil, err
	}
	keyPair, err := generateKeyPair(&x509.Certificate{
		Subject:     pkix.Name{CommonName: commonName},
		URIs:        []*url.URL{identity.formatURI()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: usages,
	}, &a.keyPair, validityPeriod)
	if err != nil {
		return nil, fmt.Errorf("issue certificate %q: %w", commonName, err)
	}
	return newCredentials(identity, keyPair, []*x509.Certificate{a.keyPair.Leaf}), nil
}

// generateKeyPair creates a P-256 key and its certificate, which is self-signed if issuer is nil.
func generateKeyPair(template *x509.Certificate, issuer *tls.Certificate, period time.Duration) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-min(backdatePeriod, period/4)), now.Add(period)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(encoded)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, nil
}
