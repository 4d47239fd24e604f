package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/internal/builtin/backup"
	"github.com/galloway-freight/fencetx/internal/durablefile"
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
		return p.Timestamp < other.Timestamp
	default:
		// Timestamps start again in a restored cluster, and the commands' clocks may differ.
		return p.CreatedAt.Before(other.CreatedAt) && (hasSameNumber || p.Timestamp < other.Timestamp)
	}
}

// backupPoints is in the order of the snapshots.
type backupPoints []backupPoint

func listBackupPoints(directory string) (points backupPoints, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		number, isMember := parseMemberName(entry.Name())
		if !isMember {
			continue
		}
		point := backupPoint{Path: filepath.Join(directory, entry.Name()), number: number}
		point.Header, point.err = readBackupHeader(point.Path)
		index := len(points)
		for index > 0 && point.isBefore(points[index-1]) {
			index--
		}
		points = slices.Insert(points, index, point)
	}
	return points, WithExitCode(err, ExitUsage)
}

// parseMemberName recognizes the name of a backup in a directory of backups.
func parseMemberName(name string) (number int, isMember bool) {
	_, err := fmt.Sscanf(name, backupNameFormat, &number, new(string))
	return number, err == nil && filepath.Ext(name) == filepath.Ext(backupNameFormat)
}

// generatedNamePattern matches the names that planIncrement returns.
var generatedNamePattern = regexp.MustCompile(`^[0-9]{6}-[A-Z2-7]{8}\.backup$`)

func readBackupHeader(path string) (header backup.Header, _ error) {
	err := readFiles([]string{path}, func(inputs []io.Reader) (err error) {
		header, err = backup.ReadHeader(inputs[0])
		return err
	})
	if err != nil {
		return backup.Header{}, fmt.Errorf("%s: %w", path, err)
	}
	return header, nil
}

// readFiles calls read with the open files at paths.
func readFiles[Input io.Reader](paths []string, read func(inputs []Input) error) (err error) {
	var inputs []Input
	for _, path := range paths {
		file, openErr := os.Open(path)
		if openErr != nil {
			return WithExitCode(openErr, ExitUsage)
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		inputs = append(inputs, io.Reader(file).(Input))
	}
	return read(inputs)
}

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

// planIncrement returns the path of the next backup in directory, and the chain of its base.
func planIncrement(directory string) (path string, chain []string, _ error) {
	if err := durablefile.CreateDirectory(directory, 0o700); err != nil {
		return "", nil, WithExitCode(err, ExitUsage)
	}
	durablefile.RemoveAbandonedFiles(directory, generatedNamePattern.MatchString)
	points, err := listBackupPoints(directory)
	number := 1
	for _, point := range points {
		number = max(number, point.number+1)
	}
	if err == nil && len(points) > 0 {
		chain, err = points.listChain("")
	}
	return filepath.Join(directory, fmt.Sprintf(backupNameFormat, number, rand.Text()[:8])), chain, err
}

// resolveChain returns the files that restore the file at path, or the point at of the directory at path.
func resolveChain(path, at string) ([]string, error) {
	if info, err := os.Stat(path); at == "" && (err != nil || !info.IsDir()) {
		return []string{path}, nil
	}
	points, err := listBackupPoints(path)
	if err != nil {
		return nil, err
	}
	return points.listChain(at)
}

func printBackupPoints(command *cobra.Command, directory string) error {
	points, err := listBackupPoints(directory)
	if err != nil {
		return err
	}
	lines := []string{fmt.Sprintf("%d backups", len(points))}
	for _, point := range points {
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
