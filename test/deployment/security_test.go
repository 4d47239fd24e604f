package deployment_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/freight/freightservice"
	"github.com/galloway-freight/fencetx/internal/server/dashboard"
	"github.com/galloway-freight/fencetx/test/processtest"
)

const adminPath = "/fencetx.admin.v1.AdminService/"

func (d *deployment) newTLSConfig() *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(processtest.ReadFile(d.t, d.getCAFile())))
	return &tls.Config{RootCAs: roots}
}

// newHTTP2Client returns a client that sends no token.
func (d *deployment) newHTTP2Client() *http.Client {
	transport := &http.Transport{TLSClientConfig: d.newTLSConfig(), Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP2(true)
	d.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: processtest.WaitTimeout}
}

func TestAuthenticatedCluster(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, "enable-fault-injection = true\n"+stableLeaderTuning, 0)
	for name, check := range map[string]func(*deployment){
		"EndpointsNeedTheirRight":            checkEndpointRights,
		"BrowsersAuthenticate":               checkBrowsers,
		"GRPCAuthenticatesOnBothPorts":       checkGRPCRights,
		"ClientCannotActAsANode":             checkNodeImpersonation,
		"HandleBelongsToOneClient":           checkHandleOwnership,
		"FreightRecordsNeedPublicProcedures": checkRecordProtection,
		"RevocationEndsOpenStreams":          checkRevocation,
		"RevocationEndsRequestsAndHandles":   checkRevokedRequests,
	} {
		t.Run(name, func(t *testing.T) { check(&deployment{t: t, directory: d.directory, nodes: d.nodes}) })
	}
	// This check is last, because its bookings have random IDs, and checkRevokedRequests needs an empty partition of the feed.
	t.Run("CommandsTakeCredentials", func(t *testing.T) { checkCommands(&deployment{t: t, directory: d.directory, nodes: d.nodes}) })
}

func checkEndpointRights(d *deployment) {
	d.issueToken("metrics", "metrics")
	for _, endpoint := range []struct{ path, body, rights string }{
		{"/livez", "", "none application operator metrics"},
		{"/readyz", "", "none application operator metrics"},
		{transactionPath + "DescribeCluster", "{}", "application operator"},
		{"/application/dashboard.json", "", "application operator"},
		{transactionPath + "Run", `{"procedure": "test.sleep", "arguments": "AA=="}`, "application"},
		{freightPath + "Quote", "{}", "application"},
		{adminPath + "GetClusterStatus", "{}", "operator"},
		{adminPath + "ListTransactions", "{}", "operator"},
		{adminPath + "InjectLinkFault", "{}", "operator"},
		{"/metrics", "", "operator metrics"},
		{dashboard.Path, "", "operator"},
		{"/debug/pprof/heap", "", "operator"},
	} {
		for name, refusal := range map[string]int{"none": http.StatusUnauthorized, "application": http.StatusForbidden, "operator": http.StatusForbidden,
			"metrics": http.StatusForbidden} {
			expected := refusal
			if strings.Contains(endpoint.rights, name) {
				expected = http.StatusOK
			}
			checkResponse(d.t, expected, d.newHTTPClient(strings.TrimPrefix(name, "none")), d.getURL(0)+endpoint.path, endpoint.body)
		}
	}
	processtest.CheckContains(d.t, checkResponse(d.t, http.StatusFound, d.newHTTPClient("operator"), d.getURL(0), ""), dashboard.Path)
	checkResponse(d.t, http.StatusUnauthorized, d.newHTTPClient(""), d.getURL(0)+"/metrics", "", "Authorization", "Bearer fencetx_unknown")
	checkResponse(d.t, http.StatusForbidden, d.newHTTPClient("application"), d.getURL(0)+transactionPath+"Run", `{"procedure": "fencetx.operator.any"}`)

	_, err := freight.NewClient(d.dialNode(0, "operator")).Book(processtest.NewWaitContext(d.t), newBooking(1))
	checkErrorIs(d.t, err, fencetx.ErrPermissionDenied)
	for _, config := range []fencetx.ClientConfig{
		{URLs: []string{d.getURL(0)}, CAFile: d.getCAFile(), Token: "fencetx_unknown"},
		{URLs: []string{d.getURL(0)}, TLS: &tls.Config{RootCAs: x509.NewCertPool()}, Token: d.getToken("application")},
		{URLs: []string{"http://" + d.nodes[0].address}, Token: d.getToken("application")},
	} {
		_, err := fencetx.Dial(processtest.NewWaitContext(d.t), config)
		checkErrorIs(d.t, err, fencetx.ErrUnauthenticated)
	}
}

