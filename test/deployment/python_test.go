package deployment_test

import (
	"cmp"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/galloway-freight/fencetx/test/processtest"
)

// refusedCopyScript fails unless a last attempt that is overloaded has an unknown outcome.
const refusedCopyScript = `
import contextlib, book, grpc
class Refusal(grpc.RpcError):
    def details(self): return "overloaded"
    def trailing_metadata(self): return [("fencetx-retry-class", "request")]
def refuse_request(request, timeout): raise Refusal()
with contextlib.suppress(book.OutcomeUnknownError):
    book.call_with_retries([refuse_request], None, 0)
`

func TestPythonExampleBooksOnceAcrossAFailover(t *testing.T) {
	t.Parallel()
	python, stubDirectory := cmp.Or(os.Getenv("PYTHON"), "python3"), t.TempDir()
	plugin := findProgram(t, "grpc_python_plugin")
	if os.Getenv("PYTHON") == "" && exec.Command(python, "-c", "import grpc, google.protobuf").Run() != nil {
		t.Skip("the test needs grpcio and protobuf in python3, or in the interpreter that PYTHON names")
	}
	output, err := exec.Command(findProgram(t, "protoc"), "-I../../proto", "--plugin=protoc-gen-grpc_python="+plugin,
		"--python_out="+stubDirectory, "--grpc_python_out="+stubDirectory, "fencetx/freight/v1/freight.proto").CombinedOutput()
	if err != nil {
		t.Fatalf("protoc: %v\n%s", err, output)
	}
	refusal := exec.Command(python, "-B", "-c", refusedCopyScript)
	refusal.Env = append(os.Environ(), "PYTHONPATH=../../examples/python:"+stubDirectory)
	if output, err := refusal.CombinedOutput(); err != nil {
		t.Errorf("a refusal that may describe a proxy's second copy is definite: %v\n%s", err, output)
	}
	d := startDeployment(t, "", 0)
	runExample := func(expectedCode int, token string, arguments ...string) string {
		t.Helper()
		command := exec.CommandContext(processtest.NewWaitContext(t), python, "../../examples/python/book.py", "--ca-file", d.getCAFile(),
			"--token-file", d.getTokenFile(token), "--address", d.nodes[0].address, "--address", d.nodes[1].address, "--timeout", "50")
		command.Args = append(command.Args, arguments...)
		command.Env = append(os.Environ(), "PYTHONPATH="+stubDirectory, "no_grpc_proxy=127.0.0.1", "PYTHONUTF8=1", "PYTHONIOENCODING=ascii")
		output, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() != expectedCode {
			t.Fatalf("book.py %q: %v; expected exit code %d\n%s", arguments, err, expectedCode, output)
		}
		return string(output)
	}
	// The booking takes every slot, so a second execution would be rejected.
	processtest.CheckContains(t, runExample(0, "application", "bk-1", "hamburg", "V1", "1000000"), "booking bk-1: committed")
	processtest.CheckContains(t, runExample(1, "operator", "bk-2", "hamburg", "V1", "1"), "not booked")
	processtest.CheckContains(t, runExample(0, "application", "Gdańsk", "antwerp", "V1", "1"), "committed")
	d.stopNode(0)
	processtest.CheckContains(t, runExample(0, "application", "bk-1", "hamburg", "V1", "1000000"), "committed (repeat)")
	processtest.CheckContains(t, runExample(4, "application", "bk-2", "hamburg", "V1", "1"), "REJECTION_CAUSE_SOLD_OUT")
	d.signalNode(1, syscall.SIGKILL)
	processtest.CheckContains(t, runExample(5, "application", "bk-3", "hamburg", "V1", "1", "--timeout", "0.3"), "outcome unknown")
}
