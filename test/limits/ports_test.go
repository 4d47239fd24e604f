package limits

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

func TestClientPortsAtTheirLimits(t *testing.T) {
	runLimitCases(t, []limitCase{
		{"connections", checkConnections}, {"streams", checkStreams}, {"requests of one stream", checkPendingRequests},
		{"requests of one connection", checkHTTP2Requests},
	})
}

// checkConnections fills the client port twice. At the limit, a health check's connection gives way to a new one, and any other stays.
func checkConnections(f *fixture) {
	f.startFailover()
	fillClientPort(f, "GET /livez", false)
	fillClientPort(f, "HEAD /dashboard/", *isFull)
}

// fillClientPort opens one connection more than the limit. Each sends a header of the maximum size.
func fillClientPort(f *fixture, requestLine string, expectsRefusal bool) {
	const maxConnections, maxHeaderBytes, fixtureConnections = 16_384, 64 << 10, 16
	address := strings.TrimPrefix(f.cluster.Nodes[clientIndex].URL, "http://")
	request := fmt.Appendf(nil, "%s HTTP/1.1\r\nHost: %s\r\nPadding: %s\r\n\r\n", requestLine, address, strings.Repeat("x", maxHeaderBytes-100))
	var connections []net.Conn
	defer func() {
		for _, connection := range connections {
			_ = connection.Close() // The node may have closed it.
		}
	}()
	var err error
	for err == nil && len(connections) <= scaleCount(maxConnections) {
		// One source address may have too few ephemeral ports.
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(1+len(connections)/1024))}}
		connection, dialErr := dialer.Dial("tcp", address)
		f.requireNoError(dialErr)
		connections = append(connections, connection)
		_, writeErr := connection.Write(request)
		statusLine, readErr := bufio.NewReader(connection).ReadString('\n')
		if err = errors.Join(writeErr, readErr); err == nil && !strings.HasPrefix(statusLine, "HTTP/1.1 200 ") {
			f.Fatalf("%s: connection %d got the response %q", requestLine, len(connections), statusLine)
		}
	}
	if expectsRefusal != (err != nil) || len(connections) < scaleCount(maxConnections)-fixtureConnections {
		f.Errorf("%s: connection %d got the error %v, and the limit is %d", requestLine, len(connections), err, maxConnections)
	}
}

// checkStreams sends an input of the maximum size on each stream at once.
func checkStreams(f *fixture) {
	const maxStreams = 1024
	// The fixture has one stream.
	clients := make([]*fencetx.Client, scaleCount(maxStreams-1))
	for index := range clients {
		clients[index] = f.dialClient()
	}
	if *isFull {
		_, err := fencetx.Dial(f.ctx, f.getClientConfig())
		f.requireError(err, fencetx.ErrUnavailable)
	}
	input := make([]byte, scaleCount(fencetx.MaxPayloadBytes))
	f.startFailover()
	f.requireNoError(runInParallel(len(clients), 256, func(index int) error {
		return f.retryTransaction(func() error {
			_, err := resizePayload.Run(f.ctx, clients[index], input, fencetx.WithIdempotent())
			return err
		})
	}))
}

func checkPendingRequests(f *fixture) {
	count := scaleCount(131_072)
	client := f.dialClient()
	f.startFailover()
	f.requireNoError(runInParallel(count, count, func(index int) error {
		records := recordRange{Prefix: f.prefix, First: index, Count: 1}
		return f.retryTransaction(func() error {
			_, err := createCounters.Run(f.ctx, client, records, fencetx.WithIdempotent())
			return err
		})
	}))
	f.requireSum(count, count)
}

// checkHTTP2Requests sends the most concurrent requests, and then the largest renewal, on one connection to each port.
func checkHTTP2Requests(f *fixture) {
	const maxRequests, maxHandles = 4096, 131_072
	transport := &http.Transport{Protocols: &http.Protocols{}, MaxConnsPerHost: 1}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	f.startFailover()
	for _, url := range []string{f.cluster.Nodes[clientIndex].URL, f.cluster.Nodes[clientIndex].GRPCURL} {
		client := rpc.NewTransactionServiceClient(&http.Client{Transport: transport}, url, connect.WithGRPC())
		f.requireNoError(runInParallel(scaleCount(maxRequests), maxRequests, func(int) error {
			return f.retryTransaction(func() error {
				_, err := client.Run(f.ctx, connect.NewRequest(&rpc.RunRequest{Procedure: "test.nest_calls", Arguments: []byte("1")}))
				return decodeError(err)
			})
		}))
		f.requireNoError(f.retryTransaction(func() error {
			begun, err := client.Begin(f.ctx, connect.NewRequest(&rpc.BeginRequest{}))
			if err == nil {
				handles := slices.Repeat([]string{begun.Msg.GetHandle()}, scaleCount(maxHandles))
				_, err = client.Renew(f.ctx, connect.NewRequest(&rpc.RenewRequest{Handles: handles}))
			}
			return decodeError(err)
		}))
	}
}

func decodeError(err error) error {
	if err == nil {
		return nil
	}
	return connecterror.Decode(err, false)
}