func checkBrowsers(d *deployment) {
	browser, url := d.newHTTP2Client(), d.getURL(0)
	response, err := browser.Get(url + dashboard.Path)
	processtest.RequireNoError(d.t, err)
	processtest.RequireNoError(d.t, response.Body.Close())
	processtest.CheckContains(d.t, response.Header.Get("WWW-Authenticate"), "Basic")
	login := "Basic " + base64.StdEncoding.EncodeToString([]byte("anyone:"+d.getToken("operator")))
	checkResponse(d.t, http.StatusOK, browser, url+dashboard.Path, "", "Authorization", login, "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document")
	// A browser attaches a saved login to the requests of any page.
	checkResponse(d.t, http.StatusForbidden, browser, url+dashboard.Path, "", "Authorization", login, "Sec-Fetch-Site",
		"cross-site", "Sec-Fetch-Dest", "iframe")
	checkResponse(d.t, http.StatusForbidden, browser, url+"/debug/pprof/heap", "", "Authorization", login,
		"Sec-Fetch-Site", "same-site", "Sec-Fetch-Dest", "document")
	checkResponse(d.t, http.StatusForbidden, browser, url+adminPath+"InjectLinkFault", "{}", "Authorization", login, "Sec-Fetch-Site", "cross-site")
}

func checkNodeImpersonation(d *deployment) {
	// The certificate of a client port has the same CA as a node's, but no identity.
	serverKeyPair, err := tls.LoadX509KeyPair(filepath.Join(d.nodes[1].directory, "server.pem"), filepath.Join(d.nodes[1].directory, "server-key.pem"))
	processtest.RequireNoError(d.t, err)
	for _, certificates := range [][]tls.Certificate{nil, {serverKeyPair}} {
		transport := &http.Transport{TLSClientConfig: &tls.Config{ServerName: "node.fencetx.internal", InsecureSkipVerify: true, Certificates: certificates}}
		for _, address := range []string{d.nodes[0].address, d.nodes[0].peerAddress} {
			checkResponse(d.t, 0, &http.Client{Transport: transport}, "https://"+address+"/metrics", "", "Authorization", "Bearer "+d.getToken("operator"))
		}
	}
}

