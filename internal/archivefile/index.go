package archivefile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/galloway-freight/fencetx/internal/durablefile"
)

// The index of a directory has a line with the name of each data file.
//
// Invariant: a data file is in the index before any of its records is freed, and leaves it only together with the addition
// of the files that replace it.
const (
	indexName = "archive-index.txt"
	// indexedSuffix ends the ID of a segment that must be in an index, so a lost index is noticed too.
	indexedSuffix = "_v2"
)

// indexMutex serializes the segments of a process. LockDirectory excludes other processes.
var indexMutex sync.Mutex

// readIndex returns sorted names, and fs.ErrNotExist if directory has no index.
func readIndex(directory string) ([]string, error) {
	content, err := os.ReadFile(filepath.Join(directory, indexName))
	return slices.Sorted(strings.FieldsSeq(string(content))), err
}

// updateIndex creates the index if necessary. removedName may be empty.
func updateIndex(directory, removedName string, addedNames ...string) error {
	indexMutex.Lock()
	defer indexMutex.Unlock()
	previous, err := readIndex(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	names := slices.DeleteFunc(slices.Concat(previous, addedNames), func(name string) bool { return name == removedName })
	slices.Sort(names)
	if names = slices.Compact(names); err == nil && slices.Equal(names, previous) {
		return nil
	}
	return durablefile.ReplaceContent(filepath.Join(directory, indexName), fileMode, []byte(strings.Join(append(names, ""), "\n")))
}

// mayBeUnlisted reports whether the data file of s is from a release without an index, or belongs to one of unfinished.
func (s *Segment) mayBeUnlisted(unfinished []*Segment) bool {
	stem := strings.TrimSuffix(s.stem, unconfirmedSuffix)
	return !strings.HasSuffix(stem, indexedSuffix) || slices.ContainsFunc(unfinished, func(other *Segment) bool { return other.stem == stem })
}

// addUnlistedFiles adds the data files to the index for which Segment.mayBeUnlisted holds.
func addUnlistedFiles(directory string) error {
	segments, dataErr := listSegments(directory, "", dataExtension)
	unfinished, manifestErr := listSegments(directory, "", manifestExtension)
	if err := errors.Join(dataErr, manifestErr); err != nil {
		return err
	}
	var names []string
	for _, segment := range segments {
		if segment.mayBeUnlisted(unfinished) {
			names = append(names, segment.getDataName())
		}
	}
	return updateIndex(directory, "", names...)
}

// checkUnlisted fails if the index has the data file of s, which does not exist.
func (s *Segment) checkUnlisted() error {
	names, err := readIndex(filepath.Dir(s.stem))
	if slices.Contains(names, s.getDataName()) {
		return fmt.Errorf("%w: %s is missing, and its records may be freed; restore it, or remove its %s file", ErrDamaged, s.getPath(dataExtension), manifestExtension)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// checkIndex compares the index of directory with segments, which are its data files.
func checkIndex(directory string, segments, unfinished []*Segment) error {
	names, err := readIndex(directory)
	if errors.Is(err, fs.ErrNotExist) && len(segments)+len(unfinished) == 0 {
		return fmt.Errorf("%w: %s has neither a file of an archive nor an %s", ErrDamaged, directory, indexName)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var missingNames []string
	for _, name := range names {
		if _, err := os.Stat(filepath.Join(directory, name)); errors.Is(err, fs.ErrNotExist) {
			missingNames = append(missingNames, name)
		} else if err != nil {
			return err
		}
	}
	if len(missingNames) > 0 {
		return fmt.Errorf("%w: %d of the %d files in %s are missing, the first of which is %.256s",
			ErrDamaged, len(missingNames), len(names), filepath.Join(directory, indexName), missingNames[0])
	}
	for _, segment := range segments {
		if _, isListed := slices.BinarySearch(names, segment.getDataName()); !isListed && !segment.mayBeUnlisted(unfinished) {
			return fmt.Errorf("%w: %s is missing or lacks %s, so other files may be missing too", ErrDamaged, filepath.Join(directory, indexName), segment.getDataName())
		}
	}
	return nil
}
