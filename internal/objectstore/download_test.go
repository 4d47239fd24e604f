package objectstore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"testing"

	"github.com/galloway-freight/fencetx/internal/objectstore/objectstoretest"
	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

func TestInterruptedDownloadResumesOrFails(t *testing.T) {
	server := objectstoretest.StartMemoryServer(t)
	bucket, _, err := Open(Scheme + objectstoretest.Bucket)
	storagetest.RequireNoError(t, err)
	content := []byte(rand.Text())
	for name, open := range map[string]func() (io.ReadCloser, error){
		"OpenObject": func() (io.ReadCloser, error) { return bucket.OpenObject(t.Context(), "key") },
		"OpenFile":   func() (io.ReadCloser, error) { return NewTree(bucket, "").OpenFile(t.Context(), "key") },
	} {
		readObject := func(responseLimit int, afterOpen func()) ([]byte, error) {
			server.SetObject("key", content)
			server.LimitResponses(responseLimit)
			file, err := open()
			storagetest.RequireNoError(t, err)
			afterOpen()
			actual, err := io.ReadAll(file)
			return actual, errors.Join(err, file.Close())
		}
		if actual, err := readObject(3, func() {}); err != nil || !bytes.Equal(actual, content) {
			t.Errorf("%s reads %q with error %v from responses of 3 bytes, expected %q", name, actual, err, content)
		}
		if _, err := readObject(0, func() {}); err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("%s gives the error %v for responses of 0 bytes, expected one that differs from the end of a file", name, err)
		}
		if actual, err := readObject(3, func() { server.SetObject("key", bytes.ToLower(content)) }); !errors.Is(err, ErrReplaced) {
			t.Errorf("%s reads %q with error %v from a replaced object, expected %v", name, actual, err, ErrReplaced)
		}
	}
}
