package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/galloway-freight/fencetx/cli"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/internal/bench/history"
	"github.com/galloway-freight/fencetx/internal/testmode"
)

// TestMain makes the test binary serve as the fencetx binary, for the command and for its nodes.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == "node" || os.Args[1] == "bench") {
		root := cli.NewCommand("fencetx", freightservice.NewApplication(), cli.Options{RegisterFaultProcedures: RegisterProcedures})
		root.AddCommand(NewCommand())
		os.Exit(cli.Execute(root))
	}
	os.Exit(m.Run())
}

func runCommand(t *testing.T, arguments ...string) (stdout, stderr string, exitCode int) {
	t.Helper()
	var output, diagnostics bytes.Buffer
	command := exec.CommandContext(t.Context(), os.Args[0], append([]string{"bench"}, arguments...)...)
	command.Env = append(os.Environ(), "GORACE=halt_on_error=1 atexit_sleep_ms=0")
	command.Stdout, command.Stderr = &output, &diagnostics
	if err := command.Run(); command.ProcessState == nil {
		t.Fatal(err)
	}
	return output.String(), diagnostics.String(), command.ProcessState.ExitCode()
}

// runVerified runs the command with --json and requires a verified result.
func runVerified(t *testing.T, arguments ...string) report {
	t.Helper()
	stdout, stderr, exitCode := runCommand(t, append(arguments, "--json")...)
	var result report
	if err := json.Unmarshal([]byte(stdout), &result); err != nil || exitCode != 0 || !result.IsVerified {
		t.Fatalf("bench %v: exit code %d, JSON error %v\n%s%s", arguments, exitCode, err, stdout, stderr)
	}
	t.Log(result.formatText())
	return result
}

const adaptivePlacementFlag = " --tuning fixed-placement=false"

// runScenario runs a small scenario on a cluster of the command's own, and requires that it is removed.
// Placement is fixed unless arguments include adaptivePlacementFlag, or the mode is strict.
func runScenario(t *testing.T, arguments string) report {
	t.Helper()
	directory := t.TempDir()
	const defaultFlags = "--sites 3 --rtt 2ms --records-per-site 200 --rate 100 --duration 2s --warm-up 0s --tuning fixed-placement=true "
	arguments += testmode.SelectValue(adaptivePlacementFlag, "")
	result := runVerified(t, append(strings.Fields(defaultFlags+arguments), "--data-dir", directory)...)
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("--data-dir has the entries %v and the error %v, expected none", entries, err)
	}
	if result.Goodput == 0 {
		t.Error("goodput = 0")
	}
	return result
}

func getSuccessCount(result report, operation string) int {
	for _, summary := range result.Operations {
		if summary.Operation == operation {
			return summary.SuccessCount
		}
	}
	return 0
}

func TestMixWritesEveryOperationToTheHistory(t *testing.T) {
	path, profileDirectory := filepath.Join(t.TempDir(), "history.jsonl"), t.TempDir()
	result := runScenario(t, fmt.Sprintf("--scenario mix --history %s --profile-dir %s --profile-nodes site-02", path, profileDirectory))
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	counts := map[string]int{}
	for entry, err := range history.ReadEntries(file) {
		if err != nil || entry.End < entry.Start {
			t.Fatalf("entry %+v has the error %v or ends before it starts", entry, err)
		}
		counts[entry.Operation]++
		counts["items"] += len(entry.Items)
		if entry.Response != nil && entry.Response.Status == "committed" && entry.Response.Timestamp == 0 {
			t.Errorf("commit %+v has no timestamp", entry)
		}
	}
	operationCount := result.Verification.ResolvedCount
	for _, summary := range result.Operations {
		operationCount += summary.Count
	}
	if actual := counts["book"] + counts["quote"] + counts["cancel"]; actual < operationCount || counts["header"] != 1 || counts["items"] != 3*180 {
		t.Errorf("the history has %v, expected %d operations, one header and 540 items", counts, operationCount)
	}
	if getSuccessCount(result, "quote") == 0 || getSuccessCount(result, "cancel") == 0 || result.Resources.NodeCPU == 0 {
		t.Errorf("the report lacks quotes, cancels or CPU time: %+v", result)
	}
	if profiles, err := os.ReadDir(profileDirectory); err != nil || len(profiles) != 2 {
		t.Errorf("profiles = %v, %v, expected those of the generator and one node", profiles, err)
	}
}

