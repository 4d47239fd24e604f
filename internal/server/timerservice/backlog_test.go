package timerservice

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/scan"
	"github.com/galloway-freight/fencetx/internal/builtin/timers"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/walltime"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	blockedTimerCount = 3000
	// The measured timer is due measuredDelay after the blocked ones, whose retries then have every slot.
	measuredDelay, backlogDuration = 12 * time.Second, 150 * time.Second
)

// measuredTimer fails once with each of codes, and then needs duration to commit.
type measuredTimer struct {
	codes    []txerror.Code
	duration time.Duration
	// procedure is "" for that of the blocked timers.
	procedure string
}

// backlogShard has blockedTimerCount timers that block in every attempt, and a measuredTimer.
type backlogShard struct {
	mutex sync.Mutex
	// pending has nil for a blocked timer.
	pending                       map[string]*measuredTimer
	bound                         protocol.DueTime
	runningCount, maxRunningCount int
	committedAt                   time.Time
}

func (b *backlogShard) scheduleTimer(name string, timer *measuredTimer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	due := protocol.DueTime(time.Now().UnixMilli())
	b.pending[protocol.NewTimerKey(due, name).Name], b.bound = timer, min(b.bound, due)
}

func (b *backlogShard) takeBounds() map[ident.GroupID]protocol.DueTime {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	bounds := map[ident.GroupID]protocol.DueTime{1: b.bound}
	b.bound = protocol.NeverDue
	return bounds
}

// readPage answers any request of a scan with all records after its key.
func (b *backlogShard) readPage(arguments []byte) []byte {
	r := &wire.Reader{Data: arguments}
	_, _, _, _ = r.GetByte(), r.GetFixed(), protocol.GetTimestamp(r), r.GetString()
	after, page := protocol.GetKey(r), wire.Writer{Data: []byte{0}}
	for _, name := range slices.Sorted(maps.Keys(b.pending)) {
		if name > after.Name {
			value := timers.AppendRecordHeader(nil, cmp.Or(b.pending[name], &measuredTimer{}).procedure)
			protocol.PutRecord(&page, protocol.Record{Key: protocol.Key{Space: protocol.SpaceTimer, Name: name},
				Value: protocol.Value{Kind: protocol.ValueBytes, Bytes: value}})
		}
	}
	return page.Data
}

func (b *backlogShard) answerRequest(request protocol.Request) protocol.Response {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch request.Procedure {
	case timers.ClusterTimeProcedure:
		now := time.Duration(time.Now().UnixNano())
		return protocol.Response{Result: walltime.Interval{Earliest: now, Latest: now}.EncodeResult()}
	case scan.ProcedureName:
		return protocol.Response{Result: b.readPage(request.Arguments)}
	}
	timer, exists := b.pending[string(request.Arguments)]
	code := txerror.Expired
	switch {
	case !exists:
		return protocol.Response{}
	case timer != nil && len(timer.codes) > 0:
		code, timer.codes = timer.codes[0], timer.codes[1:]
	case timer == nil || timer.duration >= request.Timeout:
		b.runProcedure(request.Timeout)
	default:
		b.runProcedure(timer.duration)
		delete(b.pending, string(request.Arguments))
		b.committedAt = time.Now()
		return protocol.Response{}
	}
	return protocol.Response{Age: 7, Err: txerror.New(code, "the attempt has failed")}
}

// runProcedure releases the mutex for duration.
func (b *backlogShard) runProcedure(duration time.Duration) {
	b.runningCount++
	b.maxRunningCount = max(b.maxRunningCount, b.runningCount)
	b.mutex.Unlock()
	time.Sleep(duration)
	b.mutex.Lock()
	b.runningCount--
}

// checkLateness returns an error if timer commits more than limit after its due time.
func checkLateness(t *testing.T, timer measuredTimer, limit time.Duration) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		b := &backlogShard{pending: map[string]*measuredTimer{}, bound: protocol.NeverDue}
		s := newService(t, b.answerRequest)
		s.config.TakeBounds, s.config.GetQueueingDelay = b.takeBounds, func() time.Duration { return 0 }
		for index := range blockedTimerCount {
			b.scheduleTimer(fmt.Sprint(index), nil)
		}
		dueAt := time.Now().Add(measuredDelay)
		time.AfterFunc(measuredDelay, func() { b.scheduleTimer("measured", new(timer)) })
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		time.AfterFunc(backlogDuration, cancel)
		s.Run(ctx)
		if b.committedAt.IsZero() || b.maxRunningCount > 2*(maxRunningCount+maxOverflowCount) {
			t.Errorf("timer %+v has committed at %v, beside up to %d transactions", timer, b.committedAt, b.maxRunningCount)
		}
		lateness := b.committedAt.Sub(dueAt)
		t.Logf("timer %+v commits after %s", timer, lateness)
		if lateness > limit {
			violation = fmt.Errorf("timer %+v commits after %s, expected at most %s", timer, lateness, limit)
		}
	})
	return violation
}

func TestBlockedRetriesDelayFailedTimer(t *testing.T) {
	for _, codes := range [][]txerror.Code{{txerror.Unavailable}, {txerror.Conflict, txerror.Conflict},
		{txerror.Internal, txerror.Conflict, txerror.Internal}} {
		if err := checkLateness(t, measuredTimer{codes: codes}, 4*maxRetryDelay); err != nil {
			t.Error(err)
		}
	}
}

// The timer's first attempt with requestTimeout follows those of the blocked timers, which take two rounds.
func TestShortAttemptDelaysSlowTimer(t *testing.T) {
	if err := checkLateness(t, measuredTimer{duration: 3 * time.Second}, 2*requestTimeout); err != nil {
		t.Error(err)
	}
}

func TestBlockedRetriesDelaySlowTimerAfterConflict(t *testing.T) {
	if err := checkLateness(t, measuredTimer{codes: []txerror.Code{txerror.Conflict}, duration: 3 * time.Second}, requestTimeout+maxRetryDelay); err != nil {
		t.Error(err)
	}
}

func TestBlockedProcedureDelaysSlowTimerOfAnother(t *testing.T) {
	for _, codes := range [][]txerror.Code{nil, {txerror.Conflict}, {txerror.Unavailable}} {
		if err := checkLateness(t, measuredTimer{codes: codes, duration: 3 * time.Second, procedure: "other"}, 2*maxRetryDelay); err != nil {
			t.Error(err)
		}
	}
}

// The timer's earlier attempts were short, because its procedure had no quota left.
func TestFailedSlowTimerIgnoresFreeQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timeout time.Duration
		s, recordName := newService(t, func(request protocol.Request) protocol.Response {
			timeout = request.Timeout
			return protocol.Response{}
		}), protocol.NewTimerKey(1, "slow").Name
		s.retryPacer.longSlots.TryAcquire(maxRunningCount)
		s.failures.setFailure(recordName, failure{age: 1, needsLongTimeout: true})
		p := pass{retries: newQueue(), pacer: s.retryPacer, isSelected: failure.allowsShortAttempt, usesQuotas: true}
		err := s.startTimer(s.ctx, p, recordName, "other")
		if s.goroutines.Wait(); err != nil || timeout != requestTimeout {
			t.Errorf("the attempt has the timeout %s and the error %v, expected %s", timeout, err, requestTimeout)
		}
	})
}

func TestSlowTimerWaitsBehindBlockedTimers(t *testing.T) {
	knownbug.ExpectFailure(t, "slow-timer-waits-behind-blocked", checkLateness(t, measuredTimer{duration: 3 * time.Second}, 2*maxRetryDelay))
}
