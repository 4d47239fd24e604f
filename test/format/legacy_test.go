package format

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/engine/instance"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

// startLegacyCluster returns a cluster that release 0.1.0 has created, and the directory of its fixture.
func startLegacyCluster(t *testing.T) (*cluster, string) {
	directory := extractFixture(t, readFile(t, "testdata/version-1.zip"))
	return startCluster(t, directory, 0), directory
}

// runCommand runs a command at the node with index, and returns its exit code and all its output.
func (c *cluster) runCommand(index int, arguments ...string) (code int, output string) {
	var text strings.Builder
	root := cli.NewCommand("fencetx", fencetx.Application{}, cli.Options{})
	root.SetOut(&text)
	root.SetErr(&text)
	root.SetArgs(append(arguments, "--url", c.layout.Nodes[index].URL))
	return cli.Execute(root), text.String()
}

func (c *cluster) checkCommand(expectedCode int, arguments ...string) {
	c.t.Helper()
	if code, output := c.runCommand(0, arguments...); code != expectedCode {
		c.t.Fatalf("%q has the exit code %d, expected %d:\n%s", arguments, code, expectedCode, output)
	}
}

func TestLegacyClustersShareBackups(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		first, directory := startLegacyCluster(t)
		second, _ := startLegacyCluster(t)
		// Either cluster may have the later timestamps.
		for owner, other := range map[*cluster]*cluster{first: second, second: first} {
			outputDirectory := t.TempDir()
			for _, arguments := range [][]string{{"backup", filepath.Join(outputDirectory, "file")}, {"backup", "--incremental", t.TempDir()}} {
				owner.checkCommand(0, arguments...)
				owner.checkCommand(0, arguments...)
				other.checkCommand(cli.ExitUsage, arguments...)
			}
			checkEqual(t, "file count", len(owner.listFiles(outputDirectory, "*")), 1)
		}
		path := filepath.Join(directory, backupFileName)
		unidentified := readFile(t, path)
		second.checkCommand(0, "backup", path)
		keptPaths := second.listFiles(directory, backupFileName+".*")
		if len(keptPaths) != 1 {
			t.Fatalf("the kept files are %q, expected the backup that names no cluster", keptPaths)
		}
		checkEqual(t, "kept backup", readFile(t, keptPaths[0]), unidentified)
	})
}

func TestLegacyClustersShareArchives(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		for _, hasLegacyID := range []bool{true, false} {
			owner, _ := startLegacyCluster(t)
			other, _ := startLegacyCluster(t)
			slot := newSlotBooking("", "added", 1).Slots[0]
			_, err := freight.NewClient(owner.client).Load(owner.ctx, []freight.Item{{Kind: freight.KindVoyage, Site: slot.Site, ID: slot.Voyage, Quantity: 1}}, nil)
			requireNoError(t, err)
			directory := owner.writeInterruptedArchive(slot.Voyage, &expectation{})
			if !hasLegacyID {
				path := owner.listFiles(directory, "*.pending")[0]
				manifest := readFile(t, path)
				summary, err := owner.client.WriteBackup(owner.ctx, io.Discard, nil)
				requireNoError(t, err)
				manifest = binary.AppendUvarint(manifest[:len(manifest)-sha256.Size-len(binary.AppendUvarint(nil, summary.LegacyID))], instance.Legacy.Nonce)
				digest := sha256.Sum256(manifest)
				requireNoError(t, os.WriteFile(path, append(manifest, digest[:]...), 0o600))
			}
			request := fencetx.RetentionRequest{Before: time.Now(), IDPrefix: interruptedBookingID, Directory: directory}
			if _, err := freight.NewClient(other.client).Archive(other.ctx, request, freight.Horizon{}); !errors.Is(err, fencetx.ErrInvalidArgument) {
				t.Errorf("with hasLegacyID=%t, the repeat at another cluster returned %v, expected a refusal", hasLegacyID, err)
			}
			_, err = freight.NewClient(owner.client).Archive(owner.ctx, request, freight.Horizon{})
			requireNoError(t, err)
		}
	})
}
