package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/internal/objectstore/objectstoretest"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

// createIdentity writes an age secret key to path, and returns its public key.
func createIdentity(t *testing.T, path string) string {
	identity, err := age.GenerateX25519Identity()
	storagetest.RequireNoError(t, err)
	storagetest.RequireNoError(t, os.WriteFile(path, []byte("# a comment\r\n"+identity.String()+"\r\n"), 0o600))
	return identity.Recipient().String()
}

func requireOutput(t *testing.T, cluster *fencetxtest.Cluster, expectedCode int, expectedText string, arguments ...string) {
	t.Helper()
	if output := runAtCluster(t, cluster, expectedCode, arguments...); !strings.Contains(output, expectedText) {
		t.Fatalf("%q printed %q, expected %q", arguments, output, expectedText)
	}
}

// checkEncryptedBackups runs the same commands for any kind of storage, whose locations start with prefix.
func checkEncryptedBackups(t *testing.T, prefix string) {
	recipient := createIdentity(t, "key.txt")
	createIdentity(t, "other-key.txt")
	single, chain := prefix+"/cluster.backup", prefix+"/chain"
	source, target := startEmptyCluster(t), startEmptyCluster(t)
	putRecord(t, source, "confidential-1")
	runAtCluster(t, source, 0, "backup", single)
	runAtCluster(t, source, 0, "backup", single, "--recipient", recipient)
	runAtCluster(t, source, 0, "backup", "--incremental", chain, "--recipient", recipient)
	putRecord(t, source, "confidential-2")
	requireOutput(t, source, 0, "a full backup", "backup", "--incremental", chain, "--recipient", recipient)
	putRecord(t, source, "confidential-3")
	requireOutput(t, source, 0, " 1 records", "backup", "--incremental", chain, "--recipient", recipient, "--identity-file", "key.txt")

	for _, arguments := range [][]string{{"backup", single}, {"backup", "--incremental", chain}} {
		requireOutput(t, source, ExitUsage, "give --recipient", arguments...)
		requireOutput(t, target, ExitUsage, "another cluster", append(arguments, "--recipient", recipient)...)
	}
	requireOutput(t, target, 0, "3 backups", "restore", "--list", chain)
	requireOutput(t, target, ExitUsage, "--identity-file", "restore", chain)
	requireOutput(t, target, ExitUsage, "identity", "restore", chain, "--identity-file", "other-key.txt")
	requireOutput(t, target, ExitUsage, "absent.backup", "restore", prefix+"/absent.backup")
	requireOutput(t, target, 0, " 1 records", "restore", "--check", single, "--identity-file", "key.txt")
	requireOutput(t, target, 0, " 3 records", "restore", chain, "--identity-file", "key.txt")
}

func TestEncryptedBackupsInObjectStorage(t *testing.T) {
	objectstoretest.Start(t)
	t.Chdir(t.TempDir())
	checkEncryptedBackups(t, "s3://"+objectstoretest.Bucket+"/production")
	if names, err := filepath.Glob("*"); err != nil || len(names) != 2 {
		t.Errorf("the working directory has %q with error %v, expected only the keys", names, err)
	}
	cluster := startEmptyCluster(t)
	requireOutput(t, cluster, ExitUsage, "names no object", "backup", "s3://"+objectstoretest.Bucket)
	requireOutput(t, cluster, ExitFailure, "bucket does not exist", "backup", "--incremental", "s3://absent/chain")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	requireOutput(t, cluster, ExitFailure, "s3://backups/new.backup", "backup", "s3://"+objectstoretest.Bucket+"/new.backup")
}

// The target is restored from an earlier backup than the one that it replaces.
func TestReplacedObjectKeepsMissingCommits(t *testing.T) {
	objectstoretest.Start(t)
	earlier, latest := filepath.Join(t.TempDir(), "earlier.backup"), "s3://"+objectstoretest.Bucket+"/cluster.backup"
	source := startEmptyCluster(t)
	putRecord(t, source, "kept")
	runAtCluster(t, source, 0, "backup", earlier)
	putRecord(t, source, "lost")
	replacedID := strings.Fields(runAtCluster(t, source, 0, "backup", latest))[2]
	target := startEmptyCluster(t)
	runAtCluster(t, target, 0, "restore", earlier)
	runAtCluster(t, target, 0, "backup", latest)
	requireOutput(t, target, 0, " 1 records", "restore", "--check", latest)
	requireOutput(t, target, 0, " 2 records", "restore", "--check", latest+"."+replacedID)
}

func TestEncryptedBackupsInFiles(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory)
	checkEncryptedBackups(t, "file://"+directory)
	content, err := os.ReadFile("cluster.backup")
	if err != nil || bytes.Contains(content, []byte("confidential")) {
		t.Fatalf("the encrypted backup is %q with error %v, expected no record's name", content, err)
	}
	paths, err := filepath.Glob("chain/*")
	storagetest.RequireNoError(t, err)
	other, err := os.ReadFile(paths[0])
	storagetest.RequireNoError(t, err)
	ageMagic := []byte("age-encryption.org")
	for name, damaged := range map[string][]byte{
		"truncated":      content[:len(content)-1],
		"flipped bit":    append(bytes.Clone(content[:len(content)-1]), content[len(content)-1]^1),
		"another header": append(other[:bytes.Index(other, ageMagic)], content[bytes.Index(content, ageMagic):]...),
	} {
		storagetest.RequireNoError(t, os.WriteFile(name, damaged, 0o600))
		if code, _, stderr := executeArguments(nil, "restore", "--check", name, "--identity-file", "key.txt"); code != ExitUsage || !strings.Contains(stderr, "damaged") {
			t.Errorf("%s: exit code %d with stderr %q, expected a report of damage", name, code, stderr)
		}
	}
}

func TestEncryptedFixtureIsRestored(t *testing.T) {
	const directory = "../test/format/testdata/backup-version-3/"
	requireOutput(t, startEmptyCluster(t), 0, " 2 records", "restore", directory+"cluster.backup", "--identity-file", directory+"key.txt")
}
