package grpcport

import (
	"cmp"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"

	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/internal/server/limit"
)

const (
	grpcContentType = "application/grpc"
	timeoutField    = "grpc-timeout"
	// maxTimeoutLength is eight digits and a unit.
	maxTimeoutLength = 9
	// unchargedBytes of each stream's unread data are part of the fixed charge of its request.
	unchargedBytes = 4 << 10
)

var timeoutUnits = [256]time.Duration{'H': time.Hour, 'M': time.Minute, 'S': time.Second,
	'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond}

func parseTimeout(text string) (timeout time.Duration, isValid bool) {
	if text == "" || len(text) > maxTimeoutLength {
		return 0, false
	}
	unit := timeoutUnits[text[len(text)-1]]
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	if err != nil || unit == 0 {
		return 0, false
	}
	return min(time.Duration(count), math.MaxInt64/unit) * unit, true
}

func getFirstValue(header http.Header, canonicalName string) string {
	if values := header[canonicalName]; len(values) > 0 {
		return values[0]
	}
	return ""
}

func hasGRPCContentType(header http.Header) bool {
	suffix, hasPrefix := strings.CutPrefix(getFirstValue(header, "Content-Type"), grpcContentType)
	return hasPrefix && (suffix == "" || suffix[0] == '+' || suffix[0] == ';')
}

// newRequest returns a request whose URL is nil if :path is malformed.
func (c *call) newRequest() *http.Request {
	request := http.Request{Proto: "HTTP/2.0", ProtoMajor: 2, Header: http.Header{}, Body: &c.body, ContentLength: -1,
		RemoteAddr: c.connection.remoteAddress, TLS: c.connection.tlsState}
	values := make([]string, 0, 3)
	for _, field := range c.fields {
		switch field.Name {
		case ":method":
			request.Method = field.Value
		case ":path":
			request.RequestURI = field.Value
		case ":authority", "host":
			request.Host = cmp.Or(request.Host, field.Value)
		case ":scheme", "te", timeoutField:
		case "grpc-accept-encoding", "accept-encoding":
			// Every client accepts the identity, and compression costs more than a small call.
		default:
			name := getCanonicalName(field.Name)
			if previous := request.Header[name]; previous != nil {
				request.Header[name] = append(previous, field.Value)
			} else {
				values = append(values, field.Value)
				request.Header[name] = values[len(values)-1 : len(values) : len(values)]
			}
		}
	}
	if connecterror.MayHaveCopy(request.Header) {
		c.body.retryHeader = request.Header.Clone()
	}
	c.fields, c.url.Path, request.URL = nil, request.RequestURI, &c.url
	if !strings.HasPrefix(request.RequestURI, "/") || strings.ContainsAny(request.RequestURI, "%?") {
		request.URL, _ = url.ParseRequestURI(request.RequestURI)
	}
	return request.WithContext(c.ctx)
}

// getCanonicalName spares the names that every call has a copy and a lookup.
func getCanonicalName(name string) string {
	switch name {
	case "content-type":
		return "Content-Type"
	case "user-agent":
		return "User-Agent"
	case "authorization":
		return "Authorization"
	default:
		return http.CanonicalHeaderKey(name)
	}
}

// requestBody has the data of a stream until the handler reads it. connection.mutex protects it.
type requestBody struct {
	call *call
	// retryHeader is nil unless the call is a transport's retry. It is set before AdmitBody.
	retryHeader http.Header
	unread      []byte
	isComplete  bool
	// err replaces all unread and later data.
	err error
	// windowUsedBytes have arrived since the window was last renewed for them.
	windowUsedBytes int
	// chargedBytes is the part of unread that counts in the budget. The handler charges what it has read.
	chargedBytes int64
	// isAdmitted permits chargedBytes. Until then the reader may wait on readerSignals.
	isAdmitted    bool
	readerSignals chan struct{}
	// signals and deadline are set at the first wait for the client.
	signals  chan struct{}
	deadline time.Time
	progress limit.Progress
}

func (b *requestBody) appendFrame(frame *http2.DataFrame) {
	b.windowUsedBytes += int(frame.Length)
	b.isComplete = frame.StreamEnded()
	if b.err == nil {
		b.unread = append(b.unread, frame.Data()...)
		b.updateCharge()
		b.renewWindow()
		sendSignal(b.signals)
	}
}

// AdmitBody implements limit.BufferedBody.
func (b *requestBody) AdmitBody() {
	b.call.connection.mutex.Lock()
	defer b.call.connection.mutex.Unlock()
	b.isAdmitted = true
	b.updateCharge()
}

func (b *requestBody) updateCharge() {
	sendSignal(b.readerSignals)
	if !b.isAdmitted {
		return
	}
	account := b.call.connection.account
	increase := int64(max(len(b.unread)-unchargedBytes, 0)) - b.chargedBytes
	if increase < 0 {
		account.ReleaseReceivingBytes(-increase)
	} else if increase > 0 {
		if err := account.AcquireReceivingBytes(increase); err != nil {
			b.discardData(connecterror.EncodeRefusal(b.retryHeader, err))
			return
		}
	}
	b.chargedBytes += increase
}

func (b *requestBody) renewWindow() {
	if count := b.windowUsedBytes - len(b.unread); count >= streamWindowBytes/4 && !b.isComplete && b.err == nil {
		_ = b.call.connection.frameWriter.WriteWindowUpdate(b.call.streamID, uint32(count))
		b.windowUsedBytes -= count
	}
}

func (b *requestBody) discardData(err error) {
	if b.err == nil {
		b.unread, b.err = nil, err
		b.updateCharge()
		sendSignal(b.signals)
	}
}

func (b *requestBody) Close() error {
	b.call.connection.mutex.Lock()
	defer b.call.connection.mutex.Unlock()
	b.discardData(http.ErrBodyReadAfterClose)
	return nil
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	b.call.connection.mutex.Lock()
	defer b.call.connection.unlockAndFlush()
	for len(b.unread) == 0 && !b.isComplete && b.err == nil {
		if b.signals == nil {
			b.signals = make(chan struct{}, 1)
		}
		if err := b.call.awaitClient(b.signals, &b.deadline); err != nil {
			b.discardData(err)
		}
	}
	count := copy(buffer, b.unread)
	b.unread = b.unread[count:]
	if b.progress.AddBytes(count) {
		b.deadline = time.Time{}
	}
	b.updateCharge()
	b.renewWindow()
	if len(b.unread) == 0 {
		b.unread = nil
		if b.isComplete && b.err == nil {
			return count, io.EOF
		}
	}
	return count, b.err
}
