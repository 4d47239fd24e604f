package exchange

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
)

const (
	// headerBytes is the length of the payload and the control word, 4 little-endian bytes each.
	headerBytes     = 8
	readBufferBytes = 32 << 10
)

// Framer reads and writes the frames of one connection. One goroutine may read while another writes.
type Framer struct {
	reader          *bufio.Reader
	writer          io.Writer
	maxPayloadBytes uint32
	writeBuffer     []byte
}

// NewFramer returns a Framer that refuses to read a payload above maxPayloadBytes.
func NewFramer(reader io.Reader, writer io.Writer, maxPayloadBytes uint32) *Framer {
	return &Framer{reader: bufio.NewReaderSize(reader, readBufferBytes), writer: writer, maxPayloadBytes: maxPayloadBytes}
}

// WriteFrame sends a frame with one write.
func (f *Framer) WriteFrame(control uint32, payload []byte) error {
	frame := binary.LittleEndian.AppendUint32(f.writeBuffer[:0], uint32(len(payload)))
	frame = append(binary.LittleEndian.AppendUint32(frame, control), payload...)
	if len(payload) < fullBatchBytes {
		f.writeBuffer = frame
	}
	_, err := f.writer.Write(frame)
	return err
}

// AwaitFrame waits for the header of the next frame. It returns the most memory that ReadFrame
// takes for the payload, and reports whether that has arrived too.
func (f *Framer) AwaitFrame() (byteCount int64, isComplete bool, err error) {
	header, err := f.reader.Peek(headerBytes)
	if err != nil {
		return 0, false, err
	}
	length := binary.LittleEndian.Uint32(header)
	return int64(min(length, f.maxPayloadBytes)), int64(f.reader.Buffered()) >= headerBytes+int64(length), nil
}

// ReadFrame returns the next frame. The caller may keep payload.
func (f *Framer) ReadFrame() (control uint32, payload []byte, err error) {
	header, err := f.reader.Peek(headerBytes)
	if err != nil {
		return 0, nil, err
	}
	length, control := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
	if length > f.maxPayloadBytes {
		return 0, nil, fmt.Errorf("frame has %d bytes, above the limit %d", length, f.maxPayloadBytes)
	}
	frame := make([]byte, headerBytes+int(length))
	_, err = io.ReadFull(f.reader, frame)
	return control, frame[headerBytes:], err
}
