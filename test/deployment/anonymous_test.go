package deployment_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/galloway-freight/fencetx/test/processtest"
)

// encodeOpenStreams returns an HTTP/2 connection that grants no window, and opens 4,096 health checks without a message.
func encodeOpenStreams(extraFields ...string) []byte {
	var block bytes.Buffer
	frames, encoder := bytes.NewBufferString(http2.ClientPreface), hpack.NewEncoder(&block)
	framer := http2.NewFramer(frames, nil)
	// A write to a bytes.Buffer does not fail.
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	fields := append([]string{":method", "POST", ":scheme", "https", ":authority", "localhost", ":path", "/grpc.health.v1.Health/Check",
		"content-type", "application/grpc"}, extraFields...)
	for index := range uint32(4096) {
		for pair := range slices.Chunk(fields, 2) {
			_ = encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: block.Next(block.Len()), EndHeaders: true})
	}
	return frames.Bytes()
}

func TestAnonymousStreamsPastTheLimitCloseTheirConnection(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "[tuning]\nmax-pending-bytes = 16777216\nclient-io-timeout = '10m'", 0)
	d.startNode(0, "1")
	urls := d.listGRPCURLs(0)
	for name, testCase := range map[string]struct {
		url    string
		frames []byte
	}{
		"client port":                    {urls[0], encodeOpenStreams()},
		"gRPC port":                      {urls[1], encodeOpenStreams()},
		"requests that net/http answers": {urls[0], encodeOpenStreams("te", "gzip")},
	} {
		config := d.newTLSConfig()
		config.NextProtos = []string{http2.NextProtoTLS}
		connection, err := tls.Dial("tcp", strings.TrimPrefix(testCase.url, "https://"), config)
		processtest.RequireNoError(t, err)
		processtest.RequireNoError(t, connection.SetDeadline(time.Now().Add(processtest.WaitTimeout)))
		_, _ = connection.Write(testCase.frames) // The node may close the connection first.
		if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the connection is still open", name)
		}
		_ = connection.Close() // Its alert cannot be sent.
		checkResponse(t, http.StatusOK, d.newHTTP2Client(), urls[0]+"/livez", "")
	}
}
