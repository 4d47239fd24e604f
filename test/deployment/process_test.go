package deployment_test

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/test/processtest"
)

func (d *deployment) commitBooking(index, number int) {
	d.t.Helper()
	result, err := freight.NewClient(d.dialNode(index, "application")).Book(processtest.NewWaitContext(d.t), newBooking(number))
	if err != nil || result.Status != freight.StatusCommitted {
		d.t.Fatalf("booking %d: result %+v, error %v", number, result, err)
	}
}

// newFullPipe returns the ends of a pipe whose buffer is full.
func newFullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	processtest.RequireNoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	processtest.RequireNoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	_, err = writer.Write(make([]byte, 4<<20))
	checkErrorIs(t, err, os.ErrDeadlineExceeded)
	return reader, writer
}

func TestNodesOutliveTheirLogReaderAndTerminal(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	_, fullPipe := newFullPipe(t)
	reader, brokenPipe := newFullPipe(t)
	processtest.RequireNoError(t, reader.Close())
	for index, pipe := range []*os.File{fullPipe, brokenPipe} {
		d.stopNode(index)
		d.startNode(index, "1", func(process *exec.Cmd) { process.Stderr = pipe })
		d.signalNode(index, syscall.SIGHUP)
		d.waitForStatus(index, "/readyz", http.StatusOK)
		d.commitBooking(index, index)
		d.restartNode(index, "1")
	}
}

func TestConnectionsCannotExhaustTheDescriptors(t *testing.T) {
	t.Parallel()
	const connectionCount = 300
	d := startDeployment(t, "[tuning]\ncheckpoint-interval = '50ms'", 0)
	d.stopNode(0)
	d.startNode(0, "1", func(process *exec.Cmd) {
		process.Path, process.Args = "/bin/sh", append([]string{"sh", "-c", `ulimit -n 256 && exec "$0" "$@"`}, process.Args...)
	})
	d.waitForStatus(0, "/readyz", http.StatusOK)
	var connections []net.Conn
	for range connectionCount {
		connection, err := net.Dial("tcp", d.nodes[0].address)
		processtest.RequireNoError(t, err)
		connections = append(connections, connection)
	}
	d.waitForLog(0, "descriptor_limit=256", 1)
	for number := range 5 {
		d.commitBooking(1, number)
		time.Sleep(100 * time.Millisecond)
	}
	for _, connection := range connections {
		processtest.RequireNoError(t, connection.Close())
	}
	d.waitForStatus(0, "/readyz", http.StatusOK)
}

func TestSlowerHeartbeatsOfOneNodeCauseNoElection(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "[tuning]\nelection-timeout = '300ms'", 0)
	path := d.nodes[0].getConfigPath()
	writeFile(t, path, strings.Replace(processtest.ReadFile(t, path), "'300ms'", "'3s'\nheartbeat-interval = '1s'\nlease = '3s'", 1))
	d.createCluster()
	d.waitUntilSettled()
	countElections := func() (count int) {
		for _, n := range d.nodes {
			count += strings.Count(processtest.ReadFile(t, n.getLogPath()), `msg="became leader"`)
		}
		return count
	}
	expected := countElections()
	time.Sleep(3 * time.Second)
	if actual := countElections(); actual != expected || actual == 0 {
		t.Errorf("%d elections; expected %d", actual, expected)
	}
	d.waitForLog(1, "election_timeout=3s", 1)
	d.signalNode(0, syscall.SIGKILL)
	d.waitForLog(1, "election_timeout=300ms", 1)
}

func TestFullHeapRefusesOnlyNewTransactions(t *testing.T) {
	t.Parallel()
	const maxTransactionCount = 400
	// No transaction expires, so the heap fills at any request rate, and only the aborts free it.
	d := startDeployment(t, "deadline = '30m'\n[tuning]\n"+slowElectionTuning, 0)
	d.stopNode(0)
	d.startNode(0, "1", func(process *exec.Cmd) { process.Env = append(process.Env, "GOMEMLIMIT=128MiB") })
	d.waitUntilSettled()
	client, url := d.newHTTPClient("application"), d.getURL(0)+transactionPath
	value := base64.StdEncoding.EncodeToString(make([]byte, 512<<10))
	var open, unused struct{ Handle string }
	for _, response := range []any{&open, &unused} {
		_, begun := sendRequest(client, url+"Begin", "{}")
		processtest.RequireNoError(t, json.Unmarshal([]byte(begun), response))
	}
	writeInOpenTransaction := func(handle, name string) {
		checkResponse(t, http.StatusOK, client, url+"Put", fmt.Sprintf(
			`{"handle": %q, "key": {"site": %q, "name": "example/%s"}, "value": {"data": "AA=="}}`, handle, sites[0], name))
	}
	writeInOpenTransaction(open.Handle, "before")
	var handles []string
	for {
		status, text := sendRequest(client, url+"Begin", "{}")
		if status != http.StatusOK || len(handles) == maxTransactionCount {
			processtest.CheckContains(t, text, "memory limit")
			break
		}
		var response struct{ Handle string }
		processtest.RequireNoError(t, json.Unmarshal([]byte(text), &response))
		handles = append(handles, response.Handle)
		checkResponse(t, http.StatusOK, client, url+"Put", fmt.Sprintf(
			`{"handle": %q, "key": {"site": %q, "name": "example/%d"}, "value": {"data": %q}}`, response.Handle, sites[0], len(handles), value))
	}
	writeInOpenTransaction(open.Handle, "during")
	writeInOpenTransaction(unused.Handle, "first")
	checkResponse(t, http.StatusOK, client, url+"Commit", fmt.Sprintf(`{"handle": %q}`, unused.Handle))
	checkResponse(t, http.StatusOK, client, url+"Commit", fmt.Sprintf(`{"handle": %q}`, open.Handle))
	for _, handle := range handles {
		checkResponse(t, http.StatusOK, client, url+"Abort", fmt.Sprintf(`{"handle": %q}`, handle))
	}
	processtest.WaitUntil(t, func() error {
		if status, text := sendRequest(client, url+"Begin", "{}"); status != http.StatusOK {
			return errors.New(text)
		}
		return nil
	})
}

// The Go runtime exits with code 2 after a panic.
func TestServiceUnitRestartsAfterEveryExitCode(t *testing.T) {
	t.Parallel()
	unit := processtest.ReadFile(t, "../../deploy/fencetx.service")
	if !strings.Contains(unit, "\nRestart=always\n") || strings.Contains(unit, "RestartPreventExitStatus") {
		t.Errorf("the unit does not restart a node after every exit code:\n%s", unit)
	}
}
