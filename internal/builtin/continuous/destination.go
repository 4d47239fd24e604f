package continuous

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"

	"github.com/galloway-freight/fencetx/internal/backupcipher"
	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/objectstore"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
)

const (
	// ownerName is the file that names the only cluster that may write to a destination.
	ownerName                       = "continuous-backup.json"
	segmentDirectory, baseDirectory = "segments", "bases"
	// segmentsPerDirectory is the length of one page of an S3 listing.
	segmentsPerDirectory = 1000

	directoryNameFormat, segmentNameFormat, baseNameFormat = "%09d", "%012d.segment", "%012d-%d.base"
)

// Destination has the files of a continuous backup.
type Destination struct {
	Tree objectstore.Tree
	// NewDecryptor is the cipher of backup.Decrypt. Only the restore of encrypted files needs it.
	NewDecryptor func(io.Reader) (io.Reader, error)
	recipients   backupcipher.Recipients
}

func getSegmentDirectory(index uint64) string {
	return path.Join(segmentDirectory, fmt.Sprintf(directoryNameFormat, index))
}

func getSegmentName(number uint64) string {
	return path.Join(getSegmentDirectory(number/segmentsPerDirectory), fmt.Sprintf(segmentNameFormat, number))
}

func getBaseName(number uint64, shard ident.GroupID) string {
	return path.Join(baseDirectory, fmt.Sprintf(baseNameFormat, number, shard))
}

// IsContinuous reports whether the tree has the files of a continuous backup.
func (d *Destination) IsContinuous(ctx context.Context) (bool, error) {
	names, err := d.Tree.ListEntries(ctx, "")
	return slices.Contains(names, ownerName) || slices.Contains(names, segmentDirectory), err
}

// writeFile returns the size of the plaintext.
func (d *Destination) writeFile(ctx context.Context, name string, header backup.Header, writePages func(writePage func([]byte) error) error) (byteCount int64, _ error) {
	err := d.Tree.CreateFile(ctx, name, func(output io.Writer) error {
		return d.recipients.WriteBackup(output, func(output io.Writer) (err error) {
			byteCount, err = backup.WritePart(output, header, writePages)
			return err
		})
	})
	return byteCount, err
}

// wrapFileError names the file. An absent one is damage, because the callers open only files that a point needs.
func wrapFileError(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return backup.NewDamaged("the file %s is missing", name)
	} else if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// readPoint needs no key.
func (d *Destination) readPoint(ctx context.Context, number uint64) (point *Point, _ error) {
	name := getSegmentName(number)
	file, err := d.Tree.OpenFile(ctx, name)
	if err != nil {
		return nil, wrapFileError(name, err)
	}
	header, err := backup.ReadHeader(file)
	if err = errors.Join(err, file.Close()); err == nil {
		point, err = decodePoint(header, number)
	}
	return point, wrapFileError(name, err)
}

// listNumbers returns the numbers for which format gives the name of an entry of directory, in ascending order.
func (d *Destination) listNumbers(ctx context.Context, directory, format string) (numbers []uint64, _ error) {
	names, err := d.Tree.ListEntries(ctx, directory)
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, format, &number); err == nil && name == fmt.Sprintf(format, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// baseIndex has the point numbers of each shard's bases, in ascending order.
type baseIndex map[ident.GroupID][]uint64

func (d *Destination) listBases(ctx context.Context) (baseIndex, error) {
	names, err := d.Tree.ListEntries(ctx, baseDirectory)
	bases := baseIndex{}
	for _, name := range names {
		var number uint64
		var shard ident.GroupID
		if _, err := fmt.Sscanf(name, baseNameFormat, &number, &shard); err == nil && name == fmt.Sprintf(baseNameFormat, number, shard) {
			bases[shard] = append(bases[shard], number)
		}
	}
	return bases, err
}

// findBase returns the number of the last base from which the state of a shard at point follows, or 0.
func (b baseIndex) findBase(point *Point, state ShardState) uint64 {
	for _, number := range slices.Backward(b[state.Shard]) {
		if number >= state.Start && number <= point.Number {
			return number
		}
	}
	return 0
}
