package format

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

// In each fixture of recoveryDirectory, every site has one node and the voyage V1. A booking takes one slot of each.
// The bookings common-N precede the recovery, recovered-N follow it on the first node, and omitted-N are those that
// the other nodes have committed since.
const (
	recoveryDirectory = "testdata/recovery"
	initialSlotCount  = 100
	bookingsPerPrefix = 3

	firstNode, secondNode = "site-01-node-1", "site-02-node-1"
	choiceAdvice          = "`fencetx recover --from NODE,... --accept-loss` continues the waiting groups"
)

func openRecoveryFixture(t *testing.T, name string) *cluster {
	directory := extractFixture(t, readFile(t, filepath.Join(recoveryDirectory, name)))
	return newCluster(t, devcluster.Options{DataDirectory: directory})
}

// waitUntil polls check until it returns nil.
func (c *cluster) waitUntil(check func() error) {
	c.t.Helper()
	for err := check(); err != nil; err = check() {
		if c.ctx.Err() != nil {
			c.t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (c *cluster) waitForStatusText(expected string) {
	c.t.Helper()
	c.waitUntil(func() error {
		if _, output := c.runCommand(0, "status"); !strings.Contains(output, expected) {
			return fmt.Errorf("expected %q in:\n%s", expected, output)
		}
		return nil
	})
}

// chooseSide requires that no recovery runs without a choice, and then keeps the side of node.
func (c *cluster) chooseSide(node string) {
	c.t.Helper()
	c.startNodes(len(c.layout.Nodes))
	c.waitForStatusText(choiceAdvice)
	c.checkCommand(1, "status", "--check")
	c.checkCommand(cli.ExitUsage, "recover", "--accept-loss")
	c.checkCommand(cli.ExitUsage, "recover", "--accept-loss", "--from", firstNode+","+secondNode)
	c.checkCommand(1, "recover", "--apply", "--from", node)
	c.checkCommand(0, "recover", "--accept-loss", "--from", node)
}

// checkBookings requires that exactly the bookings with keptPrefixes exist, each whole, and that another can commit.
func (c *cluster) checkBookings(keptPrefixes ...string) {
	c.t.Helper()
	client, booking, query := freight.NewClient(c.client), freight.Booking{ID: "later"}, freight.Query{}
	for _, site := range c.layout.GetSites() {
		booking.Slots = append(booking.Slots, freight.SlotRequest{Site: site, Voyage: "V1", Count: 1})
		query.Voyages = append(query.Voyages, freight.Record{Site: site, ID: "V1"})
	}
	result, err := client.Book(c.ctx, booking)
	requireNoError(c.t, err)
	checkEqual(c.t, "status of a new booking", result.Status, freight.StatusCommitted)
	for _, prefix := range []string{"common", "recovered", "omitted"} {
		for index := range bookingsPerPrefix {
			id := fmt.Sprint(prefix, "-", index)
			result, err := client.GetBooking(c.ctx, id)
			if !errors.Is(err, fencetx.ErrNotFound) {
				requireNoError(c.t, err)
			}
			checkEqual(c.t, "commit of "+id, result.Status == freight.StatusCommitted, slices.Contains(keptPrefixes, prefix))
		}
	}
	quote, err := client.Quote(c.ctx, query)
	requireNoError(c.t, err)
	expected := int64(initialSlotCount - 1 - bookingsPerPrefix*len(keptPrefixes))
	checkEqual(c.t, "free slots", quote.Voyages, slices.Repeat([]int64{expected}, len(query.Voyages)))
}

// discardReplicas requires that the node with index exports and reports the bookings with prefix. Every node then
// exports and discards what it has set aside, which must make the cluster healthy. No command is repeated.
func (c *cluster) discardReplicas(index int, prefix string) {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "replicas.jsonl")
	c.checkOutput(index, 0, "Wrote", "export-replicas", path)
	for number := range bookingsPerPrefix {
		if name := fmt.Sprintf(`"k/%s-%d"`, prefix, number); !strings.Contains(string(readFile(c.t, path)), name) {
			c.t.Fatalf("the export lacks the record %s", name)
		}
	}
	c.checkOutput(0, 1, c.layout.Nodes[index].Name+" has set aside", "status", "--check")
	for other := range c.nodes {
		if other != index {
			// It fails at a node without a set-aside replica.
			c.runCommand(other, "export-replicas", fmt.Sprint(path, other))
		}
		c.checkOutput(other, 0, "", "discard", "--accept-loss")
	}
	// The export of the gaps succeeds once every shard has finished its search for them.
	c.waitForCommand("export-gaps", path+".gaps")
	c.checkOutput(1, 0, "", "discard", "--gaps", "--accept-loss")
	c.waitForCommand("status", "--check")
}

func (c *cluster) waitForCommand(arguments ...string) {
	c.t.Helper()
	c.waitUntil(func() error {
		if code, output := c.runCommand(0, arguments...); code != 0 {
			return errors.New(output)
		}
		return nil
	})
}

func TestUnfinishedRecoveryKeepsTheChosenSide(t *testing.T) {
	for _, test := range []struct {
		fixture, from, keptPrefix string
		// The node with setAsideIndex has the bookings with setAsidePrefix.
		setAsideIndex  int
		setAsidePrefix string
	}{
		{"412e638-sole-voter.zip", firstNode, "recovered", 1, "common"},
		{"412e638-superseded.zip", firstNode, "recovered", 1, "common"},
		{"412e638-two-sides.zip", firstNode, "recovered", 1, "omitted"},
		{"412e638-two-sides.zip", secondNode, "omitted", 0, "recovered"},
	} {
		virtualtest.RunSubtest(t, test.fixture+" from "+test.from, func(t *testing.T) {
			c := openRecoveryFixture(t, test.fixture)
			c.chooseSide(test.from)
			c.checkBookings("common", test.keptPrefix)
			c.discardReplicas(test.setAsideIndex, test.setAsidePrefix)
		})
	}
}

func TestUnfinishedRecoveryKeepsTheOmittedSide(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		c := openRecoveryFixture(t, "412e638-conflict.zip")
		c.chooseSide(secondNode)
		c.checkBookings("common", "omitted")
		c.discardReplicas(0, "recovered")
	})
}

