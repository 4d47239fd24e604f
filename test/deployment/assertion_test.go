package deployment_test

import (
	"errors"
	"os"
	"testing"

	"github.com/galloway-freight/fencetx/test/processtest"
)

func checkErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("error = %v; expected %v", err, expected)
	}
}

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	processtest.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
}
