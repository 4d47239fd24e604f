// Package audit records who ran each operator command, and each refusal of a known token.
//
// Invariant: the entries of one kind never displace those of another, and a client's repeats cost one entry per window.
// A client therefore cannot erase the record of a command by causing refusals. No request that succeeds with the
// application right reaches this package.
package audit

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
)

// Kind is a class of entries, with its own files.
type Kind string

// The kinds of entries.
const (
	// KindCommand is an operator's request that may change the cluster or that exports its records.
	KindCommand Kind = "command"
	// KindRead is any other request of an operator or a viewer.
	KindRead Kind = "read"
	// KindRefusal is a refused request with a known token.
	KindRefusal Kind = "refusal"
)

// Kinds has every Kind.
var Kinds = []Kind{KindCommand, KindRead, KindRefusal}

const (
	// window is the interval in which the repeats of an event share one entry.
	window = time.Minute
	// In one window, a token has at most maxDistinctCommands different commands, and maxDistinctEvents different events of
	// each other kind. Further ones are counted as otherAction.
	maxDistinctCommands, maxDistinctEvents = 10_000, 100
	otherAction                            = "(other)"
	// maxQueuedEntries bounds the memory of a node whose disk does not respond.
	maxQueuedEntries             = 1 << 16
	maxDetailBytes, maxNameBytes = 1024, 128
	// A command waits up to durabilityTimeout for its entry, so that an operator can still reach a node with a failed disk.
	durabilityTimeout = 2 * time.Second
	// It waits up to copyTimeout for the copies.
	copyTimeout         = 500 * time.Millisecond
	maxConcurrentCopies = 16
)

// Origin describes the connection of a request.
type Origin struct{ Address, UserAgent string }

// GetOrigin returns the origin of request.
func GetOrigin(request *http.Request) Origin {
	host, _, _ := net.SplitHostPort(request.RemoteAddr)
	return Origin{Address: host, UserAgent: request.UserAgent()}
}

type originKey struct{}

// WithOrigin returns a context from which GetContextOrigin reads origin.
func WithOrigin(ctx context.Context, origin Origin) context.Context {
	return context.WithValue(ctx, originKey{}, origin)
}

// GetContextOrigin returns the origin of the request that ctx derives from, or the zero Origin.
func GetContextOrigin(ctx context.Context) Origin {
	origin, _ := ctx.Value(originKey{}).(Origin)
	return origin
}

// Event is one request.
type Event struct {
	Origin
	Kind                  Kind
	Token, Action, Detail string
}

// repeats counts the occurrences of an event that no entry has yet.
type repeats struct {
	count    uint64
	lastTime time.Time
}

// batch has the entries of one write. written is closed once they are durable, and copied once other nodes have them.
type batch struct {
	entries         []*adminv1.AuditEntry
	written, copied chan struct{}
}

func newBatch() *batch { return &batch{written: make(chan struct{}), copied: make(chan struct{})} }

// Log is the audit log of one node. Its methods are safe for concurrent use. Record does nothing for a nil Log.
type Log struct {
	node   string
	files  *Files
	logger *slog.Logger
	wakeUp chan struct{}

	mutex sync.Mutex
	// events has those of the current window, and distinctCounts their number for each token and kind.
	events         map[Event]*repeats
	distinctCounts map[Event]int
	next           *batch
}

// NewLog returns the log of the node called node. Its entries reach files while Run runs.
func NewLog(node string, files *Files, logger *slog.Logger) *Log {
	return &Log{node: node, files: files, logger: logger, wakeUp: make(chan struct{}, 1),
		events: map[Event]*repeats{}, distinctCounts: map[Event]int{}, next: newBatch()}
}

func truncateText(text string, maxBytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), maxBytes)], "?")
}

