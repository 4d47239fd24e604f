package grpcport_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/galloway-freight/fencetx/internal/server/grpcport"

	"github.com/galloway-freight/fencetx/internal/server/limit"
)

// frameScript encodes a client's frames, which may be invalid, into buffer.
type frameScript struct {
	*http2.Framer
	buffer bytes.Buffer
}

func encodeFrames(writeFrames func(*frameScript)) []byte {
	s := &frameScript{}
	s.Framer = http2.NewFramer(&s.buffer, nil)
	s.AllowIllegalWrites = true
	writeFrames(s)
	return s.buffer.Bytes()
}

func (s *frameScript) writeFields(streamID uint32, namesAndValues ...string) {
	var block bytes.Buffer
	for pair := range slices.Chunk(namesAndValues, 2) {
		_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1], Sensitive: true})
	}
	fragment := block.Next(16 << 10)
	_ = s.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: fragment, EndHeaders: block.Len() == 0})
	for block.Len() > 0 {
		fragment = block.Next(16 << 10)
		_ = s.WriteContinuation(streamID, block.Len() == 0, fragment)
	}
}

func (s *frameScript) openStream(streamID uint32, method string, namesAndValues ...string) {
	s.writeFields(streamID, append([]string{":method", "POST", ":path", method, "content-type", "application/grpc"}, namesAndValues...)...)
}

func (s *frameScript) writeTrailers(streamID uint32) {
	var block bytes.Buffer
	_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: "checksum", Value: "1", Sensitive: true})
	_ = s.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true})
}

func (s *frameScript) callEcho(streamID uint32, namesAndValues ...string) {
	s.openStream(streamID, echoMethod, namesAndValues...)
	_ = s.WriteData(streamID, true, encodeRequest(100))
}

type frameClient struct {
	t      *testing.T
	socket *net.TCPConn
	reader *http2.Framer
}

