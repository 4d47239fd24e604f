package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/durablefile"
	"github.com/galloway-freight/fencetx/internal/objectstore"
)

// backupNameFormat has a backup's number in its directory, and a random part that keeps concurrent commands apart.
const backupNameFormat = "%06d-%8s.backup"

// backupPoint is a state that the backups of a directory can restore.
type backupPoint struct {
	backup.Header
	Path   string `json:"path"`
	number int
	// err is that of the header, which is then zero.
	err error
}

// isBefore reports whether p has an earlier snapshot than other, whose number is not higher. Commands that overlap do
// not take their snapshots in the order of their numbers.
func (p backupPoint) isBefore(other backupPoint) bool {
	hasSameNumber := p.number == other.number
	switch {
	case p.err != nil || other.err != nil:
		// Of two such backups, the damaged one may be the later.
		return hasSameNumber && p.err == nil
	case p.BaseID == other.ID:
		return false
	case p.Instance == other.Instance && p.LegacyID == other.LegacyID && (p.Instance != 0 || hasSameNumber):
		return p.IsBefore(other.Header)
	default:
		// Timestamps start again in a restored cluster, and the commands' clocks may differ.
		return p.CreatedAt.Before(other.CreatedAt) && (hasSameNumber || p.Timestamp < other.Timestamp)
	}
}

// backupPoints is in the order of the snapshots.
type backupPoints []backupPoint

func (s backupStorage) listPoints(ctx context.Context, directory string) (points backupPoints, _ error) {
	names, err := s.listNames(ctx, directory)
	for _, name := range names {
		number, isMember := parseMemberName(name)
		if !isMember {
			continue
		}
		point := backupPoint{Path: filepath.Join(directory, name), number: number}
		point.Header, point.err = s.readHeader(ctx, point.Path)
		index := len(points)
		for index > 0 && point.isBefore(points[index-1]) {
			index--
		}
		points = slices.Insert(points, index, point)
	}
	return points, err
}

// parseMemberName recognizes the name of a backup in a directory of backups.
func parseMemberName(name string) (number int, isMember bool) {
	_, err := fmt.Sscanf(name, backupNameFormat, &number, new(string))
	return number, err == nil && filepath.Ext(name) == filepath.Ext(backupNameFormat)
}

// generatedNamePattern matches the names that planIncrement returns.
var generatedNamePattern = regexp.MustCompile(`^[0-9]{6}-[A-Z2-7]{8}\.backup$`)

// findPoint returns the index of the backup with the ID at, of the last one up to the time at or, if at is empty, of the last one.
func (points backupPoints) findPoint(at string) (int, error) {
	limit, timeErr := time.Parse(time.RFC3339, at)
	for index, point := range slices.Backward(points) {
		// A damaged header has the zero time, so it is reported and not skipped.
		if at == "" || point.ID == at || timeErr == nil && !point.CreatedAt.After(limit) {
			return index, point.err
		}
	}
	return 0, WithExitCode(fmt.Errorf("none of the %d backups matches --at %q, which is an ID or an RFC 3339 time; see --list", len(points), at), ExitUsage)
}

// listChain returns the paths from a full backup to the result of findPoint.
func (points backupPoints) listChain(at string) (paths []string, _ error) {
	index, err := points.findPoint(at)
	if err != nil {
		return nil, err
	}
	neededID := points[index].ID
	for _, point := range slices.Backward(points[:index+1]) {
		if neededID != "" && point.ID == neededID {
			paths, neededID = slices.Insert(paths, 0, point.Path), point.BaseID
		}
	}
	if neededID != "" {
		return nil, WithExitCode(fmt.Errorf("%s is based on backup %s, which is missing or damaged", paths[0], neededID), ExitUsage)
	}
	return paths, nil
}

// planIncrement plans the next backup in directory. It is a full one unless the command and each recipient can read the last chain.
func (s backupStorage) planIncrement(ctx context.Context, directory string) (plan backupPlan, _ error) {
	if destination, err := s.openContinuous(ctx, directory); err != nil {
		return plan, err
	} else if destination != nil {
		return plan, WithExitCode(fmt.Errorf("%s has a continuous backup; choose another destination", s.describePath(directory)), ExitUsage)
	}
	if err := objectstore.NewTree(s.bucket, directory).CheckRoot(ctx); errors.Is(err, objectstore.ErrRootIsObject) {
		return plan, WithExitCode(err, ExitUsage)
	} else if err != nil {
		return plan, err
	}
	if s.bucket == nil {
		if err := durablefile.CreateDirectory(directory, 0o700); err != nil {
			return plan, WithExitCode(err, ExitUsage)
		}
		durablefile.RemoveAbandonedFiles(directory, generatedNamePattern.MatchString)
	}
	points, err := s.listPoints(ctx, directory)
	number := 1
	for _, point := range points {
		number = max(number, point.number+1)
	}
	plan.path = filepath.Join(directory, fmt.Sprintf(backupNameFormat, number, rand.Text()[:8]))
	if err != nil || len(points) == 0 {
		return plan, err
	}
	last := points[len(points)-1]
	if last.IsEncrypted && len(s.keys.identities) == 0 {
		plan.predecessor, plan.fullBackupCause = &last.Header, "the differences from an encrypted one need --identity-file"
	} else if !s.keys.recipients.CanDecrypt(last.Header) {
		plan.predecessor, plan.fullBackupCause = &last.Header, "a --recipient cannot decrypt the last one"
	} else if plan.baseChain, err = points.listChain(""); err != nil {
		return plan, err
	}
	return plan, s.keys.checkEncryption(last.Header)
}

// resolveChain returns the files that restore the file at path, or the point at of the directory at path.
func (s backupStorage) resolveChain(ctx context.Context, path, at string) ([]string, error) {
	if isDirectory, err := s.isDirectory(ctx, path); err != nil || at == "" && !isDirectory {
		return []string{path}, err
	}
	points, err := s.listPoints(ctx, path)
	if err != nil {
		return nil, err
	}
	return points.listChain(at)
}

func (s backupStorage) printPoints(ctx context.Context, command *cobra.Command, directory string) error {
	points, err := s.listPoints(ctx, directory)
	if err != nil {
		return err
	}
	lines := []string{fmt.Sprintf("%d backups", len(points))}
	for index := range points {
		point := &points[index]
		point.Path = s.describePath(point.Path)
		kind := "full"
		if point.BaseID != "" {
			kind = "incremental"
		}
		if point.err == nil {
			lines = append(lines, fmt.Sprintf("%s  %s  %-11s  %s", point.ID, point.CreatedAt.Format(backupTimeFormat), kind, point.Path))
		}
		err = errors.Join(err, point.err)
	}
	return errors.Join(PrintResult(command, map[string]any{"backups": points}, strings.Join(lines, "\n")), err)
}
