package deployment_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// The inputs of these procedures are kinds of faults. Any other input is harmless.
var (
	runFault   = fencetx.NewProcedure[string, struct{}]("test.run_fault")
	startFault = fencetx.NewProcedure[string, struct{}]("test.start_fault")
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

func registerCrashProcedures(registry *fencetx.Registry) {
	runFault.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, kind string) (none struct{}, _ error) {
		switch {
		case strings.HasPrefix(kind, "goroutine"):
			go func() { panic("injected fault") }()
			<-ctx.Done()
			return none, ctx.Err()
		case kind == "child":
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
func (d *deployment) runOnce(index int, procedure *fencetx.Procedure[string, struct{}], input string) error {
	ctx, cancel := context.WithTimeout(d.t.Context(), 10*time.Second)
	defer cancel()
	client, err := fencetx.Dial(ctx, fencetx.ClientConfig{URLs: []string{d.getURL(index)}, TokenFile: d.getTokenFile("application"), CAFile: d.getCAFile()})
	if err != nil {
		return err
	}
	_, err = procedure.Run(ctx, client, input, fencetx.WithMaxAttempts(1))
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

func TestCrashingProcedureIsRefused(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"child", "timer", "unique-input"} {
		t.Run(kind, func(t *testing.T) {
			d := startDeployment(t, "", 0)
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
			for index := range d.nodes {
				d.crashNode(index)
				processtest.RequireNoError(t, os.Remove(d.nodes[index].getLogPath()))
			}
			for index := range d.nodes {
				d.startNode(index, "1")
			}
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

func (d *deployment) checkTimerRefusal() error {
	for _, n := range d.nodes {
		if strings.Contains(processtest.ReadFile(d.t, n.getLogPath()), "is refused with the input") {
			return nil
		}
	}
	return errors.New("no node has logged the refusal of the timer")
}
