package fencetx_test

import (
	"os/exec"
	"strings"
	"testing"
)

func listDependencies(t *testing.T, packages ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "go", append([]string{"list", "-deps"}, packages...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("go list -deps %v: %v\n%s", packages, err, output)
	}
	return string(output)
}

func TestClientDoesNotLinkNode(t *testing.T) {
	clientDependencies := listDependencies(t, ".", "./freight", "./connecterror")
	nodeDependencies := listDependencies(t, "./node", "./cli")
	for _, path := range []string{"cockroachdb/pebble", "go.etcd.io/raft", "github.com/prometheus", "go.opentelemetry.io",
		"google.golang.org/grpc", "github.com/minio/minio-go", "filippo.io/age", "fencetx/internal/engine",
		"fencetx/internal/network", "fencetx/internal/server", "fencetx/internal/storage"} {
		if strings.Contains(clientDependencies, path) {
			t.Errorf("a client links %s", path)
		}
		if !strings.Contains(nodeDependencies, path) {
			t.Errorf("path %s matches no dependency of a node or its commands", path)
		}
	}
}
