package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestInitReportsIssuedKeys(t *testing.T) {
	directory := t.TempDir()
	for index, step := range []struct {
		removedPaths []string
		expected     string
	}{
		{nil, "Created cluster"},
		{nil, "its keys and tokens are unchanged."},
		{[]string{"nodes/rotterdam-node-1/server.pem", "nodes/rotterdam-node-1/server-key.pem"}, "and issued new keys for rotterdam-node-1."},
		// A command that is killed between a key and its certificate leaves only the key.
		{[]string{"nodes/antwerp-node-1/certificate.pem"}, "and issued new keys for antwerp-node-1."},
		{[]string{"nodes", "ca.pem", "ca-key.pem"}, "and issued a new CA and new keys for every node."},
	} {
		for _, path := range step.removedPaths {
			if err := os.RemoveAll(filepath.Join(directory, path)); err != nil {
				t.Fatal(err)
			}
		}
		exitCode, stdout, stderr := executeArguments(nil, "init", "../deploy/topology.toml", "--deployment-dir", directory)
		if exitCode != 0 || !strings.Contains(stdout, step.expected) || strings.Contains(stdout, "bootstrap") != (index == 0) {
			t.Fatalf("run %d: exit code %d, stdout %q, stderr %q; expected %q, and the advice to bootstrap only in run 0",
				index, exitCode, stdout, stderr, step.expected)
		}
	}
}

func TestInitKeepsServerKeyWithoutCertificate(t *testing.T) {
	directory := t.TempDir()
	arguments := []string{"init", "../deploy/topology.toml", "--deployment-dir", directory}
	executeArguments(nil, arguments...)
	if err := os.Remove(filepath.Join(directory, "nodes/hamburg-node-1/server.pem")); err != nil {
		t.Fatal(err)
	}
	if exitCode, _, stderr := executeArguments(nil, arguments...); exitCode == 0 || !strings.Contains(stderr, "to issue a new certificate, delete") {
		t.Errorf("exit code %d, stderr %q; expected a refusal to replace the key", exitCode, stderr)
	}
}
