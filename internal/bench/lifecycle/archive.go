package lifecycle

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/freight/freightv1"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/bench/request"
)

const (
	// archivePeriod is the number of groups for each that is archived.
	archivePeriod = 4
	// epochAge keeps the floors of a run below every ID that an application has created.
	epochAge = 20 * 365 * 24 * time.Hour
	// The first attempt at archiving is interrupted within maxInterruptionDelay, and each later one has archiveTimeout.
	maxInterruptionDelay, archiveTimeout = 2 * time.Second, 30 * time.Second
)

// archiveTurn orders the archived groups, because a floor must not pass the IDs of a group that is still racing.
type archiveTurn struct {
	epoch time.Time
	// finished is closed once the races of this group and of all earlier ones have ended. previous is that of the one before.
	previous, finished chan struct{}
}

func newArchiveTurn() *archiveTurn {
	turn := &archiveTurn{epoch: time.Now().Add(-epochAge).Truncate(time.Millisecond), finished: make(chan struct{})}
	close(turn.finished)
	return turn
}

func (t *archiveTurn) newSuccessor() *archiveTurn {
	return &archiveTurn{epoch: t.epoch.Add(time.Millisecond), previous: t.finished, finished: make(chan struct{})}
}

// getIDPrefix returns the start of a UUIDv7 with the epoch.
func (t *archiveTurn) getIDPrefix() string {
	return fmt.Sprintf("%08x-%04x-7", t.epoch.UnixMilli()>>16, t.epoch.UnixMilli()&0xffff)
}

func (t *archiveTurn) newID() string {
	prefix := t.getIDPrefix()
	return prefix + fencetx.NewID()[len(prefix):]
}

// hasExpired reports whether an operator's floor already covers the epoch, so that no group can use it.
func (t *archiveTurn) hasExpired(ctx context.Context, config *Config) (hasExpired bool, _ error) {
	g := newGroup(config, 0, 0, t)
	err := g.repeatUntilAnswered(ctx, func(ctx context.Context, client *freight.Client) error {
		// The amendment of an absent booking meets the floors of both kinds of ID, and records nothing.
		_, err := client.Amend(ctx, t.newID(), g.drawBooking(t.newID(), recordQuantity))
		hasExpired = errors.Is(err, fencetx.ErrIDExpired)
		if hasExpired || errors.Is(err, freight.ErrBookingNotFound) {
			return nil
		}
		return err
	})
	return hasExpired, err
}

// runAndArchive calls run and, for a group with a turn, then archives its bookings while it repeats all their requests.
func (g *group) runAndArchive(ctx context.Context, run step) error {
	err := run(ctx)
	if g.turn == nil {
		return err
	}
	<-g.turn.previous
	close(g.turn.finished)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "fencetx-archive-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }() // The history has the content.
	var running errgroup.Group
	running.Go(func() error { return runSteps(ctx, g.lateRepeats...) })
	running.Go(func() error { return g.archiveBookings(ctx, directory) })
	if err := running.Wait(); err != nil {
		return err
	}
	return errors.Join(g.recordDocuments(directory), runSteps(ctx, append(g.lateRepeats, g.readOtherBooking, g.sendLateQuote, g.bookWindows)...))
}

// readOtherBooking shows whether the competing booking has become a tombstone.
func (g *group) readOtherBooking(ctx context.Context) error {
	entry := history.Entry{Operation: history.OperationGetBooking, BookingID: g.name + otherSuffix, IsLate: true}
	return g.recordExchange(ctx, entry, func(ctx context.Context, client *freight.Client) (*history.Response, error) {
		result, err := client.GetBooking(ctx, entry.BookingID)
		if errors.Is(err, freight.ErrBookingNotFound) {
			return &history.Response{Status: history.StatusAbsent}, nil
		}
		if result.IsArchived {
			result.Booking = nil
		}
		return request.DescribeResult(result), err
	})
}

func (g *group) sendLateQuote(ctx context.Context) error { return g.recordQuote(ctx, true) }

// bookWindows asks for each window, which archiving must not have made available.
func (g *group) bookWindows(ctx context.Context) error {
	for _, window := range g.query.Berths {
		booking := freight.Booking{ID: fmt.Sprint(g.name, "-window-", window.Window), Berths: []freight.BerthRequest{{Choices: []freight.BerthWindow{window}}}}
		err := g.newBook(booking)(ctx)
		if err != nil && !errors.Is(err, freight.ErrWindowClosed) {
			return err
		}
	}
	return nil
}

func (g *group) archiveBookings(ctx context.Context, directory string) error {
	timeout := time.Duration(g.random.Int64N(int64(maxInterruptionDelay)))
	return g.repeatUntilAnswered(ctx, func(context.Context, *freight.Client) error {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		timeout = archiveTimeout
		cluster := g.ClusterClients[g.random.IntN(len(g.ClusterClients))]
		retention := fencetx.RetentionRequest{Before: g.turn.epoch.Add(time.Millisecond), IncludesUnknownAge: true,
			IDPrefix: g.turn.getIDPrefix(), Directory: directory}
		_, err := freight.NewClient(cluster).Archive(attemptContext, retention, freight.Horizon{BeforeWindow: windowCount, DepartedVoyages: g.query.Voyages})
		if err == nil {
			retention.Rule, retention.Directory = freight.AmendmentRule, ""
			_, err = cluster.FreeFinished(attemptContext, retention)
		}
		if errors.Is(err, fencetx.ErrPermissionDenied) {
			// Without the operator right, the group has only its late repeats.
			return nil
		}
		return err
	})
}

// recordDocuments writes an entry for each line of the files in directory.
func (g *group) recordDocuments(directory string) error {
	paths, err := filepath.Glob(filepath.Join(directory, "*.jsonl"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for line := range bytes.Lines(content) {
			var document freightv1.GetBookingResponse
			if err := protojson.Unmarshal(line, &document); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			response := &history.Response{Status: strings.ToLower(strings.TrimPrefix(document.Status.String(), "BOOKING_STATUS_")),
				Revision: document.Revision, Booking: request.DescribeBooking(freightservice.DecodeBooking(document.Booking))}
			for _, berth := range document.Berths {
				response.Berths = append(response.Berths, history.Window{Site: berth.Site, Berth: berth.Berth, Window: berth.Window})
			}
			entry := history.Entry{Operation: history.OperationArchived, Group: g.number, BookingID: response.Booking.ID, Response: response}
			g.History.WriteEntry(entry, time.Now(), time.Now())
		}
	}
	return err
}

// addLateRepeat keeps a request that has an ID of its own for runAndArchive.
func (g *group) addLateRepeat(entry history.Entry, send func(context.Context, *freight.Client) (freight.Result, error)) {
	entry.IsLate = true
	g.lateRepeats = append(g.lateRepeats, func(ctx context.Context) error {
		return g.recordExchange(ctx, entry, func(ctx context.Context, client *freight.Client) (*history.Response, error) {
			result, err := send(ctx, client)
			if errors.Is(err, fencetx.ErrIDExpired) {
				return &history.Response{Status: history.StatusIDExpired}, nil
			}
			return request.DescribeResult(result), err
		})
	})
}
