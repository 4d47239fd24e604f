package hazards

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/consensus"
	"github.com/galloway-freight/fencetx/internal/engine"
	"github.com/galloway-freight/fencetx/internal/engine/inspection"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

const exportedRecordCount = 9

func withRareCheckpoints(config *harness.Config) {
	config.Settings.CheckpointInterval = 100 * time.Hour
}

func getExportedName(prefix string, number int) string { return fmt.Sprint(prefix, "/", number) }

func (s *scenario) commitNumberedRecords(prefix string) {
	for number := range exportedRecordCount {
		writer := s.beginRoot(nodeA)
		writer.writeRecords(1, record{shardX, getExportedName(prefix, number)})
		writer.commitTransaction()
		s.runFor(deliveryDelay)
	}
}

// newExportScenario stops X and P. They have the records "stored" in their checkpoints, and "shared" and "logged" in their logs.
// Q, the third replica of shard X, lacks "logged", and runs.
func newExportScenario(t *testing.T) *scenario {
	s := newScenario(t, withFixedPlacement, withRareCheckpoints, func(config *harness.Config) { config.Settings.CheckpointBytes = 1 << 20 })
	s.commitNumberedRecords("stored")
	for index := 0; s.getReplica(nodeX).CheckpointIndex == 0; index++ {
		writer := s.beginRoot(nodeA)
		writer.writeRecords(1, record{shardX, fmt.Sprintf("zero-padded/%01000d", index)})
		writer.commitTransaction()
	}
	s.runFor(deliveryDelay)
	checkpointIndex := s.getReplica(nodeX).CheckpointIndex
	s.commitNumberedRecords("shared")
	s.crashNode(nodeQ)
	s.commitNumberedRecords("logged")
	s.requireSetup(s.getReplica(nodeX).CheckpointIndex == checkpointIndex, "X has written another checkpoint")
	s.crashNode(nodeX)
	s.crashNode(nodeP)
	s.cluster.GetNode(nodeQ).Start()
	return s
}

// damageLogRecords loses each record of the log that has name.
func damageLogRecords(disk *memdisk.Disk, name string) {
	var isMatch []bool
	_ = disk.Clone().GetLog().Replay(func(position storage.Position, record []byte) error {
		isMatch = append(isMatch, bytes.Contains(record, []byte(name)))
		return nil
	})
	for index := range isMatch {
		if isMatch[index] {
			disk.DamageLog(1, len(isMatch)-index-1)
		}
	}
}

// damageStoredKey loses the first key of shard X that isDamaged accepts.
func damageStoredKey(disk *memdisk.Disk, isDamaged func(key []byte) bool) {
	iterator, _ := disk.GetStore().NewIterator(consensus.GetKeyRange(shardX))
	for key, _, ok := iterator.Next(); ok; key, _, ok = iterator.Next() {
		if isDamaged(key) {
			disk.DamageRange(storage.GetPointRange(bytes.Clone(key)))
			break
		}
	}
	_ = iterator.Close()
}

type exportDamage struct {
	name  string
	apply func(*memdisk.Disk)
	// lostNames has the records that the export may lack.
	lostNames []string
}

var exportDamages = []exportDamage{
	{"none", nil, nil},
	{"two parts of the log", func(disk *memdisk.Disk) {
		damageLogRecords(disk, "logged/5")
		damageLogRecords(disk, "shared/2")
	}, []string{"shared/2", "logged/5"}},
	{"a record", func(disk *memdisk.Disk) {
		damageStoredKey(disk, func(key []byte) bool { return bytes.HasSuffix(key, []byte("stored/4")) })
	}, []string{"stored/4"}},
	{"the manifest", func(disk *memdisk.Disk) { damageStoredKey(disk, func([]byte) bool { return true }) }, nil},
	{"the state", func(disk *memdisk.Disk) {
		damageStoredKey(disk, func(key []byte) bool { return len(key) > storage.ReplicaPrefixBytes })
	}, nil},
}

