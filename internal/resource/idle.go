package resource

import (
	"bytes"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"
)

// idleSampleInterval bounds the rate at which an IdleMeter reads the kernel's counters.
const idleSampleInterval = 100 * time.Millisecond

// IdleMeter reads the idle time of the process's cores. It is not safe for concurrent use.
type IdleMeter struct {
	sampledAt time.Time
	coreCount int
	idleTime  time.Duration
}

// ReadIdleTime returns the number of cores that the process may use, and their idle time since the machine's
// start. That omits steal time. Both are 0 where the kernel does not report it.
func (m *IdleMeter) ReadIdleTime() (coreCount int, idleTime time.Duration) {
	if now := time.Now(); now.Sub(m.sampledAt) >= idleSampleInterval {
		m.sampledAt = now
		m.coreCount, m.idleTime = readIdleTime(os.DirFS("/"), readAffinity())
	}
	return m.coreCount, m.idleTime
}

// readIdleTime follows proc_stat(5), which has a line "cpuN" for each core. A core that waits for a disk is idle too.
func readIdleTime(root fs.FS, isUsable func(core int) bool) (coreCount int, idleTime time.Duration) {
	const idleFieldIndex, ioWaitFieldIndex = 4, 5
	// An unreadable file counts as empty.
	content, _ := fs.ReadFile(root, "proc/stat")
	for line := range bytes.Lines(content) {
		name, _, _ := bytes.Cut(line, []byte(" "))
		number, isCore := strings.CutPrefix(string(name), "cpu")
		if core, err := strconv.Atoi(number); isCore && err == nil && isUsable(core) {
			coreCount++
			idleTime += parseProcessorTime(line, idleFieldIndex) + parseProcessorTime(line, ioWaitFieldIndex)
		}
	}
	return coreCount, idleTime
}
