package quarantine

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/internal/engine/activity"
)

func openTestList(t testing.TB, directory string, executableHash uint64) *List {
	t.Helper()
	list, err := openList(directory, func() (uint64, error) { return executableHash, nil })
	if err != nil {
		t.Fatal(err)
	}
	return list
}

func TestListRefusesOnlyWhatHasCrashed(t *testing.T) {
	directory, startTime := t.TempDir(), time.Unix(1e9, 0)
	list := openTestList(t, directory, 1)
	addReport := func(inputHash, executableHash uint64, delay time.Duration) {
		if err := list.AddReport(Report{Procedure: "p", InputHash: inputHash, ExecutableHash: executableHash, Time: startTime.Add(delay)}); err != nil {
			t.Fatal(err)
		}
	}
	expectRefusals := func(list *List, expected ...bool) {
		t.Helper()
		for inputHash, isExpected := range expected {
			if refusal := list.findRefusal("p", uint64(inputHash)); (refusal != "") != isExpected || list.findRefusal("q", uint64(inputHash)) != "" {
				t.Errorf("input %d has the refusal %q, expected one: %t, and none for another procedure", inputHash, refusal, isExpected)
			}
		}
	}
	addReport(0, 1, 0)
	addReport(0, 1, time.Second)
	addReport(1, 2, time.Second)
	expectRefusals(list, true, false, false, false)
	addReport(1, 1, time.Hour)
	expectRefusals(list, true, true, false, false)
	addReport(2, 1, time.Hour+time.Minute)
	expectRefusals(list, true, true, true, true)
	expectRefusals(openTestList(t, directory, 1), true, true, true, true)
	expectRefusals(openTestList(t, directory, 2), false, false, false, false)
}

func TestCrashOutputNamesOnlyACrashedProcedure(t *testing.T) {
	const labeled = `goroutine 7 [running labels:{"fencetx.input": "1f", "fencetx.procedure": "a\"b"}]:` + "\n"
	for output, isExpected := range map[string]bool{
		"panic: defect\n\n" + labeled:                                   true,
		"\nruntime stack:\nruntime.newstack()\n\n" + labeled:            true,
		"panic: defect\n\ngoroutine 1 [running]:\nmain.f()\n" + labeled: false,
		"panic: invariant violated: rule\n\n" + labeled:                 false,
		"SIGQUIT: quit\n\n" + labeled:                                   false,
		"":                                                              false,
	} {
		input := strings.NewReader(output + "stack")
		report, isProcedure := readCrashOutput(input)
		remainder, _ := io.ReadAll(input)
		if isProcedure != isExpected || isExpected && (report != Report{Procedure: `a"b`, InputHash: 31} || string(remainder) != "stack") {
			t.Errorf("output %q gives %+v and %t, and leaves %q", output, report, isProcedure, remainder)
		}
	}
}

func TestCrashOutputOfGo127IsRead(t *testing.T) {
	for printed, name := range map[string]string{`shop.check_out`: "shop.check_out", `"a-b, fencetx.input: 2"`: "a-b, fencetx.input: 2"} {
		output := "panic: defect\n\ngoroutine 7 [running] {fencetx.input: 1f, fencetx.procedure: " + printed + ", fencetx.resident: 0}:\n"
		if report, isProcedure := readCrashOutput(strings.NewReader(output)); !isProcedure || report != (Report{Procedure: name, InputHash: 31}) {
			t.Errorf("output %q gives %+v and %t", output, report, isProcedure)
		}
	}
}

func BenchmarkWrapProcedure(b *testing.B) {
	procedure := openTestList(b, b.TempDir(), 1).WrapProcedure("p", func(*activity.Activity, []byte) ([]byte, error) { return nil, nil })
	arguments := make([]byte, 200)
	b.ReportAllocs()
	for b.Loop() {
		_, _ = procedure(nil, arguments)
	}
}
