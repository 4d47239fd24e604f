package quarantine

import (
	"bufio"
	"io"
	"log/slog"
	"runtime/debug"
	"strings"
	"testing"
)

func TestMain(m *testing.M) {
	RunIfMonitor(nil)
	m.Run()
}

func TestProgramTakesItsCrashOutputBack(t *testing.T) {
	logReader, logWriter := io.Pipe()
	getSettings := func() MonitorSettings { return MonitorSettings{} }
	stopFirst := WatchNode(slog.New(slog.DiscardHandler), getSettings)
	defer WatchNode(slog.New(slog.NewTextHandler(logWriter, nil)), getSettings)()
	// The second node keeps the monitor.
	stopFirst()
	if err := debug.SetCrashOutput(nil, debug.CrashOptions{}); err != nil {
		t.Fatal(err)
	}
	if line, err := bufio.NewReader(logReader).ReadString('\n'); !strings.Contains(line, errOutputReplaced.Error()) {
		t.Errorf("the log has %q with the error %v, expected %q", line, err, errOutputReplaced)
	}
}
