package deployment_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/server/dashboard"
	"github.com/galloway-freight/fencetx/test/processtest"
)

const accessPath = "/fencetx.admin.v1.AccessService/"

// issueClusterToken stores the token where getTokenFile finds it.
func (d *deployment) issueClusterToken(name string, flags ...string) {
	d.t.Helper()
	var result struct{ Token string }
	processtest.RequireNoError(d.t, json.Unmarshal([]byte(d.runAsOperator(0, append([]string{"token", "issue", name, "--json"}, flags...)...)), &result))
	writeFile(d.t, d.getTokenFile(name), result.Token)
}

func (d *deployment) runAs(name string, index, expectedCode int, arguments ...string) string {
	d.t.Helper()
	return runCommand(d.t, expectedCode, append(arguments, "--url", d.getURL(index), "--ca-file", d.getCAFile(), "--token-file", d.getTokenFile(name))...)
}

// checkAudit requires a line of `audit` at the node index that has all fragments.
func (d *deployment) checkAudit(index int, fragments ...string) {
	d.t.Helper()
	if err := d.findAuditEntry(index, fragments...); err != nil {
		d.t.Error(err)
	}
}

// findAuditEntry returns an error unless a line of `audit` at the node index has all fragments.
func (d *deployment) findAuditEntry(index int, fragments ...string) error {
	d.t.Helper()
	output := d.runAs("operator", index, 0, "audit", "--since", "1h")
	for line := range strings.Lines(output) {
		hasAll := true
		for _, fragment := range fragments {
			hasAll = hasAll && strings.Contains(line, fragment)
		}
		if hasAll {
			return nil
		}
	}
	return fmt.Errorf("no entry has %q:\n%s", fragments, output)
}

func TestClusterTokenIsIssuedAndRevoked(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, stableLeaderTuning, 0)
	d.issueClusterToken("billing", "--expires-in", "90d")
	stream, ctx := freight.NewClient(d.dialNode(2, "billing")), processtest.NewWaitContext(t)
	_, err := stream.Book(ctx, newBooking(1))
	processtest.RequireNoError(t, err)
	processtest.CheckContains(t, d.runAsOperator(2, "token", "issue", "billing"), "already exists")
	processtest.CheckContains(t, d.runAsOperator(2, "token", "issue", "other", "--attribute", "account=C1"), "SITE:ACCOUNT")
	processtest.CheckContains(t, d.runAsOperator(2, "token", "revoke", "application"), "clients file")
	d.runAsOperator(0, "token", "revoke", "billing")
	for index := range d.nodes {
		processtest.CheckContains(t,
			checkResponse(t, http.StatusUnauthorized, d.newHTTPClient("billing"), d.getURL(index)+freightPath+"Quote", "{}"), "revoked")
	}
	if _, err = stream.Book(ctx, newBooking(2)); err == nil {
		t.Error("the open stream of a revoked token has booked")
	}
	processtest.CheckContains(t, d.runAsOperator(0, "token", "list"), "revoked")

	// The copies of the audit log outlive the node that took the commands.
	d.crashNode(0)
	d.checkAudit(1, "operator", "RevokeToken", `{"name":"billing"}`, "application token revoke", "127.0.0.1")
	d.checkAudit(1, "billing", "refusal", "Quote", "revoked")
}

func TestRecoveryRevivesNoToken(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "", 0)
	d.issueClusterToken("revoked")
	d.issueClusterToken("kept", "--rights", "application,operator")
	d.crashNode(0)
	// The new generation would suspend the token in the middle of the command.
	processtest.CheckContains(t, d.runAs("kept", 1, 2, "recover", "--lost", "node-0", "--apply"), "operator's token of the clients file")
	processtest.CheckContains(t, d.runAs("operator", 1, 0, "token", "revoke", "revoked"), "node-0")
	d.crashNode(1)
	d.crashNode(2)
	processtest.RequireNoError(t, os.RemoveAll(filepath.Join(d.nodes[1].directory, "data")))
	d.startNode(0, "1")
	d.startNode(1, "1")
	processtest.CheckContains(t, d.runAsOperator(0, "recover", "--lost", "node-2", "--accept-loss"), "token resume")
	processtest.CheckContains(t, d.runAsOperator(0, "status"), "2 tokens are suspended")
	d.runAsOperator(0, "token", "resume", "kept")
	processtest.CheckContains(t,
		checkResponse(t, http.StatusServiceUnavailable, d.newHTTPClient("revoked"), d.getURL(0)+transactionPath+"DescribeCluster", "{}"), "suspended")
	_, err := freight.NewClient(d.dialNode(0, "kept")).Book(processtest.NewWaitContext(t), newBooking(1))
	processtest.RequireNoError(t, err)
}

