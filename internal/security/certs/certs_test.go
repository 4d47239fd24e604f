package certs

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

// The characters are reserved in URIs.
const testClusterID = "test cluster/&=#é"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected %q", err, expected)
	}
}

func createAuthority(t *testing.T, clusterID string) *Authority {
	authority, err := NewAuthority(clusterID)
	requireNoError(t, err)
	return authority
}

func issueNode(t *testing.T, authority *Authority, nodeID ident.NodeID) *Credentials {
	credentials, err := authority.IssueNode(nodeID)
	requireNoError(t, err)
	return credentials
}

func writeCredentials(t *testing.T, credentials *Credentials) Files {
	directory := filepath.Join(t.TempDir(), "certs")
	files := Files{CAFile: filepath.Join(directory, "ca.crt"), CertificateFile: filepath.Join(directory, "node.crt"),
		KeyFile: filepath.Join(directory, "node.key")}
	requireNoError(t, credentials.WriteFiles(files))
	return files
}

func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (clientErr, serverErr error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	clientConn, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	serverConn, err := listener.Accept()
	requireNoError(t, err)
	serverResult := make(chan error)
	go func() { serverResult <- tls.Server(serverConn, serverConfig).Handshake() }()
	clientErr, serverErr = tls.Client(clientConn, clientConfig).Handshake(), <-serverResult
	requireNoError(t, errors.Join(clientConn.Close(), serverConn.Close(), listener.Close()))
	return clientErr, serverErr
}

func TestStoredCredentialsAndAuthorityInteroperate(t *testing.T) {
	authority := createAuthority(t, testClusterID)
	credentials, err := LoadCredentials(writeCredentials(t, issueNode(t, authority, 7)))
	requireNoError(t, err)
	if actual, expected := credentials.GetIdentity(), (Identity{testClusterID, RoleNode, 7}); actual != expected {
		t.Fatalf("identity is %+v, expected %+v", actual, expected)
	}
	certificateFile, keyFile := filepath.Join(t.TempDir(), "ca.crt"), filepath.Join(t.TempDir(), "ca.key")
	requireNoError(t, authority.WriteFiles(certificateFile, keyFile))
	loadedAuthority, err := LoadAuthority(certificateFile, keyFile)
	requireNoError(t, err)
	requireNoError(t, errors.Join(runHandshake(t, credentials.NewPeerTLSConfig(), issueNode(t, loadedAuthority, 8).NewPeerTLSConfig())))
}

func TestKeyFileIsPrivateAlsoWhenReplaced(t *testing.T) {
	credentials := issueNode(t, createAuthority(t, testClusterID), 1)
	files := writeCredentials(t, credentials)
	requireNoError(t, os.Chmod(files.KeyFile, 0o666))
	requireNoError(t, credentials.WriteFiles(files))
	for path, expected := range map[string]os.FileMode{files.KeyFile: 0o600, files.CertificateFile: 0o644, filepath.Dir(files.KeyFile): 0o700} {
		info, err := os.Stat(path)
		requireNoError(t, err)
		if actual := info.Mode().Perm(); actual != expected {
			t.Errorf("%s has mode %v, expected %v", path, actual, expected)
		}
	}
}

func TestBothSidesRefuseCertificatesOfNonMembers(t *testing.T) {
	authority := createAuthority(t, testClusterID)
	member := issueNode(t, authority, 1)
	client, err := authority.IssueClient("operator")
	requireNoError(t, err)
	for expected, other := range map[string]*Credentials{
		`role "client"`:     client,
		`cluster "other"`:   issueNode(t, createAuthority(t, "other"), 2),
		"unknown authority": issueNode(t, createAuthority(t, testClusterID), 2),
		"has no URI":        {keyPair: authority.keyPair},
	} {
		otherConfig := other.NewPeerTLSConfig()
		otherConfig.VerifyConnection = nil
		clientErr, _ := runHandshake(t, member.NewPeerTLSConfig(), otherConfig)
		_, serverErr := runHandshake(t, otherConfig, member.NewPeerTLSConfig())
		for _, err := range []error{clientErr, serverErr} {
			if requireError(t, err, expected); !errors.Is(err, ErrRefused) {
				t.Errorf("error %v does not wrap ErrRefused", err)
			}
		}
	}
}

func TestServerRequiresCertificateAndTLS13(t *testing.T) {
	member := issueNode(t, createAuthority(t, testClusterID), 1)
	for expected, option := range map[string]func(*tls.Config){
		"didn't provide a certificate": func(config *tls.Config) { config.GetClientCertificate = nil },
		"unsupported versions":         func(config *tls.Config) { config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
	} {
		clientConfig := member.NewPeerTLSConfig()
		option(clientConfig)
		_, err := runHandshake(t, clientConfig, member.NewPeerTLSConfig())
		requireError(t, err, expected)
	}
}

func TestVerificationToleratesWrongWallClock(t *testing.T) {
	credentials := issueNode(t, createAuthority(t, testClusterID), 1)
	for _, offset := range []time.Duration{-29 * 24 * time.Hour, -5 * time.Hour, 5 * time.Hour, 365 * 24 * time.Hour} {
		requireNoError(t, credentials.verifyNode(credentials.keyPair.Leaf, time.Now().Add(offset)))
	}
	requireError(t, credentials.verifyNode(credentials.keyPair.Leaf, time.Now().Add(validityPeriod+time.Hour)), "expired")
}

func TestLoadErrorsNameTheFile(t *testing.T) {
	valid := writeCredentials(t, issueNode(t, createAuthority(t, testClusterID), 1))
	other := writeCredentials(t, issueNode(t, createAuthority(t, testClusterID), 1))
	missingFile := filepath.Join(t.TempDir(), "missing.crt")
	for expectedPath, files := range map[string]Files{
		missingFile:   {missingFile, valid.CertificateFile, valid.KeyFile},
		other.CAFile:  {other.CAFile, valid.CertificateFile, valid.KeyFile},
		other.KeyFile: {valid.CAFile, valid.CertificateFile, other.KeyFile},
		valid.KeyFile: {valid.KeyFile, other.CertificateFile, other.KeyFile},
	} {
		_, err := LoadCredentials(files)
		requireError(t, err, expectedPath)
	}
	_, err := LoadAuthority(valid.CertificateFile, valid.KeyFile)
	requireError(t, err, valid.CertificateFile+" is not a cluster CA")
}

func TestInvalidIdentitiesAreNotIssued(t *testing.T) {
	_, err := NewAuthority("")
	requireError(t, err, "cluster ID is empty")
	_, err = createAuthority(t, testClusterID).IssueNode(0)
	requireError(t, err, "invalid node ID 0")
}

func TestServerCertificateMeetsRulesOfMacOS(t *testing.T) {
	t.Chdir(t.TempDir())
	requireNoError(t, createAuthority(t, "cluster").WriteServerFiles([]string{"node.example"}, 0, "server.pem", "key.pem"))
	keyPair, err := loadKeyPair("server.pem", "key.pem")
	requireNoError(t, err)
	requireNoError(t, keyPair.Leaf.VerifyHostname("node.example"))
	if period := keyPair.Leaf.NotAfter.Sub(keyPair.Leaf.NotBefore); period >= 825*24*time.Hour {
		t.Errorf("the certificate is valid for %s, expected less than 825 days", period)
	}
}
