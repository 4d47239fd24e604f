package deployment_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/test/processtest"
)

func TestInjectedCrashRestartsTheNodeWithoutAShutdown(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "enable-fault-injection = true", 0)
	client := admin.NewClientWith(d.newHTTPClient("operator"), d.getURL(0))
	injectCrash := func(downtime time.Duration) error {
		return client.InjectResourceFault(t.Context(), &adminv1.InjectResourceFaultRequest{CrashDowntime: durationpb.New(downtime)})
	}
	if err := injectCrash(-time.Second); err == nil || !strings.Contains(err.Error(), "outside the range") {
		t.Fatalf("a negative downtime returned %v", err)
	}
	earlierLoad, err := client.GetLoad(t.Context())
	processtest.RequireNoError(t, err)
	// On a busy machine the crash may precede the response.
	t.Logf("the request returned %v", injectCrash(100*time.Millisecond))
	d.waitForLog(0, "node started", 2)
	d.waitUntilSettled()
	if strings.Contains(processtest.ReadFile(t, d.nodes[0].getLogPath()), "node stopped") {
		t.Error("the node has shut down cleanly")
	}
	load, err := client.GetLoad(t.Context())
	processtest.RequireNoError(t, err)
	process := d.nodes[0].process
	d.signalNode(0, syscall.SIGKILL)
	if d.waitForExit(0) == nil {
		t.Fatal("the node survived SIGKILL")
	}
	if total := (process.ProcessState.UserTime() + process.ProcessState.SystemTime()).Seconds(); earlierLoad.CpuSeconds+load.CpuSeconds > total {
		t.Errorf("the node reports %v s of CPU before the crash and %v s since, but its process has used %v s", earlierLoad.CpuSeconds, load.CpuSeconds, total)
	}
}
