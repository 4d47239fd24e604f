package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/security/certs"
)

// validationResult is the output of `node --validate`.
type validationResult struct {
	Name    string `json:"name"`
	Cluster string `json:"cluster"`
	// CertificateExpiry is indexed by certs.Expiry.Kind.
	CertificateExpiry map[string]time.Time `json:"certificateExpiry,omitempty"`
}

func validateNode(command *cobra.Command, configPath string, cfg *config.Node) error {
	expiries, err := checkCertificates(command, cfg)
	if err != nil {
		return WithExitCode(err, ExitUsage)
	}
	result := validationResult{Name: cfg.Name, Cluster: cfg.Cluster.GetPeerIdentity(), CertificateExpiry: map[string]time.Time{}}
	text := fmt.Sprintf("%s is valid: node %s of cluster %s\n", configPath, result.Name, result.Cluster)
	for _, expiry := range expiries {
		result.CertificateExpiry[expiry.Kind] = expiry.NotAfter
		text += fmt.Sprintf("The %s certificate expires at %s.\n", expiry.Kind, expiry.NotAfter.Format(time.RFC3339))
		if warning := expiry.FormatWarning(time.Now()); warning != "" {
			command.PrintErrf("Warning: %s; renew it.\n", warning)
		}
	}
	return PrintResult(command, result, text)
}

// checkCertificates accepts a configuration without any PEM file, so that a machine without the keys can validate it.
func checkCertificates(command *cobra.Command, cfg *config.Node) ([]certs.Expiry, error) {
	isPresent := func(path string) bool {
		_, err := os.Stat(path)
		return !errors.Is(err, fs.ErrNotExist)
	}
	if !slices.ContainsFunc(cfg.GetCertificateFiles().ListPaths(), isPresent) {
		command.PrintErrln("Warning: none of the certificate and key files exists, so they were not checked.")
		return nil, nil
	}
	certificates, err := cfg.LoadCertificates()
	if err != nil {
		return nil, err
	}
	return certificates.ListExpiries(), certificates.CheckValidity(time.Now())
}
