package limit

import (
	"io"
	"runtime"
)

// turnBytes is how much of a message a goroutine transfers before it yields its processor. It is the size of a full batch.
const turnBytes = 256 << 10

// Pacer makes the transfer of one large message yield regularly. Go has no priorities, and a socket that is always ready
// never blocks. The node's loop would wait 10 to 20 ms for each such transfer, and its peers would elect other leaders.
// The zero value is the start of a message.
type Pacer struct{ byteCount int }

// Read is reader.Read within the current turn.
func (p *Pacer) Read(reader io.Reader, buffer []byte) (int, error) {
	count, err := reader.Read(buffer[:min(len(buffer), turnBytes)])
	p.AddBytes(count)
	return count, err
}

// AddBytes yields at the end of a turn.
func (p *Pacer) AddBytes(byteCount int) {
	if p.byteCount += byteCount; p.byteCount >= turnBytes {
		p.byteCount = 0
		runtime.Gosched()
	}
}
