// Package quarantine keeps the nodes from running a procedure or an index function again that has ended the process of one.
//
// Go cannot intercept a stack overflow, or a panic on a goroutine that a procedure has started. So the goroutines of a
// procedure have a label with its name and input, which the runtime prints in its crash output. A monitor process reads
// that, and reports it to every node while the crashing process still has its connections open.
//
// Invariant: a node refuses only what a crash of its own executable has named.
package quarantine

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/galloway-freight/fencetx/internal/durablefile"
)

const (
	// FileName is the file of a List in the data directory.
	FileName = "crashes.json"
	// Two crashes of a procedure within repeatInterval may be one request whose input differs between its attempts.
	repeatInterval = 10 * time.Minute
	maxReportCount = 1024
)

// Report describes one crash.
type Report struct {
	Node      string `json:"node"`
	Procedure string `json:"procedure"`
	// InputHash and ExecutableHash are xxHash64 values.
	InputHash      uint64    `json:"inputHash,string"`
	ExecutableHash uint64    `json:"executableHash,string"`
	Time           time.Time `json:"time"`
}

// refusal describes the refused inputs of one procedure.
type refusal struct {
	reports      []Report
	hasAllInputs bool
}

// List has the crashes that a node knows of. It is safe for concurrent use.
type List struct {
	path              string
	getExecutableHash func() (uint64, error)
	// mutex orders the changes of reports and of the file.
	mutex    sync.Mutex
	reports  []Report
	refusals atomic.Pointer[map[string]refusal]
}

// OpenList reads the list of dataDirectory. After an error the result is empty, and usable.
func OpenList(dataDirectory string) (*List, error) { return openList(dataDirectory, getExecutableHash) }

func openList(dataDirectory string, getExecutableHash func() (uint64, error)) (*List, error) {
	l := &List{path: filepath.Join(dataDirectory, FileName), getExecutableHash: getExecutableHash}
	l.refusals.Store(&map[string]refusal{})
	content, err := os.ReadFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	} else if err != nil {
		return l, err
	}
	var reports []Report
	if err := json.Unmarshal(content, &reports); err != nil {
		return l, fmt.Errorf("%s: %w", l.path, err)
	}
	return l, l.applyReports(reports...)
}

// AddReport applies report, unless it is from another executable, and then writes the file.
func (l *List) AddReport(report Report) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.applyReports(report); err != nil || len(l.reports) == 0 {
		return err
	}
	content, err := json.Marshal(l.reports)
	if err != nil {
		return err
	}
	return durablefile.ReplaceContent(l.path, 0o600, content)
}

func (l *List) applyReports(added ...Report) error {
	executableHash, err := l.getExecutableHash()
	if err != nil {
		return err
	}
	l.reports = slices.DeleteFunc(append(l.reports, added...), func(report Report) bool { return report.ExecutableHash != executableHash })
	l.reports = l.reports[max(len(l.reports)-maxReportCount, 0):]
	refusals := map[string]refusal{}
	for _, report := range l.reports {
		r := refusals[report.Procedure]
		r.hasAllInputs = r.hasAllInputs || slices.ContainsFunc(r.reports, func(other Report) bool {
			return other.InputHash != report.InputHash && other.Time.Sub(report.Time).Abs() < repeatInterval
		})
		r.reports = append(r.reports, report)
		refusals[report.Procedure] = r
	}
	l.refusals.Store(&refusals)
	return nil
}

// findRefusal returns why the node refuses procedure with the input of inputHash, or "".
func (l *List) findRefusal(procedure string, inputHash uint64) string {
	r := (*l.refusals.Load())[procedure]
	if r.hasAllInputs {
		return fmt.Sprintf("%s is refused with every input, because it has crashed nodes with several inputs", describeCode(procedure))
	}
	for _, report := range r.reports {
		if report.InputHash == inputHash {
			return fmt.Sprintf("%s is refused with the input of hash %016x, with which it has crashed node %s", describeCode(procedure), inputHash, report.Node)
		}
	}
	return ""
}

// ListProblems describes the refusals for `status`, in the same text at every node.
func (l *List) ListProblems() (problems []string) {
	for procedure, r := range *l.refusals.Load() {
		for _, report := range r.reports {
			problems = append(problems, l.findRefusal(procedure, report.InputHash)+"; the log of a crashed node has the stack; "+
				"deploy a corrected executable, or delete "+FileName+" in each node's data directory and restart the node")
		}
	}
	slices.Sort(problems)
	return slices.Compact(problems)
}

// getExecutablePath returns a path that, on Linux, still leads to the running executable after an upgrade has replaced its file.
func getExecutablePath() (string, error) {
	if runtime.GOOS == "linux" {
		return "/proc/self/exe", nil
	}
	return os.Executable()
}

var getExecutableHash = sync.OnceValues(func() (uint64, error) {
	path, err := getExecutablePath()
	if err != nil {
		return 0, err
	}
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	digest := xxhash.New()
	_, err = io.Copy(digest, file)
	return digest.Sum64(), errors.Join(err, file.Close())
})
