package quarantine

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"regexp"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/galloway-freight/fencetx/internal/resource"
)

// The kernel kills a process that is out of memory without a trace, and a kill must blame nobody. So a process that is
// about to be killed crashes with the labels of a call, if its profiles show that this one call has taken the memory.

const (
	// maxGrowthRate is in bytes per second. It sets the interval between two samples of the memory.
	maxGrowthRate                        = 8 << 30
	minSampleInterval, maxSampleInterval = 5 * time.Millisecond, time.Second
	// A call is a suspect from 1/suspectDivisor of the memory limit. A stack has the same bound.
	suspectDivisor = 4
	// The stack of an allocation site below 1/negligibleDivisor of that is not resolved, which would take most of a search.
	negligibleDivisor = 256
	// defaultMaxStackBytes is the runtime's own bound.
	defaultMaxStackBytes = 1_000_000_000
	modulePath           = "github.com/galloway-freight/fencetx"
)

// residentLabelValue is the last sample of resource.GetResidentBytes in hexadecimal, or nil.
var residentLabelValue atomic.Pointer[string]

func getResidentLabelValue() string {
	if value := residentLabelValue.Load(); value != nil {
		return *value
	}
	return "0"
}

// getCrashThreshold leaves a tenth of the kernel's limit for the reaction. GOMEMLIMIT kills no process, so a call may exceed it.
func getCrashThreshold() uint64 {
	return min(resource.GetKillLimit()/10*9, 2*resource.GetMemoryLimit())
}

// WatchMemory ends the process, which must run nothing but one node, before a call exhausts its memory. It returns when ctx ends.
func WatchMemory(ctx context.Context) {
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	var searchedCycle uint64
	var searchedAt time.Time
	for {
		limit, threshold, residentBytes := resource.GetMemoryLimit(), getCrashThreshold(), resource.GetResidentBytes()
		// An endless recursion would otherwise be killed before it overflows its stack.
		debug.SetMaxStack(int(min(limit/suspectDivisor, defaultMaxStackBytes)))
		residentLabelValue.Store(new(strconv.FormatUint(residentBytes, 16)))
		if residentBytes >= threshold {
			// The heap profile changes only with a collection.
			if metrics.Read(cycles); cycles[0].Value.Uint64() != searchedCycle || time.Since(searchedAt) > maxSampleInterval {
				searchedCycle, searchedAt = cycles[0].Value.Uint64(), time.Now()
				if culprit := findCulprit(residentBytes, limit/suspectDivisor); culprit != nil {
					culprit.crashProcess(residentBytes, limit)
				}
			}
		}
		delay := time.Duration(float64(threshold-min(residentBytes, threshold)) / maxGrowthRate * float64(time.Second))
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(max(delay, minSampleInterval), maxSampleInterval)):
		}
	}
}

// runningCall is a goroutine of a wrapped procedure or index function.
type runningCall struct {
	Report
	number uint64
	// initialBytes is the resident memory at the start of the call.
	initialBytes uint64
	// entryFunction is the outermost function of the application on the goroutine's stack.
	entryFunction string
}

func (c *runningCall) crashProcess(residentBytes, limit uint64) {
	message := fmt.Sprintf("%s has exhausted the node's memory in %s: %d bytes are resident, %d were at the start of the call, and the limit is %d",
		describeCode(c.Procedure), c.entryFunction, residentBytes, c.initialBytes, limit)
	// A new goroutine keeps the labels, which the deferred calls of this one would remove.
	runWithLabels(c.Procedure, c.InputHash, func() { go func() { panic(message) }() })
	select {}
}

// findCulprit returns the call during which the memory has grown by minBytes, and whose function has allocated minBytes
// and most of the live heap in its slot. It returns nil unless there is exactly one such call.
func findCulprit(residentBytes, minBytes uint64) (culprit *runningCall) {
	owners := findHeapOwners(minBytes)
	if len(owners) == 0 {
		return nil
	}
	for _, call := range listRunningCalls() {
		if call.initialBytes+minBytes > residentBytes || !slices.Contains(owners, heapOwner{getSlotName(call.number), call.entryFunction}) {
			continue
		}
		if culprit != nil && culprit.number != call.number {
			return nil
		}
		culprit = &call
	}
	return culprit
}

// heapOwner is a function of the application that runs below one of slotFunctions.
type heapOwner struct{ slotName, function string }

// findHeapOwners returns those under which minBytes, and most of the live heap, were allocated.
func findHeapOwners(minBytes uint64) (owners []heapOwner) {
	isSlotName := map[string]bool{}
	for index := range slotFunctions {
		isSlotName[getSlotName(uint64(index))] = true
	}
	recordCount, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*recordCount)
	recordCount, isComplete := runtime.MemProfile(records, false)
	if !isComplete {
		return nil
	}
	bytesByOwner, totalBytes := map[heapOwner]float64{}, 0.0
	for _, record := range records[:recordCount] {
		if record.InUseObjects() <= 0 {
			continue
		}
		// The runtime samples an object with a probability that depends on its size.
		objectBytes := float64(record.InUseBytes()) / float64(record.InUseObjects())
		byteCount := float64(record.InUseBytes()) / -math.Expm1(-objectBytes/float64(runtime.MemProfileRate))
		if totalBytes += byteCount; byteCount < float64(minBytes)/negligibleDivisor {
			continue
		}
		var functions []string
		for frames, hasMore := runtime.CallersFrames(record.Stack()), true; hasMore; {
			var frame runtime.Frame
			if frame, hasMore = frames.Next(); isApplicationFunction(frame.Function) && !slices.Contains(functions, frame.Function) {
				functions = append(functions, frame.Function)
			} else if isSlotName[frame.Function] {
				for _, function := range functions {
					bytesByOwner[heapOwner{frame.Function, function}] += byteCount
				}
				break
			}
		}
	}
	for owner, byteCount := range bytesByOwner {
		if byteCount >= max(float64(minBytes), totalBytes/2) {
			owners = append(owners, owner)
		}
	}
	return owners
}

func isApplicationFunction(name string) bool {
	return name != "" && !slices.ContainsFunc([]string{"runtime.", "runtime/", "iter.", "sync.", "internal/", modulePath + ".", modulePath + "/internal/"},
		func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

var framePattern = regexp.MustCompile(`(?m)^#\t0x[0-9a-f]+\t(\S+)\+0x`)

// listRunningCalls reads the text form of the goroutine profile, which has a paragraph for each stack and set of labels.
func listRunningCalls() (calls []runningCall) {
	var profile bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // A bytes.Buffer does not fail.
	for paragraph := range strings.SplitSeq(profile.String(), "\n\n") {
		report, hasLabels := parseLabels(paragraph)
		initialBytes, err := strconv.ParseUint(findLabel(paragraph, residentLabel), 16, 64)
		number, numberErr := strconv.ParseUint(findLabel(paragraph, callLabel), 16, 64)
		if !hasLabels || err != nil || numberErr != nil {
			continue
		}
		call := runningCall{Report: report, number: number, initialBytes: initialBytes}
		for _, frame := range framePattern.FindAllStringSubmatch(paragraph, -1) {
			if isApplicationFunction(frame[1]) {
				call.entryFunction = frame[1]
			}
		}
		calls = append(calls, call)
	}
	return calls
}
