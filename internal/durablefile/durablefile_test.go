package durablefile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// recordSyncs returns a list that gets the name of each synced file, with the content of watchedPath at that time.
func recordSyncs(t *testing.T, watchedPath string) *[]string {
	var syncs []string
	t.Cleanup(func() { syncFile = (*os.File).Sync })
	syncFile = func(file *os.File) error {
		name := file.Name()
		if strings.HasSuffix(name, ".partial") {
			name = "partial"
		}
		content, _ := os.ReadFile(watchedPath)
		syncs = append(syncs, fmt.Sprintf("%s=%s", name, content))
		return file.Sync()
	}
	return &syncs
}

func TestEachChangeIsSynced(t *testing.T) {
	t.Chdir(t.TempDir())
	const path = "a/b/file"
	syncs := recordSyncs(t, path)
	err := errors.Join(CreateDirectory("a/b/", 0o700), ReplaceContent(path, 0o600, []byte("old")),
		ReplaceContent(path, 0o600, []byte("new")), Remove(path), Remove(path))
	expected := []string{".=", "a=", "partial=", "a/b=old", "partial=old", "a/b=new", "a/b="}
	if err != nil || !slices.Equal(*syncs, expected) {
		t.Errorf("syncs are %q, with error %v, expected %q", *syncs, err, expected)
	}
}

func TestFailedWriteChangesNothing(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := ReplaceContent("file", 0o600, []byte("old")); err != nil {
		t.Fatal(err)
	}
	err := Replace("file", 0o600, func(output io.Writer) error {
		_, err := output.Write(make([]byte, 2*bufferBytes))
		return errors.Join(err, io.ErrUnexpectedEOF)
	})
	content, _ := os.ReadFile("file")
	names, _ := filepath.Glob("*")
	if !errors.Is(err, io.ErrUnexpectedEOF) || string(content) != "old" || len(names) != 1 {
		t.Errorf("error is %v, content %.16q and files %q, expected the old file alone", err, content, names)
	}
}

func TestReplaceKeepsLinkAndSetsMode(t *testing.T) {
	t.Chdir(t.TempDir())
	err := errors.Join(os.WriteFile("target", nil, 0o666), os.Symlink("target", "link"),
		ReplaceContent("link", 0o600, []byte("key")))
	info, statErr := os.Stat("target")
	if err := errors.Join(err, statErr); err != nil {
		t.Fatal(err)
	}
	if info.Mode() != 0o600 || info.Size() != 3 {
		t.Errorf("target has mode %s and %d bytes, expected 0600 and 3", info.Mode(), info.Size())
	}
}

func TestCheckKind(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := CheckKind(path, "a backup", "MAGIC"); err != nil {
		t.Errorf("an absent file is refused: %v", err)
	}
	for content, isAccepted := range map[string]bool{"": true, "MAGIC1": true, "OTHER": true, "MAG": false, "a,b\n": false} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := CheckKind(path, "a backup", "MAGIC", "OTHER"); (err == nil) != isAccepted {
			t.Errorf("content %q: error is %v, expected isAccepted=%t", content, err, isAccepted)
		}
	}
}

func TestReplaceAllCheckedLocksEveryFileFirst(t *testing.T) {
	t.Chdir(t.TempDir())
	write := func([]io.Writer) error { return nil }
	var lockPaths []string
	err := ReplaceAllChecked(t.Context(), []string{"b", "a"}, 0o600, write, func() error {
		lockPaths, _ = filepath.Glob("*" + lockSuffix)
		return io.ErrUnexpectedEOF
	})
	if names, _ := filepath.Glob("*"); !errors.Is(err, io.ErrUnexpectedEOF) || len(lockPaths) != 2 || len(names) > 0 {
		t.Errorf("error is %v, locks were %q and files are %q, expected two locks and no file", err, lockPaths, names)
	}
	if err := os.Symlink(".", "link"); err != nil {
		t.Fatal(err)
	}
	if ReplaceAllChecked(t.Context(), []string{"a", "link/a"}, 0o600, write, func() error { return nil }) == nil {
		t.Error("two paths of one file are accepted")
	}
}

func TestOnlyUnsupportedDirectorySyncIsIgnored(t *testing.T) {
	t.Cleanup(func() { syncFile = (*os.File).Sync })
	for _, test := range []struct {
		errno                  syscall.Errno
		isDirectory, isIgnored bool
	}{{syscall.EINVAL, true, true}, {syscall.ENOTSUP, true, true}, {syscall.EIO, true, false}, {syscall.EINVAL, false, false}} {
		t.Chdir(t.TempDir())
		syncFile = func(file *os.File) error {
			if info, err := file.Stat(); err != nil || info.IsDir() != test.isDirectory {
				return err
			}
			return &os.PathError{Op: "sync", Path: file.Name(), Err: test.errno}
		}
		err := errors.Join(CreateDirectory("a", 0o700), ReplaceContent("a/file", 0o600, []byte("new")))
		if (err == nil) != test.isIgnored {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}
