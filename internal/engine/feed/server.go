package feed

import (
	"slices"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/container/timer"
	"github.com/galloway-freight/fencetx/internal/engine/environment"
	"github.com/galloway-freight/fencetx/internal/engine/replication"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/storage"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maintenanceInterval separates a leader's checks of the retention, and its attempts to be announced.
	maintenanceInterval = 250 * time.Millisecond
	// Changes are deleted 1/graceDivisor past the retention limits, so a reader that starts at a limit has time to advance.
	graceDivisor = 8
)

// Submit passes request to the leader of coordinator, and calls done exactly once.
type Submit func(coordinator ident.GroupID, request *protocol.Request, done func(protocol.Response))

// serverRequest is a fetch or an announcement.
type serverRequest struct {
	// batch is the entry whose commit proves the leadership, and closes a timestamp above the sender's clock.
	batch          uint64
	done           func(protocol.Response)
	isAnnouncement bool
	fetch          changefeed.Fetch
	// changes has the selected changes in (fetch.After, through], of which scannedBytes were read.
	changes      wire.Writer
	through      clock.Timestamp
	scannedBytes int
}

// Server is the feed's part of a coordinator's leader in one term.
type Server struct {
	env   *environment.Environment
	group ident.GroupID
	// isAdded reports that readers learn of the coordinator only from its announcement.
	isAdded bool
	log     *Log
	batcher *replication.Batcher
	// waiting has the requests in the order of their entries. cold has those that need the store, and read is that of the first.
	waiting, cold container.Queue[*serverRequest]
	read          *storage.Read
	readNumber    uint64
	cache         container.RecentMap[uint64, []byte]
	selected      []byte
	// budget is the number of bytes that the current Advance may still scan.
	budget       int
	ticker       timer.Ticker
	isAnnouncing bool
	announceAt   time.Duration
}

// NewServer returns the server of a new leader of group.
func NewServer(env *environment.Environment, group ident.GroupID, log *Log, batcher *replication.Batcher) *Server {
	return &Server{env: env, group: group, isAdded: env.Topology.GetGroup(group).IsAdded, log: log, batcher: batcher}
}

func (s *Server) getName() string { return s.env.Topology.GetGroup(s.group).Name }

func (s *Server) isAnnounced() bool { return !s.isAdded || slices.Contains(s.log.announced, s.group) }

// listAnnounced returns the added coordinators that a reader must include. After a forced recovery, which may have
// lost announcements, those are all.
func (s *Server) listAnnounced() []ident.GroupID {
	layout, coordinators := s.env.Topology, slices.Clip(s.log.announced)
	if s.group != getAnchor(layout) {
		return nil
	}
	if layout.GetGroup(s.group).Descriptor.Generation > 0 {
		for _, group := range layout.Groups {
			if group.Role == topology.RoleCoordinator && group.IsAdded {
				coordinators = append(coordinators, group.ID)
			}
		}
	}
	return coordinators
}

// CheckAnnounced returns an error while a reader could miss a change of the coordinator.
func (s *Server) CheckAnnounced() *txerror.Error {
	if s.isAnnounced() {
		return nil
	}
	return txerror.New(txerror.Unavailable, "coordinator %s commits no event until coordinator %s has added it to the change feed",
		s.getName(), s.env.Topology.GetGroup(getAnchor(s.env.Topology)).Name)
}

// RequestAnnouncement asks the anchor to announce an added coordinator. The response raises the clock above the
// anchor's entry, and the coordinator's own record then does that for every later leader.
func (s *Server) RequestAnnouncement(submit Submit) {
	if s.isAnnounced() || s.isAnnouncing || s.env.Clock.GetElapsed() < s.announceAt {
		return
	}
	s.isAnnouncing = true
	submit(getAnchor(s.env.Topology), &protocol.Request{Kind: protocol.RequestAnnounce, Shard: s.group}, func(response protocol.Response) {
		s.isAnnouncing, s.announceAt = false, s.env.Clock.GetElapsed()+maintenanceInterval
		if response.Err == nil {
			protocol.PutGroup(s.batcher.BeginRecord(recordAnnouncement), s.group)
		}
	})
}