func TestSameSeedVerifiesTwiceOnOneCluster(t *testing.T) {
	cluster := fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{StableLeaders: true})
	for range 2 {
		result := runVerified(t, "--url", cluster.GetURL(0), "--scenario", "plain", "--seed", "1", "--rate", "100", "--duration", "1s", "--records-per-site", "100")
		if getSuccessCount(result, "book") == 0 || len(result.Operations) != 1 {
			t.Errorf("operations = %+v, expected only bookings", result.Operations)
		}
	}
}

func TestEnvironmentDoesNotSelectTheCluster(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writer.WriteHeader(http.StatusForbidden)
	}))
	defer server.Close()
	t.Setenv("FENCETX_URL", server.URL)
	runScenario(t, "--scenario plain --duration 1s")
	if count := requestCount.Load(); count > 0 {
		t.Errorf("the server of FENCETX_URL received %d requests, expected none", count)
	}
}

func TestReplayVerifiesOnAClusterWithOtherData(t *testing.T) {
	cluster := fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{StableLeaders: true})
	client := freight.NewClient(cluster.GetClient(0))
	items := []freight.Item{
		{Kind: freight.KindVoyage, Site: "site-01", ID: "V1", Quantity: 50}, {Kind: freight.KindVoyage, Site: "site-03", ID: "V3", Quantity: 5},
		{Kind: freight.KindBerth, Site: "site-02", ID: "B1"},
	}
	if _, err := client.Load(t.Context(), items, nil); err != nil {
		t.Fatal(err)
	}
	for _, booking := range []freight.Booking{
		{ID: "foreign", Berths: []freight.BerthRequest{{Choices: []freight.BerthWindow{{Site: "site-02", Berth: "B1", Window: 1}}}}},
		{ID: "earlier", Slots: []freight.SlotRequest{{Site: "site-03", Voyage: "V3", Count: 2}}},
	} {
		if result, err := client.Book(t.Context(), booking); err != nil || result.Status != freight.StatusCommitted {
			t.Fatalf("Book(%s) = %+v, %v", booking.ID, result, err)
		}
	}
	// The second replay finds the bookings of the first.
	for range 2 {
		runVerified(t, "--url", cluster.GetURL(1), "--replay", "testdata/replay.jsonl")
	}
	quote, err := client.Quote(t.Context(), freight.Query{
		Voyages: []freight.Record{{Site: "site-01", ID: "V1"}, {Site: "site-03", ID: "V3"}},
		Berths:  []freight.BerthWindow{{Site: "site-02", Berth: "B1", Window: 2}},
	})
	if err != nil || !slices.Equal(quote.Voyages, []int64{50 - 1 - 4, 5}) || quote.Berths[0] != "bk-1" {
		t.Errorf("Quote = %+v, %v, expected the slots [45 5] and the holder bk-1", quote, err)
	}
}

func TestReplayCreatesItsOwnClusterAndRecords(t *testing.T) {
	result := runVerified(t, "--replay", "testdata/replay.jsonl", "--rtt", "2ms", "--data-dir", t.TempDir())
	if result.SiteCount != 3 || getSuccessCount(result, "hold") != 3 || getSuccessCount(result, "end_hold") != 2 {
		t.Errorf("the replay ran on %d sites with the operations %+v, expected 3 sites, 3 holds and 2 ends", result.SiteCount, result.Operations)
	}
}

