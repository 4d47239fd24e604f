package version

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func createDirectory(t *testing.T, content fileContent) string {
	t.Helper()
	directory := t.TempDir()
	data, err := json.Marshal(content)
	if err == nil {
		err = os.WriteFile(filepath.Join(directory, fileName), data, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestLaterStoredVersionIsRefused(t *testing.T) {
	err := CheckStored(createDirectory(t, newFileContent(Current+1, Current+1)), slog.New(slog.DiscardHandler))
	if expected := fmt.Sprint("needs cluster version ", Current+1); !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("error = %v, expected %q", err, expected)
	}
}

func TestStoredVersionRisesToCurrent(t *testing.T) {
	for name, directory := range map[string]string{
		"absent":             t.TempDir(),
		"version 4":          createDirectory(t, newFileContent(4, 4)),
		"unfinished upgrade": createDirectory(t, newFileContent(4, 7)),
		"current":            createDirectory(t, newFileContent(Current, Current)),
		"damaged":            createDirectory(t, fileContent{Active: Current + 1, Required: Current + 1}),
	} {
		if err := CheckStored(directory, slog.New(slog.DiscardHandler)); err != nil {
			t.Errorf("%s: CheckStored: %v", name, err)
		}
		if err := StoreCurrent(directory); err != nil {
			t.Errorf("%s: StoreCurrent: %v", name, err)
		}
		stored, err := readFile(filepath.Join(directory, fileName))
		if err != nil || stored.Active != Current || stored.Required != Current {
			t.Errorf("%s: the file has %+v with error %v, expected version %d", name, stored, err, Current)
		}
	}
}
