package durablefile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// maxPrefixBytes bounds the prefixes of CheckKind.
const maxPrefixBytes = 512

// urlPattern matches a scheme (RFC 3986, 3.1) and the start of an authority.
var urlPattern = regexp.MustCompile(`^\s*([A-Za-z][A-Za-z0-9+.:-]*)://`)

// CheckLocalPath refuses a URL, which the operating system would take for a relative path. The error omits all but the
// scheme, because a URL may contain a password.
func CheckLocalPath(path string) error {
	if match := urlPattern.FindStringSubmatch(path); match != nil {
		return fmt.Errorf("%s://... is a URL; expected a path in the local file system", match[1])
	}
	return nil
}

// CheckOutputPath returns an error unless path names a regular file, or no file in an existing directory.
func CheckOutputPath(path string) error {
	_, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) && path != "" {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return fmt.Errorf("output path %q: %w", path, err)
		}
		return nil
	}
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return errors.Join(fmt.Errorf("output path %q is not a regular file", path), err)
	}
	return nil
}

// CheckKind returns an error if path names a regular file that is not empty and starts with none of prefixes.
// kind describes a file that starts with one, such as "a backup".
func CheckKind(path, kind string, prefixes ...string) error {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	start, err := io.ReadAll(io.LimitReader(file, maxPrefixBytes))
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(string(start), prefix) }) {
		return nil
	}
	return fmt.Errorf("output path %q exists and is not %s; choose another path, or remove the file", path, kind)
}
