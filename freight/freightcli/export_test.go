package freightcli_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight/freightcli"
	"github.com/galloway-freight/fencetx/freight/freightservice"
)

// runCommand requires an exit code, and a match of expectedOutput in stdout followed by stderr.
func runCommand(t *testing.T, cluster *fencetxtest.Cluster, arguments string, expectedCode int, expectedOutput string) {
	t.Helper()
	runCommandAt(t, cluster.GetURL(0), arguments, expectedCode, expectedOutput)
}

func runCommandAt(t *testing.T, url, arguments string, expectedCode int, expectedOutput string) {
	t.Helper()
	root := cli.NewCommand("fencetx", freightservice.NewApplication(), cli.Options{})
	root.AddCommand(freightcli.NewCommands()...)
	var stdout, stderr strings.Builder
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	root.SetArgs(append(strings.Fields(arguments), "--url", url))
	code := cli.Execute(root)
	if output := stdout.String() + stderr.String(); code != expectedCode || !regexp.MustCompile(expectedOutput).MatchString(output) {
		t.Fatalf("%s: exit code %d with output %q, expected %d with %q", arguments, code, output, expectedCode, expectedOutput)
	}
}

func matchExactly(text string) string { return "^" + regexp.QuoteMeta(text) + "$" }

const (
	loadedInventory = `{"kind":"voyage","site":"site-01","id":"=1+1","quantity":9007199254740993}
{"kind":"voyage","site":"site-01","id":"007","quantity":5}
{"kind":"berth","site":"site-02","id":"'t Zand, \"Øst\""}
{"kind":"berth","site":"site-02","id":"B1"}
{"kind":"account","site":"site-03","id":"@C9","quantity":100}
`
	exportedInventory = `kind,site,id,quantity
voyage,site-01,'007,3
voyage,site-01,'=1+1,9007199254740993
berth,site-02,"''t Zand, ""Øst""",
berth,site-02,B1,
account,site-03,'@C9,70
`
	exportedBookingsCSV = `booking_id,status,kind,site,id,quantity,window,berth_request,is_held,revision,expires_at,metadata
'+2,committed,berth,site-02,B1,,1,0,false,0,,
'+2,committed,berth,site-02,B1,,2,0,true,0,,
bk-1,committed,voyage,site-01,'007,2,,,true,0,,
bk-1,committed,berth,site-02,B1,,1,0,true,0,,
bk-1,committed,account,site-03,'@C9,30,,,true,0,,
bk-3,cancelled,voyage,site-01,'007,1,,,false,0,,
`
	exportedBookingsJSON = `{"booking":{"id":"+2","berths":[{"choices":[{"site":"site-02","berth":"B1","window":"1"},{"site":"site-02","berth":"B1","window":"2"}]}]},` +
		`"status":"BOOKING_STATUS_COMMITTED","berths":[{"site":"site-02","berth":"B1","window":"2"}]}
{"booking":{"id":"bk-1","slots":[{"site":"site-01","voyage":"007","count":"2"}],"berths":[{"choices":[{"site":"site-02","berth":"B1","window":"1"}]}],` +
		`"payment":{"site":"site-03","account":"@C9","amount":"30"}},"status":"BOOKING_STATUS_COMMITTED","berths":[{"site":"site-02","berth":"B1","window":"1"}]}
{"booking":{"id":"bk-3","slots":[{"site":"site-01","voyage":"007","count":"1"}]},"status":"BOOKING_STATUS_CANCELLED"}
`
)

