package shard

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/engine/environment/environmenttest"
	"github.com/galloway-freight/fencetx/internal/engine/lock"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/server/heap"
)

// The traffic of BenchmarkDataPath: 30,000 read-write calls and 8,000 snapshot reads a second at each shard.
const (
	trafficShardCount       = 16
	trafficCoordinatorCount = 40
	trafficRecordCount      = 50_000
	// A step is one millisecond, so each coordinator sends a frame every 20 ms.
	framesPerStep      = 2
	callsPerFrame      = 15
	readsPerFrame      = 4
	framesUntilOutcome = 5
	stepsPerEntry      = 10
	stepsPerCheckpoint = 12_000
	warmUpSteps        = 4000
)

// trafficCall is a called activity that replies once its locks are committed.
type trafficCall struct {
	Resident
	registration ActivityRegistration
	shard        *trafficShard
}

func (*trafficCall) Start() {}

func (c *trafficCall) HandleDurable() {
	c.registration.Leave()
	c.shard.calls.Put(c)
}

// trafficShard is a shard's three replicas and the coordinators that call it.
type trafficShard struct {
	*testReplica
	followers    []*Replica
	random       *rand.Rand
	coordinators []trafficCoordinator
	calls        container.Pool[trafficCall]
	// inFlight has the entries of the last proposal, which commit at the next one.
	inFlight                          [][]byte
	stepCount, waitingCount, logBytes int
}

type trafficCoordinator struct {
	lastID ident.TransactionID
	// prepared has the sequence numbers of the calls in the last frames.
	prepared   [framesUntilOutcome][callsPerFrame]uint32
	frameCount int
}

// trafficFrame is the decoded form of a frame. All shards share it, as it is always in a real node's cache.
type trafficFrame struct {
	hints    [callsPerFrame + readsPerFrame]CallHint
	names    [callsPerFrame][24]byte
	outcomes protocol.Outcomes
	access   lock.Access
}

// counterRecords is a store in which every name that starts with "v" is a large counter.
type counterRecords struct{ emptyRecords }

func (counterRecords) Get(key []byte) ([]byte, error) {
	if key[1] != 'v' {
		return nil, nil
	}
	return []byte{byte(protocol.ValueCounter), 0xfe, 0xff, 0xff, 0x3f}, nil
}

func newTrafficShard(b *testing.B, cluster *topology.Topology, index int) *trafficShard {
	node := environmenttest.NewClusterNode(cluster, 1, 1)
	replicas := make([]*Replica, 3)
	for index := range replicas {
		replicas[index] = NewReplica(&node.Environment, environmenttest.Shard)
		if err := replicas[index].Restore(nil, counterRecords{}); err != nil {
			b.Fatal(err)
		}
	}
	s := &trafficShard{testReplica: &testReplica{Replica: replicas[0], test: b, node: node}, followers: replicas[1:],
		random: rand.New(rand.NewPCG(uint64(index), 1)), stepCount: index * (stepsPerCheckpoint/trafficShardCount + 1)}
	for _, group := range cluster.Groups {
		if group.Role == topology.RoleCoordinator {
			s.coordinators = append(s.coordinators, trafficCoordinator{lastID: ident.TransactionID{Coordinator: group.ID, Term: 1}})
		}
	}
	s.BecomeLeader(1)
	node.AdvanceClock(time.Second)
	s.commitProposals()
	for _, rank := range s.random.Perm(trafficRecordCount) {
		s.leader.loadRecord(protocol.Key{Name: fmt.Sprint("v/", rank)})
	}
	return s
}

// appendZipfName inverts the continuous approximation of Zipf's law with exponent 0.99.
func (s *trafficShard) appendZipfName(buffer []byte) []byte {
	// These are 0.5 and trafficRecordCount to the power of 0.01.
	const low, high = 0.993092, 1.114268
	root := low + s.random.Float64()*(high-low)
	power4 := root * root * root * root
	power20 := power4 * power4 * power4 * power4 * power4
	return strconv.AppendInt(append(buffer, "v/"...), int64(power20*power20*power20*power20*power20-0.5), 10)
}

func (s *trafficShard) runStep(frame *trafficFrame) {
	s.stepCount++
	s.node.AdvanceClock(time.Millisecond)
	for offset := range framesPerStep {
		index := (s.stepCount*framesPerStep + offset) * 17 % len(s.coordinators)
		c, delay := &s.coordinators[index], time.Duration(5+index)*time.Millisecond
		c.frameCount++
		s.deliverOutcomes(frame, c, delay)
		s.deliverCalls(frame, c, delay)
	}
	if s.stepCount%stepsPerEntry == 0 {
		s.replicateEntries()
	}
	s.node.Timers.Advance(s.node.Clock.GetNow(), math.MaxInt)
	s.leader.Advance()
	if s.stepCount%stepsPerCheckpoint == 0 {
		for _, replica := range append(slices.Clip(s.followers), s.Replica) {
			replica.BeginCheckpoint()
			replica.EndCheckpoint()
		}
	}
}

func (s *trafficShard) deliverOutcomes(frame *trafficFrame, c *trafficCoordinator, delay time.Duration) {
	message := &frame.outcomes
	*message = protocol.Outcomes{Pair: protocol.Pair{Coordinator: c.lastID.Coordinator, Shard: s.group}, Term: 1,
		Closed: s.node.Clock.GetNow().Add(-delay - 15*time.Millisecond), Commits: message.Commits[:0]}
	for _, sequence := range c.prepared[c.frameCount%framesUntilOutcome] {
		message.Commits = append(message.Commits, protocol.Commit{Term: 1, Sequence: uint64(sequence), Timestamp: message.Closed})
	}
	s.leader.HandleOutcomes(s.node.Routes.GetLeader(message.Coordinator), message)
}

