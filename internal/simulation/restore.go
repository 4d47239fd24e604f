package simulation

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/engine/countercopy"
	"github.com/galloway-freight/fencetx/internal/engine/shard"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/simulation/harness"
)

const (
	// restoredName names one counter at each of three sites. The backup has the value 1 for them.
	restoredName = "restored"
	// changedValue is what an application writes to all of them once it has seen them restored.
	changedValue = 2
)

// restorer sends the transactions of a restore while faults occur and applications use the same records.
type restorer struct {
	*workload
	shards []ident.GroupID
	// requests has the transactions that were sent so far.
	requests              []protocol.Request
	isFinished, isChanged bool
}

func (w *workload) runRestoreProcedure(a *activity.Activity, arguments []byte) ([]byte, error) {
	defer w.cluster.CatchPanic()
	if w.transactionByID[a.GetTransactionID()] == nil {
		w.trackCleanup(a) // The root calls this procedure too.
	}
	return backup.RunProcedure(activity.Builtin{Activity: a}, w.faults.topology, arguments)
}

// runRestore fails if an application sees a part of the restore, or if a repeated request undoes its commit.
func (s *simulation) runRestore() {
	s.faults.counts["restore"]++
	r := &restorer{workload: s.workload}
	layout := s.faults.topology
	var batches [][]byte
	for _, index := range r.Perm(len(layout.Sites))[:3] {
		site := layout.Sites[index].Name
		record := protocol.Record{Key: protocol.Key{Name: restoredName}, Value: protocol.Value{Kind: protocol.ValueCounter, Counter: 1}}
		r.shards = append(r.shards, layout.LocateKey(site, restoredName))
		batches = append(batches, backup.EncodeBatchRequest("backup", site, []protocol.Record{record}))
	}
	tasks := []*harness.ClientTask{s.cluster.Spawn(func() { r.sendRequests(batches) }), s.cluster.Spawn(r.repeatEarlierRequests),
		s.cluster.Spawn(r.runApplication), s.cluster.Spawn(r.runApplication)}
	tasks = append(tasks, s.startSplit(r.shards[0], r.drawDuration(time.Millisecond, time.Second)))
	s.faults.startFaults()
	s.cluster.RunFor(s.config.Duration / 2)
	s.runEvent(s.faults.stopFaults)
	s.cluster.RunFor(maxPowerLossDelay)
	// An old disk may precede a recovery.
	s.rejoinLostNodes(nil)
	s.waitUntilSettled()
	for _, task := range tasks {
		s.waitUntil("the restore and its applications", task.IsDone)
	}
	s.runTask("the repeats of the restore's requests", func() {
		for _, request := range r.requests {
			r.tryRequest(request)
		}
		r.repeatRequest(r.newScriptRequest(protocol.RequestRun, func(a *activity.Activity) error {
			value, err := r.readRestored(a)
			if err == nil && value != changedValue {
				s.cluster.Failf("the restored counters are %d after the commit of %d", value, changedValue)
			}
			return err
		}))
	})
}

func (r *restorer) sendRequests(batches [][]byte) {
	encodeMarker := func(state protocol.RestoreState) [][]byte {
		arguments := backup.EncodeMarkerRequest(protocol.RestoreMarker{State: state, BackupID: "backup"})
		return [][]byte{arguments, arguments}
	}
	prepare, start := encodeMarker(protocol.RestorePrepared), encodeMarker(protocol.RestoreStarted)
	for _, arguments := range slices.Concat(prepare, start, batches, encodeMarker(protocol.RestoreFinished)) {
		r.requests = append(r.requests, protocol.Request{Kind: protocol.RequestRun, Procedure: backup.ProcedureName, Arguments: arguments})
		r.repeatRequest(r.requests[len(r.requests)-1])
	}
	r.isFinished = true
}

// repeatEarlierRequests stands for delayed requests, and for a second run of the restore.
func (r *restorer) repeatEarlierRequests() {
	for !r.isFinished {
		r.cluster.Sleep(r.drawDuration(pollInterval, 20*pollInterval))
		r.tryRequest(drawElement(r.generator, r.requests...))
	}
}

func (r *restorer) runApplication() {
	for !r.isChanged {
		hasWritten := false
		request := r.newScriptRequest(drawElement(r.generator, protocol.RequestRun, protocol.RequestRunSnapshot), func(a *activity.Activity) error {
			value, err := r.readRestored(a)
			if err != nil || value == 0 || a.IsSnapshot() {
				return err
			}
			hasWritten = true
			return writeCounters(a, r.shards, func(ident.GroupID) string { return restoredName }, changedValue)
		})
		request.MaxStaleness = drawElement(r.generator, 0, shard.MaxStaleness, countercopy.MaxAge)
		hasCommitted := r.tryRequest(request)
		r.isChanged = r.isChanged || hasCommitted && hasWritten
	}
}

// readRestored fails the simulation unless the counters are equal.
func (r *restorer) readRestored(a *activity.Activity) (first int64, err error) {
	for count, index := range r.Perm(len(r.shards)) {
		value, err := readCounter(a, r.shards[index], restoredName)
		if err != nil {
			return 0, err
		}
		if count == 0 {
			first = value
		} else if value != first {
			r.cluster.Failf("transaction %s reads the restored counters %d and %d", a.GetTransactionID(), first, value)
		}
	}
	return first, nil
}
