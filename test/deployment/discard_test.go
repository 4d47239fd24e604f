package deployment_test

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/datadir"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// editDirectory opens the data directory of a node that does not run.
func (d *deployment) editDirectory(index int, edit func(*config.Node, *datadir.Directory) error) {
	node, err := config.LoadNode(d.nodes[index].getConfigPath())
	processtest.RequireNoError(d.t, err)
	options := datadir.Options{ClusterID: node.Cluster.GetStorageIdentity(), NodeName: node.Name}
	directory, err := datadir.Open(node.DataDirectory, options)
	processtest.RequireNoError(d.t, err)
	processtest.RequireNoError(d.t, edit(node, directory))
	processtest.RequireNoError(d.t, directory.Close())
}

func startNextGeneration(_ *config.Node, directory *datadir.Directory) error {
	state := directory.GetState()
	state.Generation, state.Plan = generation.ID{Counter: 1, Nonce: 1}, nil
	return directory.SaveState(state)
}

type inertMachine struct{ consensus.Machine }

func (inertMachine) Restore([]byte, consensus.Records) error { return nil }

func (inertMachine) Apply(uint64, []byte) error { return nil }

// setCopiesAside also keeps the replicas, so that the exports of both can be compared.
func setCopiesAside(node *config.Node, directory *datadir.Directory) error {
	hostConfig := consensus.Config{
		Self: node.ID, Log: storage.ReadOnlyLog{Log: directory.Log}, Store: storage.ReadOnlyStore{Store: directory.Store},
		SetAside: directory, Random: rand.New(rand.NewPCG(1, 1)), CloseMachine: func(ident.GroupID) {},
		Send: func(ident.NodeID, []byte, bool) {}, CheckpointInterval: math.MaxInt64 / 4, RetainedBytes: 1 << 30,
		OpenMachine: func(ident.GroupID) (consensus.Machine, func() error) { return inertMachine{}, nil },
	}
	for _, group := range node.Cluster.GetTopology().Groups {
		hostConfig.Groups = append(hostConfig.Groups, consensus.GroupConfig{ID: group.ID, Descriptor: group.Initial})
	}
	host, err := consensus.NewHost(hostConfig)
	if err != nil {
		return err
	}
	defer host.Close()
	for _, group := range hostConfig.Groups {
		host.DiscardReplica(group.ID)
	}
	for ; err == nil; time.Sleep(time.Millisecond) {
		if !slices.ContainsFunc(host.GetStatus(), func(status consensus.GroupStatus) bool { return status.IsSetAsideDue }) {
			break
		}
		err = host.Advance(time.Second)
	}
	return err
}

// checkExport requires the same items in the directory's replicas and in the set-aside ones. Their order is not compared, because
// a checkpoint of the original changes it.
func checkExport(t *testing.T, path string) {
	t.Helper()
	itemsByIsSetAside := map[bool][]string{}
	missing := map[string]int64{"record example/committed": 7, "intent example/open": 9, "decision ": 0}
	for line := range strings.Lines(processtest.ReadFile(t, path)) {
		item := &adminv1.ExportedItem{}
		processtest.RequireNoError(t, protojson.Unmarshal([]byte(line), item))
		if name := item.Kind + " " + item.Key.GetName(); missing[name] == item.GetCounter() {
			delete(missing, name)
		}
		isSetAside := item.SetAsideNumber != 0
		item.SetAsideNumber = 0
		itemsByIsSetAside[isSetAside] = append(itemsByIsSetAside[isSetAside], item.String())
	}
	for _, items := range itemsByIsSetAside {
		slices.Sort(items)
	}
	if len(missing) > 0 || !slices.Equal(itemsByIsSetAside[false], itemsByIsSetAside[true]) {
		t.Errorf("the export lacks %v, or its set-aside replicas differ from their originals:\n%s", missing, processtest.ReadFile(t, path))
	}
}

func TestSupersededNodeKeepsItsDataUntilDiscard(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	path, ctx := filepath.Join(t.TempDir(), "replicas.jsonl"), processtest.NewWaitContext(t)
	processtest.CheckContains(t, d.runAsOperator(2, "export-replicas", path), "no set-aside replica")
	processtest.CheckContains(t, d.runAsOperator(0, "discard", "--accept-loss"), "nothing to discard")
	beginWrite := func(name string, counter int64) *fencetx.Session {
		session, err := d.dialNode(0, "application").Begin(ctx)
		processtest.RequireNoError(t, err)
		processtest.RequireNoError(t, session.PutCounter(ctx, fencetx.Key{Site: sites[0], Name: name}, counter))
		return session
	}
	_, err := beginWrite("example/committed", 7).Commit(ctx)
	processtest.RequireNoError(t, err)
	_, err = beginWrite("example/open", 9).GetCounter(ctx, fencetx.Key{Site: sites[0], Name: "example/committed"})
	processtest.RequireNoError(t, err)
	for index := range sites {
		d.crashNode(index)
	}
	for index, edit := range []func(*config.Node, *datadir.Directory) error{setCopiesAside, startNextGeneration, startNextGeneration} {
		d.editDirectory(index, edit)
		d.startNode(index, "1")
	}
	d.waitForStatusText("node-0 does not serve")
	d.crashNode(0)
	d.startNode(0, "1")
	d.waitForStatusText("node-0 does not serve")
	processtest.CheckContains(t, d.runAsOperator(1, "discard"), "nothing was deleted")
	processtest.CheckContains(t, d.runAsOperator(1, "status", "--check"), "node-0 has set aside a replica")
	processtest.CheckContains(t, d.runAsOperator(2, "discard", "--accept-loss"), "has the data directory, the set-aside replica of")
	d.runAsOperator(0, "export-replicas", path)
	checkExport(t, path)
	processtest.CheckContains(t, d.runAsOperator(2, "export-replicas", path), "already exists")

	processtest.CheckContains(t, d.runAsOperator(0, "discard", "--accept-loss"), "all replicas of the data directory")
	d.waitUntilHealthy(0, len(sites))
}

// The cluster file of node 0 lacks the added node, so its discard returns it to an earlier version of the topology.
func TestDiscardedNodeLearnsTheTopologyAgain(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	d.addNode("add-node", "--site", sites[0])
	d.waitUntilHealthy(0, len(sites)+1)
	for index := range d.nodes {
		d.crashNode(index)
	}
	for index := range d.nodes {
		if index != 0 {
			d.editDirectory(index, startNextGeneration)
		}
		d.startNode(index, "1")
	}
	d.waitForStatusText("node-0 does not serve")
	d.runAsOperator(0, "discard", "--accept-loss", "--without-export")
	d.waitUntilHealthy(0, len(sites)+1)
}
