package objectstore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/internal/objectstore/objectstoretest"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

func TestOpenRefusesMalformedURLs(t *testing.T) {
	for location, expected := range map[string]string{
		"s3://user:hidden@bucket/key":                   "AWS_ACCESS_KEY_ID",
		"s3:///key":                                     "bucket",
		"s3://bucket/key?password=hidden":               `"password"`,
		"s3://bucket/key?endpoint=127.0.0.1:1":          "endpoint",
		"s3://bucket/key?endpoint=http://a:hidden@host": "endpoint",
	} {
		if _, _, err := Open(location); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "hidden") {
			t.Errorf("Open(%q) fails with %v, expected an error that names %s and no secret", location, err, expected)
		}
	}
}

func TestObjectIsWrittenWholeOrNotAtAll(t *testing.T) {
	server := objectstoretest.Start(t)
	bucket, _, err := Open(Scheme + objectstoretest.Bucket)
	storagetest.RequireNoError(t, err)
	writeObject := func(key string, content []byte, version string, failure error) error {
		return bucket.WriteObject(t.Context(), key, func(output io.Writer) error {
			for chunk := range slices.Chunk(content, 1<<20) {
				if _, err := output.Write(chunk); err != nil {
					return err
				}
			}
			return failure
		}, func() (string, error) { return version, nil })
	}
	requireContent := func(key string, expected []byte) (version string) {
		t.Helper()
		object, err := bucket.OpenObject(t.Context(), key)
		storagetest.RequireNoError(t, err)
		actual, err := io.ReadAll(object)
		if err := errors.Join(err, object.Close()); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("object %s has %d bytes with error %v, which differ from the expected %d", key, len(actual), err, len(expected))
		}
		return object.Version
	}
	var expectedNames []string
	for _, byteCount := range []int{100, 2*firstPartBytes + 100} {
		name := fmt.Sprint(byteCount)
		key, first, second := "directory/"+name, make([]byte, byteCount), make([]byte, byteCount)
		rand.Read(first)
		rand.Read(second)
		if err := writeObject(key, first, "", io.ErrNoProgress); !errors.Is(err, io.ErrNoProgress) {
			t.Fatalf("a failed write of %s returned %v", key, err)
		}
		if _, err := bucket.OpenObject(t.Context(), key); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("after a failed write, opening %s returned %v, expected fs.ErrNotExist", key, err)
		}
		storagetest.RequireNoError(t, writeObject(key, first, "", nil))
		version := requireContent(key, first)
		storagetest.RequireNoError(t, writeObject(key, second, version, nil))
		for _, outdatedVersion := range []string{"", version} {
			if err := writeObject(key, first, outdatedVersion, nil); !errors.Is(err, ErrReplaced) {
				t.Errorf("a write of %s that expects version %q returned %v, expected ErrReplaced", key, outdatedVersion, err)
			}
		}
		requireContent(key, second)
		expectedNames = append(expectedNames, name)
	}
	storagetest.RequireNoError(t, errors.Join(writeObject("directory/nested/a", []byte{1}, "", nil), writeObject("directory-2/b", []byte{1}, "", nil)))
	if names, err := bucket.ListNames(t.Context(), "directory"); err != nil || !slices.Equal(names, expectedNames) {
		t.Errorf("ListNames returned %q with error %v, expected %q", names, err, expectedNames)
	}
	if result, err := server.ListMultipartUploads(t.Context(), objectstoretest.Bucket, "", "", "", "", 10); err != nil || len(result.Uploads) > 0 {
		t.Errorf("unfinished uploads are %v with error %v, expected none", result.Uploads, err)
	}
}
