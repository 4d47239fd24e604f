package deployment_test

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/internal/protocol/exchange"
	"github.com/galloway-freight/fencetx/test/processtest"
)

// sendText opens a TLS connection to node 0 and writes text.
func (d *deployment) sendText(text string) net.Conn {
	d.t.Helper()
	connection, err := tls.Dial("tcp", d.nodes[0].address, d.newTLSConfig())
	processtest.RequireNoError(d.t, err)
	d.t.Cleanup(func() { _ = connection.Close() })
	processtest.RequireNoError(d.t, connection.SetDeadline(time.Now().Add(processtest.WaitTimeout)))
	_, err = io.WriteString(connection, text)
	processtest.RequireNoError(d.t, err)
	return connection
}

func (d *deployment) formatHeader(methodAndPath string, lines ...string) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n", methodAndPath,
		d.getToken("application"), strings.Join(lines, "\r\n"))
}

func formatSleepRequest(input []byte) string {
	return fmt.Sprintf(`{"procedure": "test.sleep", "arguments": %q}`, base64.StdEncoding.EncodeToString(input))
}

func TestConnectionsPastTheLimitAreClosed(t *testing.T) {
	t.Parallel()
	const maxConnections = 4
	d := newDeployment(t, fmt.Sprint("[tuning]\nmax-client-connections = ", maxConnections), 0)
	d.startNode(0, "1")
	for range maxConnections {
		d.sendText("GET /livez HTTP/1.1\r\n")
	}
	// Each of these replaces a connection without a token.
	var connections []net.Conn
	for range maxConnections {
		connection := d.sendText(d.formatHeader("GET /application/dashboard.json", "Accept: */*"))
		status, err := bufio.NewReader(connection).ReadString('\n')
		processtest.RequireNoError(t, err)
		processtest.CheckContains(t, status, "200 OK")
		connections = append(connections, connection)
	}
	checkResponse(t, 0, d.newHTTPClient(""), d.getURL(0)+"/livez", "")
	for _, connection := range connections {
		processtest.RequireNoError(t, connection.Close())
	}
	d.waitForStatus(0, "/livez", http.StatusOK)
	d.waitForLog(0, "max_client_connections=4", 1)
}

func TestStreamsPastTheLimitAreRefused(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "[tuning]\nmax-client-streams = 1", 0)
	// A client keeps no stream to a node that has not joined a cluster.
	d.createCluster()
	d.waitForStatus(0, "/readyz", http.StatusOK)
	first := d.dialNode(0, "application")
	dial := func() error {
		client, err := fencetx.Dial(t.Context(), fencetx.ClientConfig{URLs: []string{d.getURL(0)}, Token: d.getToken("application"), CAFile: d.getCAFile()})
		if err != nil {
			return err
		}
		return client.Close()
	}
	processtest.CheckContains(t, fmt.Sprint(dial()), "max-client-streams 1")
	processtest.RequireNoError(t, first.Close())
	processtest.WaitUntil(t, dial)
}

func TestOversizedRequestsAreRefused(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "", 0)
	d.startNode(0, "1")
	url, header := d.getURL(0), []string{"Authorization", "Bearer " + d.getToken("application")}
	checkResponse(t, http.StatusRequestHeaderFieldsTooLarge, d.newHTTPClient(""), url+"/livez", "", "Padding", strings.Repeat("x", 80<<10))
	padded := "{}" + strings.Repeat(" ", exchange.MaxMessageBytes)
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, err := io.WriteString(compressor, padded)
	processtest.RequireNoError(t, errors.Join(err, compressor.Close()))
	for _, path := range []string{transactionPath + "Run", freightPath + "Book"} {
		checkResponse(t, http.StatusTooManyRequests, d.newHTTP2Client(), url+path, padded, header...)
		checkResponse(t, http.StatusTooManyRequests, d.newHTTP2Client(), url+path, compressed.String(), append(header, "Content-Encoding", "gzip")...)
	}
}

func TestIOTimeoutEndsStalledRequestsButNotSlowProcedures(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, stableLeaderTuning+"client-io-timeout = '3s'", 0)
	idleClient := d.dialNode(0, "application")
	stalled := map[string]net.Conn{
		"header": d.sendText("GET /livez HTTP/1.1\r\n"),
		"body":   d.sendText(d.formatHeader("POST "+freightPath+"Book", "Content-Type: application/json", "Content-Length: 100") + "{"),
		"frame": d.sendText(d.formatHeader("GET "+exchange.Path, "Connection: Upgrade", "Upgrade: "+exchange.Protocol) +
			"\x10\x00\x00\x00\x00\x00\x00\x00\x01"),
	}
	for _, client := range []*http.Client{d.newHTTPClient(""), d.newHTTP2Client()} {
		checkResponse(t, http.StatusOK, client, d.getURL(0)+transactionPath+"Run", formatSleepRequest([]byte{6}),
			"Authorization", "Bearer "+d.getToken("application"))
	}
	for name, connection := range stalled {
		if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the connection with an incomplete %s is still open", name)
		}
	}
	_, err := sleepForByte.Run(processtest.NewWaitContext(t), idleClient, []byte{0}, fencetx.WithMaxAttempts(1))
	processtest.RequireNoError(t, err)
}

func TestPendingBytesPastTheLimitAreRefusedAndReleased(t *testing.T) {
	t.Parallel()
	const requestBytes, requestCount = 2 << 20, 10
	d := startDeployment(t, "deadline = '30m'\n[tuning]\nmax-pending-bytes = 16777216\n"+slowElectionTuning, 0)
	client, httpClient := d.dialNode(0, "application"), d.newHTTP2Client()
	authorization := "Bearer " + d.getToken("application")
	for name, send := range map[string]func(context.Context, []byte) error{
		"stream": func(ctx context.Context, input []byte) error {
			_, err := sleepForByte.Run(ctx, client, input, fencetx.WithMaxAttempts(1))
			return err
		},
		"unary": func(ctx context.Context, input []byte) error {
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, d.getURL(0)+transactionPath+"Run", strings.NewReader(formatSleepRequest(input)))
			if err != nil {
				return err
			}
			request.Header = http.Header{"Authorization": {authorization}, "Content-Type": {"application/json"}}
			response, err := httpClient.Do(request)
			if err != nil {
				return err
			}
			if response.Header.Get("Fencetx-Code") == "overloaded" {
				err = fencetx.ErrOverloaded
			} else if response.StatusCode != http.StatusOK {
				err = errors.New(response.Status)
			}
			return errors.Join(err, response.Body.Close())
		},
	} {
		ctx, cancel := context.WithCancel(processtest.NewWaitContext(t))
		results := make(chan error)
		for range requestCount {
			go func() { results <- send(ctx, bytes.Repeat([]byte{250}, requestBytes)) }()
		}
		if err := <-results; !errors.Is(err, fencetx.ErrOverloaded) {
			t.Errorf("first result of %s = %v; expected a refusal", name, err)
		}
		d.waitForStatus(0, "/livez", http.StatusOK)
		cancel()
		for range requestCount - 1 {
			if err := <-results; err == nil {
				t.Errorf("a request of %s succeeded after its cancellation", name)
			}
		}
		// These requests add up to more than the limit, so each must release its bytes.
		for range requestCount {
			processtest.WaitUntil(t, func() error { return send(t.Context(), make([]byte, requestBytes)) })
		}
	}
}
