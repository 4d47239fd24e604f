// Package archivefile writes the files of an archive. docs/reference/formats.md describes them.
//
// Invariant: a record is freed only while a synced file with the right digest has its document, and a document leaves
// the files only on proof that its segment has not freed that record and never will.
// A crash at any point leaves a manifest from which Finish continues.
package archivefile

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/durablefile"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	dataExtension, manifestExtension = ".jsonl", ".pending"
	fileMode, directoryMode          = 0o600, 0o700
	timeLayout                       = "20060102T150405Z"
	// unconfirmedSuffix ends the stem of a data file whose lines are LineUnconfirmed.
	unconfirmedSuffix = "_unconfirmed"
)

// namePattern matches a file of a segment. Its groups are the stem, the rule, the digest of the data and the extension.
var namePattern = regexp.MustCompile(`^(([a-z0-9-]+)_\w+)_([0-9a-f]{64})(\.jsonl|\.pending)$`)

// IsFileName reports whether name is that of a file of an archive.
func IsFileName(name string) bool { return name == indexName || namePattern.MatchString(name) }

// ErrDamaged matches the error for a file that is missing, or differs from what was written.
var ErrDamaged = &txerror.Error{Code: txerror.InvalidArgument, Reason: "archive_damaged", Message: "archive damaged"}

// Batch is the tokens that one transaction frees.
type Batch [][]byte

// LineState is what the cluster has proved about one document of a segment.
type LineState uint8

const (
	// LineConfirmed is the last document of a record that the segment has freed.
	LineConfirmed LineState = iota
	// LineObsolete is the document of a record that the segment has not freed and never will.
	LineObsolete
	// LineUnconfirmed is either the only copy of a freed record, or older than the copy in another archive.
	LineUnconfirmed
)

// Segment is a file of documents, and a manifest with the batches that free their records.
type Segment struct {
	// Instance identifies the cluster that listed the records, or is 0. WriteFiles stores it, and Finish reads it.
	Instance uint64
	// stem is the path up to the digest.
	stem, digest string
}

func (s *Segment) getPath(extension string) string { return s.stem + "_" + s.digest + extension }

func (s *Segment) getDataName() string { return filepath.Base(s.getPath(dataExtension)) }

// GetID returns a name that no segment of another directory has. It stays the same if the directory moves.
func (s *Segment) GetID() string { return filepath.Base(s.stem) }

// GetCreationTime returns the time in the segment's name, rounded up.
func (s *Segment) GetCreationTime() (time.Time, error) {
	createdAt, err := time.Parse(timeLayout, strings.Split(s.GetID(), "_")[1])
	return createdAt.Add(time.Second), err
}

func computeDigest(lines []byte) string { return fmt.Sprintf("%x", sha256.Sum256(lines)) }

// NewSegment writes no file.
func NewSegment(directory, rule string) *Segment {
	return &Segment{stem: filepath.Join(directory, strings.Join([]string{rule, time.Now().UTC().Format(timeLayout), rand.Text()[:16]}, "_")+indexedSuffix)}
}

// WriteFiles writes the manifest and then lines, which has one line for each token of batches.
func (s *Segment) WriteFiles(batches []Batch, lines []byte) error {
	s.digest = computeDigest(lines)
	if err := durablefile.ReplaceContent(s.getPath(manifestExtension), fileMode, encodeManifest(batches, s.Instance)); err != nil {
		return err
	}
	return durablefile.ReplaceContent(s.getPath(dataExtension), fileMode, lines)
}

// listSegments returns the segments of rule, or of every rule if that is empty, that have a file with extension.
func listSegments(directory, rule, extension string) (segments []*Segment, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		groups := namePattern.FindStringSubmatch(entry.Name())
		if groups != nil && groups[4] == extension && (rule == "" || groups[2] == rule) {
			segments = append(segments, &Segment{stem: filepath.Join(directory, groups[1]), digest: groups[3]})
		}
	}
	return segments, err
}

