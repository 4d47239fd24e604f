package consensus

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/galloway-freight/fencetx/internal/storage/memdisk"
)

// spareHost has no replica, so that only its own records limit the truncation of its log.
type spareHost struct {
	*Host
	t    *testing.T
	disk *memdisk.Disk
}

func startSpareHost(t *testing.T, config Config, disk *memdisk.Disk) spareHost {
	config.Groups, config.Log, config.Store, config.SetAside = nil, disk.GetLog(), disk.GetStore(), disk
	host, err := NewHost(config)
	requireEqual(t, "NewHost error", err, nil)
	return spareHost{host, t, disk}
}

// syncLog makes every record durable, also those that the host appends in response.
func (h spareHost) syncLog() {
	for range 3 {
		requireEqual(h.t, "Advance error", h.Advance(h.config.HeartbeatInterval), nil)
		h.disk.CompleteLog()
	}
}

// checkAfterCrashes runs prepare before each of several crashes, which keep different parts of the log.
func checkAfterCrashes(t *testing.T, prepare func(spareHost), isExpected func(value string) bool) {
	config := newSettledCluster(t, Config{}).getNode(1).host.config
	for seed := range uint64(20) {
		host := startSpareHost(t, config, memdisk.New())
		prepare(host)
		host.disk.Crash(rand.New(rand.NewPCG(seed, 0)))
		if value := string(startSpareHost(t, config, host.disk).GetNodeRecord()); !isExpected(value) {
			t.Fatalf("after crash %d the node record is %q", seed, value)
		}
	}
}

// The node has had a replica, and keeps its vector. A truncation copies that to the end of the log.
func TestVectorCopyReplacesNodeRecord(t *testing.T) {
	for lastValue := range 4 {
		checkAfterCrashes(t, func(h spareHost) {
			h.incarnations.appendVector(&h.wal, 1)
			for value := range lastValue + 1 {
				h.WriteNodeRecord([]byte(strconv.Itoa(value)))
				h.syncLog()
			}
		}, func(value string) bool { return value == strconv.Itoa(lastValue) })
	}
}

func TestUnsyncedNodeRecordReleasesDurableOne(t *testing.T) {
	checkAfterCrashes(t, func(h spareHost) {
		h.WriteNodeRecord([]byte("durable"))
		h.syncLog()
		h.WriteNodeRecord([]byte("unsynced"))
		h.WriteNodeRecord([]byte("unsynced"))
	}, func(value string) bool { return value == "durable" || value == "unsynced" })
}

func TestNodeRecordsAreTruncated(t *testing.T) {
	h := startSpareHost(t, newSettledCluster(t, Config{}).getNode(1).host.config, memdisk.New())
	for range 100 {
		// Each value is appended before the host has seen the sync of the previous one.
		h.WriteNodeRecord(nil)
		requireEqual(t, "Advance error", h.Advance(h.config.HeartbeatInterval), nil)
		h.disk.CompleteLog()
	}
	if count := h.disk.GetLog().GetRecordCount(); count > 5 {
		t.Errorf("the log has %d of 100 records, expected at most 5", count)
	}
}