// PutChange appends the record of a commit's events to the entry that has its decision.
func (s *Server) PutChange(w *wire.Writer, timestamp clock.Timestamp, events []byte) {
	invariant.Check(timestamp > s.log.lastChange, "a coordinator's changes are in timestamp order (rule N10)")
	w.PutByte(recordChange)
	changefeed.PutChange(w, changefeed.Change{Timestamp: timestamp, UnixMilliseconds: s.env.Clock.EstimateWall().Milliseconds(), Events: events})
}

// HandleRequest starts a RequestFetchChanges or a RequestAnnounce. Advance or Close answers it.
func (s *Server) HandleRequest(request *protocol.Request, done func(protocol.Response)) {
	pending := &serverRequest{done: done, isAnnouncement: request.Kind == protocol.RequestAnnounce}
	if pending.isAnnouncement {
		protocol.PutGroup(s.batcher.BeginRecord(recordAnnouncement), request.Shard)
	} else {
		r := wire.Reader{Data: request.Arguments}
		pending.fetch = changefeed.ReadFetch(&r)
		if r.Err != nil {
			done(protocol.Response{Err: txerror.New(txerror.Internal, "a fetch of changes from coordinator %s is malformed", s.getName())})
			return
		}
	}
	invariant.Check(s.batcher.HasRecords(), "an entry follows each request for changes")
	pending.batch, pending.through = s.batcher.GetOpenBatch(), pending.fetch.After
	s.waiting.Push(pending)
}

// Advance answers requests from the log, whose closed timestamp is closed. With hasMore, another step is due.
func (s *Server) Advance(closed clock.Timestamp) (hasMore bool) {
	isDue := s.ticker.Fire(s.env.Clock.GetElapsed(), maintenanceInterval)
	if isDue && s.isGenerationLogged() {
		s.enforceRetention()
	}
	s.budget = maxScanBytes
	for s.budget > 0 && s.waiting.GetLength() > 0 && s.batcher.IsApplied((*s.waiting.Get(0)).batch) {
		request := s.waiting.Pop()
		isAnswered := s.answerRequest(request, closed)
		if !isAnswered {
			s.cold.Push(request)
		}
		hasMore = true
	}
	return s.advanceColdRequest(closed) || hasMore
}

// findRetained returns the number of the first segment that has a change within the limits.
func (s *Server) findRetained(maxAge time.Duration, maxBytes int64) uint64 {
	cutoff := s.log.OmitRecoverySteps(s.env.Clock.GetAgeCutoff(maxAge), s.env.Clock.GetNow())
	endOffset := s.log.sealedBytes + int64(len(s.log.open))
	byAge := s.log.findSegment(func(candidate *segment) bool { return candidate.last >= cutoff })
	bySize := s.log.findSegment(func(candidate *segment) bool { return endOffset-candidate.startOffset < maxBytes })
	return max(byAge, max(bySize, 1)-1)
}

// enforceRetention logs the leader's limits, so replicas with other settings keep the same changes.
func (s *Server) enforceRetention() {
	settings := &s.env.Settings
	maxAge, maxBytes := settings.FeedRetention, settings.FeedRetentionBytes
	// Only a sealed segment can be deleted, and each checkpoint copies the open one.
	if len(s.log.open) > 0 && s.env.Clock.GetNow().Sub(s.log.openedAt) > min(maxAge/graceDivisor, 3*settings.CheckpointInterval) {
		s.batcher.BeginRecord(recordSeal)
	}
	if number := s.findRetained(maxAge+maxAge/graceDivisor, maxBytes+maxBytes/graceDivisor); number > s.log.firstNumber {
		s.batcher.BeginRecord(recordTrim).PutUint(number)
	}
}

// Close fails every request with cause.
func (s *Server) Close(cause *txerror.Error) {
	for _, queue := range [...]*container.Queue[*serverRequest]{&s.waiting, &s.cold} {
		for queue.GetLength() > 0 {
			queue.Pop().done(protocol.Response{Err: cause})
		}
	}
}