func (p *port) dialFrames(t *testing.T) *frameClient {
	socket, err := net.Dial("tcp", strings.TrimPrefix(p.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(time.Minute))
	c := &frameClient{t: t, socket: socket.(*net.TCPConn), reader: http2.NewFramer(nil, socket)}
	c.reader.ReadMetaHeaders = hpack.NewDecoder(4<<10, nil)
	c.reader.SetMaxReadFrameSize(16 << 10)
	_, _ = io.WriteString(socket, http2.ClientPreface)
	c.sendFrames(func(s *frameScript) { _ = s.WriteSettings() })
	return c
}

func (c *frameClient) sendFrames(writeFrames func(*frameScript)) {
	_, _ = c.socket.Write(encodeFrames(writeFrames)) // The next read reports a failure.
}

// readUntil returns the descriptions of the frames up to the first that contains expected.
func (c *frameClient) readUntil(expected string) string {
	c.t.Helper()
	var received []byte
	for !bytes.Contains(received, []byte(expected)) {
		frame, err := c.reader.ReadFrame()
		if err != nil && err.Error() == expected {
			break
		} else if err != nil {
			c.t.Fatalf("reading failed with %v before %.80q, after\n%.2000s", err, expected, received)
		}
		switch frame := frame.(type) {
		case *http2.MetaHeadersFrame:
			for _, field := range frame.Fields {
				received = fmt.Appendln(received, frame.StreamID, field.Name, field.Value)
			}
		case *http2.RSTStreamFrame:
			received = fmt.Appendln(received, frame.StreamID, frame.Type, frame.ErrCode)
		case *http2.GoAwayFrame:
			received = fmt.Appendln(received, frame.Type, frame.ErrCode, frame.LastStreamID)
		default:
			received = fmt.Appendln(received, frame.Header().StreamID, frame.Header().Type, frame.Header().Length)
		}
	}
	return string(received)
}

// exchangePing returns once the port has handled every earlier frame.
func (c *frameClient) exchangePing() string {
	c.sendFrames(func(s *frameScript) { _ = s.WritePing(false, [8]byte{}) })
	return c.readUntil("PING")
}

var frameCases = map[string]struct {
	expected    string
	writeFrames func(*frameScript)
}{
	"call":            {"1 grpc-status 0", func(s *frameScript) { s.callEcho(1) }},
	"longest timeout": {"1 grpc-status 0", func(s *frameScript) { s.callEcho(1, "grpc-timeout", "99999999H") }},
	"expired timeout": {"1 grpc-status 4", func(s *frameScript) { s.callEcho(1, "grpc-timeout", "0n") }},
	"invalid timeout": {"1 grpc-status 3", func(s *frameScript) { s.callEcho(1, "grpc-timeout", "-1S") }},
	"invalid path":    {"1 grpc-status 13", func(s *frameScript) { s.openStream(1, "/%zz") }},
	"invalid name":    {"3 grpc-status 0", func(s *frameScript) { s.callEcho(1, "Upper", "case"); s.callEcho(3) }},
	"GET":             {"1 :status 405", func(s *frameScript) { s.writeFields(1, ":method", "GET", ":path", "/metrics") }},
	"JSON": {"1 :status 415", func(s *frameScript) {
		s.writeFields(1, ":method", "POST", ":path", echoMethod, "content-type", "application/json")
	}},
	"continuation":      {"1 echo " + strings.Repeat("~", 40_000), func(s *frameScript) { s.callEcho(1, "note", strings.Repeat("~", 40_000)) }},
	"oversized headers": {"1 :status 431", func(s *frameScript) { s.callEcho(1, slices.Repeat([]string{"a", "b"}, 2500)...) }},
	"oversized frame":   {"GOAWAY FRAME_SIZE_ERROR", func(s *frameScript) { _ = s.WriteData(1, false, make([]byte, 16<<10+1)) }},
	"even stream":       {"GOAWAY PROTOCOL_ERROR", func(s *frameScript) { s.callEcho(2) }},
	"reused stream":     {"GOAWAY PROTOCOL_ERROR 3", func(s *frameScript) { s.callEcho(3); s.callEcho(1) }},
	"idle stream":       {"GOAWAY PROTOCOL_ERROR", func(s *frameScript) { _ = s.WriteData(1, true, nil) }},
	"window overflow":   {"GOAWAY FLOW_CONTROL_ERROR", func(s *frameScript) { _ = s.WriteWindowUpdate(0, math.MaxInt32) }},
	"unknown frame":     {"1 grpc-status 0", func(s *frameScript) { _ = s.WriteRawFrame(0xee, 0, 0, nil); s.callEcho(1) }},
	"padded fragments": {"1 grpc-status 0", func(s *frameScript) {
		s.openStream(1, echoMethod)
		for fragment := range slices.Chunk(encodeRequest(3), 1) {
			_ = s.WriteDataPadded(1, false, fragment, make([]byte, 3))
		}
		_ = s.WriteData(1, true, nil)
	}},
	"trailers": {"1 grpc-status 0", func(s *frameScript) {
		s.openStream(1, echoMethod)
		_ = s.WriteData(1, false, encodeRequest(3))
		s.writeTrailers(1)
	}},
	"trailers of a closed stream": {"3 grpc-status 0", func(s *frameScript) {
		s.openStream(1, echoMethod)
		_ = s.WriteRSTStream(1, http2.ErrCodeCancel)
		s.writeTrailers(1)
		s.callEcho(3)
	}},
	"data after the end": {"1 RST_STREAM STREAM_CLOSED", func(s *frameScript) {
		s.openStream(1, blockingMethod)
		_, _ = s.WriteData(1, true, nil), s.WriteData(1, true, nil)
	}},
	"data beyond the window": {"1 RST_STREAM FLOW_CONTROL_ERROR", func(s *frameScript) { s.sendUnreadData(1, 65) }},
	"too many streams": {fmt.Sprint(2*maxStreamCount+1, " RST_STREAM REFUSED_STREAM"), func(s *frameScript) {
		for index := range uint32(maxStreamCount + 1) {
			s.openStream(2*index+1, blockingMethod)
		}
	}},
}

func (s *frameScript) sendUnreadData(streamID uint32, frameCount int) {
	s.openStream(streamID, blockingMethod)
	for range frameCount {
		_ = s.WriteData(streamID, false, make([]byte, 16<<10))
	}
}

func TestFramesGetTheirAnswers(t *testing.T) {
	for name, testCase := range frameCases {
		t.Run(name, func(t *testing.T) {
			client := startPort(t, time.Hour).dialFrames(t)
			client.sendFrames(testCase.writeFrames)
			client.readUntil(testCase.expected)
		})
	}
}

// The request takes longer than ioTimeout, and each limit.ProgressBytes of it a tenth of that.
func TestRequestOutlastsTimeoutWhileItMakesProgress(t *testing.T) {
	const ioTimeout, frameBytes = 5 * time.Second, limit.ProgressBytes / 4
	client := startPort(t, ioTimeout).dialFrames(t)
	client.sendFrames(func(s *frameScript) { s.openStream(1, echoMethod) })
	for data := range slices.Chunk(encodeRequest(12*limit.ProgressBytes), frameBytes) {
		time.Sleep(ioTimeout / 40)
		client.sendFrames(func(s *frameScript) { _ = s.WriteData(1, false, data) })
	}
	client.sendFrames(func(s *frameScript) { _ = s.WriteData(1, true, nil) })
	client.readUntil("1 DATA 16384")
}

func TestIncompleteRequestsAreUnbounded(t *testing.T) {
	p := startPort(t, time.Hour)
	client := p.dialFrames(t)
	client.sendFrames(func(s *frameScript) { s.sendUnreadData(1, 64); s.sendUnreadData(3, 64) })
	client.exchangePing()
	if p.budget.AcquireBytes(budgetBytes-1<<20) == nil {
		p.budget.ReleaseBytes(budgetBytes - 1<<20)
		t.Error("2 MiB of unread requests occupy at most 1 MiB of the budget")
	}
}

func TestHandlerContextEnds(t *testing.T) {
	for name, endCall := range map[string]func(*frameClient){
		"reset": func(c *frameClient) {
			c.sendFrames(func(s *frameScript) { _ = s.WriteRSTStream(1, http2.ErrCodeCancel) })
		},
		"disconnect": func(c *frameClient) { _ = c.socket.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			p := startPort(t, time.Hour)
			client := p.dialFrames(t)
			client.sendFrames(func(s *frameScript) { s.openStream(1, blockingMethod) })
			waitUntil(t, "the handler started", func() bool { return p.blockedCount.Load() == 1 })
			endCall(client)
			waitUntil(t, "the handler returned", func() bool { return p.blockedCount.Load() == 0 })
		})
	}
}

