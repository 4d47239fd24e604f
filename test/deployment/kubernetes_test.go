package deployment_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/knownbug"
)

func TestKubernetesManifestAgreesWithItsTopology(t *testing.T) {
	t.Parallel()
	directory, manifest := filepath.Join(t.TempDir(), "deployment"), readFile(t, "../../deploy/kubernetes/fencetx.yaml")
	runCommand(t, 0, "init", "../../deploy/kubernetes/topology.toml", "--deployment-dir", directory)
	paths, err := filepath.Glob(filepath.Join(directory, "nodes", "*"))
	checkNoError(t, err)
	checkContains(t, manifest, fmt.Sprintf("replicas: %d\n", len(paths)))
	for _, path := range paths {
		name, settings := filepath.Base(path), readFile(t, filepath.Join(path, "node.toml"))
		checkContains(t, manifest, "mountPath: /etc/fencetx/"+name)
		checkContains(t, manifest, "secretName: "+name)
		checkContains(t, manifest, "mountPath: /var/lib/fencetx ")
		checkContains(t, settings, "data-dir = '/var/lib/fencetx/"+name)
		for _, match := range regexp.MustCompile(`name: (\w+), containerPort: (\d+)`).FindAllStringSubmatch(manifest, -1) {
			checkContains(t, settings, match[1]+"-listen-address = '0.0.0.0:"+match[2])
		}
	}
}

func TestKubernetesPodMountsOnlyItsOwnKeys(t *testing.T) {
	var violation error
	if count := strings.Count(readFile(t, "../../deploy/kubernetes/fencetx.yaml"), "mountPath: /etc/fencetx/fencetx-"); count > 1 {
		violation = fmt.Errorf("each pod mounts the secrets of %d nodes", count)
	}
	knownbug.ExpectFailure(t, "pods-mount-every-key", violation)
}
