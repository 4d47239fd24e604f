package directgrpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"connectrpc.com/connect"
)

// messageReader reports a body that ends inside its first message as an invalid argument. Connect would report an internal error.
type messageReader struct {
	io.ReadCloser
	prefix    [prefixBytes]byte
	byteCount int64
}

func (r *messageReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	copy(r.prefix[min(r.byteCount, prefixBytes):], buffer[:count])
	r.byteCount += int64(count)
	if errors.Is(err, io.EOF) && r.byteCount > 0 && r.byteCount < prefixBytes+int64(binary.BigEndian.Uint32(r.prefix[1:])) {
		err = connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the request's message is truncated after %d bytes", r.byteCount))
	}
	return count, err
}
