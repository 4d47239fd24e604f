package audit

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/durablefile"
)

// DefaultFileBytes is the size at which a file replaces its predecessor.
const DefaultFileBytes = 8 << 20

// Files has two files of JSON lines for each kind: the current one and its predecessor. It is safe for concurrent use.
type Files struct {
	Directory    string
	MaxFileBytes int64

	mutex sync.Mutex
}

func (f *Files) getPaths(kind Kind) (previous, current string) {
	base := filepath.Join(f.Directory, "audit-"+string(kind))
	return base + ".1.jsonl", base + ".jsonl"
}

// Append returns once entries are durable. It ignores those of an unknown kind.
func (f *Files) Append(entries []*adminv1.AuditEntry) (err error) {
	lines := map[Kind][]byte{}
	for _, entry := range entries {
		line, encodeErr := protojson.Marshal(entry)
		lines[Kind(entry.Kind)], err = append(append(lines[Kind(entry.Kind)], line...), '\n'), errors.Join(err, encodeErr)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, kind := range Kinds {
		if len(lines[kind]) > 0 {
			err = errors.Join(err, f.appendLines(kind, lines[kind]))
		}
	}
	return err
}

func (f *Files) appendLines(kind Kind, lines []byte) error {
	previous, current := f.getPaths(kind)
	info, err := os.Stat(current)
	if err == nil && info.Size()+int64(len(lines)) > f.MaxFileBytes {
		err = cmp.Or(os.Rename(current, previous), fs.ErrNotExist)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return durablefile.ReplaceContent(current, 0o600, lines)
	} else if err != nil {
		return err
	}
	file, err := os.OpenFile(current, os.O_RDWR|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	// A crash may have cut the last line short.
	var last [1]byte
	if _, err := file.ReadAt(last[:], info.Size()-1); err == nil && last[0] != '\n' {
		lines = append([]byte{'\n'}, lines...)
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Sync(), file.Close())
}

// Read returns the entries that request selects, in no order, apart from the oldest ones of a kind above maxCount.
// It skips damaged lines.
func (f *Files) Read(request *adminv1.ReadAuditLogRequest, maxCount int) (entries []*adminv1.AuditEntry, _ error) {
	var startTime time.Time
	if request.Since != nil {
		startTime = time.Now().Add(-request.Since.AsDuration())
	}
	for _, kind := range Kinds {
		if request.Kind != "" && request.Kind != string(kind) {
			continue
		}
		content, err := f.readKind(kind)
		if err != nil {
			return nil, err
		}
		end := len(entries) + maxCount
		for _, line := range slices.Backward(bytes.Split(content, []byte{'\n'})) {
			entry := &adminv1.AuditEntry{}
			if len(entries) < end && bytes.Contains(line, []byte(request.Token)) && protojson.Unmarshal(line, entry) == nil &&
				(request.Token == "" || entry.Token == request.Token) && !entry.Time.AsTime().Before(startTime) {
				entries = append(entries, entry)
			}
		}
	}
	return entries, nil
}

func (f *Files) readKind(kind Kind) (content []byte, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous, current := f.getPaths(kind)
	for _, path := range []string{previous, current} {
		part, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		content = append(append(content, part...), '\n')
	}
	return content, nil
}
