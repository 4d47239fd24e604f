package deployment_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/galloway-freight/fencetx/test/processtest"
)

func checkRevokedRequests(d *deployment) {
	d.issueToken("billing", "application")
	holdID := d.openHold(0, "billing", "revoked")
	// The node sends the status 100 when the handler first reads, so the request is authenticated by then.
	const body = `{"waitMs": 60000, "partition": 255, "partitionCount": 256}`
	connection := d.sendText(fmt.Sprintf("POST %sReadChanges HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\n"+
		"Connect-Timeout-Ms: 120000\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", freightPath, d.getToken("billing"), len(body), body))
	processtest.RequireNoError(d.t, connection.SetDeadline(time.Now().Add(2*processtest.WaitTimeout)))
	reader := bufio.NewReader(connection)
	readResponse := func() string {
		response, err := http.ReadResponse(reader, nil)
		processtest.RequireNoError(d.t, err)
		text, err := io.ReadAll(response.Body)
		processtest.RequireNoError(d.t, err)
		processtest.RequireNoError(d.t, response.Body.Close())
		return response.Status + string(text)
	}
	processtest.CheckContains(d.t, readResponse(), "100 Continue")
	d.changeClients("revoke", "billing")
	processtest.CheckContains(d.t, readResponse(), "credential was revoked")

	d.issueToken("billing", "application")
	checkResponse(d.t, http.StatusNotFound, d.newHTTPClient("billing"), d.getURL(1)+freightPath+"CommitHold", fmt.Sprintf(`{"holdId": %q}`, holdID))
	checkResponse(d.t, http.StatusNotFound, d.newHTTPClient("billing"), d.getURL(0)+transactionPath+"GetOutcome", fmt.Sprintf(`{"handle": %q}`, holdID))
}
