package probe

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/engine/gateway"
)

const pageBytes = 1 << 20

type pageRequest struct {
	RunID  uint64
	Offset int64
	// Padding keeps a slow or busy node from offloading the request to a neighbour, which would read its own file.
	Padding []byte
}

// readViews runs in a snapshot with a padded request, and therefore at the contacted node.
var readViews = fencetx.NewProcedure[pageRequest, []byte]("bench.ReadProbeViews")

// viewLog is a node's files of views, one for each run. A write survives SIGKILL without a sync.
type viewLog struct{ directory string }

func (l viewLog) getPath(runID uint64) string {
	return filepath.Join(l.directory, fmt.Sprintf("probe-views-%x.jsonl", runID))
}

// appendView only logs a failure, because an error would change what the procedure does next.
func (l viewLog) appendView(runID uint64, view history.Probe) {
	line, err := json.Marshal(view)
	var file *os.File
	if err == nil {
		file, err = os.OpenFile(l.getPath(runID), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	}
	if err == nil {
		// The line end comes first, so that a write that a full disk cut short damages no later view.
		_, err = file.Write(append([]byte{'\n'}, line...))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		slog.Warn("cannot record a probe's view", "error", err)
	}
}

// readPage returns the next part of a file. At the end it removes the file and returns nothing.
func (l viewLog) readPage(_ context.Context, _ *fencetx.Tx, request pageRequest) ([]byte, error) {
	file, err := os.Open(l.getPath(request.RunID))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	page, err := io.ReadAll(io.NewSectionReader(file, request.Offset, pageBytes))
	if err = errors.Join(err, file.Close()); err == nil && len(page) == 0 {
		err = os.Remove(file.Name())
	}
	return page, err
}

// CollectViews moves the views of the node at url to the history. It returns the number of those that
// a failed write has damaged.
func (r *Runner) CollectViews(
	ctx context.Context, url string, dial func(context.Context, fencetx.ClientConfig) (*fencetx.Client, error),
) (damagedCount int, err error) {
	client, err := dial(ctx, fencetx.ClientConfig{URLs: []string{url}, DisableDiscovery: true})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, client.Close()) }()
	var content []byte
	padding := make([]byte, gateway.MaxOffloadedBytes+1)
	for {
		page, err := readViews.Run(ctx, client, pageRequest{r.runID, int64(len(content)), padding}, fencetx.WithSnapshot())
		if err != nil {
			return 0, fmt.Errorf("read the views of the node at %s: %w", url, err)
		} else if len(page) == 0 {
			break
		}
		content = append(content, page...)
	}
	now := time.Now()
	for line := range bytes.Lines(bytes.TrimSpace(content)) {
		if view := new(history.Probe); json.Unmarshal(line, view) == nil {
			r.History.WriteEntry(history.Entry{Operation: history.OperationView, Probe: view}, now, now)
		} else {
			damagedCount++
		}
	}
	return damagedCount, nil
}
