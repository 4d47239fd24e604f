package continuous

import (
	"context"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

// loadSession returns a session in the generation id that continues c.
func (c *testChain) loadSession(id generation.ID) (*session, error) {
	s := &session{Collector: &Collector{}, job: &Job{Destination: "file://" + c.directory}, generation: id}
	c.replaceFile(ownerName, []byte("{}"))
	return s, s.loadChain(c.t.Context())
}

func TestSupersededGenerationExtendsNoChain(t *testing.T) {
	c, current := newTestChain(t, 1, 1), generation.ID{Counter: 2, Nonce: 7}
	c.addPoint(func(p *Point) { p.Generation = current })
	for id, isAccepted := range map[generation.ID]bool{current: true, {Counter: 3, Nonce: 1}: true, {Counter: 2, Nonce: 8}: false, {Counter: 1, Nonce: 7}: false} {
		if _, err := c.loadSession(id); (err == nil) != isAccepted || err != nil && !strings.Contains(err.Error(), "does not follow") {
			t.Errorf("generation %s gets the error %v, expected acceptance: %t", id, err, isAccepted)
		}
	}
}

func TestNumberOfDeletedSegmentWithBaseIsNotReused(t *testing.T) {
	c := newTestChain(t, 1, 3)
	c.addBases(3, 1)
	storagetest.RequireNoError(t, os.Remove(c.getPath(getSegmentName(3))))
	if s, err := c.loadSession(generation.ID{}); err != nil || s.nextNumber != 4 {
		t.Errorf("the next number is %d with error %v, expected 4", s.nextNumber, err)
	}
}

func TestShardContinuesOnlyWithinOneHistory(t *testing.T) {
	layout := environmenttest.NewNode(t, 1, 1).Topology
	for name, modify := range map[string]func(*session){
		"":                func(*session) {},
		"forced recovery": func(s *session) { s.generation.Counter++ },
		"new job":         func(s *session) { s.job.ID = "next" },
		"damaged segment": func(s *session) { s.nextNumber++ },
	} {
		s := &session{Collector: &Collector{Cluster: Cluster{GetLayout: func() *topology.Topology { return layout }}}, job: &Job{Retention: time.Hour}, nextNumber: 1}
		s.previous, _ = s.planPoint(testStart, false)
		s.previous.Header.Timestamp, s.nextNumber = 7, 2
		modify(s)
		point, q := s.planPoint(testStart, false)
		if isContinued := q.Shards[0].Since != 0 || point.Shards[0].Start != point.Number; isContinued != (name == "") {
			t.Errorf("case %q has the state %+v and the request %+v", name, point.Shards[0], q.Shards[0])
		}
	}
}

func TestPointNamesLostBase(t *testing.T) {
	layout := environmenttest.NewNode(t, 1, 1).Topology
	s := &session{Collector: &Collector{Cluster: Cluster{GetLayout: func() *topology.Topology { return layout }}}, job: &Job{Retention: time.Hour}, nextNumber: 1}
	s.previous, _ = s.planPoint(testStart, false)
	s.previous.Shards[0].Base.Number, s.nextNumber = 1, 2
	if point, q := s.planPoint(testStart, false); point.Shards[0].Base.Number != 1 || q.Shards[0].Base != baseAlways {
		t.Errorf("the state is %+v and the request %+v, expected base 1 and a request for another", point.Shards[0], q.Shards[0])
	}
}

func TestChainContinuesOnlyFromCommittedPoint(t *testing.T) {
	for name, test := range map[string]struct {
		history history
		// expectedNumber is 0 for a refusal.
		expectedNumber uint64
	}{
		"last point":       {history{"job", []historyEntry{{4, "d"}, {5, "e"}}}, 6},
		"unstored point":   {history{"job", []historyEntry{{5, "e"}, {6, "f"}}}, 6},
		"deleted segments": {history{"job", []historyEntry{{6, "f"}, {7, "g"}}}, 7},
		"old disks":        {history{"job", []historyEntry{{3, "c"}, {4, "d"}}}, 0},
		"clone":            {history{"job", []historyEntry{{4, "d"}, {5, "other"}}}, 0},
		"before the job":   {history{JobID: "job"}, 0},
	} {
		s := &session{job: &Job{ID: "job"}, previous: &Point{Number: 5, Header: backup.Header{ID: "e"}}, nextNumber: 6}
		if err := s.applyHistory(test.history); (err != nil) != (test.expectedNumber == 0) || err == nil && s.nextNumber != test.expectedNumber {
			t.Errorf("%s: the next number is %d with error %v, expected %d", name, s.nextNumber, err, test.expectedNumber)
		}
	}
}

func TestChangesAboveMemoryLimitRestartTheirShard(t *testing.T) {
	s := &session{Collector: &Collector{MaxQueuedBytes: 5}}
	point := &Point{Number: 9, Shards: []ShardState{{Shard: 1, Start: 1}, {Shard: 2, Start: 1}}}
	pin := shardPin{HasChanges: true, PageCount: 1, ByteCount: 3, InlinePage: []byte("abc")}
	next, err := s.readSegment(t.Context(), point, []shardPin{pin, pin})
	if err != nil || len(next.pages) != 1 || point.Shards[0].Start != 1 || point.Shards[1].Start != 9 {
		t.Errorf("the segment has %d pages and the shards %+v with error %v, expected only the changes of the first", len(next.pages), point.Shards, err)
	}
}

func TestFullQueueDelaysNextPoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &session{Collector: &Collector{MaxQueuedBytes: 5}, queue: make(chan *segment, 3), queuedBytes: semaphore.NewWeighted(5)}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		for range 3 {
			s.queueSegment(ctx, &segment{point: &Point{}, byteCount: 2})
		}
		if len(s.queue) != 2 {
			t.Errorf("the queue has %d segments of 2 bytes, and its limit is 5 bytes", len(s.queue))
		}
	})
}

// The record is part of cluster version 9. A collector compares its own encoding with the stored bytes.
func TestJobRecordKeepsItsEncoding(t *testing.T) {
	const record = `{"id":"A","destination":"s3://b/k","recipients":["age1"],"retentionNs":3600000000000,"intervalNs":1000000000,` +
		`"startedAt":"2027-01-10T08:00:00Z","source":{"id":"","timestamp":"0","createdAt":"0001-01-01T00:00:00Z","instance":"5"}}`
	job := &Job{ID: "A", Destination: "s3://b/k", Recipients: []string{"age1"}, Retention: time.Hour, Interval: time.Second, StartedAt: testStart,
		Source: backup.Header{Instance: 5}}
	var decoded Job
	storagetest.RequireNoError(t, json.Unmarshal([]byte(record), &decoded))
	if string(job.encodeRecord()) != record || string(decoded.encodeRecord()) != record {
		t.Errorf("the record is %s, expected %s", job.encodeRecord(), record)
	}
}