// Record adds event. For a command that is no repeat, it returns once the entry is durable. Otherwise it does not block.
func (l *Log) Record(event Event) {
	if l == nil {
		return
	}
	event.Action, event.UserAgent = truncateText(event.Action, maxNameBytes), truncateText(event.UserAgent, maxNameBytes)
	event.Token, event.Detail = truncateText(event.Token, maxNameBytes), truncateText(event.Detail, maxDetailBytes)
	if queued := l.addEvent(event); queued != nil && event.Kind == KindCommand {
		l.logger.Info("an operator runs a command", "token", event.Token, "action", event.Action, "address", event.Address)
		if waitForSignal(queued.written, durabilityTimeout) {
			waitForSignal(queued.copied, copyTimeout)
		}
	}
}

func waitForSignal(signal <-chan struct{}, timeout time.Duration) (isSignaled bool) {
	select {
	case <-signal:
		return true
	case <-time.After(timeout):
		return false
	}
}

// addEvent returns the batch of the event's entry, or nil for a repeat.
func (l *Log) addEvent(event Event) *batch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	source, maxDistinct := Event{Kind: event.Kind, Token: event.Token}, maxDistinctEvents
	if event.Kind == KindCommand {
		maxDistinct = maxDistinctCommands
	}
	if l.events[event] == nil && l.distinctCounts[source] >= maxDistinct {
		event = Event{Kind: event.Kind, Token: event.Token, Action: otherAction}
	}
	if known := l.events[event]; known != nil {
		known.count, known.lastTime = known.count+1, time.Now()
		return nil
	}
	l.events[event] = &repeats{}
	l.distinctCounts[source]++
	l.queueEntry(event, repeats{count: 1, lastTime: time.Now()})
	return l.requestWrite()
}

// queueEntry and requestWrite require mutex.
func (l *Log) queueEntry(event Event, occurrences repeats) {
	if len(l.next.entries) < maxQueuedEntries {
		l.next.entries = append(l.next.entries, &adminv1.AuditEntry{Id: rand.Text(), Time: timestamppb.New(occurrences.lastTime), Node: l.node,
			Token: event.Token, Kind: string(event.Kind), Action: event.Action, Detail: event.Detail, Address: event.Address,
			UserAgent: event.UserAgent, Count: occurrences.count})
	}
}

func (l *Log) requestWrite() *batch {
	select {
	case l.wakeUp <- struct{}{}:
	default:
	}
	return l.next
}

// queueRepeats gives the counted repeats their entries.
func (l *Log) queueRepeats(endsWindow bool) *batch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for event, occurrences := range l.events {
		if occurrences.count > 0 {
			l.queueEntry(event, *occurrences)
			occurrences.count = 0
		}
	}
	if endsWindow {
		l.events, l.distinctCounts = map[Event]*repeats{}, map[Event]int{}
	}
	return l.requestWrite()
}

// Flush waits until the files have every event that was recorded before the call.
func (l *Log) Flush() { waitForSignal(l.queueRepeats(false).written, durabilityTimeout) }

// Run writes the entries until ctx ends, and passes them to copyEntries, which stores them at other nodes.
func (l *Log) Run(ctx context.Context, copyEntries func(context.Context, []*adminv1.AuditEntry)) {
	var copies sync.WaitGroup
	defer copies.Wait()
	copySlots, ticker := make(chan struct{}, maxConcurrentCopies), time.NewTicker(window)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			l.queueRepeats(true)
			l.writeBatch()
			return
		case <-ticker.C:
			l.queueRepeats(true)
		case <-l.wakeUp:
			if written := l.writeBatch(); len(written.entries) > 0 {
				copySlots <- struct{}{}
				copies.Go(func() {
					copyEntries(ctx, written.entries)
					close(written.copied)
					<-copySlots
				})
			}
		}
	}
}

func (l *Log) writeBatch() *batch {
	l.mutex.Lock()
	current := l.next
	l.next = newBatch()
	l.mutex.Unlock()
	if err := l.files.Append(current.entries); err != nil {
		l.logger.Error("cannot write the audit log; only the copies at other nodes have these entries", "entry_count", len(current.entries), "error", err)
	}
	close(current.written)
	return current
}
