package limit

import (
	"net"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx/internal/socket"
)

func TestRefusalNamesItsLimit(t *testing.T) {
	for maxCount, expected := range map[int]bool{minAnonymousConnections: false, minAnonymousConnections + 1: true} {
		port, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = port.Close() })
		var refusals []bool
		listener := &Listener{Listener: port, Budget: NewBudget(1 << 20), MaxConnections: maxCount,
			OnRefusal: func(isAnonymousLimit bool) { refusals = append(refusals, isAnonymousLimit) }}
		for range minAnonymousConnections + 1 {
			client, err := socket.Dial(t.Context(), "tcp", port.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			accepted, err := listener.Accept()
			if err != nil {
				t.Fatal(err)
			}
			_ = client.Close()
			t.Cleanup(func() { _ = accepted.Close() })
		}
		if !slices.Equal(refusals, []bool{expected}) {
			t.Errorf("MaxConnections=%d: the refusals have isAnonymousLimit=%v, expected one with %t", maxCount, refusals, expected)
		}
	}
}
