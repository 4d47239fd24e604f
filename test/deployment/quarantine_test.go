package deployment_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/knownbug"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// The inputs of these procedures are kinds of faults. Any other input is harmless.
var (
	runFault   = fencetx.NewProcedure[string, struct{}]("test.run_fault")
	startFault = fencetx.NewProcedure[string, struct{}]("test.start_fault")
	// putFault stores its input in the record of faultIndex, whose function overflows its stack for the value "recursion".
	putFault   = fencetx.NewProcedure[string, struct{}]("test.put_fault")
	listFaults = fencetx.NewProcedure[string, struct{}]("test.list_faults")
	faultIndex = fencetx.NewIndex("test.faults")
)

func recurseWithoutEnd(depth int) int {
	if depth < 0 {
		return 0
	}
	return recurseWithoutEnd(depth+1) + 1
}

func overflowStack(context.Context, *fencetx.Tx) error {
	debug.SetMaxStack(1 << 20)
	return fmt.Errorf("the recursion has ended at depth %d", recurseWithoutEnd(0))
}

// smallMemoryLimit is a third of what exhaustMemory takes.
const smallMemoryLimit = "GOMEMLIMIT=256MiB"

func exhaustMemory() {
	var chunks [][]byte
	for range 768 {
		chunks = append(chunks, bytes.Repeat([]byte{1}, 1<<20))
	}
	time.Sleep(processtest.WaitTimeout)
	runtime.KeepAlive(chunks)
}

func registerCrashProcedures(registry *fencetx.Registry) {
	faultIndex.Register(registry, "fault/", func(_, value []byte, emit func([]byte)) {
		if string(value) == "recursion" {
			value = fmt.Append(nil, recurseWithoutEnd(0))
		}
		emit(value)
	})
	putFault.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, kind string) (none struct{}, _ error) {
		return none, tx.Put(ctx, fencetx.Key{Site: sites[1], Name: "fault/1"}, []byte(kind))
	})
	listFaults.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, term string) (none struct{}, _ error) {
		_, err := faultIndex.Read(ctx, tx, fencetx.Lookup{Site: sites[1], Term: term})
		return none, err
	})
	runFault.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, kind string) (none struct{}, _ error) {
		switch {
		case strings.HasPrefix(kind, "goroutine"):
			go func() { panic("injected fault") }()
			<-ctx.Done()
			return none, ctx.Err()
		case kind == "memory":
			exhaustMemory()
		case kind == "wait":
			<-ctx.Done()
		case kind == "exit":
			os.Exit(1)
		case kind == "child", kind == "embedded":
			return tx.StartChild(ctx, overflowStack).Wait(ctx)
		}
		return none, nil
	})
	startFault.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, kind string) (none struct{}, _ error) {
		switch kind {
		case "timer":
			return none, runFault.Schedule(ctx, tx, fencetx.Timer{Name: kind, DueAt: time.Now()}, "goroutine")
		case "unique-input":
			return runFault.Call(ctx, tx, getCountKey(sites[1]), "goroutine "+fencetx.NewID())
		}
		return runFault.Call(ctx, tx, fencetx.Key{}, kind)
	})
}

// runOnce sends one attempt to the node index, so that no client limits the repeats.
func (d *deployment) runOnce(index int, procedure *fencetx.Procedure[string, struct{}], input string, options ...fencetx.RunOption) error {
	ctx, cancel := context.WithTimeout(d.t.Context(), 10*time.Second)
	defer cancel()
	client, err := fencetx.Dial(ctx, fencetx.ClientConfig{URLs: []string{d.getURL(index)}, TokenFile: d.getTokenFile("application"), CAFile: d.getCAFile()})
	if err != nil {
		return err
	}
	_, err = procedure.Run(ctx, client, input, append(options, fencetx.WithMaxAttempts(1))...)
	return errors.Join(err, client.Close())
}

// restartCrashedNodes returns their number. It deletes their logs, in which a panic would fail the test.
func (d *deployment) restartCrashedNodes() (count int) {
	for index, n := range d.nodes {
		if status, _ := sendRequest(d.newHTTPClient(""), d.getURL(index)+"/livez", ""); status != http.StatusOK {
			_ = d.waitForExit(index) // The process has crashed.
			processtest.RequireNoError(d.t, os.Remove(n.getLogPath()))
			d.startNode(index, "1")
			count++
		}
	}
	return count
}

// restartAllNodes kills the nodes, and starts them with the further variables environment.
func (d *deployment) restartAllNodes(environment ...string) {
	d.nodeEnvironment = append(d.nodeEnvironment, environment...)
	for index := range d.nodes {
		d.crashNode(index)
		processtest.RequireNoError(d.t, os.Remove(d.nodes[index].getLogPath()))
	}
	for index := range d.nodes {
		d.startNode(index, "1")
	}
}

