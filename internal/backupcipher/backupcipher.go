// Package backupcipher encrypts backups with age. It is apart from package backup, which a client links.
package backupcipher

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
)

// Recipients has the public keys of a backup. Without any, the backup is plaintext.
type Recipients []age.Recipient

// ParseRecipients parses the values of --recipient.
func ParseRecipients(texts []string) (recipients Recipients, _ error) {
	for _, text := range texts {
		parsed, err := age.ParseRecipients(strings.NewReader(text))
		if err != nil {
			// The message omits text, which may be a secret key.
			return nil, errors.New("--recipient must be an age public key, which starts with age1")
		}
		recipients = append(recipients, parsed...)
	}
	return recipients, nil
}

// listDigests returns the elements of backup.Header.Recipients. An age file does not name its recipients.
func (r Recipients) listDigests() (digests []string) {
	for _, recipient := range r {
		digest := sha256.Sum256(fmt.Append(nil, recipient))
		digests = append(digests, hex.EncodeToString(digest[:8]))
	}
	return digests
}

// CanDecrypt reports whether the secret key of each recipient reads the backup with the header previous.
func (r Recipients) CanDecrypt(previous backup.Header) bool {
	known := strings.Fields(previous.Recipients)
	return !previous.IsEncrypted || !slices.ContainsFunc(r.listDigests(), func(digest string) bool { return !slices.Contains(known, digest) })
}

// WriteBackup calls write with output, or with a writer that encrypts to it.
func (r Recipients) WriteBackup(output io.Writer, write func(io.Writer) error) error {
	if len(r) == 0 {
		return write(output)
	}
	return backup.Encrypt(output, strings.Join(r.listDigests(), " "), func(output io.Writer) (io.WriteCloser, error) { return age.Encrypt(output, r...) }, write)
}