func TestStoredSoleVoterContinuesWithoutLoss(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		c := openRecoveryFixture(t, "412e638-sole-voter.zip")
		requireNoError(t, os.RemoveAll(c.layout.Nodes[1].DataDirectory))
		c.startNodes(2)
		c.waitForStatusText("`fencetx recover --lost site-03-node-1 --apply` continues the waiting groups, and loses no commit")
		c.checkCommand(0, "recover", "--lost", "site-03-node-1", "--apply")
		c.checkBookings("common", "recovered")
	})
}

func TestSupersededReplicaOutlivesItsSource(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		c := openRecoveryFixture(t, "412e638-superseded.zip")
		requireNoError(t, errors.Join(os.RemoveAll(c.layout.Nodes[0].DataDirectory), os.RemoveAll(c.layout.Nodes[2].DataDirectory)))
		c.startNodes(3)
		c.waitForStatusText("`fencetx recover --accept-loss` continues the waiting groups, and may lose commits")
		c.checkCommand(0, "recover", "--accept-loss")
		c.checkBookings("common")
	})
}

// The recovered groups have two voters, so they serve. They must not replace the replicas of the nodes that return.
func TestReturningReplicasStayBesideServingGroup(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		c := openRecoveryFixture(t, "412e638-two-voters.zip")
		c.startNodes(4)
		c.checkBookings("common", "recovered")
		c.waitForStatusText("node " + secondNode + " has disputed replicas")
		c.checkCommand(1, "status", "--check")
		c.checkCommand(0, "recover", "--accept-loss", "--from", firstNode)
		c.waitForStatusText(secondNode + " has set aside")
		c.checkBookings("common", "recovered")
	})
}

// TestNewRecoveryFixture stops a cluster that has a plan, recovered groups and set-aside replicas.
func TestNewRecoveryFixture(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		c := openRecoveryFixture(t, "412e638-conflict.zip")
		c.chooseSide(firstNode)
		requireNoError(t, c.layout.WaitNodesReady(c.ctx, []int{0, 1, 2}))
		c.stopNodes()
		fixture := archiveDirectory(t, c.layout.Directory)
		checkRecoveredFixture(t, fixture)
		saveFixture(t, recoveryDirectory, fixture)
	})
}

func TestStoredRecoveredFixtures(t *testing.T) {
	for _, path := range listFixtures(t, filepath.Join(recoveryDirectory, "cluster-version-*.zip")) {
		virtualtest.RunSubtest(t, filepath.Base(path), func(t *testing.T) { checkRecoveredFixture(t, readFile(t, path)) })
	}
}

func checkRecoveredFixture(t *testing.T, fixture []byte) {
	c := newCluster(t, devcluster.Options{DataDirectory: extractFixture(t, fixture)})
	c.startNodes(3)
	c.checkBookings("common", "recovered")
	c.discardReplicas(1, "omitted")
}
