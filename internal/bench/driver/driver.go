// Package driver sends a workload's events through the public client, in an open loop: an arrival
// never waits for an earlier one, and its latency counts from its scheduled time.
//
// Invariant: every request that can change the freight records has its answer in the ledger, and
// every request is in the history if there is one. The caller must call ResolveOutcomes after the last
// RunEvents has returned and before it verifies the ledger.
package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/ledger"
	"github.com/galloway-freight/fencetx/internal/bench/measure"
	"github.com/galloway-freight/fencetx/internal/bench/request"
	"github.com/galloway-freight/fencetx/internal/bench/workload"
	"github.com/galloway-freight/fencetx/txerror"
)

// Sender sends the requests that need no open transaction.
type Sender interface {
	Book(ctx context.Context, booking freight.Booking) (freight.Result, error)
	Cancel(ctx context.Context, bookingID string) (freight.Result, error)
	Quote(ctx context.Context, query freight.Query) (freight.Quote, error)
}

// Config is the input of a Driver.
type Config struct {
	Source workload.Workload
	// Clients has the clients of each site of Source.
	Clients [][]*fencetx.Client
	// Senders, unless nil, has a Sender for each of Clients. The default is its freight.Client.
	Senders  [][]Sender
	Ledger   *ledger.Ledger
	Recorder *measure.Recorder
	// History may be nil.
	History *history.Writer
	// Timeout bounds an operation, with its retries, from its scheduled arrival.
	Timeout time.Duration
	// RenewalInterval is the time between two renewals of a long booking.
	RenewalInterval time.Duration
	// IsAffected, unless nil, selects the bookings that count as measure.Sample.IsAffected.
	IsAffected func(home int, booking freight.Booking) bool
	// AffectedSites are the homes of the bookings that count as measure.Sample.IsEntering.
	AffectedSites []int
	// DivertedSites are the sites whose traffic DivertTraffic moves.
	DivertedSites []int
	// IndexStride is the difference between the indexes of consecutive events of one kind.
	IndexStride int
}

// Driver executes events. Its methods are safe for concurrent use.
type Driver struct {
	Config
	start time.Time
	homes [][]*home

	// otherSites are the sites that are not DivertedSites. diversion ends at DivertTraffic.
	otherSites     []int
	diversion      context.Context
	startDiversion context.CancelFunc

	// lostHolderCount counts the long bookings that ended before their scheduled end.
	lostHolderCount, openHolderCount atomic.Int64
	// lossCauses counts those by error message, without its numbers.
	lossMutex  sync.Mutex
	lossCauses map[string]int
}

// home is one client, with the long bookings that it renews.
type home struct {
	site    string
	index   int
	cluster *fencetx.Client
	freight *freight.Client
	sender  Sender

	mutex sync.Mutex
	// holdIDs are the open long bookings. While there is one, a goroutine renews them.
	holdIDs    map[string]struct{}
	isRenewing bool
}

// New returns a Driver whose run starts now.
func New(config Config) *Driver {
	d := &Driver{Config: config, start: time.Now(), homes: make([][]*home, len(config.Clients)), lossCauses: map[string]int{}}
	d.diversion, d.startDiversion = context.WithCancel(context.Background())
	for site, clients := range config.Clients {
		for index, client := range clients {
			from := &home{site: config.Source.GetSites()[site], index: index, cluster: client, freight: freight.NewClient(client), holdIDs: map[string]struct{}{}}
			from.sender = from.freight
			if config.Senders != nil {
				from.sender = config.Senders[site][index]
			}
			d.homes[site] = append(d.homes[site], from)
		}
		if !slices.Contains(config.DivertedSites, site) {
			d.otherSites = append(d.otherSites, site)
		}
	}
	return d
}

// GetStart returns the time to which workload.Event.At is relative.
func (d *Driver) GetStart() time.Time { return d.start }

// GetHolderCounts returns how many long and blocked bookings are open, and how many the cluster ended
// before their time.
func (d *Driver) GetHolderCounts() (openCount, lostCount int) {
	return int(d.openHolderCount.Load()), int(d.lostHolderCount.Load())
}

// DivertTraffic cancels the short operations in flight at DivertedSites and sends later ones through
// other sites. A cut-off coordinator would otherwise start new transactions in the term of its orphans.
func (d *Driver) DivertTraffic() { d.startDiversion() }

// Stream is a sequence of events with its own bound on those in flight.
type Stream struct {
	Events      iter.Seq[workload.Event]
	MaxInFlight int
	// MaxLag, unless 0, is the delay after its scheduled time beyond which an event is not sent.
	MaxLag time.Duration
	// ShedsLoad drops the late events while the generator cannot keep the schedule. Type shedder has the rule.
	ShedsLoad bool
	// Timeout, unless 0, replaces Config.Timeout.
	Timeout time.Duration
	// IsProbe records the bookings as measure.Probe.
	IsProbe bool
}

// RunEvents executes the stream, and returns when its operations and long bookings have ended.
func (d *Driver) RunEvents(ctx context.Context, stream Stream) {
	var background sync.WaitGroup
	defer background.Wait()
	newWorker := func() *worker {
		return &worker{Driver: d, builder: request.NewBuilder(d.Source), runContext: ctx, background: &background, isProbe: stream.IsProbe}
	}
	dropper := newWorker()
	events := pacer{
		start: d.start, timeout: cmp.Or(stream.Timeout, d.Timeout), maxWorkers: stream.MaxInFlight, maxLag: stream.MaxLag,
		newWorker: func() func(context.Context, workload.Event) { return newWorker().executeEvent },
		dropEvent: dropper.recordDrop, shedsLoad: stream.ShedsLoad,
	}
	events.runEvents(ctx, stream.Events)
}

