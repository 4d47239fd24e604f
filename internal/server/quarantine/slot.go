package quarantine

import (
	"reflect"
	"runtime"
	"sync/atomic"
)

// A heap profile has stacks, but no labels. So consecutive calls run below different functions, and the profile tells
// the memory of one call from that of many calls of the same code.

// slotFunctions differ only in their names. Each multiplies the stacks that the runtime keeps for its heap profile.
var slotFunctions = [...]func(run func()){
	func(run func()) { run() }, func(run func()) { run() }, func(run func()) { run() }, func(run func()) { run() },
	func(run func()) { run() }, func(run func()) { run() }, func(run func()) { run() }, func(run func()) { run() },
}

// callCount numbers the calls of all wrapped procedures and index functions.
var callCount atomic.Uint64

func getSlotFunction(callNumber uint64) func(run func()) {
	return slotFunctions[callNumber%uint64(len(slotFunctions))]
}

func getSlotName(callNumber uint64) string {
	return runtime.FuncForPC(reflect.ValueOf(getSlotFunction(callNumber)).Pointer()).Name()
}