func TestScenariosObserveTheCleanup(t *testing.T) {
	for _, arguments := range []string{
		"--scenario coordinator-crash --scale 0.001",
		"--scenario coordinator-crash --scale 0.001 --fault cut-off --orphans running --sites 5 --deadline 2s --timeout 2s",
		"--scenario clock-skew --scale 0.001 --orphans running",
		"--scenario site-outage --duration 3s",
		"--scenario site-outage --duration 3s --fault pause",
	} {
		t.Run(arguments, func(t *testing.T) {
			result := runScenario(t, arguments)
			details := result.Details
			if details.Cleanup.LastLockRelease == nil || details.Cleanup.LastActivityStop == nil || len(details.Criteria) == 0 {
				t.Errorf("cleanup = %+v with the criteria %v, expected both times", details.Cleanup, details.Criteria)
			}
			if details.Orphans != "" && (details.AtFault.LockHolders == 0 || getSuccessCount(result, "probe") == 0) {
				t.Errorf("the orphans held %+v and %d probes committed, expected both to be positive", details.AtFault, getSuccessCount(result, "probe"))
			}
		})
	}
}

func TestLongBookingsAreExtendedAndEnded(t *testing.T) {
	result := runScenario(t, "--scenario long-bookings --scale 0.0005 --duration 4s")
	if result.Traffic.ExtensionMessageRatio == 0 || result.Details.OpenHolderCount == 0 || getSuccessCount(result, "end_hold") == 0 {
		t.Errorf("traffic = %+v and details = %+v, expected extensions and open bookings", result.Traffic, result.Details)
	}
}

func TestOverloadTriplesTheArrivals(t *testing.T) {
	timeline := runScenario(t, "--scenario overload --duration 4s --seed 1"+adaptivePlacementFlag).Timeline
	if before, during := timeline[0].Arrivals, timeline[1].Arrivals; during < 2*before || during > 4*before {
		t.Errorf("arrivals a second rose from %d to %d, expected a factor near 3", before, during)
	}
}

func TestInvalidFlagsAreUsageErrors(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--scenario fast":                    `--scenario "fast"`,
		"--rate NaN":                         "--rate NaN",
		"--duration 1ms":                     "--duration 1ms",
		"--sites 2":                          "--sites 2",
		"--uneven-machines 3":                "--uneven-machines 3",
		"--scale 0":                          "--scale 0",
		"--orphans many":                     `--orphans "many"`,
		"--replay testdata/absent.jsonl":     "absent.jsonl",
		"--replay x --scenario overload":     "--replay cannot",
		"--records-per-site 5 --sites 3":     "records per site 5",
		"--rate 1e9 --duration 1h --sites 3": "exceed the limit",
	} {
		if _, stderr, exitCode := runCommand(t, strings.Fields(arguments)...); exitCode != cli.ExitUsage || !strings.Contains(stderr, expected) {
			t.Errorf("bench %s: exit code %d and stderr %q, expected %d and %q", arguments, exitCode, stderr, cli.ExitUsage, expected)
		}
	}
}

func TestDiscrepancyGivesAFailureExitCode(t *testing.T) {
	cluster := fencetxtest.Start(t, freightservice.NewApplication(), fencetxtest.Options{StableLeaders: true})
	client := freight.NewClient(cluster.GetClient(0))
	if _, err := client.Load(t.Context(), []freight.Item{{Kind: freight.KindVoyage, Site: "site-01", ID: "V1", Quantity: 50}}, nil); err != nil {
		t.Fatal(err)
	}
	// Restocks that the command does not know of continue for as long as it runs.
	isFinished, restocker := make(chan struct{}), make(chan error)
	go func() {
		var err error
		for number := 0; err == nil; number++ {
			select {
			case <-isFinished:
				close(restocker)
				return
			default:
				_, err = client.AdjustInventory(t.Context(), fmt.Sprint(number), []freight.Item{{Kind: freight.KindVoyage, Site: "site-01", ID: "V1", Quantity: 1}})
			}
		}
		restocker <- err
	}()
	stdout, stderr, exitCode := runCommand(t, "--url", cluster.GetURL(0), "--replay", "testdata/replay.jsonl", "--json")
	close(isFinished)
	if err := <-restocker; err != nil {
		t.Fatal(err)
	}
	if exitCode != cli.ExitFailure || !strings.Contains(stdout, `"verified":false`) || !strings.Contains(stdout, `"outcome":"differs"`) ||
		!strings.Contains(stderr, "V1") {
		t.Errorf("exit code %d, expected %d with a discrepancy for V1\n%s%s", exitCode, cli.ExitFailure, stdout, stderr)
	}
}
