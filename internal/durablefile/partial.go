package durablefile

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
)

// createPartial creates the temporary file of a replacement of path, and removes those that killed processes have
// left. A writer locks its file before the first write, so an unlocked one with content has no writer.
func createPartial(path string) (*os.File, error) {
	directory, name := filepath.Dir(path), filepath.Base(path)
	file, err := os.CreateTemp(directory, name+".*.partial")
	if err != nil {
		return nil, err
	}
	// Without locks, as on some network file systems, an abandoned file cannot be recognized.
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX) == nil {
		removeAbandonedFiles(directory, name)
	}
	return file, nil
}

// removeAbandonedFiles ignores errors: another user's file must not prevent the replacement.
func removeAbandonedFiles(directory, name string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if match := partialPattern.FindStringSubmatch(entry.Name()); match == nil || match[1] != name {
			continue
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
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
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB)
	if err == nil {
		err = os.Remove(path)
	}
	return errors.Join(err, file.Close())
}