func TestCrashingProcedureIsRefused(t *testing.T) {
	t.Parallel()
	for kind, variable := range map[string]string{"child": "", "timer": "", "unique-input": "", "embedded": embeddingVariable + "=1", "memory": smallMemoryLimit} {
		t.Run(kind, func(t *testing.T) {
			settings := ""
			if kind == "memory" {
				// After an election, the next attempt would run at another node before the first has crashed.
				settings = stableLeaderTuning
			}
			d := startDeployment(t, settings, 0)
			if variable != "" {
				d.restartAllNodes(variable)
			}
			crashCount, attemptCount, isScheduled := 0, 0, false
			waitForRefusal := func() {
				processtest.WaitUntil(t, func() error {
					if crashCount += d.restartCrashedNodes(); crashCount > 2 {
						t.Fatalf("%d nodes have crashed, expected at most 2", crashCount)
					}
					attemptCount++
					if kind == "timer" && isScheduled {
						return d.checkTimerRefusal()
					}
					err := d.runOnce(attemptCount%len(d.nodes), startFault, kind)
					isScheduled = err == nil
					if failure, isTyped := errors.AsType[*fencetx.Error](err); isTyped && failure.Reason == "procedure_crashed" {
						processtest.CheckContains(t, failure.Message, "test.run_fault")
						return nil
					}
					return errors.Join(errors.New("the request was not refused"), err)
				})
			}
			waitForRefusal()
			if crashCount += d.restartCrashedNodes(); crashCount == 0 {
				t.Fatal("setup: no node has crashed")
			}
			// The refusal outlasts every process.
			d.restartAllNodes()
			waitForRefusal()
			d.waitForStatusText(`procedure "test.run_fault" is refused`)
			if kind != "unique-input" {
				processtest.WaitUntil(t, func() error { return d.runOnce(0, runFault, "harmless") })
			}
			if crashCount += d.restartCrashedNodes(); crashCount > 2 {
				t.Errorf("%d nodes have crashed, expected at most 2", crashCount)
			}
		})
	}
}

func TestCrashingIndexFunctionIsRefused(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	// The limit also bounds the stack.
	d.restartAllNodes(smallMemoryLimit)
	crashCount := 0
	restartNodes := func() {
		// Each replica may call the function for a checkpoint before a report arrives.
		if crashCount += d.restartCrashedNodes(); crashCount > len(d.nodes) {
			t.Fatalf("%d nodes have crashed, expected each at most once", crashCount)
		}
	}
	runAtNode := func(procedure *fencetx.Procedure[string, struct{}], input string, options ...fencetx.RunOption) error {
		restartNodes()
		return d.runOnce(0, procedure, input, options...)
	}
	processtest.WaitUntil(t, func() error { return runAtNode(putFault, "recursion") })
	const refusal = `the function of index "test.faults" is refused with the input`
	processtest.WaitUntil(t, func() error {
		if err := runAtNode(listFaults, "recursion", fencetx.WithSnapshot()); err == nil || !strings.Contains(err.Error(), refusal) {
			return errors.Join(errors.New("the read was not refused"), err)
		}
		return nil
	})
	processtest.WaitUntil(t, func() error { return runAtNode(putFault, "harmless") })
	processtest.WaitUntil(t, func() error { return runAtNode(listFaults, "harmless", fencetx.WithSnapshot()) })
	restartNodes()
	d.waitForStatusText(refusal)
	for _, n := range d.nodes {
		// The log calls the refusal a panic.
		processtest.RequireNoError(t, os.Remove(n.getLogPath()))
	}
}

func TestKilledNodesBlameNoRunningProcedure(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	for range 2 {
		result := make(chan error, 1)
		go func() { result <- d.runOnce(0, runFault, "wait") }()
		processtest.WaitUntil(t, func() error {
			for index := range d.nodes {
				if _, text := sendRequest(d.newHTTPClient("operator"), d.getURL(index)+"/debug/pprof/goroutine?debug=1", ""); strings.Contains(text, `"test.run_fault"`) {
					return nil
				}
			}
			select {
			case err := <-result:
				go func() { result <- d.runOnce(0, runFault, "wait") }()
				return errors.Join(errors.New("the call has ended"), err)
			default:
				return errors.New("no node runs the call")
			}
		})
		d.restartAllNodes()
		if err := <-result; err == nil {
			t.Log("setup: the call has ended before the kill")
		}
	}
	d.waitUntilHealthy(0, len(d.nodes))
}

func TestProcedureThatExitsIsRefused(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	var violation error
	crashCount := 0
	processtest.WaitUntil(t, func() error {
		err := d.runOnce(crashCount, runFault, "exit")
		if failure, isTyped := errors.AsType[*fencetx.Error](err); isTyped && failure.Reason == "procedure_crashed" {
			return nil
		}
		if crashCount += d.restartCrashedNodes(); crashCount > 2 {
			violation = fmt.Errorf("one input has ended %d nodes, expected at most 2", crashCount)
			return nil
		}
		return errors.Join(errors.New("the request was not refused"), err)
	})
	knownbug.ExpectFailure(t, "exit-is-repeated", violation)
}

func (d *deployment) checkTimerRefusal() error {
	for _, n := range d.nodes {
		if strings.Contains(processtest.ReadFile(d.t, n.getLogPath()), "is refused with the input") {
			return nil
		}
	}
	return errors.New("no node has logged the refusal of the timer")
}
