package version

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/galloway-freight/fencetx/internal/durablefile"
)

const fileName = "version.json"

// fileContent is the cluster version of a data directory. Required exceeds Active only in a file that a release
// before cluster version 8 wrote during an upgrade.
type fileContent struct {
	Active   Number `json:"active"`
	Required Number `json:"required"`
	Checksum uint32 `json:"checksum"`
}

func newFileContent(active, required Number) fileContent {
	checksum := crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d", active, required))
	return fileContent{Active: active, Required: required, Checksum: checksum}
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

// CheckStored fails if a binary with a later cluster version has opened dataDirectory. It writes nothing. An absent
// or damaged file passes, after which the peers refuse a binary that is too old.
func CheckStored(dataDirectory string, logger *slog.Logger) error {
	path := filepath.Join(dataDirectory, fileName)
	switch content, err := readFile(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		logger.Warn("the stored cluster version is unreadable and is replaced", "path", path, "error", err)
	case content.Required > Current:
		return fmt.Errorf("data directory %s needs cluster version %d, but this binary has version %d; run a newer release",
			dataDirectory, content.Required, Current)
	}
	return nil
}

// StoreCurrent durably records Current in dataDirectory, so that earlier binaries refuse the directory. The caller
// holds the directory's lock, and calls it after CheckStored and before the first write to the log or the store.
func StoreCurrent(dataDirectory string) error {
	path, current := filepath.Join(dataDirectory, fileName), newFileContent(Current, Current)
	if stored, err := readFile(path); err == nil && stored == current {
		return nil
	}
	data, err := json.Marshal(current)
	if err == nil {
		err = durablefile.ReplaceContent(path, 0o644, data)
	}
	if err != nil {
		return fmt.Errorf("store the cluster version: %w", err)
	}
	return nil
}
