package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/galloway-freight/fencetx/internal/cluster/version"
	"github.com/galloway-freight/fencetx/internal/durablefile"
)

const fileName = "version.json"

// fileContent is what a node knows about the cluster version.
type fileContent struct {
	// Active is committed. Required may be committed at any time, so the node's binary must support both.
	Active   version.Number `json:"active"`
	Required version.Number `json:"required"`
	Checksum uint32         `json:"checksum"`
}

func newFileContent(active, required version.Number) fileContent {
	checksum := crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d", active, required))
	return fileContent{Active: active, Required: required, Checksum: checksum}
}

// State is one node's durable knowledge of the cluster version. Its methods are safe for concurrent use.
type State struct {
	path      string
	supported version.Range
	content   atomic.Pointer[fileContent]

	// mutex is held during a write of the file.
	mutex    sync.Mutex
	isStored bool
}

// LoadState fails if the cluster version of dataDirectory is outside supported. It writes nothing. An absent or
// damaged file gives the lowest supported version, after which the peers refuse a binary that is too old.
func LoadState(dataDirectory string, supported version.Range, logger *slog.Logger) (*State, error) {
	s := &State{path: filepath.Join(dataDirectory, fileName), supported: supported}
	content, err := readFile(s.path)
	s.isStored = err == nil
	if err != nil {
		content = newFileContent(supported.Min, supported.Min)
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		logger.Warn("the stored cluster version is unreadable and is replaced", "path", s.path, "error", err)
	case content.Required > supported.Max:
		return nil, fmt.Errorf("data directory %s needs cluster version %d, but this binary supports %s; run a newer release",
			dataDirectory, content.Required, supported)
	case content.Active < supported.Min:
		return nil, fmt.Errorf("data directory %s has cluster version %d, but this binary supports %s; "+
			"first run finalize-upgrade with a release that supports both", dataDirectory, content.Active, supported)
	}
	s.content.Store(&content)
	return s, nil
}

func readFile(path string) (content fileContent, err error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &content)
	}
	if err == nil && content != newFileContent(content.Active, content.Required) {
		err = errors.New("checksum mismatch")
	}
	return content, err
}

// GetActive returns the cluster version. The node may write and send the formats of this version and of no later one.
func (s *State) GetActive() version.Number { return s.content.Load().Active }

// GetRequired returns the version that the node's binary must support. It exceeds GetActive during a finalization.
func (s *State) GetRequired() version.Number { return s.content.Load().Required }

// RaiseVersions durably records that active is committed and that required may be. Lower values change nothing.
func (s *State) RaiseVersions(active, required version.Number) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := *s.content.Load()
	next := newFileContent(max(current.Active, active), max(current.Required, active, required))
	if next.Required > s.supported.Max {
		return fmt.Errorf("cluster version %d is outside this binary's range %s", next.Required, s.supported)
	}
	if next == current && s.isStored {
		return nil
	}
	data, err := json.Marshal(next)
	if err == nil {
		err = durablefile.ReplaceContent(s.path, 0o644, data)
	}
	if err != nil {
		return fmt.Errorf("store the cluster version: %w", err)
	}
	s.isStored = true
	s.content.Store(&next)
	return nil
}
