package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/objectstore"
)

// backupStorage is where a command's backups are. A path is the key of an object in bucket or, if that is nil, a local path.
type backupStorage struct {
	bucket *objectstore.Bucket
	keys   backupKeys
}

// describePath returns the name of path in messages.
func (s backupStorage) describePath(path string) string {
	if s.bucket != nil {
		return s.bucket.GetURL(path)
	}
	return path
}

func (s backupStorage) openFile(ctx context.Context, path string) (io.ReadSeekCloser, error) {
	if s.bucket == nil {
		file, err := os.Open(path)
		return file, WithExitCode(err, ExitUsage)
	}
	object, err := s.bucket.OpenObject(ctx, path)
	if errors.Is(err, os.ErrNotExist) {
		err = WithExitCode(err, ExitUsage)
	}
	return object, err
}

func (s backupStorage) listNames(ctx context.Context, directory string) (names []string, _ error) {
	if s.bucket != nil {
		return s.bucket.ListNames(ctx, directory)
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, WithExitCode(err, ExitUsage)
}

// isDirectory treats a prefix of objects as a directory.
func (s backupStorage) isDirectory(ctx context.Context, path string) (bool, error) {
	if s.bucket == nil {
		info, err := os.Stat(path)
		return err == nil && info.IsDir(), nil
	}
	names, err := objectstore.NewTree(s.bucket, path).ListEntries(ctx, "")
	return len(names) > 0 || path == "", err
}

// checkUnambiguous refuses a path that is both an object and a prefix, because either may have the later backup.
func (s backupStorage) checkUnambiguous(ctx context.Context, path string) error {
	if s.bucket == nil || strings.HasSuffix(path, "/") {
		return nil
	}
	if isPrefix, err := s.isDirectory(ctx, path); err != nil || !isPrefix {
		return err
	}
	if hasObject, err := s.bucket.HasObject(ctx, path); err != nil || !hasObject {
		return err
	}
	return WithExitCode(fmt.Errorf("%s is both an object and a prefix; add a slash to select the prefix, or copy the object to another key",
		s.describePath(path)), ExitUsage)
}

// readHeader needs no key.
func (s backupStorage) readHeader(ctx context.Context, path string) (backup.Header, error) {
	file, err := s.openFile(ctx, path)
	if err != nil {
		return backup.Header{}, err
	}
	header, err := backup.ReadHeader(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return backup.Header{}, fmt.Errorf("%s: %w", s.describePath(path), err)
	}
	return header, nil
}

// readBackups calls read with the plaintexts of the backups at paths.
func readBackups[Input io.Reader](ctx context.Context, s backupStorage, paths []string, read func(inputs []Input) error) (err error) {
	var inputs []Input
	for _, path := range paths {
		file, openErr := s.openFile(ctx, path)
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		inputs = append(inputs, io.Reader(&plaintextReader{file: file, keys: s.keys}).(Input))
	}
	return read(inputs)
}
