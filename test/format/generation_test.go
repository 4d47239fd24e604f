package format

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/archivefile"
	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery"
	"github.com/galloway-freight/fencetx/internal/cluster/recovery/fanout"
	"github.com/galloway-freight/fencetx/internal/server/quarantine"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

// Each fixture of generationDirectory is a cluster whose recovery has lost the booking "lost", and that is frozen for a
// second recovery. Beside it are what its users have stored: backups, cursors, an archive and a list of crashes.
const (
	generationDirectory = "testdata/generation"
	backupDirectoryName = "backups"
	voyageID, chargeKey = "V1", "charge"
	crashedProcedure    = "format.Crash"
)

// generationExpectation is what the version that wrote a fixture of generationDirectory observed.
type generationExpectation struct {
	// Generation is the result of generation.ID.String.
	Generation string
	// LostCursor has read the booking "lost", and Cursor the first booking of the next generation.
	LostCursor, Cursor fencetx.Cursor
	// ExecutableHash is in the list of crashes.
	ExecutableHash uint64
}

// chargeInput has a zero in quotes, which only a key record with its third flag ignores.
type chargeInput struct {
	Counter fencetx.Key
	Fee     int64 `json:",string"`
}

var (
	chargeProcedure = fencetx.NewProcedure[chargeInput, int64]("format.Charge")
	chargeCounter   = fencetx.Key{Site: "site-01", Name: "charges"}
)

func chargeFee(ctx context.Context, tx *fencetx.Tx, input chargeInput) (int64, error) {
	return incrementCounter(ctx, tx, input.Counter)
}

func computeExecutableHash(t *testing.T) uint64 {
	path, err := os.Executable()
	requireNoError(t, err)
	return xxhash.Sum64(readFile(t, path))
}

// openCluster starts three sites of one node, and does not wait for them.
func openCluster(t *testing.T, directory string) *cluster {
	c := newCluster(t, devcluster.Options{DataDirectory: directory, SiteCount: 3})
	c.startNodes(3)
	return c
}

// bookAndReadFeed returns a cursor that follows the new booking id.
func (c *cluster) bookAndReadFeed(id string) fencetx.Cursor {
	client := freight.NewClient(c.client)
	_, bookErr := client.Book(c.ctx, newSlotBooking(id, voyageID, 1))
	page, err := client.ReadChanges(c.ctx, fencetx.FeedRequest{})
	requireNoError(c.t, errors.Join(bookErr, err))
	return page.Cursor
}

// freezeNodes is the first step of a recover command whose plan reaches no node.
func (c *cluster) freezeNodes() {
	step := fanout.EncodeStep(recovery.Step{Freezes: true, Reservation: generation.Reservation{Counter: 2, Participants: 1}})
	for _, node := range c.layout.Nodes {
		client := admin.NewClient(node.URL)
		status, err := client.GetNodeStatus(c.ctx)
		requireNoError(c.t, err)
		target := &adminv1.Target{ClusterId: status.ClusterId, Node: node.Name}
		_, err = client.RunRecoveryStep(c.ctx, &adminv1.RunRecoveryStepRequest{Target: target, Step: step})
		requireNoError(c.t, err)
	}
}

func TestNewGenerationFixture(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		directory, oldDisk := t.TempDir(), t.TempDir()
		backups, expected := filepath.Join(directory, backupDirectoryName), generationExpectation{ExecutableHash: computeExecutableHash(t)}
		c := openCluster(t, directory)
		requireNoError(t, c.layout.Bootstrap(c.ctx))
		requireNoError(t, c.layout.WaitNodesReady(c.ctx, []int{0, 1, 2}))
		_, err := freight.NewClient(c.client).Load(c.ctx, []freight.Item{{Kind: freight.KindVoyage, Site: "site-01", ID: voyageID, Quantity: 10}}, nil)
		requireNoError(t, err)
		requireNoError(t, c.client.RunTransaction(c.ctx, func(ctx context.Context, tx *fencetx.Tx) error { return tx.PutCounter(ctx, chargeCounter, 0) }))
		time.Sleep(time.Second)
		c.stopNodes()
		requireNoError(t, os.CopyFS(oldDisk, os.DirFS(c.layout.Nodes[2].DataDirectory)))

		c = openCluster(t, directory)
		time.Sleep(30 * time.Second)
		expected.LostCursor = c.bookAndReadFeed("lost")
		c.checkCommand(0, "backup", "--incremental", backups)
		c.stopNodes()
		for _, node := range c.layout.Nodes {
			requireNoError(t, os.RemoveAll(node.DataDirectory))
		}
		requireNoError(t, os.CopyFS(c.layout.Nodes[2].DataDirectory, os.DirFS(oldDisk)))

		c = openCluster(t, directory)
		time.Sleep(2 * time.Second)
		c.checkCommand(0, "recover", "--accept-loss")
		expected.Cursor, expected.Generation = c.bookAndReadFeed("first"), c.getDirectoryStatus(0).Generation
		c.bookAndReadFeed("second")
		_, chargeErr := chargeProcedure.Run(c.ctx, c.client, chargeInput{Counter: chargeCounter}, fencetx.WithIdempotencyKey(chargeKey))
		_, cancelErr := freight.NewClient(c.client).Cancel(c.ctx, "second")
		request := fencetx.RetentionRequest{Before: time.Now(), IDPrefix: "second", Directory: filepath.Join(directory, archiveDirectoryName)}
		_, err = freight.NewClient(c.client).Archive(c.ctx, request, freight.Horizon{})
		requireNoError(t, errors.Join(chargeErr, cancelErr, err))
		c.checkCommand(0, "backup", "--incremental", backups)
		c.freezeNodes()
		c.stopNodes()

		crashes, err := quarantine.OpenList(directory)
		requireNoError(t, err)
		requireNoError(t, crashes.AddReport(quarantine.Report{Node: firstNode, Procedure: crashedProcedure, InputHash: 1<<63 + 1,
			ExecutableHash: expected.ExecutableHash, Time: time.Now()}))
		text, err := json.MarshalIndent(expected, "", " ")
		requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, expectedFileName), text, 0o644)))
		fixture := archiveDirectory(t, directory)
		checkGenerationFixture(t, fixture)
		saveFixture(t, generationDirectory, fixture)
	})
}