func checkHandleOwnership(d *deployment) {
	d.issueToken("other", "application")
	owner, other, ctx := d.newHTTPClient("application"), d.newHTTPClient("other"), processtest.NewWaitContext(d.t)
	otherClient := d.dialNode(2, "other")
	for _, method := range []string{"CommitHold", "AbortHold"} {
		holdID := d.openHold(0, "application", method)
		holdRequest, handleRequest := fmt.Sprintf(`{"holdId": %q}`, holdID), fmt.Sprintf(`{"handle": %q}`, holdID)
		checkRefusals := func() {
			checkResponse(d.t, http.StatusNotFound, other, d.getURL(0)+freightPath+"CommitHold", holdRequest)
			checkResponse(d.t, http.StatusNotFound, other, d.getURL(1)+freightPath+"AbortHold", holdRequest)
			checkResponse(d.t, http.StatusNotFound, other, d.getURL(1)+transactionPath+"GetOutcome", handleRequest)
			processtest.CheckContains(d.t,
				checkResponse(d.t, http.StatusOK, other, d.getURL(1)+freightPath+"KeepAlive", fmt.Sprintf(`{"holdIds": [%q]}`, holdID)), "is unknown")
			_, err := freight.NewClient(otherClient).CommitHold(ctx, holdID)
			checkErrorIs(d.t, err, fencetx.ErrNotFound)
		}
		checkRefusals()
		if ended, err := freight.NewClient(d.dialNode(1, "application")).KeepAlive(ctx, []string{holdID}); err != nil || len(ended) != 0 {
			d.t.Errorf("KeepAlive by the owner: %v, %v", ended, err)
		}
		checkResponse(d.t, http.StatusOK, owner, d.getURL(2)+freightPath+method, holdRequest)
		checkRefusals()
		checkResponse(d.t, http.StatusOK, owner, d.getURL(1)+transactionPath+"GetOutcome", handleRequest)
	}
}

func checkRecordProtection(d *deployment) {
	client, ctx := d.dialNode(0, "application"), processtest.NewWaitContext(d.t)
	session, err := client.Begin(ctx)
	processtest.RequireNoError(d.t, err)
	for _, key := range []fencetx.Key{freight.GetVoyageKey("hamburg", "V1"), freight.GetBookingKey("any"), getCountKey("hamburg")} {
		checkErrorIs(d.t, session.PutCounter(ctx, key, 1), fencetx.ErrPermissionDenied)
		_, err := session.Get(ctx, key)
		checkErrorIs(d.t, err, fencetx.ErrPermissionDenied)
	}
	checkResponse(d.t, http.StatusForbidden, d.newHTTPClient("application"), d.getURL(0)+transactionPath+"Add",
		fmt.Sprintf(`{"handle": %q, "key": {"site": "hamburg", "name": "a/C1"}, "delta": 1}`, session.GetHandle()))
	for _, name := range []string{"freight.ops", "freight.claim", "freight.cancel_at_shard", countVisitV1.GetName(),
		"bench.StoreArchiveBatch", "bench.BlockBooking", "bench.RunProbeTask", "application.Book"} {
		internal := fencetx.NewProcedure[[]byte, []byte](name)
		_, runErr := internal.Run(ctx, client, nil)
		_, snapshotErr := internal.Run(ctx, client, nil, fencetx.WithSnapshot())
		_, wrappedErr := internal.Run(ctx, client, nil, fencetx.WithIdempotencyKey("key"))
		_, callErr := internal.Call(ctx, session.Tx, fencetx.Key{Site: "hamburg"}, nil)
		for _, err := range []error{runErr, snapshotErr, wrappedErr, callErr} {
			checkErrorIs(d.t, err, fencetx.ErrPermissionDenied)
		}
	}
	checkErrorIs(d.t, fencetx.NewTopic[string]("unregistered").Emit(ctx, session.Tx, "", ""), fencetx.ErrPermissionDenied)
	for _, topics := range [][]string{nil, {freight.ChangeTopic, "unregistered"}} {
		_, err = client.ReadFeed(ctx, fencetx.FeedRequest{}, topics...)
		checkErrorIs(d.t, err, fencetx.ErrPermissionDenied)
		_, err = d.dialNode(0, "operator").ReadFeed(ctx, fencetx.FeedRequest{}, topics...)
		processtest.RequireNoError(d.t, err)
	}
	_, err = freight.NewClient(client).ReadChanges(ctx, fencetx.FeedRequest{})
	processtest.RequireNoError(d.t, err)
	processtest.RequireNoError(d.t, session.Put(ctx, fencetx.Key{Name: freightservice.PublicRecordPrefix + "note"}, []byte("text")))
	_, err = session.Commit(ctx)
	processtest.RequireNoError(d.t, err)
}