// checkExport requires that export has each readable record of X, and that it fails exactly if there is damage.
func (s *scenario) checkExport(damage exportDamage, export func(engine.Config, engine.ExportVisitor) error) {
	s.t.Helper()
	isExported := map[string]bool{}
	config := engine.Config{Topology: buildTopology(s.t), Self: nodeX, Settings: protocol.NewSettings(), Clock: s.cluster.GetNode(nodeX).GetClock()}
	err := export(config, func(group ident.GroupID, item inspection.ExportedItem) error {
		if group == shardX && item.Kind == inspection.KindRecord {
			isExported[item.Key.Name] = item.Value.Counter == 1
		}
		return nil
	})
	if (err != nil) != (damage.apply != nil) {
		s.t.Errorf("the export has the error %v", err)
	}
	for _, prefix := range []string{"stored", "shared", "logged"} {
		for number := range exportedRecordCount {
			if name := getExportedName(prefix, number); !isExported[name] && !slices.Contains(damage.lostNames, name) {
				s.t.Errorf("the export lacks the record %s", name)
			}
		}
	}
}

func TestExportOmitsDamagedReplica(t *testing.T) {
	s := newExportScenario(t)
	for _, damage := range exportDamages {
		s.t.Log("damage:", damage.name)
		disk := s.cluster.GetNode(nodeX).CloneDisk()
		if damage.apply != nil {
			damage.apply(disk)
		}
		s.checkExport(damage, func(config engine.Config, visit engine.ExportVisitor) error {
			config.Log, config.Store = disk.GetLog(), disk.GetStore()
			return engine.ExportReplicas(config, visit)
		})
	}
}

func TestExportOmitsDamagedSetAsideReplica(t *testing.T) {
	for _, damage := range exportDamages[1:] {
		t.Run(damage.name, func(t *testing.T) {
			s := newExportScenario(t)
			node := s.cluster.GetNode(nodeX)
			damage.apply(node.GetDisk())
			node.GetDisk().Scrub()
			node.Start()
			s.runFor(stepTimeout)
			s.recoverAt(nodeQ)
			s.requireSetup(s.runUntil(progressTimeout, func() bool { return len(node.GetDisk().ListSetAside()) > 0 }), "X sets no replica aside")
			s.checkExport(damage, func(config engine.Config, visit engine.ExportVisitor) error {
				config.Store = node.GetDisk().ListSetAside()[0].Store
				return engine.ExportSetAsideReplica(config, shardX, visit)
			})
		})
	}
}

// A recovery freezes the empty directory of Y, and the next one leaves Y out.
func TestFrozenEmptyNodeRefusesDiscard(t *testing.T) {
	s := newScenario(t, withFixedPlacement)
	node := s.cluster.GetNode(nodeY)
	s.crashNode(nodeY)
	node.ReplaceDisk(memdisk.New())
	node.Start()
	for _, frozen := range s.cluster.GetNodes() {
		s.requireSetup(frozen.Freeze() == nil, "node %d does not freeze", frozen.GetID())
	}
	s.requireSetup(node.GetDisk().GetState().IsEmpty(), "Y has joined the cluster")
	if node.Discard() == nil {
		t.Fatal("Y leaves a recovery that is unfinished")
	}
	s.recoverWithout(nodeY)
	node.Start()
	s.runFor(stepTimeout)
	s.discardData(nodeY)
	expected := s.cluster.GetNode(nodeP).GetDisk().GetState().Generation
	if !s.runUntil(progressTimeout, func() bool { return node.GetDisk().GetState().Generation == expected }) {
		t.Fatalf("Y has the state %+v, expected generation %s", node.GetDisk().GetState(), expected)
	}
}

// X has the longest log even before its damage, so the group continues from that part.
func TestSalvageDropsLaterEntries(t *testing.T) {
	s := newExportScenario(t)
	node := s.cluster.GetNode(nodeX)
	damage := exportDamage{apply: func(disk *memdisk.Disk) { damageLogRecords(disk, "logged/2") }, lostNames: []string{"logged/2"}}
	damage.apply(node.GetDisk())
	node.Start()
	s.runFor(stepTimeout)
	s.requireSetup(s.planRecovery(nodeQ).SalvagedLog != nil, "X is not the source")
	s.recoverAt(nodeQ)
	s.waitUntilServing(nodeX, nodeQ)
	copies := node.GetDisk().ListSetAside()
	if len(copies) != 1 {
		t.Fatalf("X has set aside %d replicas, expected one with the entries after the damage", len(copies))
	}
	s.checkExport(damage, func(config engine.Config, visit engine.ExportVisitor) error {
		config.Store = copies[0].Store
		return engine.ExportSetAsideReplica(config, shardX, visit)
	})
}
