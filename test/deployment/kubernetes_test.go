package deployment_test

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/test/processtest"
)

func TestKubernetesManifestAgreesWithItsTopology(t *testing.T) {
	t.Parallel()
	directory, manifest := filepath.Join(t.TempDir(), "deployment"), processtest.ReadFile(t, "../../deploy/kubernetes/fencetx.yaml")
	runCommand(t, 0, "init", "../../deploy/kubernetes/topology.toml", "--deployment-dir", directory)
	paths, err := filepath.Glob(filepath.Join(directory, "nodes", "*"))
	processtest.RequireNoError(t, err)
	if count := strings.Count(manifest, "kind: Deployment\n"); count != len(paths) {
		t.Errorf("the manifest has %d Deployments, expected %d", count, len(paths))
	}
	for _, path := range paths {
		name, settings := filepath.Base(path), processtest.ReadFile(t, filepath.Join(path, "node.toml"))
		processtest.CheckContains(t, manifest, "mountPath: /etc/fencetx,")
		processtest.CheckContains(t, manifest, "hostname: "+name+"\n")
		processtest.CheckContains(t, processtest.ReadFile(t, "../../deploy/kubernetes/volumes.yaml"), "name: data-"+name+",")
		processtest.CheckContains(t, manifest, "secretName: "+name)
		processtest.CheckContains(t, manifest, "mountPath: /var/lib/fencetx ")
		processtest.CheckContains(t, settings, "data-dir = '/var/lib/fencetx/"+name)
		for _, match := range regexp.MustCompile(`name: (\w+), containerPort: (\d+)`).FindAllStringSubmatch(manifest, -1) {
			processtest.CheckContains(t, settings, match[1]+"-listen-address = '0.0.0.0:"+match[2])
		}
	}
}

func TestKubernetesPodMountsOnlyItsOwnKeys(t *testing.T) {
	workloads := strings.Split(processtest.ReadFile(t, "../../deploy/kubernetes/fencetx.yaml"), "apiVersion: apps/v1\n")[1:]
	if len(workloads) == 0 {
		t.Fatal("the manifest has no workload")
	}
	for index, workload := range workloads {
		secrets := regexp.MustCompile(`secretName: ([\w-]+)`).FindAllStringSubmatch(workload, -1)
		if len(secrets) != 1 {
			t.Fatalf("workload %d has %d secrets, expected 1", index, len(secrets))
		}
		name := secrets[0][1]
		for _, expected := range []string{"hostname: " + name + "\n", "subdomain: nodes\n", "claimName: data-" + name + " ",
			"replicas: 1\n", "type: Recreate"} {
			processtest.CheckContains(t, workload, expected)
		}
	}
}
