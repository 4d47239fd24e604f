//go:build amd64 || arm64

package goroutine

import (
	"runtime"
	"testing"
)

func TestIsLockedToThreadFollowsNestedLocks(t *testing.T) {
	if !IsSupported() {
		t.Fatalf("the field of LockOSThread was not found in %s", runtime.Version())
	}
	steps := []func(){runtime.Gosched, runtime.LockOSThread, runtime.LockOSThread, runtime.UnlockOSThread, runtime.UnlockOSThread}
	for index, expected := range []bool{false, true, true, true, false} {
		steps[index]()
		if IsLockedToThread() != expected {
			t.Errorf("IsLockedToThread is %t after step %d", !expected, index)
		}
	}
}

func TestIDIsStableAndDistinct(t *testing.T) {
	own, other := GetID(), make(chan uintptr)
	go func() { other <- GetID() }()
	runtime.GC()
	if otherID := <-other; otherID == own || GetID() != own {
		t.Errorf("the ID is %#x and then %#x, and that of another goroutine %#x", own, GetID(), otherID)
	}
}
