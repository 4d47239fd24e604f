package manual

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// A user starts from a copy of an example, which can import no internal package and read no file of the checkout.
func TestExamplesPassInAnotherModule(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles every example")
	}
	const modulePath = "github.com/galloway-freight/fencetx"
	checkout, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	for _, arguments := range [][]string{
		{"cp", "-R", checkout + "/examples/.", checkout + "/go.mod", checkout + "/go.sum", "."},
		{"go", "mod", "edit", "-module", "example.com/copy",
			"-require", modulePath + "@v0.0.0", "-replace", modulePath + "=" + checkout},
		{"go", "test", "-short", "-p", "2", "./..."},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, output)
		}
	}
}
