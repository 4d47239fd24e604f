package freightcli_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight/freightcli"
	"github.com/galloway-freight/fencetx/freight/freightservice"
)

// callbackWriter discards its input.
type callbackWriter func()

func (w callbackWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

func TestEarlierSnapshotReplacesExport(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("initial.jsonl", []byte(loadedInventory), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster := fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{StableLeaders: true})
	runCommand(t, cluster, "load initial.jsonl", 0, "")
	earlier := cli.NewCommand("fencetx", freightservice.NewApplication(), cli.Options{})
	earlier.AddCommand(freightcli.NewCommands()...)
	earlier.SetArgs([]string{"export", "--inventory", "inventory.csv", "--bookings", "-", "--format", "csv", "--url", cluster.GetURL(0)})
	earlier.SetErr(t.Output())
	earlier.SetOut(callbackWriter(sync.OnceFunc(func() {
		runCommand(t, cluster, "book --id bk-1 --slot site-01:007:2", 0, "")
		runCommand(t, cluster, "export --inventory inventory.csv", 0, "")
	})))
	code := cli.Execute(earlier)
	content, err := os.ReadFile("inventory.csv")
	if paths, _ := filepath.Glob("inventory.csv.*"); code == 0 || len(paths) > 0 || !strings.Contains(string(content), "007,3") {
		t.Errorf("exit code %d, further files %q, and content %q with error %v; expected a failure and only the later export", code, paths, content, err)
	}
}