func (d *Driver) selectHome(site, index int) *home {
	return d.homes[site][index/d.IndexStride%len(d.homes[site])]
}

const (
	resolutionConcurrency = 512
	resolutionTimeout     = time.Minute
)

// ResolveOutcomes repeats each booking and cancel with an unknown outcome until it has an answer, and
// returns their number.
func (d *Driver) ResolveOutcomes(ctx context.Context) (int, error) {
	bookings, cancels := d.Ledger.FindUnknownOutcomes()
	err := d.repeatRequests(ctx, bookings, func(ctx context.Context, from *home, index int) error {
		_, err := d.sendBook(ctx, from, index, request.NewBuilder(d.Source).BuildBooking(index))
		return err
	})
	if err == nil {
		err = d.repeatRequests(ctx, cancels, func(ctx context.Context, from *home, index int) error {
			_, err := d.sendCancel(ctx, from, d.Source.GetBookingID(index))
			return err
		})
	}
	return len(bookings) + len(cancels), err
}

func (d *Driver) repeatRequests(ctx context.Context, indexes []int, send func(context.Context, *home, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(resolutionConcurrency)
	for _, index := range indexes {
		group.Go(func() error {
			err := repeatUntilAnswered(ctx, func(ctx context.Context) error { return send(ctx, d.selectHome(index%len(d.homes), 0), index) })
			if err != nil {
				return fmt.Errorf("the outcome for booking %q is still unknown: %w", d.Source.GetBookingID(index), err)
			}
			return nil
		})
	}
	return group.Wait()
}

// repeatUntilAnswered calls send until it succeeds or fails permanently. After resolutionTimeout it returns the last error.
func repeatUntilAnswered(ctx context.Context, send func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, resolutionTimeout)
	defer cancel()
	for {
		err := send(ctx)
		if err == nil || fencetx.GetRetryClass(err) == fencetx.RetryNever && !errors.Is(err, fencetx.ErrCanceled) && ctx.Err() == nil {
			return nil
		}
		if !SleepUntil(ctx, time.Now().Add(100*time.Millisecond)) {
			return err
		}
	}
}

// writeEntry adds a finished operation to the history, which must not be nil.
func (d *Driver) writeEntry(entry history.Entry, from *home, start time.Time, err error) {
	entry.Home, entry.Client = from.site, from.index
	if err != nil {
		entry.Response, entry.Error = nil, request.DescribeError(err)
	}
	d.History.WriteEntry(entry, start, time.Now())
}

func (d *Driver) sendBook(ctx context.Context, from *home, index int, booking freight.Booking) (freight.Result, error) {
	result, err := d.exchangeBook(ctx, from, booking, time.Now())
	d.Ledger.RecordBook(index, booking, result, err)
	return result, err
}

// exchangeBook is sendBook without the ledger, for a request that was issued at start.
func (d *Driver) exchangeBook(ctx context.Context, from *home, booking freight.Booking, start time.Time) (freight.Result, error) {
	result, err := from.sender.Book(ctx, booking)
	if d.History != nil {
		d.writeEntry(history.Entry{Operation: history.OperationBook, Booking: request.DescribeBooking(booking), Response: request.DescribeResult(result)}, from, start, err)
	}
	return result, err
}

func (d *Driver) sendCancel(ctx context.Context, from *home, id string) (freight.Result, error) {
	d.Ledger.RecordCancelStart(id)
	result, err := d.exchangeCancel(ctx, from, id)
	d.Ledger.RecordCancel(id, result, err)
	return result, err
}

// exchangeCancel is sendCancel without the ledger.
func (d *Driver) exchangeCancel(ctx context.Context, from *home, id string) (freight.Result, error) {
	start := time.Now()
	result, err := from.sender.Cancel(ctx, id)
	if d.History != nil {
		d.writeEntry(history.Entry{Operation: history.OperationCancel, BookingID: id, Response: request.DescribeResult(result)}, from, start, err)
	}
	return result, err
}

func (d *Driver) sendQuote(ctx context.Context, from *home, query freight.Query) error {
	start := time.Now()
	quote, err := from.sender.Quote(ctx, query)
	if d.History != nil {
		d.writeEntry(history.Entry{Operation: history.OperationQuote, Query: request.DescribeQuery(query), Response: request.DescribeQuote(quote)}, from, start, err)
	}
	return err
}

// recordSample completes sample from the answer and records it.
func (d *Driver) recordSample(sample measure.Sample, result freight.Result, err error) {
	sample.Finished = time.Since(d.start)
	ClassifyAnswer(&sample, result, err)
	d.Recorder.Record(sample)
}

// ClassifyAnswer sets the fields of sample that say how its operation ended.
func ClassifyAnswer(sample *measure.Sample, result freight.Result, err error) {
	sample.IsRetried = result.AttemptCount > 1
	switch {
	case err == nil:
		sample.IsRejected = result.Status == freight.StatusRejected
	case errors.Is(err, freight.ErrBookingNotFound), errors.Is(err, freight.ErrIDReused):
		sample.IsRejected = true
	case errors.Is(err, context.DeadlineExceeded) && errors.Is(err, fencetx.ErrCanceled):
		sample.Failure = "timeout"
	default:
		sample.Failure = txerror.Convert(err).Code.String()
	}
}
