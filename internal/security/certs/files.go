package certs

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/galloway-freight/fencetx/internal/durablefile"
)

const (
	certificateBlockType = "CERTIFICATE"
	certificateFileMode  = 0o644
	keyFileMode          = 0o600
	directoryMode        = 0o700
)

// Files names the PEM files of one set of Credentials.
type Files struct {
	// CAFile may hold several certificates, all of which are trusted.
	CAFile          string
	CertificateFile string
	KeyFile         string
}

// WriteFiles stores the CA's certificate and private key, creating missing directories.
func (a *Authority) WriteFiles(certificateFile, keyFile string) error {
	return writeKeyPair(a.keyPair, certificateFile, keyFile)
}

// LoadAuthority reads a CA that Authority.WriteFiles stored.
func LoadAuthority(certificateFile, keyFile string) (*Authority, error) {
	keyPair, err := loadKeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, err
	}
	if !keyPair.Leaf.IsCA || len(keyPair.Leaf.Subject.Organization) != 1 {
		return nil, fmt.Errorf("certificate %s is not a cluster CA", certificateFile)
	}
	return &Authority{keyPair: keyPair}, nil
}

// WriteFiles stores the credentials, creating missing directories. Only the owner can read files.KeyFile.
func (c *Credentials) WriteFiles(files Files) error {
	if err := writeFile(files.CAFile, encodeCertificates(c.caCertificates...), certificateFileMode); err != nil {
		return err
	}
	return writeKeyPair(c.keyPair, files.CertificateFile, files.KeyFile)
}

// LoadCredentials reads credentials and checks that the key matches the certificate and that the CA signed it.
func LoadCredentials(files Files) (*Credentials, error) {
	keyPair, err := loadKeyPair(files.CertificateFile, files.KeyFile)
	if err != nil {
		return nil, err
	}
	identity, err := GetIdentity(keyPair.Leaf)
	if err != nil {
		return nil, fmt.Errorf("load certificate %s: %w", files.CertificateFile, err)
	}
	caCertificates, err := loadCertificates(files.CAFile)
	if err != nil {
		return nil, fmt.Errorf("load CA certificate %s: %w", files.CAFile, err)
	}
	credentials := newCredentials(identity, keyPair, caCertificates)
	if err := credentials.verifyChain(keyPair.Leaf, time.Now()); err != nil {
		return nil, fmt.Errorf("load certificate %s with CA %s: %w", files.CertificateFile, files.CAFile, err)
	}
	return credentials, nil
}

func loadKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	keyPair, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("load certificate %s with key %s: %w", certificateFile, keyFile, err)
	}
	return keyPair, nil
}

func loadCertificates(path string) ([]*x509.Certificate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var encoded []byte
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == certificateBlockType {
			encoded = append(encoded, block.Bytes...)
		}
	}
	if len(encoded) == 0 {
		return nil, errors.New("file has no PEM block of type " + certificateBlockType)
	}
	return x509.ParseCertificates(encoded)
}

func encodeCertificates(certificates ...*x509.Certificate) []byte {
	var content []byte
	for _, certificate := range certificates {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate.Raw})...)
	}
	return content
}

func writeKeyPair(keyPair tls.Certificate, certificateFile, keyFile string) error {
	key, err := x509.MarshalPKCS8PrivateKey(keyPair.PrivateKey)
	if err != nil {
		return fmt.Errorf("encode key %s: %w", keyFile, err)
	}
	if err := writeFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), keyFileMode); err != nil {
		return err
	}
	return writeFile(certificateFile, encodeCertificates(keyPair.Leaf), certificateFileMode)
}

// WriteSecret replaces path with a file that only its owner can read, creating missing directories.
func WriteSecret(path string, content []byte) error { return writeFile(path, content, keyFileMode) }

func writeFile(path string, content []byte, mode os.FileMode) error {
	err := durablefile.CreateDirectory(filepath.Dir(path), directoryMode)
	if err == nil {
		err = durablefile.ReplaceContent(path, mode, content)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}
