package continuous

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/protocol"
)

// A cluster whose nodes all start from old copies of their disks has the same instance, generation and job as before,
// and so has a clone. Its changes would not fit the later points of the chain. So the cluster commits the ID of each
// point before the segment is stored, and a collector continues only from a point that its cluster has committed.
// That includes the point of another job, or two copies of a cluster would take turns and delete each other's files.

// getHistoryKey names the record, in JobShard, that has the history of a job. It stays after the job's end.
func getHistoryKey(jobID string) protocol.Key {
	return protocol.Key{Space: protocol.SpaceMetadata, Name: "backup-points/" + jobID}
}

var errUnknownPoint = newArgumentError("its last point is unknown to this cluster, which is a copy or has started from old disks; " +
	"stop any job, and start one with another destination")

// history has the last points of a job that a collector has tried to store.
type history struct {
	JobID  string         `json:"jobId"`
	Points []historyEntry `json:"points"`
}

type historyEntry struct {
	Number uint64 `json:"number"`
	ID     string `json:"id"`
}

func readHistoryRecord(a *activity.Activity, jobID string, kind protocol.OperationKind) (history, error) {
	h := history{JobID: jobID}
	stored, err := a.Access(a.GetContext(), JobShard, protocol.Operation{Kind: kind, Key: getHistoryKey(jobID)})
	if err != nil || stored.Kind == protocol.ValueAbsent {
		return h, err
	}
	err = json.Unmarshal(stored.Bytes, &h)
	return h, err
}

// extendHistoryRecord adds the one point of q.History. Its predecessor is stored, so no earlier point is the last.
func extendHistoryRecord(a *activity.Activity, q request) error {
	if job, err := readJobRecord(a, protocol.OperationGet); err != nil {
		return err
	} else if !bytes.Equal(job, q.Job) {
		return errJobChanged
	}
	h, err := readHistoryRecord(a, q.History.JobID, protocol.OperationGetForUpdate)
	if err != nil {
		return err
	}
	added := q.History.Points[0]
	h.Points = append(slices.DeleteFunc(h.Points, func(entry historyEntry) bool { return entry == added || entry.Number+1 < added.Number }), added)
	data, _ := json.Marshal(h) // Every field has an encoding.
	_, err = a.Access(a.GetContext(), JobShard, protocol.Operation{Kind: protocol.OperationPut, Key: getHistoryKey(h.JobID), Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: data}})
	return err
}

// commitPoint precedes the first attempt to store point.
func (s *session) commitPoint(ctx context.Context, point *Point) error {
	q := request{Action: actionExtendHistory, Job: s.job.encodeRecord(), History: history{JobID: s.job.ID, Points: []historyEntry{{point.Number, point.Header.ID}}}}
	_, _, err := s.Cluster.runOnce(ctx, protocol.RequestRun, ProcedureName, q.encodeArguments())
	return err
}

// checkHistory follows loadChain, and fails unless the session may extend the chain.
func (s *session) checkHistory(ctx context.Context) error {
	// A forced recovery may have lost the history.
	if s.previous == nil || s.previous.Generation != s.generation {
		return nil
	}
	q := request{Action: actionReadHistory, History: history{JobID: s.previous.JobID}}
	data, _, err := s.Cluster.runWithRetries(ctx, protocol.RequestRunSnapshot, ProcedureName, q.encodeArguments())
	var h history
	if err == nil {
		err = json.Unmarshal(data, &h)
	}
	if err != nil {
		return err
	}
	return s.applyHistory(h)
}

func (s *session) applyHistory(h history) error {
	if len(h.Points) == 0 {
		return errUnknownPoint
	}
	if slices.Contains(h.Points, historyEntry{s.previous.Number, s.previous.Header.ID}) {
		return nil
	}
	if slices.ContainsFunc(h.Points, func(entry historyEntry) bool { return entry.Number <= s.previous.Number }) {
		return errUnknownPoint
	}
	// The destination has lost its last segments. An unused number marks the gap, and makes every shard store a base.
	s.nextNumber++
	return nil
}
