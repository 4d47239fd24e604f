// Package objectstoretest runs S3 servers on loopback: a real one, SeaweedFS, and one in memory.
package objectstoretest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

const (
	// Bucket exists on each server.
	Bucket = "backups"

	accessKey, secretKey = "test-access-key", "test-secret-key"
	startTimeout         = time.Minute
)

// Start starts a server until the end of the test, and names it and its credentials in the environment variables of AWS.
// It skips the test if the program weed is not in PATH, and with -short.
func Start(t *testing.T) *minio.Core {
	t.Helper()
	program, err := exec.LookPath("weed")
	if err != nil || testing.Short() {
		t.Skip("the test needs weed, the program of SeaweedFS, in PATH, and no -short")
	}
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	storagetest.RequireNoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`,
		accessKey, secretKey), 0o600))
	arguments := []string{"server", "-dir", directory, "-ip", "127.0.0.1", "-s3", "-s3.config", configPath, "-s3.port.iceberg=0",
		"-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=64", "-volume.minFreeSpace=100MiB", "-volume.preStopSeconds=0"}
	ports := selectPorts(t, 8)
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, "-"+service+".port", ports[2*index], "-"+service+".port.grpc", ports[2*index+1])
	}
	server := exec.CommandContext(t.Context(), program, arguments...)
	server.Dir = directory
	storagetest.RequireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the context kills it.

	address := "127.0.0.1:" + ports[0]
	setEnvironment(t, "http://"+address)
	client, err := minio.NewCore(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), MaxRetries: 1})
	storagetest.RequireNoError(t, err)
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}); err == nil {
			return client
		} else if time.Since(start) > startTimeout {
			t.Fatalf("weed created no bucket within %v: %v", startTimeout, err)
		}
	}
}

func setEnvironment(t *testing.T, endpoint string) {
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": endpoint, "AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "",
	} {
		t.Setenv(name, value)
	}
}

// selectPorts returns distinct ports that were free a moment ago.
func selectPorts(t *testing.T, count int) (ports []string) {
	for range count {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		storagetest.RequireNoError(t, err)
		defer func() { storagetest.RequireNoError(t, listener.Close()) }()
		ports = append(ports, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	}
	return ports
}
