package freightcli_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight/freightcli"
	"github.com/galloway-freight/fencetx/freight/freightservice"
)

func TestCommands(t *testing.T) {
	application := freightservice.NewApplication()
	cluster := fencetxtest.Start(t, application, fencetxtest.Options{StableLeaders: true})
	const inventory = "Kind;Site;ID;Quantity\r\nvoyage;site-02;V:1;5\r\nberth;site-02;B1;\r\nberth;site-03;B7;\r\naccount;site-01;C9;100\r\n"
	inventoryPath := filepath.Join(t.TempDir(), "inventory.csv")
	if err := os.WriteFile(inventoryPath, []byte(inventory), 0o600); err != nil {
		t.Fatal(err)
	}

	// The steps run in order. expectedOutput is a regular expression for stdout followed by stderr.
	for _, step := range []struct {
		arguments, input string
		expectedCode     int
		expectedOutput   string
	}{
		{"load -", inventory + "voyage;site-09;V2;5\r\n", cli.ExitUsage, `line 6: site "site-09".*nothing was loaded`},
		{"quote --voyage site-02:V:1", "", cli.ExitUsage, `voyage "V:1" does not exist`},
		{"load " + inventoryPath + ".missing", "", cli.ExitUsage, `inventory.csv.missing`},
		{"load " + inventoryPath, "", 0, `^loaded 4 records: 4 created, 0 already existed\n$`},
		{"load -", "kind,site,id\nberth,site-02,Pier\u00a01\n", 0, `1 created.*\nwarning: id "Pier\\u00a01"`},
		{"book --id bk-1 --slot site-02:V:1:2 --berth site-02:B1:480,site-03:B7:480 --payment site-01:C9:30", "", 0,
			`^booking bk-1: committed\n  berth B1 window 480 at site-02\n$`},
		{"book --json -", "\ufeff" + `{"booking": {"id": "bk-2", "berths": [{"choices": [{"site": "site-03", "berth": "B7", "window": 0}]}]}}`, 0,
			`"status": ?"BOOKING_STATUS_COMMITTED".*"commitTimestamp"`},
		{"book --payment site-01:C9:1", "", 0, `^booking bk-\w{26}: committed\n$`},
		{"book --id bk-3 --slot site-02:V:1:4", "", cli.ExitRejected, `^booking bk-3: rejected\n.*voyage "V:1"`},
		{"load --json " + inventoryPath, "", 0, `^\{"recordCount":4,"createdCount":0,"existingCount":4,"differingCount":2\}\nwarning: the stored quantity`},
		{"quote --voyage site-02:V:1 --berth site-02:B1:480 --berth site-03:B7:480 --account site-01:C9", "", 0,
			`^voyage V:1 at site-02: 3 free slots\nberth B1 window 480 at site-02: held by booking bk-1\nberth B7 window 480 at site-03: free\naccount C9 at site-01: balance 69\n$`},
		{"get-booking bk-1", "", 0, `^booking bk-1: committed\n  berth B1 window 480 at site-02\n$`},
		{"list-bookings --voyage site-02:V:1", "", 0, `^booking bk-1: committed\n  berth B1 window 480 at site-02\n$`},
		{"list-bookings --account site-01:C9 --limit 1", "", 0, `(?s)^booking .*\ncursor \S+\n$`},
		{"list-bookings --json --account site-01:C9", "", 0, `"amount": ?"30"`},
		{"list-bookings --voyage site-02:V2", "", cli.ExitUsage, `voyage "V2" does not exist`},
		{"list-bookings", "", cli.ExitUsage, `voyage account`},
		{"free-windows --berth site-02:B1 --start 477 --end 482", "", 0, `: 477-479, 481\n$`},
		{"free-windows --berth site-02:B1 --limit 2", "", 0, `: 0-1\ncontinue with --start 2\n$`},
		{"records --site site-02 --prefix v/", "", 0, `^"v/V:1" = 3\n$`},
		{"records --site site-02 --start w/ --limit 1", "", 0, `^"w/B1/480" = "bk-1"\ncursor \S+\n$`},
		{"records --index freight.by_voyage --term=\x0esite-02\x06V:1", "", 0, `^"k/bk-1" = `},
		{"cancel bk-1", "", 0, `^booking bk-1: cancelled\n$`},
		{"quote --json -", `{"voyages": [{"site": "site-02", "voyage": "V:1"}]}`, 0, `"quantity": ?"5"`},
		{"cancel bk-3", "", cli.ExitFailure, `booking "bk-3" has not committed`},
		{"book --slot site-02:V1", "", cli.ExitUsage, `--slot "site-02:V1" does not have the form`},
		{"book --slot site-02:V:1:0", "", cli.ExitUsage, `slots\[0\].count 0`},
		{"book -", `{"booking": {"id": "bk-4", "payments": {}}}`, cli.ExitUsage, `unknown field "payments"`},
		{"book -", `{}`, cli.ExitUsage, `no field "booking"`},
		{"book --payment site-01:C9:1 --payment site-01:C9:2", "", cli.ExitUsage, `--payment.* is repeated`},
		{"book --slot site-02:V:1:1 --payment=", "", cli.ExitUsage, `--payment.* is empty`},
		{"book --slot site-02:V:1:1 --id=", "", cli.ExitUsage, `--id.* is empty`},
		{"book - --payment site-01:C9:1", `{"booking": {"payment": {"amount": 1}}}`, cli.ExitUsage, `at most one`},
		{"book -", `{"booking": {"payment": {"site": "site-01", "account": "C9"}}}`, cli.ExitUsage, `payment.amount is missing`},
		{"load -", "kind;site;id\nberth;site-02;Pier,East\nberth;site-02;1,2\nberth;site-02;A:1,B\n", 0, `3 created`},
		{`book --berth site-02:Pier,East:5 --berth site-02:Pier,East:5,site-02:1,2:5 --berth site-02:A:1\,B:5`, "", 0,
			`berth Pier,East window 5.*\n.*berth 1,2 window 5.*\n.*berth A:1,B window 5`},
		{"quote --account C9", "", cli.ExitUsage, `--account "C9" does not have the form`},
		{"quote", "", cli.ExitUsage, `names no record`},
		{"load -", "kind,site,id,quantity\nvoyage,site-03,V3,3\n", 0, `1 created`},
		{"reserve --id rs-1 --slot site-03:V3:1", "", cli.ExitUsage, `--expires-in is 0s`},
		{"reserve --id rs-1 --slot site-03:V3:1 --expires-in 1h", "", 0, `^booking rs-1: reserved\n  expires at 2\S+Z\n$`},
		{"amend --id rs-1 --slot site-03:V3:3 --metadata reference", "", cli.ExitUsage, `KEY=VALUE`},
		{"amend --id rs-1 --slot site-03:V3:3 --metadata reference=a=b", "", 0, `^booking rs-1: reserved\n$`},
		{"amend --json --id rs-1 --slot site-03:V3:4", "", cli.ExitRejected, `"REJECTION_CAUSE_SOLD_OUT", ?"site": ?"site-03", ?"id": ?"V3"`},
		{"amend --amendment-id am-1 --id rs-1 --slot site-03:V3:4", "", cli.ExitRejected, `^amendment am-1: rejected\n`},
		{"confirm rs-1", "", 0, `^booking rs-1: committed\n$`},
		{"confirm --json rs-1", "", 0, `"isRepeat": ?true`},
		{"get-booking --content rs-1", "", 0, `committed\n  voyage V3 at site-03: 3 slots\n  metadata "reference": "a=b"\n  revision 1\n$`},
		{"changes", "", 0, `(?s)bk-1: committed\n.*bk-1: cancelled\n.*rs-1: reserved\n.*rs-1: reserved, revision 1\n.*rs-1: committed, revision 1\n.*cursor \S+\n$`},
		{"changes --limit 1 --json", "", 0, `^\{.*"hasMore": ?true\}\n$`},
		{"changes --cursor rs-1", "", cli.ExitUsage, `cursor "rs-1" is malformed`},
		{"cancel rs-1", "", 0, `cancelled`},
		{"confirm rs-1", "", cli.ExitRejected, `^booking rs-1: cancelled\n`},
	} {
		root := cli.NewCommand("fencetx", application, cli.Options{})
		root.AddCommand(freightcli.NewCommands()...)
		var stdout, stderr strings.Builder
		root.SetIn(strings.NewReader(step.input))
		root.SetOut(&stdout)
		root.SetErr(&stderr)
		root.SetArgs(append(strings.Fields(step.arguments), "--url", cluster.GetURL(0)))
		code := cli.Execute(root)
		if output := stdout.String() + stderr.String(); code != step.expectedCode || !regexp.MustCompile(step.expectedOutput).MatchString(output) {
			t.Fatalf("%s: exit code %d with output %q, expected %d with %q", step.arguments, code, output, step.expectedCode, step.expectedOutput)
		}
	}
}

func TestDemoBooksOnceAcrossRestarts(t *testing.T) {
	cluster := fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{StableLeaders: true})
	devCluster := cli.DevCluster{URLs: []string{cluster.GetURL(0)}, Sites: cluster.GetSites(), Client: cluster.Dial()}
	const expected = `booking demo-1: committed
  berth B1 window 100 at site-02
voyage V1 at site-02: 9998 free slots
voyage V2 at site-03: 9997 free slots
berth B1 window 100 at site-02: held by booking demo-1
account C9 at site-01: balance 999875000
`
	for range 2 {
		var output strings.Builder
		command := &cobra.Command{}
		command.SetOut(&output)
		command.SetContext(t.Context())
		for _, runHook := range []cli.DevHook{freightcli.SeedInventory, freightcli.RunDemo} {
			if err := runHook(t.Context(), command, devCluster); err != nil {
				t.Fatal(err)
			}
		}
		if output.String() != expected {
			t.Fatalf("output is %q, expected %q", output.String(), expected)
		}
	}
}
