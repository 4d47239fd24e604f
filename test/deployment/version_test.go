package deployment_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/version"
)

func (d *deployment) restartNode(index int, release string) {
	d.t.Helper()
	d.stopNode(index)
	d.startNode(index, release)
	d.waitForStatus(index, "/readyz", http.StatusOK)
}

func TestClusterVersionRisesOnlyAfterEveryNodeIsUpgraded(t *testing.T) {
	t.Parallel()
	oldVersion, newVersion := version.Supported.Max, version.Supported.Max+1
	d := startDeployment(t, stableLeaderTuning+"drain-timeout = '50s'", 0)
	l := startLoad(d)
	d.restartNode(2, "2")
	checkContains(t, d.runAsOperator(2, "finalize-upgrade"), "upgrade it first")
	// The refusal has left the downgrade possible.
	d.restartNode(2, "1")
	for index := range d.nodes {
		d.restartNode(index, "2")
	}
	status := d.runAsOperator(0, "status")
	checkContains(t, status, fmt.Sprintf("%d; finalize-upgrade can raise it", oldVersion))
	checkContains(t, status, fmt.Sprintf("to %d, on 3 of 3 nodes", newVersion))
	d.waitUntilSettled()
	checkContains(t, d.runAsOperator(0, "finalize-upgrade"), fmt.Sprint("version is ", newVersion))
	checkContains(t, d.runAsOperator(0, "status", "--json"), fmt.Sprint(`"clusterVersion":`, newVersion))
	l.stopWorkers()

	d.stopNode(2)
	checkContains(t, runCommand(t, 1, "node", "--config", d.nodes[2].getConfigPath()), fmt.Sprint("needs cluster version ", newVersion))
	checkNoError(t, os.RemoveAll(filepath.Join(d.nodes[2].directory, "data")))
	d.startNode(2, "1")
	d.waitForLog(2, fmt.Sprint("uses wire version ", newVersion), 1)
	d.restartNode(2, "2")
	d.waitForLog(2, "cluster version rose", 2)
	l.checkState(d.dialNode(2, "application"))
}
