package resource

import (
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const childVariable = "FENCETX_TEST_RESOURCE_CHILD"

// The test changes the limits of its process, so it runs in a child.
func TestChangedLimitsAreFollowed(t *testing.T) {
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(slices.DeleteFunc(os.Environ(), isRuntimeVariable), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%s", err, output)
		}
		return
	}
	FollowLimits(t.Context())
	AddProcessors(3)
	expectedLimit := GetMemoryLimit() / 2
	rlimit := getMemoryBaseline().dataBytes + 2*expectedLimit
	if err := unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: rlimit, Max: rlimit}); err != nil {
		t.Fatal(err)
	}
	restrictToOneCore(t)
	for deadline := time.Now().Add(time.Minute); runtime.GOMAXPROCS(0) != 4 || GetMemoryLimit() != expectedLimit; {
		if time.Now().After(deadline) {
			t.Fatalf("GOMAXPROCS = %d and memory limit = %d, expected 4 and %d", runtime.GOMAXPROCS(0), GetMemoryLimit(), expectedLimit)
		}
		time.Sleep(50 * time.Millisecond)
	}
	if limit := GetProcessorLimit(); limit != 1 || !IsDedicatedProcess() {
		t.Errorf("GetProcessorLimit = %d and IsDedicatedProcess = %t, expected 1 and true", limit, IsDedicatedProcess())
	}
	AddProcessors(-3)
	if count := runtime.GOMAXPROCS(0); count != 1 {
		t.Errorf("GOMAXPROCS = %d without added processors, expected 1", count)
	}
}

func isRuntimeVariable(assignment string) bool {
	return strings.HasPrefix(assignment, "GOMAXPROCS=") || strings.HasPrefix(assignment, "GOMEMLIMIT=")
}

// restrictToOneCore changes every thread's mask twice, because a thread that starts meanwhile inherits the earlier mask.
func restrictToOneCore(t *testing.T) {
	var current, restricted unix.CPUSet
	if err := unix.SchedGetaffinity(0, &current); err != nil {
		t.Fatal(err)
	}
	for core := 0; restricted.Count() == 0; core++ {
		if current.IsSet(core) {
			restricted.Set(core)
		}
	}
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			t.Fatal(err)
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			_ = unix.SchedSetaffinity(threadID, &restricted) // A thread may have exited.
		}
	}
}