// deliverCalls inserts a new record in one call of seven. The others change a counter.
func (s *trafficShard) deliverCalls(frame *trafficFrame, c *trafficCoordinator, delay time.Duration) {
	for index := range callsPerFrame {
		c.lastID.Sequence += 1 + s.random.Uint64N(4)
		c.prepared[c.frameCount%framesUntilOutcome][index] = uint32(c.lastID.Sequence)
		name := frame.names[index][:0]
		if s.random.IntN(7) == 0 {
			name = strconv.AppendUint(append(name, "k/"...), s.random.Uint64(), 16)
		} else {
			name = s.appendZipfName(name)
		}
		frame.hints[index] = CallHint{Transaction: c.lastID, Key: protocol.Key{Name: unsafe.String(&name[0], len(name))}}
	}
	for index := range readsPerFrame {
		frame.hints[callsPerFrame+index].Key.Name = string(s.appendZipfName(make([]byte, 0, 24)))
	}
	s.leader.PrefetchCalls(frame.hints[:])
	for _, hint := range frame.hints[:callsPerFrame] {
		s.runWrite(&frame.access, hint)
	}
	for _, hint := range frame.hints[callsPerFrame:] {
		s.runRead(&frame.access, hint.Key, delay)
	}
}

func (s *trafficShard) runWrite(access *lock.Access, hint CallHint) {
	call, now := s.calls.Get(), s.node.Clock.GetNow()
	call.shard = s
	s.leader.Admit(&call.registration, call, &protocol.Call{Activity: protocol.ActivityID{Transaction: hint.Transaction}, Age: now, Release: now.Add(3 * time.Second)})
	execute := func(operation protocol.Operation) {
		if *access = (lock.Access{Path: "\x01", Operation: operation}); !call.registration.Try(access, 0) || access.Err != nil {
			s.test.Fatalf("%+v waits or fails: %v", operation, access.Err)
		}
	}
	if hint.Key.Name[0] == 'k' {
		execute(protocol.Operation{Kind: protocol.OperationGetForUpdate, Key: hint.Key})
		execute(protocol.Operation{Kind: protocol.OperationPut, Key: hint.Key, Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: make([]byte, 100)}})
	} else {
		delta := -1 - s.random.Int64N(4)
		if s.random.IntN(10) == 0 {
			delta = -delta
		}
		execute(protocol.Operation{Kind: protocol.OperationAdd, Key: hint.Key, Delta: delta, Ceiling: math.MaxInt64})
	}
	call.registration.Prepare()
	call.registration.WaitDurable(call)
}

func (s *trafficShard) runRead(access *lock.Access, key protocol.Key, delay time.Duration) {
	reader, timestamp := ActivityRegistration{leader: s.leader}, s.node.Clock.GetNow().Add(-delay)
	if *access = (lock.Access{Operation: protocol.Operation{Kind: protocol.OperationGet, Key: key}}); reader.Try(access, timestamp) {
		s.checkRead(access)
		return
	}
	wait := &Wait{}
	wait.Access, wait.OnFinish = *access, func() {
		s.waitingCount--
		s.checkRead(&wait.Access)
	}
	s.waitingCount++
	reader.Wait(wait, timestamp)
}

func (s *trafficShard) checkRead(access *lock.Access) {
	if access.Value.Kind != protocol.ValueCounter {
		s.test.Fatalf("the read of %q returns %+v and error %v, expected a counter", access.Operation.Key.Name, access.Value, access.Err)
	}
}

func (s *trafficShard) replicateEntries() {
	applyEntry := func(replica *Replica, entry []byte) {
		if err := replica.Apply(1, entry); err != nil {
			s.test.Fatal(err)
		}
	}
	for copies := range slices.Chunk(s.inFlight, 3) {
		applyEntry(s.Replica, copies[0])
		applyEntry(s.followers[0], copies[1])
		applyEntry(s.followers[1], copies[2])
	}
	s.leader.batcher.Flush()
	s.inFlight = s.inFlight[:0]
	for _, entry := range s.node.Proposals {
		s.logBytes += len(entry)
		s.inFlight = append(s.inFlight, entry, bytes.Clone(entry), bytes.Clone(entry))
	}
	s.node.Proposals = s.node.Proposals[:0]
	s.node.TakeFrames()
	s.node.TakeLoopback()
}

// BenchmarkDataPath measures a read-write call at a shard's three replicas, with its outcome and its share
// of snapshot reads. The shards take turns on one thread, so that their state leaves the processor's cache
// between two uses, as it does on a loaded node.
func BenchmarkDataPath(b *testing.B) {
	heap.Tune(b.Context())
	cluster := environmenttest.NewNumberedTopology(b, trafficCoordinatorCount)
	frame, shards := &trafficFrame{}, make([]*trafficShard, trafficShardCount)
	for index := range shards {
		shards[index] = newTrafficShard(b, cluster, index)
		shards[index].warmUp(frame)
	}
	for index := 0; b.Loop(); index++ {
		shards[index%len(shards)].runStep(frame)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*framesPerStep*callsPerFrame), "ns/call")
	logBytes := 0
	for _, s := range shards {
		logBytes += s.logBytes
		if limit := framesUntilOutcome * trafficCoordinatorCount * readsPerFrame; s.waitingCount > limit {
			b.Errorf("%d snapshot reads wait, expected at most %d", s.waitingCount, limit)
		}
	}
	b.ReportMetric(float64(logBytes)/float64(b.N*framesPerStep*callsPerFrame), "log-bytes/call")
}

func (s *trafficShard) warmUp(frame *trafficFrame) {
	for range warmUpSteps {
		s.runStep(frame)
	}
	s.logBytes = 0
}
