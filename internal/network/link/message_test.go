package link_test

import (
	"bytes"
	"testing"

	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

func TestMessageOfAnyLengthRoundTripsAndRefusesTruncation(t *testing.T) {
	for _, length := range []int{0, 1, 127, 128, 1 << 14, 1 << 21} {
		var w wire.Writer
		payload := bytes.Repeat([]byte{7}, length)
		link.PutMessage(&w, &protocol.Raft{Payload: payload})
		r := wire.Reader{Data: w.Data}
		address, kind, fields := link.GetMessage(&r)
		var decoded protocol.Raft
		if decoded.Decode(&wire.Reader{Data: fields}); (address != protocol.Address{}) || kind != protocol.MessageRaft || !bytes.Equal(decoded.Payload, payload) || r.HasMore() {
			t.Errorf("length %d: address=%v kind=%d, and the payload has %d bytes", length, address, kind, len(decoded.Payload))
		}
		r = wire.Reader{Data: w.Data[:len(w.Data)-1]}
		if link.GetMessage(&r); r.Err == nil {
			t.Errorf("length %d: a truncated message has no error", length)
		}
	}
}
