package certs

import (
	"cmp"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"time"
)

// WriteServerFiles issues and stores the certificate of a client port at hosts. It is also valid for
// loopback, so that a probe on the node's own machine can verify it. It has no Identity, so it cannot
// act as a node. A validity of 0 stands for MaxServerValidity.
func (a *Authority) WriteServerFiles(hosts []string, validity time.Duration, certificateFile, keyFile string) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "fencetx client port"},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	keyPair, err := generateKeyPair(template, &a.keyPair, cmp.Or(validity, MaxServerValidity))
	if err != nil {
		return fmt.Errorf("issue certificate for hosts %q: %w", hosts, err)
	}
	return writeKeyPair(keyPair, certificateFile, keyFile)
}

// VerifyServerFiles checks that the key matches the certificate, and that the certificate names each of hosts.
func VerifyServerFiles(hosts []string, certificateFile, keyFile string) error {
	keyPair, err := loadKeyPair(certificateFile, keyFile)
	if err != nil {
		return err
	}
	for _, host := range hosts {
		err = cmp.Or(err, keyPair.Leaf.VerifyHostname(host))
	}
	return err
}

// HasIssued reports whether the CA has signed the first certificate in certificateFile.
func (a *Authority) HasIssued(certificateFile string) bool {
	certificates, err := loadCertificates(certificateFile)
	return err == nil && certificates[0].CheckSignatureFrom(a.keyPair.Leaf) == nil
}
