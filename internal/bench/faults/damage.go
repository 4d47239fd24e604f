package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

func (s *sequence) corruptLog(ctx context.Context) error { return s.corruptFiles(ctx, "wal/*.wal") }

func (s *sequence) corruptCheckpoint(ctx context.Context) error {
	patterns := [...][]string{
		{"store/*.sst", "store/MANIFEST-*"},
		{"store/*.sst", "store/MIRROR-*"},
		{"store/*.sum", "store/MANIFEST-*", "store/OPTIONS-*", "store/*.log"},
	}
	return s.corruptFiles(ctx, patterns[s.random.IntN(len(patterns))]...)
}

// corruptFiles restarts a node with damage to half of the files that match each of
// patterns, and waits until the node has repaired itself.
func (s *sequence) corruptFiles(ctx context.Context, patterns ...string) error {
	index := s.drawNodes(1)[0]
	// The number of files depends on timing, so they must not consume the sequence's random numbers.
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	if err := waitReady(ctx, s.Testbed); err != nil {
		return err
	}
	return s.changeDisk(ctx, index, func(directory string) (err error) {
		for _, pattern := range patterns {
			names, globErr := fs.Glob(os.DirFS(directory), pattern)
			random.Shuffle(len(names), func(left, right int) { names[left], names[right] = names[right], names[left] })
			fileCount := (len(names) + 1) / 2
			for _, name := range names[:fileCount] {
				err = errors.Join(err, corruptFile(filepath.Join(directory, name), filepath.Join(directory, names[len(names)-1]), random))
			}
			s.addDescription("%s files=%d", pattern, fileCount)
			err = errors.Join(err, globErr)
		}
		return err
	})
}

// corruptFile may copy the start of the file at otherPath, as a misdirected write does.
func corruptFile(path, otherPath string, random *rand.Rand) error {
	const pageBytes = 4096
	content, err := os.ReadFile(path)
	otherContent, otherErr := os.ReadFile(otherPath)
	if err := errors.Join(err, otherErr); err != nil {
		return fmt.Errorf("corrupt a file: %w", err)
	}
	if len(content) == 0 {
		return os.Remove(path)
	}
	switch offset := drawUsedOffset(content, random); random.IntN(6) {
	case 0:
		return os.Remove(path)
	case 1:
		content = content[:offset]
	case 2:
		offset -= offset % pageBytes
		clear(content[offset:min(offset+pageBytes, len(content))])
	case 3:
		copy(content, otherContent)
	default:
		content[offset] ^= 1 << random.IntN(8)
	}
	return os.WriteFile(path, content, 0o644)
}

// drawUsedOffset prefers a byte that is not 0, because most of a log segment is padding.
func drawUsedOffset(content []byte, random *rand.Rand) (offset int) {
	const maxDrawCount = 100_000
	for range maxDrawCount {
		if offset = random.IntN(len(content)); content[offset] != 0 {
			break
		}
	}
	return offset
}
