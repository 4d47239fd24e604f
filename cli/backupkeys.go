package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"filippo.io/age"

	"github.com/galloway-freight/fencetx/internal/backupcipher"
	"github.com/galloway-freight/fencetx/internal/builtin/backup"
)

// backupKeys has the age keys of a command. Without recipients, it writes plaintext.
type backupKeys struct {
	recipients backupcipher.Recipients
	identities []age.Identity
}

func loadBackupKeys(recipients []string, identityPath string) (keys backupKeys, err error) {
	if keys.recipients, err = backupcipher.ParseRecipients(recipients); err != nil || identityPath == "" {
		return keys, err
	}
	content, err := os.ReadFile(identityPath)
	if err == nil {
		keys.identities, err = age.ParseIdentities(bytes.NewReader(content))
	}
	if err != nil {
		return keys, fmt.Errorf("--identity-file %s: %w", identityPath, err)
	}
	return keys, nil
}

// checkEncryption keeps a forgotten --recipient from writing plaintext after the backup previous.
func (k backupKeys) checkEncryption(previous backup.Header) error {
	if previous.IsEncrypted && len(k.recipients) == 0 {
		return WithExitCode(fmt.Errorf("backup %s is encrypted; give --recipient, or choose another destination", previous.ID), ExitUsage)
	}
	return nil
}

func (k backupKeys) newDecryptor(ciphertext io.Reader) (io.Reader, error) {
	if len(k.identities) == 0 {
		return nil, WithExitCode(errors.New("the backup is encrypted; give its key with --identity-file"), ExitUsage)
	}
	plaintext, err := age.Decrypt(ciphertext, k.identities...)
	if err != nil {
		return nil, WithExitCode(fmt.Errorf("decrypt the backup with --identity-file: %w", err), ExitUsage)
	}
	return plaintext, nil
}

// plaintextReader reads the backup in file, which may be encrypted. It can seek only to its start, as a restore does.
type plaintextReader struct {
	file io.ReadSeeker
	keys backupKeys
	// stream and err are nil at the start.
	stream io.Reader
	err    error
}

func (r *plaintextReader) Read(data []byte) (int, error) {
	if r.stream == nil && r.err == nil {
		r.stream, r.err = backup.Decrypt(r.file, r.keys.newDecryptor)
	}
	if r.err != nil {
		return 0, r.err
	}
	return r.stream.Read(data)
}

func (r *plaintextReader) Seek(offset int64, whence int) (int64, error) {
	if offset != 0 || whence != io.SeekStart && (whence != io.SeekCurrent || r.stream != nil) {
		return 0, fmt.Errorf("seek in a backup with offset %d and whence %d: %w", offset, whence, errors.ErrUnsupported)
	}
	r.stream, r.err = nil, nil
	return r.file.Seek(0, io.SeekStart)
}
