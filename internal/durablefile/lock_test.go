package durablefile

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"testing"
)

func TestReplaceCheckedExcludesAnotherReplacement(t *testing.T) {
	t.Chdir(t.TempDir())
	write := func(io.Writer) error { return nil }
	endedContext, cancel := context.WithCancel(t.Context())
	cancel()
	err := ReplaceChecked(t.Context(), "backup", 0o600, write, func() error {
		return ReplaceChecked(endedContext, "backup", 0o600, write, func() error { return nil })
	})
	if names, _ := filepath.Glob("*"); !errors.Is(err, context.Canceled) || len(names) > 0 {
		t.Errorf("error is %v and the directory has %q, expected that the inner call waited and that no file remains", err, names)
	}
}
