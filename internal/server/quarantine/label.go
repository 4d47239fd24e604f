package quarantine

import (
	"context"
	"io"
	"regexp"
	"runtime/pprof"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
	"github.com/galloway-freight/fencetx/internal/invariant"
	"github.com/galloway-freight/fencetx/internal/server/scheduler/goroutine"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// ReasonProcedureCrashed is the reason of a refusal.
	ReasonProcedureCrashed = "procedure_crashed"
	procedureLabel         = "fencetx.procedure"
	inputLabel             = "fencetx.input"
	maxLineBytes           = 16 << 10
)

// WrapProcedure returns procedure with the labels and the refusals of l. It leaves out the project's own procedures,
// which neither start goroutines nor recurse, because the labels cost four allocations for each call.
func (l *List) WrapProcedure(name string, procedure activity.Procedure) activity.Procedure {
	if strings.HasPrefix(name, "fencetx.") || strings.HasPrefix(name, "freight.") {
		return procedure
	}
	return func(a *activity.Activity, arguments []byte) ([]byte, error) {
		inputHash := xxhash.Sum64(arguments)
		if message := l.findRefusal(name, inputHash); message != "" {
			return nil, &txerror.Error{Code: txerror.Internal, Reason: ReasonProcedureCrashed, Message: message}
		}
		defer goroutine.SetLabels(goroutine.GetLabels())
		pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels(inputLabel, strconv.FormatUint(inputHash, 16), procedureLabel, name)))
		return procedure(a, arguments)
	}
}

// readCrashOutput reads output up to the header of the first goroutine, which is the one that has crashed, and no byte
// further. It reports whether a procedure has caused the crash, and sets only Procedure and InputHash.
func readCrashOutput(output io.Reader) (report Report, isProcedure bool) {
	headerPattern := regexp.MustCompile(`^goroutine \d+ .*\]:$`)
	inputPattern := regexp.MustCompile(`"` + inputLabel + `": "([0-9a-f]+)"`)
	procedurePattern := regexp.MustCompile(`"` + procedureLabel + `": ("(?:[^"\\]|\\.)*")`)
	for {
		line, err := readLine(output)
		// An operator's signal, or a fault of the engine, may hit a goroutine of any procedure.
		if err != nil || strings.HasPrefix(line, "SIGQUIT") || strings.HasPrefix(line, "SIGABRT") ||
			strings.HasPrefix(line, "panic: "+invariant.Violation("").Error()) {
			return Report{}, false
		}
		if !headerPattern.MatchString(line) {
			continue
		}
		input, procedure := inputPattern.FindStringSubmatch(line), procedurePattern.FindStringSubmatch(line)
		if input == nil || procedure == nil {
			return Report{}, false
		}
		if report.InputHash, err = strconv.ParseUint(input[1], 16, 64); err == nil {
			report.Procedure, err = strconv.Unquote(procedure[1])
		}
		return report, err == nil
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
