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
	residentLabel          = "fencetx.resident"
	maxLineBytes           = 16 << 10
	// indexPrefix and the name of an index stand for its function in Report.Procedure. No wrapped procedure has that prefix.
	indexPrefix = "fencetx.index "
)

// The crash output has a space after the colon, and the goroutine profile has none.
var (
	inputPattern     = regexp.MustCompile(`"` + inputLabel + `": ?"([0-9a-f]+)"`)
	procedurePattern = regexp.MustCompile(`"` + procedureLabel + `": ?("(?:[^"\\]|\\.)*")`)
)

// isProjectCode selects the procedures and indexes that get no labels, which cost four allocations for each call. They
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

func setLabels(procedure string, inputHash uint64) {
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(),
		pprof.Labels(inputLabel, strconv.FormatUint(inputHash, 16), procedureLabel, procedure, residentLabel, getResidentLabelValue())))
}

// parseLabels sets only Procedure and InputHash.
func parseLabels(text string) (report Report, hasLabels bool) {
	input, procedure := inputPattern.FindStringSubmatch(text), procedurePattern.FindStringSubmatch(text)
	if input == nil || procedure == nil {
		return Report{}, false
	}
	var err error
	if report.InputHash, err = strconv.ParseUint(input[1], 16, 64); err == nil {
		report.Procedure, err = strconv.Unquote(procedure[1])
	}
	return report, err == nil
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
		defer goroutine.SetLabels(goroutine.GetLabels())
		setLabels(name, inputHash)
		return procedure(a, arguments)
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
		defer goroutine.SetLabels(goroutine.GetLabels())
		setLabels(procedure, inputHash)
		extractTerms(name, value, emit)
	}
	return definition
}

// readCrashOutput reads output up to the header of the first goroutine, which is the one that has crashed, and no byte
// further. It reports whether a procedure has caused the crash, and sets only Procedure and InputHash.
func readCrashOutput(output io.Reader) (report Report, isProcedure bool) {
	headerPattern := regexp.MustCompile(`^goroutine \d+ .*\]:$`)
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
