package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/durablefile"
	"github.com/galloway-freight/fencetx/internal/objectstore"
)

// backupPlan says where the next backup goes and what it follows.
type backupPlan struct {
	path string
	// baseChain is empty for a full backup.
	baseChain []string
	// predecessor is the last backup of a directory whose chain cannot be decrypted, and otherwise nil.
	predecessor *backup.Header
	// fullBackupCause is set with predecessor.
	fullBackupCause string
}

// planReplacement refuses a path that has anything but a backup which the command may replace.
func (s backupStorage) planReplacement(ctx context.Context, path string) (backupPlan, error) {
	plan := backupPlan{path: path}
	if s.bucket == nil {
		return plan, CheckFileKind(path, "a backup", backup.Magic)
	}
	if path == "" || strings.HasSuffix(path, "/") {
		return plan, WithExitCode(fmt.Errorf("%s names no object; add a name, or give --incremental", s.describePath(path)), ExitUsage)
	}
	if err := checkReservedName(path); err != nil {
		return plan, err
	}
	if isPrefix, err := s.isDirectory(ctx, path); err != nil {
		return plan, err
	} else if isPrefix {
		return plan, WithExitCode(fmt.Errorf("%s is a prefix of other objects; add a name, or give --incremental", s.describePath(path)), ExitUsage)
	}
	if _, err := s.readHeader(ctx, path); !errors.Is(err, fs.ErrNotExist) {
		return plan, err
	}
	return plan, nil
}

// writeBackup is WriteFile for a backup, which replaces only one that it succeeds.
func (s backupStorage) writeBackup(ctx context.Context, command *cobra.Command, client *fencetx.Client, plan backupPlan) (summary fencetx.BackupSummary, err error) {
	writePlaintext := func(output io.Writer) error {
		progress := NewProgress(command)
		defer progress.Clear()
		return readBackups(ctx, s, plan.baseChain, func(chain []io.Reader) (err error) {
			summary, err = client.WriteIncrementalBackup(ctx, output, chain, progress.ReportRecords)
			if err == nil && plan.predecessor != nil {
				err = summary.CheckSuccessor(*plan.predecessor)
			}
			return err
		})
	}
	write := func(output io.Writer) error { return s.keys.recipients.WriteBackup(output, writePlaintext) }
	if s.bucket != nil {
		err = s.bucket.WriteObject(ctx, plan.path, write, func() (string, error) { return s.findReplacedVersion(ctx, command, plan.path, summary.Header) })
		if errors.Is(err, objectstore.ErrReplaced) {
			err = fmt.Errorf("%s: %w", s.describePath(plan.path), errFileReplaced)
		}
	} else if err = WithExitCode(durablefile.CheckOutputPath(plan.path), ExitUsage); err == nil {
		err = durablefile.ReplaceChecked(ctx, plan.path, outputFileMode, write, func() error {
			return s.prepareReplacement(ctx, command, durablefile.ResolveLinks(plan.path), summary.Header)
		})
	}
	summary.IsEncrypted = len(s.keys.recipients) > 0
	return summary, err
}

// checkReplacement returns an error unless next succeeds the backup in input. keptID is that backup's ID if it has commits
// which next may lack.
func (s backupStorage) checkReplacement(input io.ReadSeeker, next backup.Header) (keptID string, _ error) {
	previous, err := backup.ReadHeader(input)
	if err != nil {
		return "", err
	}
	if _, err := input.Seek(0, io.SeekStart); err != nil {
		return "", err
	}
	if backup.IsEmpty(input) {
		next = next.AssumeRestoredFrom(previous)
	}
	if err := next.CheckSuccessor(previous); err != nil {
		return "", err
	}
	if !next.IncludesCommits(previous) {
		keptID = previous.ID
	}
	return keptID, s.keys.checkEncryption(previous)
}

// prepareReplacement returns an error unless next succeeds the backup in the local file at path. If that has commits which
// next may lack, it gets a second name.
func (s backupStorage) prepareReplacement(ctx context.Context, command *cobra.Command, path string, next backup.Header) (err error) {
	file, err := s.openFile(ctx, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	keptID, err := s.checkReplacement(file, next)
	if err != nil && !errors.Is(err, backup.ErrDamaged) {
		return fmt.Errorf("%s: %w", path, err)
	} else if keptID == "" {
		return nil
	}
	keptPath := path + "." + keptID
	if err := durablefile.CreateLink(path, keptPath); err != nil {
		return fmt.Errorf("move %s away, because it may have commits that this cluster lacks: %w", path, err)
	}
	warnOfKeptBackup(command, path, keptPath)
	return nil
}

func warnOfKeptBackup(command *cobra.Command, path, keptPath string) {
	command.PrintErrf("warning: %s stays as %s, because it may have commits that a forced recovery or a restore has left out of this cluster\n", path, keptPath)
}

// findReplacedVersion returns the version of the object key if next may replace it, or "" if there is no such object.
// If the object has commits which next may lack, it gets a copy.
func (s backupStorage) findReplacedVersion(ctx context.Context, command *cobra.Command, key string, next backup.Header) (_ string, err error) {
	object, err := s.bucket.OpenObject(ctx, key)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, object.Close()) }()
	keptID, err := s.checkReplacement(object, next)
	if err == nil && keptID != "" {
		if err = s.copyObject(ctx, object, key+"."+keptID); err == nil {
			warnOfKeptBackup(command, s.describePath(key), s.describePath(key+"."+keptID))
		}
	}
	if err != nil {
		return "", fmt.Errorf("%s: %w", s.describePath(key), err)
	}
	return object.Version, nil
}

// copyObject keeps an existing object key, which an earlier command has written whole.
func (s backupStorage) copyObject(ctx context.Context, source io.ReadSeeker, key string) error {
	if _, err := source.Seek(0, io.SeekStart); err != nil {
		return err
	}
	err := s.bucket.WriteObject(ctx, key, func(output io.Writer) error {
		_, err := io.Copy(output, source)
		return err
	}, func() (string, error) { return "", nil })
	if errors.Is(err, objectstore.ErrReplaced) {
		return nil
	}
	return err
}
