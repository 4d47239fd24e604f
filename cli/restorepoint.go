package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/builtin/continuous"
	"github.com/galloway-freight/fencetx/internal/objectstore"
)

// actionRestored begins the result of a restore that is not just a check.
const actionRestored = "restored"

// openContinuous returns nil unless path is the destination of a continuous backup.
func (s backupStorage) openContinuous(ctx context.Context, path string) (*continuous.Destination, error) {
	if info, err := os.Stat(path); s.bucket == nil && (err != nil || !info.IsDir()) {
		return nil, nil
	}
	destination := &continuous.Destination{Tree: objectstore.NewTree(s.bucket, path), NewDecryptor: s.keys.newDecryptor}
	if isContinuous, err := destination.IsContinuous(ctx); err != nil || !isContinuous {
		return nil, err
	}
	return destination, nil
}

// pointDescription is the JSON form of a point.
type pointDescription struct {
	// RestoredTime is that before which the point has every acknowledged commit.
	RestoredTime time.Time `json:"restoredTime"`
	fencetx.BackupSummary
}

func formatPoint(point *continuous.Point) string {
	return fmt.Sprintf("every transaction acknowledged before %s, and none begun after %s",
		point.Time.Format(backupTimeFormat), point.Header.CreatedAt.Format(backupTimeFormat))
}

func printPeriod(ctx context.Context, command *cobra.Command, destination *continuous.Destination) error {
	periods, err := destination.ListPeriods(ctx)
	if err != nil {
		return err
	}
	var pointCount uint64
	var descriptions []string
	for _, period := range periods {
		description := fmt.Sprintf("from %s to %s", period.EarliestTime.Format(backupTimeFormat), period.LatestTime.Format(backupTimeFormat))
		if period.IsAmbiguous {
			description += " (ambiguous, because the clocks have gone back)"
		}
		pointCount, descriptions = pointCount+period.PointCount, append(descriptions, description)
	}
	// The two times are those of the last period, so that no gap lies between them.
	last := periods[len(periods)-1]
	return PrintResult(command, map[string]any{"earliestTime": last.EarliestTime, "latestTime": last.LatestTime, "pointCount": pointCount, "periods": periods},
		fmt.Sprintf("a continuous backup with %d points, %s", pointCount, strings.Join(descriptions, ",\nand ")))
}

func selectPoint(ctx context.Context, command *cobra.Command, destination *continuous.Destination, at string) (*continuous.Plan, error) {
	if at != "" {
		limit, err := time.Parse(time.RFC3339, at)
		if err != nil {
			return nil, WithExitCode(fmt.Errorf("--at %q is not an RFC 3339 time, such as 2027-01-10T08:15:00Z", at), ExitUsage)
		}
		return destination.SelectTime(ctx, limit.UTC())
	}
	plan, err := destination.SelectLatest(ctx)
	if err == nil && plan.SkippedCount > 0 {
		command.PrintErrf("warning: the last %d points are incomplete, because the copy of a shard had not finished\n", plan.SkippedCount)
	}
	return plan, err
}

// restorePoint passes the point of the time at to apply as a full backup, and prints its summary after action.
func restorePoint(ctx context.Context, command *cobra.Command, destination *continuous.Destination, at, action string,
	apply func(chain []io.ReadSeeker) (fencetx.BackupSummary, error)) error {
	plan, err := selectPoint(ctx, command, destination, at)
	if err != nil {
		return err
	}
	if at == "" && action == actionRestored {
		// A running job has a later point by then.
		command.PrintErrf("to repeat an interrupted restore, add --at %s\n", plan.FormatSelector())
	}
	stream := &generatedStream{write: func(output io.Writer) error { return plan.WriteBackup(ctx, output) }}
	summary, err := apply([]io.ReadSeeker{&plaintextReader{file: stream}})
	if stream.closePipe(); err != nil {
		return err
	}
	return PrintResult(command, pointDescription{RestoredTime: plan.Time, BackupSummary: summary},
		fmt.Sprintf("%s point %s with %d records: %s", action, summary.ID, summary.RecordCount, formatPoint(plan.Point)))
}

// generatedStream reads what write writes. It is the file of a plaintextReader, which seeks only to the start.
type generatedStream struct {
	write func(io.Writer) error
	// pipe is nil at the start.
	pipe *io.PipeReader
}

func (s *generatedStream) Read(data []byte) (int, error) {
	if s.pipe == nil {
		input, output := io.Pipe()
		s.pipe = input
		go func() { output.CloseWithError(s.write(output)) }()
	}
	return s.pipe.Read(data)
}

func (s *generatedStream) Seek(int64, int) (int64, error) {
	s.closePipe()
	return 0, nil
}

func (s *generatedStream) closePipe() {
	if s.pipe != nil {
		_ = s.pipe.Close() // It never fails.
		s.pipe = nil
	}
}