func checkRevocation(d *deployment) {
	d.issueToken("temporary", "application")
	revoked, kept, ctx := d.dialNode(0, "temporary"), d.dialNode(0, "application"), processtest.NewWaitContext(d.t)
	revokedHTTP := d.newHTTPClient("temporary")
	_, err := sleepForByte.Run(ctx, revoked, []byte{0})
	processtest.RequireNoError(d.t, err)

	writeFile(d.t, filepath.Join(d.nodes[0].directory, "clients.toml"), "")
	processtest.WaitUntil(d.t, func() error {
		if !strings.Contains(processtest.ReadFile(d.t, d.nodes[0].getLogPath()), "the clients file is invalid") {
			return errors.New("the node has not reported the truncated clients file")
		}
		return nil
	})
	checkResponse(d.t, http.StatusOK, revokedHTTP, d.getURL(0)+freightPath+"Quote", "{}")
	processtest.CheckContains(d.t, d.runAsOperator(1, "status", "--check"), "the clients file is invalid")

	d.changeClients("revoke", "temporary")
	processtest.WaitUntil(d.t, func() error {
		if _, err := sleepForByte.Run(ctx, revoked, []byte{0}); !errors.Is(err, fencetx.ErrUnauthenticated) {
			return fmt.Errorf("the revoked client got: %v", err)
		}
		return nil
	})
	checkResponse(d.t, http.StatusUnauthorized, revokedHTTP, d.getURL(0)+freightPath+"Quote", "{}")
	_, err = sleepForByte.Run(ctx, kept, []byte{0}, fencetx.WithMaxAttempts(1))
	processtest.RequireNoError(d.t, err)
}

func checkCommands(d *deployment) {
	t := d.t
	d.issueToken("bench", "application,operator")
	run := func(expectedCode int, arguments ...string) string {
		t.Helper()
		output := runCommand(t, expectedCode, append(arguments, "--url", d.getURL(1), "FENCETX_CA_FILE="+d.getCAFile())...)
		if strings.Contains(output, "fencetx_") {
			t.Errorf("the output of %s has a token", arguments[0])
		}
		return output
	}
	application, operator := "FENCETX_TOKEN="+d.getToken("application"), "--token-file="+d.getTokenFile("operator")
	inventoryPath := filepath.Join(t.TempDir(), "inventory.csv")
	writeFile(t, inventoryPath, "kind,site,id,quantity\nvoyage,hamburg,V2,5\n")
	run(0, "load", inventoryPath, application)
	book := []string{"book", "--id", "from-command", "--slot", "hamburg:V2:1", "--payment", "hamburg:C1:1"}
	processtest.CheckContains(t, run(1, append(book, operator, application)...), `client "operator" does not have the right "application"`)
	run(0, append(book, "FENCETX_TOKEN_FILE="+d.getTokenFile("application"))...)
	processtest.CheckContains(t, run(0, "status", "--check", operator), "3 of 3 reachable")
	if output := run(0, "transactions", "--json", operator); !strings.Contains(output, `"unreachableCount":0`) {
		t.Errorf("transactions: %s", output)
	}
	run(0, "fault", "heal", operator)
	processtest.CheckContains(t,
		run(0, "bench", "--rate=20", "--duration=1s", "--records-per-site=100", "--json", "--token-file", d.getTokenFile("bench")), `"verified":true`)

	processtest.CheckContains(t, run(1, "status"), "--token-file")
	processtest.CheckContains(t, run(2, "status", "--token-file", d.getCAFile()), "does not hold exactly one token")
	processtest.CheckContains(t, run(2, "status", "--token-file", d.getToken("operator")), "is itself a token")
	processtest.CheckContains(t, runCommand(t, 1, append(book, application, "--url", d.getURL(1))...), "--ca-file")
	processtest.CheckContains(t, runCommand(t, 1, append(book, application, "--url", d.nodes[1].address)...), "use https://")
}