// LockDirectory creates directory and its index if necessary, and excludes other runs until the result is closed.
func LockDirectory(directory string) (io.Closer, error) {
	if err := durablefile.CreateDirectory(directory, directoryMode); err != nil {
		return nil, err
	}
	lock, err := durablefile.LockDirectory(directory)
	if err != nil {
		return nil, err
	}
	if err := addUnlistedFiles(directory); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// ListUnfinished returns the segments of rule that have a manifest.
func ListUnfinished(directory, rule string) ([]*Segment, error) {
	return listSegments(directory, rule, manifestExtension)
}

// readLines returns the verified content of the data file.
func (s *Segment) readLines() ([][]byte, error) {
	content, err := os.ReadFile(s.getPath(dataExtension))
	if digest := computeDigest(content); err == nil && digest != s.digest {
		return nil, fmt.Errorf("%w: %s has the SHA-256 digest %s", ErrDamaged, s.getPath(dataExtension), digest)
	}
	return slices.Collect(bytes.Lines(content)), err
}

// Finish verifies the data file, calls free, keeps only the confirmed lines in that file, and removes the manifest.
func (s *Segment) Finish(free func([]Batch) ([]LineState, error)) error {
	manifestPath := s.getPath(manifestExtension)
	lines, err := s.readLines()
	if errors.Is(err, fs.ErrNotExist) {
		if err := s.checkUnlisted(); err != nil {
			return err
		}
		// The crash preceded the data file, or followed splitLines.
		return durablefile.Remove(manifestPath)
	} else if err != nil {
		return err
	}
	manifest, err := os.ReadFile(manifestPath)
	if err != nil {
		return err
	}
	batches, instance, isIntact := decodeManifest(manifest)
	if !isIntact || !slices.EqualFunc(slices.Concat(batches...), lines, matchesLine) {
		return fmt.Errorf("%w: %s does not match its checksum or its %d documents", ErrDamaged, manifestPath, len(lines))
	}
	if err := updateIndex(filepath.Dir(s.stem), "", s.getDataName()); err != nil {
		return err
	}
	s.Instance = instance
	states, err := free(batches)
	if err == nil && slices.ContainsFunc(states, func(state LineState) bool { return state != LineConfirmed }) {
		err = s.splitLines(lines, states)
	}
	if err != nil {
		return err
	}
	return durablefile.Remove(manifestPath)
}

// TokenDigestBytes is the length of the result of ComputeTokenDigest.
const TokenDigestBytes = 16

// ComputeTokenDigest returns the bytes with which the token of document ends.
func ComputeTokenDigest(document []byte) []byte {
	digest := sha256.Sum256(document)
	return digest[:TokenDigestBytes]
}

func matchesLine(token, line []byte) bool {
	return bytes.HasSuffix(token, ComputeTokenDigest(line[:len(line)-1]))
}

// splitLines replaces the data file by one with the confirmed lines and one with the unconfirmed lines. It removes the
// old file only after it has verified the new ones.
func (s *Segment) splitLines(lines [][]byte, states []LineState) error {
	contents := map[LineState][]byte{}
	for index, line := range lines {
		contents[states[index]] = append(contents[states[index]], line...)
	}
	var names []string
	for _, part := range []struct {
		suffix  string
		content []byte
	}{{"", contents[LineConfirmed]}, {unconfirmedSuffix, contents[LineUnconfirmed]}} {
		if len(part.content) == 0 {
			continue
		}
		segment := &Segment{stem: s.stem + part.suffix, digest: computeDigest(part.content)}
		if err := segment.writeDataFile(part.content); err != nil {
			return err
		}
		names = append(names, segment.getDataName())
	}
	if err := updateIndex(filepath.Dir(s.stem), s.getDataName(), names...); err != nil {
		return err
	}
	return durablefile.Remove(s.getPath(dataExtension))
}

// writeDataFile writes and verifies the data file.
func (s *Segment) writeDataFile(content []byte) error {
	if err := durablefile.ReplaceContent(s.getPath(dataExtension), fileMode, content); err != nil {
		return err
	}
	_, err := s.readLines()
	return err
}

// Summary describes the files of a directory. UnfinishedCount counts those whose records may not all be freed.
type Summary struct {
	FileCount       int   `json:"fileCount"`
	RecordCount     int64 `json:"recordCount"`
	ByteCount       int64 `json:"byteCount"`
	UnfinishedCount int   `json:"unfinishedCount"`
	// UnconfirmedCount counts the lines of unconfirmed files, which RecordCount omits.
	UnconfirmedCount int64 `json:"unconfirmedCount,omitempty"`
}

// CheckDirectory verifies every data file, and that none is missing.
func CheckDirectory(ctx context.Context, directory string) (Summary, error) {
	segments, err := listSegments(directory, "", dataExtension)
	if err != nil {
		return Summary{}, err
	}
	unfinished, err := listSegments(directory, "", manifestExtension)
	if err == nil {
		err = checkIndex(directory, segments, unfinished)
	}
	summary := Summary{FileCount: len(segments), UnfinishedCount: len(unfinished)}
	for _, segment := range segments {
		lines, err := segment.readLines()
		if err != nil || ctx.Err() != nil {
			return summary, errors.Join(err, ctx.Err())
		}
		if strings.HasSuffix(segment.stem, unconfirmedSuffix) {
			summary.UnconfirmedCount += int64(len(lines))
		} else {
			summary.RecordCount += int64(len(lines))
		}
		for _, line := range lines {
			summary.ByteCount += int64(len(line))
		}
	}
	return summary, err
}
