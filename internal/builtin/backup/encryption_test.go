package backup

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"filippo.io/age"

	"github.com/galloway-freight/fencetx/internal/storage/storagetest"
)

// The body of an HTTP response fails with io.ErrUnexpectedEOF when its connection closes.
func TestReadErrorIsNoDamage(t *testing.T) {
	identity, err := age.GenerateX25519Identity()
	storagetest.RequireNoError(t, err)
	writePart := func(output io.Writer) error {
		_, err := WritePart(output, Header{ID: "A", Part: "{}"}, func(writePage func([]byte) error) error { return writePage([]byte("page")) })
		return err
	}
	var plaintext, ciphertext bytes.Buffer
	storagetest.RequireNoError(t, writePart(&plaintext))
	storagetest.RequireNoError(t, Encrypt(&ciphertext, "", func(output io.Writer) (io.WriteCloser, error) { return age.Encrypt(output, identity.Recipient()) }, writePart))
	errWrongKey := errors.New("wrong key")
	newDecryptor := func(input io.Reader) (io.Reader, error) {
		output, err := age.Decrypt(input, identity)
		if err != nil {
			return nil, errWrongKey
		}
		return output, nil
	}
	for _, content := range [][]byte{plaintext.Bytes(), ciphertext.Bytes()} {
		for length := range content {
			input, err := Decrypt(io.MultiReader(bytes.NewReader(content[:length]), iotest.ErrReader(io.ErrUnexpectedEOF)), newDecryptor)
			if err == nil {
				err = ReadPart(input, func(Header) error { return nil }, func([]byte) error { return nil })
			}
			if !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Fatalf("a read error at byte %d of %d gives the error %v, expected %v", length, len(content), err, io.ErrUnexpectedEOF)
			}
		}
	}
}
