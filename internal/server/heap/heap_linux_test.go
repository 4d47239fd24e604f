//go:build !race

// The race detector multiplies a process's resident memory.

package heap

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
)

const (
	childVariable  = "HEAP_TEST_CHILD"
	testLimitBytes = 192 << 20
)

func TestTunedProcessStaysWithinItsMemoryLimit(t *testing.T) {
	if os.Getenv(childVariable) != "" {
		live := make([][]byte, 80)
		// The advised range then starts with pages that were used before.
		live[0] = make([]byte, 8<<20)
		live[0] = nil
		runtime.GC()
		Tune(t.Context())
		for index := range 2000 {
			live[index%len(live)] = append([]byte{}, make([]byte, 1<<20)...)
		}
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), childVariable+"=1", fmt.Sprint("GOMEMLIMIT=", testLimitBytes))
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	peakBytes := child.ProcessState.SysUsage().(*syscall.Rusage).Maxrss << 10
	t.Logf("peak resident memory is %d MiB", peakBytes>>20)
	if peakBytes > testLimitBytes {
		t.Errorf("peak resident memory is %d bytes, limit is %d", peakBytes, testLimitBytes)
	}
}