func TestTokenHasOnlyItsPermissions(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "enable-fault-injection = true\n"+stableLeaderTuning, 0)
	for name, check := range map[string]func(*deployment){
		"PartnerIsConfined": checkPartner, "ListOfMethods": checkAllowList, "RateLimit": checkRateLimit, "ViewerAndBackup": checkLesserRights,
		"ObservationsAreBounded": checkObservationLimit,
	} {
		t.Run(name, func(t *testing.T) { check(&deployment{t: t, directory: d.directory, nodes: d.nodes}) })
	}
}

func checkPartner(d *deployment) {
	d.issueClusterToken("carrier-a", "--attribute", "account=rotterdam:C1")
	d.issueClusterToken("carrier-b", "--attribute", "account=hamburg:C1")
	owner, other, url := d.newHTTPClient("carrier-a"), d.newHTTPClient("carrier-b"), d.getURL(1)
	checkResponse(d.t, http.StatusOK, owner, url+freightPath+"Book", formatBooking("contract"))
	checkResponse(d.t, http.StatusForbidden, other, url+freightPath+"Book", formatBooking("stolen"))
	checkResponse(d.t, http.StatusNotFound, other, url+freightPath+"Cancel", `{"bookingId": "contract"}`)
	processtest.CheckContains(d.t, checkResponse(d.t, http.StatusOK, owner, url+freightPath+"ReadChanges", "{}"), `"carrier-a"`)
	stream, ctx := freight.NewClient(d.dialNode(2, "carrier-b")), processtest.NewWaitContext(d.t)
	page, err := stream.ReadChanges(ctx, fencetx.FeedRequest{})
	changes := checkResponse(d.t, http.StatusOK, other, url+transactionPath+"ReadFeed", `{"topics": ["freight"]}`)
	if err != nil || len(page.Changes) > 0 || strings.Contains(changes, "contract") {
		d.t.Errorf("the other partner reads %+v with error %v, and %s", page, err, changes)
	}
	_, err = stream.Quote(ctx, freight.Query{Accounts: []freight.Record{{Site: "rotterdam", ID: "C1"}}})
	checkErrorIs(d.t, err, freight.ErrNotPermitted)
	d.checkAudit(0, "carrier-b", "freight.book", "payment", "127.0.0.1")
	d.checkAudit(0, "carrier-b", "freight.quote")
	d.checkAudit(0, "carrier-b", "contract", "another account", "127.0.0.1")
	// Two of these requests enter at another node than the one that runs the procedure.
	for index := range d.nodes {
		_, err = freight.NewClient(d.dialNode(index, "carrier-b")).GetBooking(ctx, "contract")
		checkErrorIs(d.t, err, freight.ErrBookingNotFound)
	}
	for line := range strings.Lines(d.runAs("operator", 0, 0, "audit", "--since", "1h")) {
		if strings.Contains(line, "another account") && !strings.Contains(line, "127.0.0.1") {
			d.t.Errorf("an entry has no address: %s", line)
		}
	}
}

func checkAllowList(d *deployment) {
	d.issueClusterToken("shop", "--allow", "Quote,test.sle*,Get")
	client, url := d.newHTTPClient("shop"), d.getURL(1)
	checkResponse(d.t, http.StatusOK, client, url+freightPath+"Quote", "{}")
	checkResponse(d.t, http.StatusOK, client, url+transactionPath+"Run", `{"procedure": "test.sleep", "arguments": "AA==", "idempotencyKey": "a"}`)
	checkResponse(d.t, http.StatusForbidden, client, url+freightPath+"Book", formatBooking("unlisted"))
	checkResponse(d.t, http.StatusForbidden, client, url+transactionPath+"Run", `{"procedure": "freight.cancel", "idempotencyKey": "b"}`)
	checkResponse(d.t, http.StatusForbidden, client, url+transactionPath+"ReadFeed", `{"topics": ["freight"]}`)
	checkResponse(d.t, http.StatusForbidden, client, url+transactionPath+"ReadRange", `{"prefix": "example/"}`)
	ctx, key := processtest.NewWaitContext(d.t), fencetx.Key{Name: "example/a"}
	session, err := d.dialNode(1, "shop").Begin(ctx)
	processtest.RequireNoError(d.t, err)
	_, err = session.Get(ctx, key)
	checkErrorIs(d.t, err, fencetx.ErrNotFound)
	checkErrorIs(d.t, session.Put(ctx, key, nil), fencetx.ErrPermissionDenied)
	processtest.RequireNoError(d.t, session.Abort(ctx))
	d.checkAudit(0, "shop", "refusal", "Put")
}