func TestStoredGenerationFixtures(t *testing.T) {
	for _, path := range listFixtures(t, filepath.Join(generationDirectory, "*.zip")) {
		virtualtest.RunSubtest(t, filepath.Base(path), func(t *testing.T) { checkGenerationFixture(t, readFile(t, path)) })
	}
}

func checkGenerationFixture(t *testing.T, fixture []byte) {
	directory := extractFixture(t, fixture)
	var expected generationExpectation
	requireNoError(t, json.Unmarshal(readFile(t, filepath.Join(directory, expectedFileName)), &expected))
	checkCrashList(t, directory, expected.ExecutableHash)
	checkArchiveIndex(t, filepath.Join(directory, archiveDirectoryName))

	c := openCluster(t, directory)
	c.checkOutput(0, 0, "The cluster continues", "recover", "--apply")
	c.checkBackupGenerations(filepath.Join(directory, backupDirectoryName), expected.Generation)
	changes := c.readChanges(expected.Cursor)
	if len(changes) != 2 || changes[0].Booking.ID != "second" {
		t.Errorf("the changes after the cursor are %+v, expected the commit and the cancellation of the booking second", changes)
	}
	_, err := freight.NewClient(c.client).ReadChanges(c.ctx, fencetx.FeedRequest{Cursor: expected.LostCursor})
	if !errors.Is(err, fencetx.ErrCursorInvalid) {
		t.Errorf("the cursor of the lost booking has the error %v, expected %v", err, fencetx.ErrCursorInvalid)
	}
	withoutFee := fencetx.NewProcedure[struct{ Counter fencetx.Key }, int64](chargeProcedure.GetName())
	output, err := withoutFee.Run(c.ctx, c.client, struct{ Counter fencetx.Key }{chargeCounter}, fencetx.WithIdempotencyKey(chargeKey))
	requireNoError(t, err)
	checkEqual(t, "output of the repeat without the quoted zero", output, int64(1))
}

// checkBackupGenerations requires that the backup of generation expectedID counts as the later of the two in directory.
func (c *cluster) checkBackupGenerations(directory, expectedID string) {
	var headers []backup.Header
	for _, path := range c.listFiles(directory, "*.backup") {
		header, err := backup.ReadHeader(bytes.NewReader(readFile(c.t, path)))
		requireNoError(c.t, err)
		headers = append(headers, header)
	}
	earlier, later := headers[0], headers[1]
	checkEqual(c.t, "generation of the later backup", generation.ID{Counter: later.Generation, Nonce: later.GenerationNonce}.String(), expectedID)
	checkEqual(c.t, "order of the backups", earlier.IsBefore(later), true)
	c.checkOutput(0, 0, later.ID, "restore", "--check", directory)
}

func checkArchiveIndex(t *testing.T, directory string) {
	_, err := archivefile.CheckDirectory(t.Context(), directory)
	requireNoError(t, err)
	paths, err := filepath.Glob(filepath.Join(directory, "*.jsonl"))
	requireNoError(t, errors.Join(err, os.Remove(paths[0])))
	if _, err := archivefile.CheckDirectory(t.Context(), directory); err == nil || !strings.Contains(err.Error(), filepath.Base(paths[0])) {
		t.Errorf("the archive without %s has the error %v, expected one that names that file", paths[0], err)
	}
}

// checkCrashList first attributes the crash to this executable, because a node ignores those of another.
func checkCrashList(t *testing.T, directory string, storedHash uint64) {
	path := filepath.Join(directory, quarantine.FileName)
	content := strings.ReplaceAll(string(readFile(t, path)), fmt.Sprint(storedHash), fmt.Sprint(computeExecutableHash(t)))
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	crashes, err := quarantine.OpenList(directory)
	requireNoError(t, err)
	problems := strings.Join(crashes.ListProblems(), "\n")
	for _, expected := range []string{crashedProcedure, "8000000000000001", firstNode} {
		if !strings.Contains(problems, expected) {
			t.Errorf("the list of crashes has the problems %q, expected %q in them", problems, expected)
		}
	}
}
