package certs

import (
	"crypto/x509"
	"fmt"
	"time"
)

// maxWarningPeriod is how long before its expiry a certificate needs renewal. A short-lived one needs it in the last
// quarter of its validity, by which an automatic renewal is overdue.
const maxWarningPeriod = 30 * 24 * time.Hour

// Expiry is the end of one certificate's validity.
type Expiry struct {
	// Kind is "node", "ca" or "server".
	Kind        string
	NotAfter    time.Time
	warningTime time.Time
}

func newExpiry(kind string, certificate *x509.Certificate) Expiry {
	period := min(certificate.NotAfter.Sub(certificate.NotBefore)/4, maxWarningPeriod)
	return Expiry{Kind: kind, NotAfter: certificate.NotAfter, warningTime: certificate.NotAfter.Add(-period)}
}

// FormatWarning returns the empty string unless the certificate needs renewal.
func (e Expiry) FormatWarning(now time.Time) string {
	if now.Before(e.warningTime) {
		return ""
	}
	verb := "expires"
	if now.After(e.NotAfter) {
		verb = "expired"
	}
	return fmt.Sprintf("the %s certificate %s at %s", e.Kind, verb, e.NotAfter.UTC().Format(time.RFC3339))
}
