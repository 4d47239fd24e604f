package durablefile

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
)

// createPartial creates the temporary file of a replacement of path, and removes those that killed processes have
// left. A writer uses a file only once it has locked it, so an unlocked one may be removed.
func createPartial(path string) (*os.File, error) {
	directory, name := filepath.Dir(path), filepath.Base(path)
	RemoveAbandonedFiles(directory, func(target string) bool { return target == name })
	for {
		file, err := os.CreateTemp(directory, name+".*.partial")
		if err != nil || lockFile(file, lockExclusive) != nil || !isUnlinked(file) {
			return file, err
		}
		if err := file.Close(); err != nil {
			return nil, err
		}
	}
}

// RemoveAbandonedFiles removes the temporary files that killed processes have left for the names that isTarget selects.
// It ignores errors: another user's file must not prevent a replacement. Without locks, as on some network file systems,
// an abandoned file cannot be recognized.
func RemoveAbandonedFiles(directory string, isTarget func(name string) bool) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if match := partialPattern.FindStringSubmatch(entry.Name()); match != nil && isTarget(match[1]) && entry.Type().IsRegular() {
			_ = removeUnlockedFile(filepath.Join(directory, entry.Name()))
		}
	}
}

var partialPattern = regexp.MustCompile(`^(.+)\.[0-9]+\.partial$`)

func removeUnlockedFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	err = lockFile(file, tryLockShared)
	if err == nil {
		err = os.Remove(path)
	}
	return errors.Join(err, file.Close())
}
