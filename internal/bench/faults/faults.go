package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx/internal/bench/driver"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/testbed"
)

// recoveryTimeout bounds a wait for the cluster. To exceed it is a failure of liveness.
const recoveryTimeout = time.Minute

// kind is a type of fault.
type kind struct {
	name string
	// needsProcess reports that the fault needs the node's process and files.
	needsProcess bool
	// inject causes the fault and undoes it.
	inject func(s *sequence, ctx context.Context) error
}

var kinds = slices.Concat([]kind{
	{"kill", true, (*sequence).killNodes},
	{history.FaultPause, true, (*sequence).pauseNode},
	{"drain", true, (*sequence).drainNode},
	{"restart-all", true, (*sequence).restartAllNodes},
	{"wipe", true, (*sequence).wipeNode},
	{"rollback", true, (*sequence).rollBackNode},
	{"wipe-two", true, (*sequence).wipeTwoNodes},
	{"backup", true, (*sequence).writeBackup},
	{"corrupt-log", true, (*sequence).corruptLog},
	{"corrupt-checkpoint", true, (*sequence).corruptCheckpoint},
	{"move", true, (*sequence).moveReplica},
	{"split", true, (*sequence).splitShard},
	{KindReplace, true, (*sequence).replaceNode},
	{"partition", false, (*sequence).partitionNodes},
	{"one-way-partition", false, (*sequence).partitionOneWay},
	{"link-cut", false, (*sequence).cutLink},
	{"delay", false, (*sequence).delayFrames},
	{"disk-stall", false, (*sequence).stallDisk},
	{"wall-clock", false, (*sequence).stepWallClock},
	{"monotonic-clock", false, (*sequence).disturbMonotonicClock},
}, platformKinds)

// ListKinds returns the names of the faults that are possible with or without access to the processes.
func ListKinds(hasProcesses bool) []string {
	var names []string
	for _, next := range kinds {
		if hasProcesses || !next.needsProcess {
			names = append(names, next.name)
		}
	}
	return names
}

// Fault is a fault that has ended.
type Fault struct {
	Kind, Description string
	Start, End        time.Time
	// IsClockFault reports that a node's clock was stopped or beyond the skew bound.
	IsClockFault bool
	// These three are those of history.Entry.
	WallClockErrors, ResidualClockErrors map[string]time.Duration
	RestartedNodes                       []string
}

// Config is the input of InjectFaults.
type Config struct {
	Testbed *testbed.Testbed
	// Kinds are elements of ListKinds.
	Kinds []string
	Seed  uint64
	// End is the time after which no fault starts, once each kind has occurred.
	End time.Time
	// Record is called for each fault, from two goroutines.
	Record func(Fault)
}

// InjectFaults returns once the last fault is undone and every node is ready.
func InjectFaults(ctx context.Context, config Config) error {
	sequences, sequenceContext := errgroup.WithContext(ctx)
	for stream, needsProcess := range []bool{true, false} {
		s := &sequence{Config: config, random: rand.New(rand.NewPCG(config.Seed, uint64(stream)))}
		selected := slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool {
			return k.needsProcess != needsProcess || !slices.Contains(config.Kinds, k.name)
		})
		if len(selected) > 0 {
			sequences.Go(func() error { return s.injectKinds(sequenceContext, selected) })
		}
	}
	if err := sequences.Wait(); err != nil {
		return err
	}
	if !driver.SleepUntil(ctx, config.End) {
		return ctx.Err()
	}
	return waitReady(ctx, config.Testbed)
}

// sequence injects one fault at a time.
type sequence struct {
	Config
	random  *rand.Rand
	current Fault
}

func (s *sequence) injectKinds(ctx context.Context, selected []kind) error {
	for count := 0; ; count++ {
		if count%len(selected) == 0 {
			s.random.Shuffle(len(selected), func(left, right int) { selected[left], selected[right] = selected[right], selected[left] })
		}
		if waitForDuration(ctx, s.drawDuration(time.Second, 4*time.Second)); ctx.Err() != nil || count >= len(selected) && time.Now().After(s.End) {
			return ctx.Err()
		}
		next := selected[count%len(selected)]
		s.current = Fault{Kind: next.name, Start: time.Now()}
		initialCounts := s.Testbed.GetRestartCounts()
		err := next.inject(s, ctx)
		for index, count := range s.Testbed.GetRestartCounts() {
			if count != initialCounts[index] {
				s.current.RestartedNodes = append(s.current.RestartedNodes, s.Testbed.Nodes[index].Name)
			}
		}
		s.current.End = time.Now()
		if s.Record(s.current); err != nil {
			return fmt.Errorf("fault %s %s: %w", next.name, s.current.Description, err)
		}
	}
}

func (s *sequence) drawDuration(minimum, maximum time.Duration) time.Duration {
	return (minimum + time.Duration(s.random.Int64N(int64(maximum-minimum)))).Round(time.Millisecond)
}

// drawFaultDuration returns a time below the election timeout, below the deadline, or beyond the cleanup bound.
func (s *sequence) drawFaultDuration() time.Duration {
	bound := s.Testbed.Deadline + s.Testbed.SkewBound
	switch s.random.IntN(5) {
	case 0:
		return s.drawDuration(50*time.Millisecond, 600*time.Millisecond)
	case 1:
		return s.drawDuration(bound*6/5, bound*2)
	default:
		return s.drawDuration(s.Testbed.Deadline/4, s.Testbed.Deadline)
	}
}

// drawNodes returns 1 to maxCount distinct nodes, and names them in the current fault.
func (s *sequence) drawNodes(maxCount int) []int {
	indexes := s.random.Perm(len(s.Testbed.Nodes))[:1+s.random.IntN(maxCount)]
	s.current.Description += strings.Join(s.getNames(indexes), ",")
	return indexes
}

func (s *sequence) getNames(indexes []int) []string {
	names := make([]string, len(indexes))
	for position, index := range indexes {
		names[position] = s.Testbed.Nodes[index].Name
	}
	return names
}

func (s *sequence) addDescription(format string, arguments ...any) {
	s.current.Description += " " + fmt.Sprintf(format, arguments...)
}

// waitForDuration returns early if ctx ends, so that the caller undoes its fault.
func waitForDuration(ctx context.Context, duration time.Duration) {
	driver.SleepUntil(ctx, time.Now().Add(duration))
}

func waitReady(ctx context.Context, bed *testbed.Testbed) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return bed.WaitReady(ctx)
}