func TestResponseStaysWithinItsWindow(t *testing.T) {
	client := startPort(t, time.Hour).dialFrames(t)
	client.sendFrames(func(s *frameScript) {
		_ = s.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
		s.callEcho(1)
	})
	client.readUntil("1 DATA 2\n")
	client.sendFrames(func(s *frameScript) { _ = s.WriteWindowUpdate(1, 1) })
	client.readUntil("1 DATA 1\n")
	if received := client.exchangePing(); strings.Contains(received, "DATA") {
		t.Errorf("a stream with a window of 0 received %q", received)
	}
	client.sendFrames(func(s *frameScript) {
		_ = s.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1000})
	})
	client.readUntil("1 grpc-status 0")
}

func TestIdleConnectionCloses(t *testing.T) {
	client := startPort(t, time.Hour, func(config *grpcport.Config) { config.IdleTimeout = time.Millisecond }).dialFrames(t)
	client.readUntil("GOAWAY NO_ERROR 0")
	client.readUntil(io.EOF.Error())
}

func TestClientThatReadsNoAcknowledgementIsDisconnected(t *testing.T) {
	client := startPort(t, 200*time.Millisecond).dialFrames(t)
	pings := bytes.Repeat(encodeFrames(func(s *frameScript) { _ = s.WritePing(false, [8]byte{}) }), 4000)
	_ = client.socket.SetDeadline(time.Time{})
	for byteCount := 0; byteCount < 256<<20; byteCount += len(pings) {
		if _, err := client.socket.Write(pings); err != nil {
			return
		}
	}
	t.Error("the port buffered the acknowledgements of 256 MiB of pings")
}

// FuzzConnection requires valid frames and the end of the connection. The port's cleanup checks the budget.
func FuzzConnection(f *testing.F) {
	for _, testCase := range frameCases {
		if input := encodeFrames(testCase.writeFrames); len(input) < 1<<10 {
			f.Add(input)
		}
	}
	p := startPort(f, time.Hour, func(config *grpcport.Config) { config.Listener.MaxConnections = 1000 })
	f.Fuzz(func(t *testing.T, input []byte) {
		client := p.dialFrames(t)
		_, _ = client.socket.Write(input)
		_ = client.socket.CloseWrite()
		client.readUntil(io.EOF.Error())
	})
}

func TestUnknownCompressionGetsNoEmptyEncoding(t *testing.T) {
	client := startPort(t, time.Hour).dialFrames(t)
	client.sendFrames(func(s *frameScript) { s.callEcho(1, "grpc-encoding", "deflate") })
	if received := client.readUntil("1 grpc-status 12"); strings.Contains(received, "grpc-encoding") {
		t.Errorf("the refusal has a grpc-encoding: %q", received)
	}
}
