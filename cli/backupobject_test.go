package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/objectstore/objectstoretest"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

const bucketURL = "s3://" + objectstoretest.Bucket + "/"

func TestObjectAndPrefixShareNoName(t *testing.T) {
	server, cluster := objectstoretest.StartMemoryServer(t), startEmptyCluster(t)
	runAtCluster(t, cluster, 0, "backup", "--incremental", bucketURL+"chain")
	putRecord(t, cluster, "later")
	requireOutput(t, cluster, ExitUsage, "is a prefix", "backup", bucketURL+"chain")
	runAtCluster(t, cluster, 0, "backup", bucketURL+"single")
	for _, flag := range []string{"--incremental", "--continuous"} {
		requireOutput(t, cluster, ExitUsage, "is an object", "backup", flag, bucketURL+"single")
		requireOutput(t, cluster, ExitUsage, "is an object", "backup", flag, bucketURL+"single/")
	}
	// Overlapping commands and other programs can still create both.
	server.SetObject("chain", server.GetObject("single"))
	for _, flag := range []string{"--check", "--list"} {
		requireOutput(t, cluster, ExitUsage, "both an object and a prefix", "restore", flag, bucketURL+"chain")
	}
	requireOutput(t, cluster, 0, " 0 records", "restore", "--check", bucketURL+"chain/")
	// An empty object is how some programs mark a directory.
	server.SetObject("chain", []byte{})
	runAtCluster(t, cluster, 0, "backup", "--incremental", bucketURL+"chain")
	requireOutput(t, cluster, 0, " 1 records", "restore", "--check", bucketURL+"chain")
}

func TestClosedConnectionIsNoDamage(t *testing.T) {
	server := objectstoretest.StartMemoryServer(t)
	const directory = "../test/format/testdata/backup-version-3/"
	content, err := os.ReadFile(directory + "cluster.backup")
	storagetest.RequireNoError(t, err)
	server.SetObject("single", content)
	for responseLimit, expectedCode := range map[int]int{0: ExitFailure, 50: 0} {
		server.LimitResponses(responseLimit)
		code, _, stderr := executeArguments(nil, "restore", "--check", "--json", bucketURL+"single", "--identity-file", directory+"key.txt")
		if code != expectedCode || strings.Contains(stderr, "damaged") {
			t.Errorf("responses of %d bytes give exit code %d with stderr %q, expected %d", responseLimit, code, stderr, expectedCode)
		}
	}
}

func TestNewRecipientGetsFullBackup(t *testing.T) {
	t.Chdir(t.TempDir())
	oldRecipient, newRecipient := createIdentity(t, "old.txt"), createIdentity(t, "new.txt")
	cluster := startEmptyCluster(t)
	putRecord(t, cluster, "first")
	runAtCluster(t, cluster, 0, "backup", "--incremental", "chain", "--recipient", oldRecipient)
	putRecord(t, cluster, "second")
	runAtCluster(t, cluster, 0, "backup", "--incremental", "chain", "--recipient", oldRecipient, "--recipient", newRecipient, "--identity-file", "old.txt")
	requireOutput(t, cluster, 0, " 2 records", "restore", "--check", "chain", "--identity-file", "new.txt")
	// The removal of a recipient needs no full backup, but its return does.
	putRecord(t, cluster, "third")
	requireOutput(t, cluster, 0, " 1 records", "backup", "--incremental", "chain", "--recipient", newRecipient, "--identity-file", "new.txt")
	requireOutput(t, cluster, 0, "a full backup", "backup", "--incremental", "chain", "--recipient", oldRecipient, "--identity-file", "new.txt")
	requireOutput(t, cluster, 0, " 3 records", "restore", "--check", "chain", "--identity-file", "old.txt")
}
