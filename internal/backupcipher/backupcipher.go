// Package backupcipher encrypts backups with age. It is apart from package backup, which a client links.
package backupcipher

import (
	"errors"
	"io"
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

// WriteBackup calls write with output, or with a writer that encrypts to it.
func (r Recipients) WriteBackup(output io.Writer, write func(io.Writer) error) error {
	if len(r) == 0 {
		return write(output)
	}
	return backup.Encrypt(output, func(output io.Writer) (io.WriteCloser, error) { return age.Encrypt(output, r...) }, write)
}
