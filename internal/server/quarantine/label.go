package quarantine

import (
	"context"
	"fmt"
	"io"
	"math/bits"
	"regexp"
	"runtime/pprof"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/server/scheduler/goroutine"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// ReasonProcedureCrashed is the reason of a refusal.
	ReasonProcedureCrashed = "procedure_crashed"
	procedureLabel         = "fencetx.procedure"
	inputLabel             = "fencetx.input"
	callLabel              = "fencetx.call"
	residentLabel          = "fencetx.resident"
	maxLineBytes           = 16 << 10
	// indexPrefix and the name of an index stand for its function in Report.Procedure. No wrapped procedure has that prefix.
	indexPrefix = "fencetx.index "
)

// labelPattern matches a key and its value. The goroutine profile has no space after the colon, and the crash output of Go 1.27
// quotes only a string with special characters.
var labelPattern = regexp.MustCompile(`"?(fencetx\.\w+)"?: ?("(?:[^"\\]|\\.)*"|[\w./]+)`)

// findLabel returns the value of key among the labels in text, or "".
func findLabel(text, key string) string {
	for _, match := range labelPattern.FindAllStringSubmatch(text, -1) {
		if match[1] != key {
			continue
		}
		if value, err := strconv.Unquote(match[2]); err == nil {
			return value
		}
		return match[2]
	}
	return ""
}

// isProjectCode selects the procedures and indexes that get no labels, which cost about a microsecond for each call. They
// neither start goroutines nor recurse.
func isProjectCode(name string) bool {
	return strings.HasPrefix(name, "fencetx.") || strings.HasPrefix(name, "freight.")
}

// describeCode names the code of a Report.Procedure.
func describeCode(procedure string) string {
	if name, isIndex := strings.CutPrefix(procedure, indexPrefix); isIndex {
		return fmt.Sprintf("the function of index %q", name)
	}
	return fmt.Sprintf("procedure %q", procedure)
}

// runWithLabels calls run as one call of procedure.
func runWithLabels(procedure string, inputHash uint64, run func()) {
	callNumber := callCount.Add(1)
	defer goroutine.SetLabels(goroutine.GetLabels())
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels(callLabel, strconv.FormatUint(callNumber, 16),
		inputLabel, strconv.FormatUint(inputHash, 16), procedureLabel, procedure, residentLabel, getResidentLabelValue())))
	getSlotFunction(callNumber)(run)
}

// parseLabels sets only Procedure and InputHash.
func parseLabels(text string) (report Report, hasLabels bool) {
	inputHash, err := strconv.ParseUint(findLabel(text, inputLabel), 16, 64)
	report = Report{Procedure: findLabel(text, procedureLabel), InputHash: inputHash}
	return report, err == nil && report.Procedure != ""
}

// WrapProcedure returns procedure with the labels and the refusals of l.
func (l *List) WrapProcedure(name string, procedure activity.Procedure) activity.Procedure {
	if isProjectCode(name) {
		return procedure
	}
	return func(a *activity.Activity, arguments []byte) ([]byte, error) {
		inputHash := xxhash.Sum64(arguments)
		if message := l.findRefusal(name, inputHash); message != "" {
			return nil, &txerror.Error{Code: txerror.Internal, Reason: ReasonProcedureCrashed, Message: message}
		}
		var result struct {
			output []byte
			err    error
		}
		runWithLabels(name, inputHash, func() { result.output, result.err = procedure(a, arguments) })
		return result.output, result.err
	}
}

// WrapIndex is WrapProcedure for the function of an index, whose input is a record. A refusal is a panic, which the index contains.
func (l *List) WrapIndex(definition protocol.IndexDefinition) protocol.IndexDefinition {
	if isProjectCode(definition.Name) {
		return definition
	}
	procedure, extractTerms := indexPrefix+definition.Name, definition.Extract
	definition.Extract = func(name, value []byte, emit func(term []byte)) {
		inputHash := bits.RotateLeft64(xxhash.Sum64(name), 1) ^ xxhash.Sum64(value)
		if message := l.findRefusal(procedure, inputHash); message != "" {
			panic(message)
		}
		runWithLabels(procedure, inputHash, func() { extractTerms(name, value, emit) })
	}
	return definition
}

// readCrashOutput reads output up to the header of the first goroutine, which is the one that has crashed, and no byte
// further. It reports whether a procedure has caused the crash, and sets only Procedure and InputHash.
func readCrashOutput(output io.Reader) (report Report, isProcedure bool) {
	headerPattern := regexp.MustCompile(`^goroutine \d+ .*[\]}]:$`)
	for {
		line, err := readLine(output)
		// An operator's signal, or a fault of the engine, may hit a goroutine of any procedure.
		if err != nil || strings.HasPrefix(line, "SIGQUIT") || strings.HasPrefix(line, "SIGABRT") ||
			strings.HasPrefix(line, "panic: "+invariant.Violation("").Error()) {
			return Report{}, false
		}
		if headerPattern.MatchString(line) {
			return parseLabels(line)
		}
	}
}

// readLine uses no buffer, and returns at most the first maxLineBytes of the line.
func readLine(input io.Reader) (string, error) {
	var line []byte
	for character := make([]byte, 1); ; {
		if _, err := io.ReadFull(input, character); err != nil || character[0] == '\n' {
			return string(line), err
		}
		if len(line) < maxLineBytes {
			line = append(line, character[0])
		}
	}
}
