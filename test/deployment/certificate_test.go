package deployment_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/test/processtest"
)

const reloadMessage = "reloaded the certificates"

// setExpiry signs the certificate in the node's file name again, with notAfter.
func (d *deployment) setExpiry(index int, name string, notAfter time.Time) {
	authority, err := tls.LoadX509KeyPair(d.getCAFile(), filepath.Join(d.directory, "ca-key.pem"))
	processtest.RequireNoError(d.t, err)
	path := filepath.Join(d.nodes[index].directory, name)
	block, _ := pem.Decode([]byte(processtest.ReadFile(d.t, path)))
	template, err := x509.ParseCertificate(block.Bytes)
	processtest.RequireNoError(d.t, err)
	template.NotAfter = notAfter
	block.Bytes, err = x509.CreateCertificate(rand.Reader, template, authority.Leaf, template.PublicKey, authority.PrivateKey)
	processtest.RequireNoError(d.t, err)
	writeFile(d.t, path, string(pem.EncodeToMemory(block)))
}

func TestCertificateExpiryIsReported(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	validateNode := func(expectedCode int) string {
		return runCommand(t, expectedCode, "node", "--validate", "--config", d.nodes[1].getConfigPath())
	}
	notAfter := time.Now().Add(time.Hour)
	d.setExpiry(1, "certificate.pem", notAfter)
	d.waitForLog(1, "a certificate needs renewal", 1)
	warning := "the node certificate expires at " + notAfter.UTC().Format(time.RFC3339)
	processtest.CheckContains(t, validateNode(0), "Warning: "+warning)
	processtest.CheckContains(t, d.runAsOperator(0, "status"), "node-1: "+warning)
	processtest.CheckContains(t, checkResponse(t, http.StatusOK, d.newHTTPClient("operator"), d.getURL(1)+"/metrics", ""),
		fmt.Sprint(`fencetx_certificate_expiry_timestamp_seconds{kind="node"} `, float64(notAfter.Unix())))

	d.setExpiry(1, "server.pem", time.Now().Add(-time.Hour))
	d.waitForLog(1, "the server certificate expired", 1)
	processtest.CheckContains(t, validateNode(2), "the server certificate expired")
	processtest.CheckContains(t, d.runAsOperator(1, "status", "--check"), "node-1: the server certificate expired")

	d.setExpiry(1, "certificate.pem", time.Now().Add(-time.Hour))
	d.waitForLog(1, "the previous certificates stay in effect", 1)
	processtest.CheckContains(t, validateNode(2), "certificate has expired")
	processtest.CheckContains(t, d.runAsOperator(1, "status", "--check"), "3 of 3 reachable")
}

func TestCAIsReplacedWithoutARestart(t *testing.T) {
	t.Parallel()
	d, renewed := startDeployment(t, "", 0), t.TempDir()
	for _, name := range []string{"cluster.toml", "clients.toml"} {
		writeFile(t, filepath.Join(renewed, name), processtest.ReadFile(t, filepath.Join(d.directory, name)))
	}
	writeFile(t, d.topologyPath, "server-names = ['balancer.example']\n"+processtest.ReadFile(t, d.topologyPath))
	runCommand(t, 0, "init", d.topologyPath, "--deployment-dir", renewed)
	newCA := processtest.ReadFile(t, filepath.Join(renewed, "ca.pem"))
	bundle := processtest.ReadFile(t, d.getCAFile()) + newCA
	installCertificates := func(index int) {
		for _, name := range []string{"certificate.pem", "server.pem", "server-key.pem", "key.pem"} {
			source := filepath.Join(renewed, "nodes", fmt.Sprint("node-", index), name)
			processtest.RequireNoError(t, os.Rename(source, filepath.Join(d.nodes[index].directory, name)))
		}
		d.waitForLog(index, reloadMessage, 2)
	}
	for index, n := range d.nodes {
		writeFile(t, filepath.Join(n.directory, "ca.pem"), bundle)
		d.waitForLog(index, reloadMessage, 1)
	}
	installCertificates(0)
	installCertificates(1)
	for _, directory := range []string{d.directory, d.nodes[0].directory, d.nodes[1].directory} {
		writeFile(t, filepath.Join(directory, "ca.pem"), newCA)
	}
	// Node 2 is excluded until it has a certificate of the new CA.
	d.waitForLog(0, "signed by unknown authority", 1)
	d.waitForLog(1, "signed by unknown authority", 1)
	installCertificates(2)
	d.waitUntilSettled()
	d.commitBooking(2, 1)

	tlsConfig := d.newTLSConfig()
	tlsConfig.ServerName = "balancer.example"
	for _, url := range d.listGRPCURLs(0) {
		connection, err := tls.Dial("tcp", strings.TrimPrefix(url, "https://"), tlsConfig)
		processtest.RequireNoError(t, err)
		processtest.RequireNoError(t, connection.Close())
	}
}
