package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/galloway-freight/fencetx/internal/durablefile"
)

// ParseLocation resolves a local path, a file:// URL or an s3:// URL. bucket is nil for the first two.
func ParseLocation(location string) (bucket *Bucket, path string, err error) {
	switch lowercase := strings.ToLower(location); {
	case strings.HasPrefix(lowercase, Scheme):
		return Open(location)
	case strings.HasPrefix(lowercase, "file://"):
		parsed, err := url.Parse(location)
		if err != nil || parsed.Host != "" || parsed.Path == "" || parsed.RawQuery+parsed.Fragment != "" {
			return nil, "", errors.New("expected file:///PATH, with an absolute path and no host")
		}
		return nil, parsed.Path, nil
	}
	if err := durablefile.CheckLocalPath(location); err != nil {
		return nil, "", fmt.Errorf("%w, a file:// URL or an s3:// URL", err)
	}
	return nil, location, nil
}

// ErrRootIsObject is described at Tree.CheckRoot.
var ErrRootIsObject = errors.New("the destination is an object, and cannot be a prefix of other objects too; choose another")

// Tree has immutable files below a prefix of a bucket or in a local directory. Names are relative and separated by
// slashes. Its methods are safe for concurrent use.
type Tree interface {
	// OpenFile fails with fs.ErrNotExist for an absent file.
	OpenFile(ctx context.Context, name string) (io.ReadCloser, error)
	// CreateFile stores all that write writes or nothing. It fails with ErrReplaced if the file exists. A local tree
	// creates the file's directory, but no further ancestor, so that it does not fill the disk below an absent mount.
	CreateFile(ctx context.Context, name string, write func(io.Writer) error) error
	// CreateDirectory creates a local directory and its ancestors.
	CreateDirectory(name string) error
	// ListEntries returns the files and directories in directory, in ascending order. An absent directory has none.
	ListEntries(ctx context.Context, directory string) ([]string, error)
	// RemoveFile succeeds for an absent file, and for an empty directory.
	RemoveFile(ctx context.Context, name string) error
	// CheckRoot fails with ErrRootIsObject if an object has the name of the tree. A local file fails the other methods.
	CheckRoot(ctx context.Context) error
}

// NewTree returns the tree at a result of ParseLocation.
func NewTree(bucket *Bucket, root string) Tree {
	if bucket == nil {
		return localTree(root)
	}
	return bucketTree{bucket, root}
}

type localTree string

func (t localTree) getPath(name string) string { return filepath.Join(string(t), name) }

func (t localTree) OpenFile(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(t.getPath(name))
}

func (t localTree) CreateFile(ctx context.Context, name string, write func(io.Writer) error) error {
	path := t.getPath(name)
	if _, err := os.Stat(filepath.Dir(filepath.Dir(path))); err != nil {
		return err
	}
	if err := t.CreateDirectory(filepath.Dir(name)); err != nil {
		return err
	}
	return durablefile.ReplaceChecked(ctx, path, 0o600, write, func() error {
		_, err := os.Lstat(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err == nil {
			return &fs.PathError{Op: "write", Path: path, Err: ErrReplaced}
		}
		return err
	})
}

func (t localTree) CreateDirectory(name string) error {
	return durablefile.CreateDirectory(t.getPath(name), 0o700)
}

func (t localTree) ListEntries(_ context.Context, directory string) (names []string, _ error) {
	entries, err := os.ReadDir(t.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (t localTree) RemoveFile(_ context.Context, name string) error {
	if err := os.Remove(t.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (localTree) CheckRoot(context.Context) error { return nil }

type bucketTree struct {
	bucket *Bucket
	prefix string
}

func (t bucketTree) getKey(name string) string { return path.Join(t.prefix, name) }

func (t bucketTree) OpenFile(ctx context.Context, name string) (io.ReadCloser, error) {
	return t.bucket.startDownload(ctx, t.getKey(name))
}

func (t bucketTree) CreateFile(ctx context.Context, name string, write func(io.Writer) error) error {
	return t.bucket.WriteObject(ctx, t.getKey(name), write, func() (string, error) { return "", nil })
}

func (t bucketTree) CheckRoot(ctx context.Context) error {
	hasObject, err := t.bucket.HasObject(ctx, t.prefix)
	if hasObject {
		return fmt.Errorf("%s: %w", t.bucket.GetURL(t.prefix), ErrRootIsObject)
	}
	return err
}

func (bucketTree) CreateDirectory(string) error { return nil }

func (t bucketTree) ListEntries(ctx context.Context, directory string) ([]string, error) {
	files, directories, err := t.bucket.listEntries(ctx, t.getKey(directory))
	return slices.Compact(slices.Sorted(slices.Values(append(files, directories...)))), err
}

func (t bucketTree) RemoveFile(ctx context.Context, name string) error {
	key := t.getKey(name)
	return t.bucket.wrapError("remove", key, t.bucket.client.RemoveObject(ctx, t.bucket.name, key, minio.RemoveObjectOptions{}))
}
