package deployment_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/galloway-freight/fencetx/internal/cluster/devcluster"
	"github.com/galloway-freight/fencetx/internal/testmode"
	"github.com/galloway-freight/fencetx/test/processtest"
)

const prometheusDirectory = "../../deploy/prometheus/"

// findProgram skips the test if name is not installed, and with -short.
func findProgram(t *testing.T, name string) (path string) {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil || testing.Short() {
		t.Skipf("the test needs %s on PATH, and no -short", name)
	}
	return path
}

func TestEveryAlertRuleFires(t *testing.T) {
	t.Parallel()
	output, err := exec.Command(findProgram(t, "promtool"), "test", "rules", prometheusDirectory+"alerts_test.yml").CombinedOutput()
	if err != nil {
		t.Fatalf("promtool: %v\n%s", err, output)
	}
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(processtest.ReadFile(t, prometheusDirectory+"alerts.yml"), -1) {
		processtest.CheckContains(t, processtest.ReadFile(t, prometheusDirectory+"alerts_test.yml"), match[1])
	}
}

// startPrometheus runs the shipped configuration with shorter intervals, and returns the server's address.
func (d *deployment) startPrometheus(program string) (address string) {
	t, directory := d.t, d.t.TempDir()
	d.issueToken("prometheus", "metrics")
	for name, content := range map[string]string{
		"prometheus.yml": strings.ReplaceAll(processtest.ReadFile(t, prometheusDirectory+"prometheus.yml"), "15s", "1s"),
		"alerts.yml":     regexp.MustCompile(`for: \w+`).ReplaceAllString(processtest.ReadFile(t, prometheusDirectory+"alerts.yml"), "for: 0s"),
		"targets.yml":    fmt.Sprintf("- targets: [%q, %q, %q]", d.nodes[0].address, d.nodes[1].address, d.nodes[2].address),
		"metrics.token":  d.getToken("prometheus"),
		"ca.pem":         processtest.ReadFile(t, d.getCAFile()),
	} {
		writeFile(t, filepath.Join(directory, name), content)
	}
	ports, err := devcluster.NewLayout(devcluster.Options{DataDirectory: t.TempDir(), SiteCount: len(sites)})
	processtest.RequireNoError(t, err)
	address = ports.Config.Sites[0].Nodes[0].ClientAddress
	server := exec.CommandContext(t.Context(), program, "--config.file=prometheus.yml",
		"--storage.tsdb.path=data", "--web.listen-address="+address)
	server.Dir = directory
	processtest.RequireNoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Wait() // The end of the test's context has killed the process.
		processtest.RequireNoError(t, ports.Close())
	})
	return address
}

func waitForSeries(t *testing.T, address, query string) {
	t.Helper()
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	processtest.WaitUntil(t, func() error {
		_, text := sendRequest(client, "http://"+address+"/api/v1/query?query="+url.QueryEscape(query), "")
		var response struct{ Data struct{ Result []any } }
		if err := json.Unmarshal([]byte(text), &response); err != nil || len(response.Data.Result) == 0 {
			return fmt.Errorf("query %s returned %s; expected a series", query, text)
		}
		return nil
	})
}

func TestPrometheusAlertsOnAWrongClockAndOnDeadSites(t *testing.T) {
	t.Parallel()
	program := findProgram(t, "prometheus")
	// With fixed placement no node counts as slow and no frame takes a detour, so two of the alerts could not fire.
	d := startDeployment(t, "enable-fault-injection = true"+testmode.SelectValue("\n[tuning]\nfixed-placement = false", ""), 0)
	address := d.startPrometheus(program)
	for _, metric := range regexp.MustCompile(`fencetx_\w+`).FindAllString(processtest.ReadFile(t, prometheusDirectory+"alerts.yml"), -1) {
		waitForSeries(t, address, "count(count by (instance) ("+metric+")) == 3")
	}
	// Other programs may be filling the disk or starving the nodes.
	exemptAlerts := testmode.SelectValue("DiskFilling", "DiskFilling|NodeSlow|LinkCut")
	waitForSeries(t, address, `absent(ALERTS{alertname!~"Fencetx(`+exemptAlerts+`)"})`)
	waitForAlert := func(name, matcher string) {
		t.Helper()
		waitForSeries(t, address, fmt.Sprintf(`ALERTS{alertstate="firing",alertname="Fencetx%s",%s}`, name, matcher))
	}
	d.runAsOperator(0, "fault", "clock", "--step", "1h")
	waitForAlert("ClockInDoubt", fmt.Sprintf("instance=%q", d.nodes[0].address))
	processtest.CheckContains(t, d.runAsOperator(1, "status", "--check"), "degraded")

	d.signalNode(0, syscall.SIGKILL)
	waitForAlert("NodeUnreachable", fmt.Sprintf("instance=%q", d.nodes[0].address))
	waitForAlert("NodesNotReady", "")
	d.signalNode(1, syscall.SIGKILL)
	waitForAlert("GroupLeaderless", `group="antwerp/shard-1"`)
}
