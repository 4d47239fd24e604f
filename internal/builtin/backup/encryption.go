package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
)

// An encrypted backup is the start and the header frame of a backup with encryptedVersion, and then the ciphertext of a
// whole backup with that header. So the commands can list and compare backups without a key. The caller supplies the cipher.

// Encrypt calls write with a writer for one backup, and writes its encrypted form to output. recipients is Header.Recipients.
func Encrypt(output io.Writer, recipients string, newCipher func(io.Writer) (io.WriteCloser, error), write func(io.Writer) error) error {
	e := &encryptor{output: output, recipients: recipients, newCipher: newCipher}
	if err := write(e); err != nil {
		return err
	} else if e.cipher == nil {
		return errors.New("the backup has no header")
	}
	return e.cipher.Close()
}

// encryptor collects the plaintext in start until that has the header.
type encryptor struct {
	output     io.Writer
	recipients string
	newCipher  func(io.Writer) (io.WriteCloser, error)
	start      []byte
	cipher     io.WriteCloser
}

func (e *encryptor) Write(data []byte) (int, error) {
	if e.cipher != nil {
		return e.cipher.Write(data)
	}
	e.start = append(e.start, data...)
	header, err := ReadHeader(bytes.NewReader(e.start))
	if errors.Is(err, ErrDamaged) {
		return len(data), nil
	}
	header.IsEncrypted, header.Recipients = true, e.recipients
	if _, err = newEncoder(e.output, header); err != nil {
		return 0, err
	}
	if e.cipher, err = e.newCipher(e.output); err != nil {
		return 0, err
	}
	_, err = e.cipher.Write(e.start)
	return len(data), err
}

// Decrypt returns the plaintext of the backup in input, which need not be encrypted.
func Decrypt(input io.Reader, newCipher func(io.Reader) (io.Reader, error)) (io.Reader, error) {
	source := &errorRecorder{input: input}
	outer, stream, err := peekHeader(source)
	if err != nil || !outer.IsEncrypted {
		return stream, err
	}
	d, err := newDecoder(stream)
	if err != nil {
		return nil, err
	}
	plaintext, err := newCipher(d.input)
	if err != nil {
		return nil, cmp.Or(source.err, err)
	}
	inner, stream, err := peekHeader(&authenticatedReader{plaintext: plaintext, source: source})
	if outer.IsEncrypted, outer.Recipients = false, ""; err == nil && inner != outer {
		return nil, NewDamaged("the backup is damaged: its header, with ID %s, differs from the encrypted one, with ID %s", outer.ID, inner.ID)
	}
	return stream, err
}

// peekHeader returns the header of input, and a reader of all of input.
func peekHeader(input io.Reader) (Header, io.Reader, error) {
	var start bytes.Buffer
	header, err := ReadHeader(io.TeeReader(input, &start))
	return header, bufio.NewReader(io.MultiReader(&start, input)), err
}

// errorRecorder keeps the last error of input, other than its end.
type errorRecorder struct {
	input io.Reader
	err   error
}

func (r *errorRecorder) Read(data []byte) (int, error) {
	count, err := r.input.Read(data)
	if err != nil && err != io.EOF {
		r.err = err
	}
	return count, err
}

// authenticatedReader reports an error of plaintext as damage, unless source has caused it.
type authenticatedReader struct {
	plaintext io.Reader
	source    *errorRecorder
}

func (r *authenticatedReader) Read(data []byte) (int, error) {
	count, err := r.plaintext.Read(data)
	if err != nil && err != io.EOF {
		err = cmp.Or(r.source.err, NewDamaged("the encrypted backup is damaged: %v", err))
	}
	return count, err
}
