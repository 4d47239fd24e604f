package quarantine

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/galloway-freight/fencetx/internal/security/certs"
)

const (
	// Path is the route of a node's client port that takes a Report.
	Path = "/fencetx.node/ReportCrash"
	// monitorName is os.Args[0] of a monitor.
	monitorName = "fencetx-crash-monitor"
	// crashOutputDescriptor is that of the first of exec.Cmd.ExtraFiles.
	crashOutputDescriptor = 3
	// endOfOutputCode is the exit code of a monitor that has read its crash output to the end.
	endOfOutputCode = 3
	// reportTimeout bounds the time for which a monitor delays the exit of its node.
	reportTimeout = 2 * time.Second
	// settingsInterval separates the checks for new MonitorSettings.
	settingsInterval = time.Second
)

// MonitorSettings tell a monitor where to report.
type MonitorSettings struct {
	Node, DataDirectory string
	CertificateFiles    certs.NodeFiles
	Identity            certs.Identity
	PeerURLs            []string
}

var errOutputReplaced = errors.New("the program has called debug.SetCrashOutput, which ends the reports of its crashes")

// monitor is the handle of a monitor process.
type monitor struct {
	command      *exec.Cmd
	settingsPipe io.WriteCloser
}

// startMonitor starts the executable again as a monitor, and gives it the crash output of the calling process.
func startMonitor() (*monitor, error) {
	path, err := getExecutablePath()
	if err != nil {
		return nil, err
	}
	reader, writer, err := openCrashChannel()
	if err != nil {
		return nil, err
	}
	defer func() { _, _ = reader.Close(), writer.Close() }() // The monitor and the runtime have duplicates.
	m := &monitor{command: &exec.Cmd{Path: path, Args: []string{monitorName}, ExtraFiles: []*os.File{reader}}}
	if m.settingsPipe, err = m.command.StdinPipe(); err != nil {
		return nil, err
	}
	if err := m.command.Start(); err != nil {
		return nil, err
	}
	return m, errors.Join(enableTracebackLabels(), debug.SetCrashOutput(writer, debug.CrashOptions{}))
}

func enableTracebackLabels() error {
	const setting = "tracebacklabels=1"
	if settings := strings.FieldsFunc(os.Getenv("GODEBUG"), func(r rune) bool { return r == ',' }); !slices.Contains(settings, setting) {
		return os.Setenv("GODEBUG", strings.Join(append(settings, setting), ","))
	}
	return nil
}

// sendSettings keeps the settings of the monitor current. It returns once the monitor has exited, which the end of ctx causes.
func (m *monitor) sendSettings(ctx context.Context, getSettings func() []MonitorSettings) error {
	defer context.AfterFunc(ctx, func() { _ = m.command.Process.Kill() })()
	exit := make(chan error, 1)
	go func() { exit <- m.command.Wait() }()
	for sent := []MonitorSettings(nil); ; {
		if settings := getSettings(); !reflect.DeepEqual(settings, sent) {
			_ = json.NewEncoder(m.settingsPipe).Encode(settings) // It fails only after the exit.
			sent = settings
		}
		select {
		case err := <-exit:
			if m.command.ProcessState.ExitCode() == endOfOutputCode {
				return errOutputReplaced
			}
			return errors.Join(err, debug.SetCrashOutput(nil, debug.CrashOptions{}))
		case <-time.After(settingsInterval):
		}
	}
}

// RunIfMonitor does not return in a process of startMonitor. newPeerClient returns a client that authenticates as the node.
func RunIfMonitor(newPeerClient func(MonitorSettings) (*http.Client, error)) {
	if len(os.Args) != 1 || os.Args[0] != monitorName {
		return
	}
	// The signals of the process group are for the node, whose exit ends the crash output.
	signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)
	var settings atomic.Pointer[[]MonitorSettings]
	settingsArrival := make(chan struct{})
	go func() {
		for decoder := json.NewDecoder(os.Stdin); ; {
			var next []MonitorSettings
			if decoder.Decode(&next) != nil {
				return
			}
			if settings.Swap(&next) == nil {
				close(settingsArrival)
			}
		}
	}()
	output := os.NewFile(crashOutputDescriptor, "crash output")
	if report, isProcedure := readCrashOutput(output); isProcedure {
		isPublished := make(chan struct{})
		go func() {
			defer close(isPublished)
			<-settingsArrival
			var publications sync.WaitGroup
			for _, node := range *settings.Load() {
				publications.Go(func() { publishReport(report, node, newPeerClient) })
			}
			publications.Wait()
		}()
		select {
		case <-isPublished:
		case <-time.After(reportTimeout):
		}
	}
	_, _ = io.Copy(io.Discard, output) // This lets the node exit.
	os.Exit(endOfOutputCode)
}

// publishReport ignores errors. A node that misses the report crashes at most once for the same cause.
func publishReport(report Report, settings MonitorSettings, newPeerClient func(MonitorSettings) (*http.Client, error)) {
	report.Node, report.Time = settings.Node, time.Now().UTC()
	report.ExecutableHash, _ = getExecutableHash()
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	deliveries.Go(func() {
		list, _ := OpenList(settings.DataDirectory)
		_ = list.AddReport(report)
	})
	body, encodeErr := json.Marshal(report)
	client, clientErr := newPeerClient(settings)
	if encodeErr != nil || clientErr != nil {
		return
	}
	for _, url := range settings.PeerURLs {
		deliveries.Go(func() {
			request, err := http.NewRequestWithContext(context.Background(), http.MethodPost, url+Path, bytes.NewReader(body))
			if err != nil {
				return
			}
			request.Header.Set("Content-Type", "application/json")
			if response, err := client.Do(request); err == nil {
				_ = response.Body.Close()
			}
		})
	}
}