func checkRateLimit(d *deployment) {
	d.issueClusterToken("slow", "--rate-limit", "1")
	client := d.newHTTPClient("slow")
	for index, request := range [][2]string{{freightPath + "Quote", "{}"}, {transactionPath + "Run", `{"procedure": "test.sleep", "arguments": "AA=="}`}} {
		checkResponse(d.t, http.StatusOK, client, d.getURL(index)+request[0], request[1])
		isRefused := false
		for range 20 {
			_, text := sendRequest(client, d.getURL(index)+request[0], request[1])
			isRefused = isRefused || strings.Contains(text, "rate limit")
		}
		if !isRefused {
			d.t.Errorf("%s has no rate limit", request[0])
		}
	}
	for _, method := range []string{"KeepAlive", "CommitHold", "AbortHold"} {
		for range 20 {
			if _, text := sendRequest(client, d.getURL(0)+freightPath+method, "{}"); strings.Contains(text, "rate limit") {
				d.t.Fatalf("%s was refused: %s", method, text)
			}
		}
	}
}

func checkObservationLimit(d *deployment) {
	const requestCount = auth.MaxRunningObservations + auth.MaxWaitingObservations + 1
	d.issueClusterToken("monitor", "--rights", "viewer")
	client, url := d.newHTTPClient("monitor"), d.getURL(0)+adminPath+"GetNodeStatus"
	checkResponse(d.t, http.StatusOK, client, url, "{}")
	statuses, ctx := make(chan int, requestCount), processtest.NewWaitContext(d.t)
	var writers []*io.PipeWriter
	for range requestCount {
		// A request runs until its body ends.
		body, writer := io.Pipe()
		writers = append(writers, writer)
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
		processtest.RequireNoError(d.t, err)
		// A server would read the rest of the body before it answers on a connection that stays open.
		request.Close = true
		request.Header.Set("Content-Type", "application/proto")
		go func() {
			status := 0
			if response, err := client.Do(request); err == nil && response.Body.Close() == nil {
				status = response.StatusCode
			}
			statuses <- status
		}()
	}
	if status := <-statuses; status != http.StatusTooManyRequests {
		d.t.Errorf("the first of %d pending requests has the status %d, expected %d", requestCount, status, http.StatusTooManyRequests)
	}
	checkResponse(d.t, http.StatusOK, d.newHTTPClient("operator"), url, "{}")
	for _, writer := range writers {
		processtest.RequireNoError(d.t, writer.Close())
	}
	for range requestCount - 1 {
		if status := <-statuses; status != http.StatusOK {
			d.t.Fatalf("a request within the limit has the status %d", status)
		}
	}
}

func checkLesserRights(d *deployment) {
	d.issueClusterToken("viewer", "--rights", "viewer")
	d.issueClusterToken("backup", "--rights", "backup")
	for _, endpoint := range []struct{ path, body, names string }{
		{dashboard.Path, "", "viewer operator"},
		{"/application/dashboard.json", "", "viewer operator"},
		{"/metrics", "", "viewer operator"},
		{adminPath + "GetOverview", "{}", "viewer operator"},
		{adminPath + "InjectLinkFault", "{}", "operator"},
		{"/debug/pprof/heap", "", "operator"},
		{accessPath + "ListTokens", "{}", "operator"},
		{accessPath + "ExchangeTokens", "{}", ""},
		{accessPath + "CopyAuditEntries", "{}", ""},
		{transactionPath + "ReadRange", `{"prefix": "k/"}`, "operator"},
		{freightPath + "Quote", "{}", ""},
		{transactionPath + "Begin", "{}", ""},
		{transactionPath + "Renew", "{}", ""},
		// An application's catch-all handler would receive these.
		{"/application/dashboard.json", "{}", ""},
		{"/application%2Fdashboard.json", "", ""},
		{"/fencetx/exchange", "{}", ""},
		{"/fencetx%2Fexchange", "", ""},
		{"/fencetx.v1.TransactionService%2Forders", "", ""},
	} {
		for _, name := range []string{"viewer", "backup", "operator"} {
			expected := http.StatusForbidden
			if strings.Contains(endpoint.names, name) {
				expected = http.StatusOK
			}
			checkResponse(d.t, expected, d.newHTTPClient(name), d.getURL(0)+endpoint.path, endpoint.body)
		}
	}
	for _, procedure := range []string{"restore", "free_finished"} {
		checkResponse(d.t, http.StatusForbidden, d.newHTTPClient("backup"), d.getURL(0)+transactionPath+"Run",
			fmt.Sprintf(`{"procedure": "fencetx.operator.%s"}`, procedure))
	}
	path := filepath.Join(d.t.TempDir(), "cluster.backup")
	d.runAs("viewer", 1, 0, "status")
	d.runAs("viewer", 1, 1, "backup", path)
	d.runAs("backup", 1, 0, "backup", path)
	d.checkAudit(0, "backup", "command", "application backup")
	d.checkAudit(0, "viewer", "read", "GetClusterStatus")
}
