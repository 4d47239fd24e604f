package resource

import (
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"
)

var initialStealTime = readStealTime(os.DirFS("/"))

// GetStealTime returns the processor time that a hypervisor has withheld from all cores of the machine since the process
// started. It is 0 where the kernel does not report that.
func GetStealTime() time.Duration { return max(readStealTime(os.DirFS("/"))-initialStealTime, 0) }

func readStealTime(root fs.FS) time.Duration {
	const stealFieldIndex = 8
	// An unreadable file counts as empty.
	content, _ := fs.ReadFile(root, "proc/stat")
	return parseProcessorTime(content, stealFieldIndex)
}

// parseProcessorTime follows proc_stat(5): the first line is "cpu" and the sums of all cores, in ticks of USER_HZ.
func parseProcessorTime(content []byte, fieldIndex int) time.Duration {
	const tick = 10 * time.Millisecond
	firstLine, _, _ := strings.Cut(string(content), "\n")
	fields := strings.Fields(firstLine)
	if len(fields) <= fieldIndex {
		return 0
	}
	// An unreadable field counts as 0.
	tickCount, _ := strconv.ParseInt(fields[fieldIndex], 10, 64)
	return time.Duration(tickCount) * tick
}
