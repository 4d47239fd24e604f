package deployment_test

import (
	"path/filepath"
	"testing"

	"github.com/galloway-freight/fencetx/test/processtest"
)

func TestStatusFailsWhileANodeAcceptsARevokedToken(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, stableLeaderTuning, 0)
	d.issueToken("billing", "application")
	runCommand(t, 0, "token", "revoke", "billing", "--deployment-dir", d.directory)
	variable := "FENCETX_DEPLOYMENT_DIR=" + d.directory
	processtest.CheckContains(t, d.runAsOperator(1, "status", "--check", variable), "clients file of node-0, node-1, node-2 has other tokens than "+d.directory)

	copyClientsFile := func(index int) {
		writeFile(t, filepath.Join(d.nodes[index].directory, "clients.toml"),
			"# A comment is no difference.\n"+processtest.ReadFile(t, filepath.Join(d.directory, "clients.toml")))
	}
	copyClientsFile(0)
	copyClientsFile(2)
	d.waitForStatusText("clients file of node-1 has other tokens than that of node-0")
	d.runAsOperator(1, "status", "--check")
	copyClientsFile(1)
	d.waitUntilHealthy(0, len(d.nodes))
	processtest.CheckContains(t, d.runAsOperator(0, "status", variable), "test: healthy")
}
