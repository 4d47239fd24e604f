package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/txerror"
)

// executeArguments runs a binary whose command `echo` prints its remote flags and then returns failure.
func executeArguments(failure error, arguments ...string) (exitCode int, stdout, stderr string) {
	echo := &cobra.Command{Use: "echo"}
	remote := AddRemoteFlags(echo, time.Second)
	echo.RunE = func(command *cobra.Command, _ []string) error {
		return errors.Join(PrintResult(command, map[string]string{"url": remote.URL}, fmt.Sprint(remote.URL, " ", remote.Timeout)), failure)
	}
	root := NewCommand("app", fencetx.Application{Registry: fencetx.NewRegistry()}, Options{})
	root.AddCommand(echo)
	var outputText, errorText strings.Builder
	root.SetOut(&outputText)
	root.SetErr(&errorText)
	root.SetArgs(arguments)
	return Execute(root), outputText.String(), errorText.String()
}

func TestFlagOverridesEnvironment(t *testing.T) {
	t.Setenv("FENCETX_URL", "localhost:1/")
	t.Setenv("FENCETX_TIMEOUT", "2s")
	if exitCode, stdout, _ := executeArguments(nil, "echo", "--timeout", "3s"); exitCode != 0 || stdout != "http://localhost:1 3s\n" {
		t.Errorf("exit code %d, stdout %q", exitCode, stdout)
	}
	t.Setenv("FENCETX_TIMEOUT", "soon")
	if exitCode, _, stderr := executeArguments(nil, "echo"); exitCode != ExitUsage || !strings.Contains(stderr, "FENCETX_TIMEOUT") {
		t.Errorf("exit code %d, stderr %q", exitCode, stderr)
	}
}

func TestAdviceNamesOwnExecutable(t *testing.T) {
	for _, arguments := range [][]string{{"echo"}, {"echo", "--json"}} {
		if _, _, stderr := executeArguments(errors.New("repeat `fencetx recover`"), arguments...); !strings.Contains(stderr, "repeat `app recover`") {
			t.Errorf("%q: stderr is %q, expected the advice to run `app recover`", arguments, stderr)
		}
	}
}

func TestErrorsSelectTheExitCode(t *testing.T) {
	for err, expected := range map[error]int{
		errors.New("plain"):                                               ExitFailure,
		txerror.New(txerror.NotFound, "absent"):                           ExitFailure,
		txerror.New(txerror.InvalidArgument, "invalid"):                   ExitUsage,
		fmt.Errorf("outer: %w", txerror.New(txerror.Unavailable, "down")): ExitUnreachable,
		txerror.New(txerror.Conflict, "locked"):                           ExitAborted,
		txerror.New(txerror.OutcomeUnknown, "lost"):                       ExitOutcomeUnknown,
		WithExitCode(txerror.New(txerror.Conflict, "x"), ExitRejected):    ExitRejected,
	} {
		if exitCode, _, stderr := executeArguments(err, "echo"); exitCode != expected || stderr != "app: "+err.Error()+"\n" {
			t.Errorf("%v: exit code %d, stderr %q; expected %d", err, exitCode, stderr, expected)
		}
	}
}

func TestJSONCoversResultsAndErrors(t *testing.T) {
	_, stdout, stderr := executeArguments(txerror.New(txerror.Conflict, "a < b"), "echo", "--json")
	if expected := `{"url":"http://127.0.0.1:7400"}` + "\n"; stdout != expected {
		t.Errorf("stdout = %q; expected %q", stdout, expected)
	}
	if expected := `{"error":{"code":"conflict","exitCode":4,"message":"a < b","retryClass":"transaction"}}` + "\n"; stderr != expected {
		t.Errorf("stderr = %q; expected %q", stderr, expected)
	}
}

func TestUsageErrorsNameTheCause(t *testing.T) {
	t.Setenv("FENCETX_DATA_DIR", t.TempDir())
	// No case may reach the default URL, where a developer's cluster may be running.
	t.Setenv("FENCETX_TIMEOUT", "1ns")
	for arguments, expected := range map[string]string{
		"statu":                      "Did you mean this?",
		"status --verbose":           "unknown flag: --verbose",
		"status --url ftp://host":    "expected a URL",
		"node":                       `"config" not set`,
		"node --config absent.toml":  "absent.toml",
		"dev --sites 2":              "site count is 2",
		"dev --sites 0":              "--sites is 0",
		"dev --rtt fast":             `round trip "fast"`,
		"dev --demo":                 "unknown flag: --demo",
		"fault":                      "needs a subcommand",
		"fault fire":                 `unknown command "fire"`,
		"fault clock":                "[step monotonic-step drift-ppm]",
		"fault cut --direction left": `--direction "left"`,
		"fault delay 5":              `missing unit in duration "5"`,
	} {
		if exitCode, stdout, stderr := executeArguments(nil, strings.Fields(arguments)...); exitCode != ExitUsage || stdout != "" || !strings.Contains(stderr, expected) {
			t.Errorf("%s: exit code %d, stdout %q, stderr %q; expected %d and %q on stderr", arguments, exitCode, stdout, stderr, ExitUsage, expected)
		}
	}
}

func TestURLIsNoPath(t *testing.T) {
	t.Chdir(t.TempDir())
	const url = "gs://user:secret@bucket/name"
	t.Setenv("FENCETX_DATA_DIR", url)
	for _, arguments := range [][]string{
		{"backup", url}, {"backup", "--incremental", url}, {"restore", url}, {"check-archive", url}, {"init", url},
		{"init", "topology.toml", "--deployment-dir", url}, {"export-replicas", url}, {"node", "--config", url}, {"dev"},
		{"free", "--older-than", "1h", "--directory", url, "rule"}, {"echo", "--token-file", url},
	} {
		exitCode, _, stderr := executeArguments(nil, arguments...)
		if exitCode != ExitUsage || !strings.Contains(stderr, "gs://... is a URL") || strings.Contains(stderr, "secret") {
			t.Errorf("%q: exit code %d, stderr %q; expected a refusal of the URL", arguments, exitCode, stderr)
		}
	}
	if entries, err := os.ReadDir("."); err != nil || len(entries) > 0 {
		t.Errorf("the directory has the entries %v, with error %v; expected none", entries, err)
	}
}
