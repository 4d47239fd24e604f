package grpcport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/galloway-freight/fencetx/connecterror"
)

const (
	// Each message of a gRPC body follows a prefix: one byte of flags, and four of length.
	prefixBytes    = 5
	flagCompressed = 1
	gzipEncoding   = "gzip"
)

// gzipMagic starts every compressed message, and neither a protobuf nor a JSON one. grpc-go hides the flag itself.
var gzipMagic = []byte{0x1f, 0x8b}

// rawCodec leaves the encoding of messages to the handler.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

// Marshal adds the reference to message, a mem.Buffer, that grpc-go frees.
func (rawCodec) Marshal(message any) (mem.BufferSlice, error) {
	data := mem.BufferSlice{message.(mem.Buffer)}
	data.Ref()
	return data, nil
}

// Unmarshal stores data with its prefix in message, which is a *[]byte.
func (rawCodec) Unmarshal(data mem.BufferSlice, message any) error {
	envelope := make([]byte, prefixBytes+data.Len())
	binary.BigEndian.PutUint32(envelope[1:], uint32(data.Len()))
	data.CopyTo(envelope[prefixBytes:])
	*message.(*[]byte) = envelope
	return nil
}

// rawDecompressor leaves decompression to the handler, which charges the budget first.
type rawDecompressor struct{}

func (rawDecompressor) Type() string { return gzipEncoding }

func (rawDecompressor) Do(reader io.Reader) ([]byte, error) { return io.ReadAll(reader) }

// requestBody presents the messages of a call as the body of a gRPC request.
type requestBody struct {
	call            *call
	mayBeCompressed bool
	// deadline is set at the first wait for the client.
	deadline time.Time
	unread   []byte
	err      error
}

func (b *requestBody) Close() error { return nil }

func (b *requestBody) Read(buffer []byte) (int, error) {
	if len(b.unread) == 0 && b.err == nil {
		b.err = b.receiveMessage()
	}
	count := copy(buffer, b.unread)
	b.unread = b.unread[count:]
	if len(b.unread) == 0 {
		b.unread = nil
	}
	return count, b.err
}

func (b *requestBody) receiveMessage() (err error) {
	if b.call.isReceived.Load() {
		err = convertReceiveError(b.call.stream.RecvMsg(&b.unread))
	} else {
		b.unread, err = b.awaitMessage()
	}
	if err != nil {
		return err
	}
	// The handler charges the message as it reads it.
	b.call.releaseBufferedBytes(false)
	if b.mayBeCompressed && bytes.HasPrefix(b.unread[prefixBytes:], gzipMagic) {
		b.unread[0] = flagCompressed
	}
	return nil
}

// awaitMessage receives on another goroutine, because only the end of the call interrupts RecvMsg.
func (b *requestBody) awaitMessage() ([]byte, error) {
	connection := b.call.connection
	connection.mutex.Lock()
	refusals := b.call.getOrCreateRefusals()
	connection.mutex.Unlock()
	if b.deadline.IsZero() {
		b.deadline = time.Now().Add(connection.server.config.IOTimeout)
	}
	timer := time.NewTimer(time.Until(b.deadline))
	defer timer.Stop()
	var envelope []byte
	results := make(chan error, 1)
	go func() { results <- b.call.stream.RecvMsg(&envelope) }()
	select {
	case err := <-results:
		return envelope, convertReceiveError(err)
	case err := <-refusals:
		return nil, connecterror.Encode(err)
	case <-timer.C:
		return nil, os.ErrDeadlineExceeded
	}
}

func convertReceiveError(err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return connect.NewError(connect.Code(status.Code(err)), err)
}
