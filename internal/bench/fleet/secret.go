package fleet

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
)

const (
	// minSecretBytes resists guessing, which anyone who has seen the primary's certificate can do offline.
	minSecretBytes   = 16
	handshakeTimeout = 10 * time.Second
)

var errWrongSecret = errors.New("the other benchmark process has a different token")

// Endpoint is the primary's address with the secret that all processes of the benchmark share.
type Endpoint struct {
	address   string
	tlsConfig *tls.Config
}

// NewEndpoint accepts an empty secret only for a loopback address.
func NewEndpoint(address, secret string) (Endpoint, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return Endpoint{}, err
	}
	if len(secret) < minSecretBytes && !config.IsLoopbackHost(host) {
		return Endpoint{}, fmt.Errorf("address %q is not loopback, so the primary and its generators need the same token of at least "+
			"%d characters in --token-file or FENCETX_TOKEN; for a cluster without tokens, use any random one", address, minSecretBytes)
	}
	tlsConfig, err := newTLSConfig(secret)
	return Endpoint{address: address, tlsConfig: tlsConfig}, err
}

// newTLSConfig derives one key pair from secret. Each end proves that it has the private key.
func newTLSConfig(secret string) (*tls.Config, error) {
	seed, err := hkdf.Key(sha256.New, []byte(secret), nil, "fencetx bench fleet", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	key, template := ed25519.NewKeyFromSeed(seed), &x509.Certificate{}
	publicKey := key.Public().(ed25519.PublicKey)
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		ClientAuth:   tls.RequireAnyClientCert,
		// VerifyConnection replaces the verification against a CA.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !publicKey.Equal(state.PeerCertificates[0].PublicKey) {
				return errWrongSecret
			}
			return nil
		},
	}, nil
}