func TestExportBackupAndRestore(t *testing.T) {
	t.Chdir(t.TempDir())
	startCluster := func() *fencetxtest.Cluster {
		return fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{StableLeaders: true})
	}
	if err := os.WriteFile("initial.jsonl", []byte(loadedInventory), 0o600); err != nil {
		t.Fatal(err)
	}
	source := startCluster()
	runCommand(t, source, "backup cluster.backup", 0, ": 0 records")
	for _, arguments := range []string{"load initial.jsonl", "book --id bk-1 --slot site-01:007:2 --berth site-02:B1:1 --payment site-03:@C9:30",
		"book --id +2 --berth site-02:B1:1,site-02:B1:2", "book --id bk-3 --slot site-01:007:1", "cancel bk-3"} {
		runCommand(t, source, arguments, 0, "")
	}
	runCommand(t, source, "export --inventory - --format csv", 0, matchExactly(exportedInventory))
	runCommand(t, source, "export --bookings - --format csv", 0, matchExactly(exportedBookingsCSV))
	runCommand(t, source, "export --inventory inventory.CSV --bookings bookings.jsonl", 0, `^exported 5 inventory records and 3 bookings at timestamp \d+\n$`)
	runCommand(t, source, "export --json --inventory inventory.jsonl", 0, `^\{"timestamp":"\d+","inventoryCount":5,"bookingCount":0\}\n$`)
	// A command replaces only a file of its own kind.
	runCommand(t, source, "export --bookings bookings.csv", 0, "")
	runCommand(t, source, "export --inventory inventory.CSV --bookings bookings.csv", 0, "")
	runCommand(t, source, "export --inventory inventory.jsonl --bookings bookings.jsonl", 0, "")
	runCommand(t, source, "export --inventory bookings.jsonl", cli.ExitUsage, "is not an inventory export")
	runCommand(t, source, "export --bookings inventory.CSV", cli.ExitUsage, "is not a bookings export")
	runCommand(t, source, "backup inventory.CSV", cli.ExitUsage, "is not a backup")
	for path, expected := range map[string]string{"inventory.CSV": exportedInventory, "bookings.jsonl": exportedBookingsJSON} {
		if content, err := os.ReadFile(path); err != nil || string(content) != expected {
			t.Errorf("%s has %q, with error %v, expected %q", path, content, err, expected)
		}
	}
	runCommand(t, source, "export", cli.ExitUsage, "needs --inventory")
	runCommand(t, source, "export --inventory a --bookings ./a", cli.ExitUsage, "are both")
	runCommand(t, source, "export --inventory a --format xml", cli.ExitUsage, `--format "xml"`)
	runCommand(t, source, "export --inventory a --bookings missing/b", cli.ExitUsage, "missing/b")

	// Equal records from the second format are not created again.
	loaded := startCluster()
	runCommand(t, loaded, "load inventory.CSV", 0, "5 created")
	runCommand(t, loaded, "export --inventory - --format csv", 0, matchExactly(exportedInventory))
	runCommand(t, loaded, "load inventory.jsonl", 0, "0 created, 5 already existed")

	runCommand(t, source, "backup .", cli.ExitUsage, "not a regular file")
	runCommand(t, loaded, "backup loaded.backup", 0, ": 5 records")
	runCommand(t, source, "backup cluster.backup", 0, `^wrote backup \w{26} of \S+Z: 11 records, \d+ bytes, timestamp \d+\n$`)
	runCommand(t, loaded, "backup cluster.backup", cli.ExitUsage, "is of another cluster")
	runCommand(t, source, "restore --check --json cluster.backup", 0,
		`^\{"id":"\w{26}","timestamp":"\d+","createdAt":"[^"]+","instance":"\d+","instanceCreatedAt":"[^"]+","recordCount":11,"byteCount":\d+\}\n$`)
	runCommand(t, loaded, "restore cluster.backup", cli.ExitUsage, "not empty.*nothing was changed")
	restored := startCluster()
	runCommand(t, restored, "restore inventory.CSV", cli.ExitUsage, "not a backup.*nothing was changed")
	runCommand(t, restored, "restore cluster.backup", 0, "^restored backup .* 11 records")
	runCommand(t, restored, "export --bookings -", 0, matchExactly(exportedBookingsJSON))
	runCommand(t, restored, "export --inventory - --format csv", 0, matchExactly(exportedInventory))
	if paths, err := filepath.Glob("*.partial"); err != nil || len(paths) > 0 {
		t.Errorf("the commands left the files %q, with error %v", paths, err)
	}
}

func TestCSVExportHasMetadataAndLoadReportsDifferences(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("initial.jsonl", []byte(loadedInventory), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster := fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{StableLeaders: true})
	runCommand(t, cluster, "load initial.jsonl", 0, "")
	runCommand(t, cluster, "book --id bk-1 --slot site-01:007:2 --metadata customer=R&D --metadata order==1+1", 0, "")
	expectedRow := `bk-1,committed,voyage,site-01,'007,2,,,true,0,,"{""customer"":""R&D"",""order"":""=1+1""}"`
	runCommand(t, cluster, "export --bookings - --format csv", 0, regexp.QuoteMeta(expectedRow))
	runCommand(t, cluster, "load initial.jsonl", 0, `differs from the file's in 1 of 5 records.* voyage "007" at site-01 has 3, and the file 5`)
	runCommand(t, cluster, "load --json initial.jsonl", 0, `"differingCount":1`)
}

func TestExportKeepsOtherJSONFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "deployment.json")
	if err := os.WriteFile(path, []byte(`{"kind":"Deployment"}`), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster := fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{StableLeaders: true})
	runCommand(t, cluster, "export --inventory "+path, cli.ExitUsage, "is not an inventory export")
}
