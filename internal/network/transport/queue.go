package transport

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"time"
)

const (
	frameHeaderBytes = 4
	// Buffers of 1<<minSizeClass to 1<<maxSizeClass bytes are recycled; larger ones are rare.
	minSizeClass = 8
	maxSizeClass = 22
)

var framePools [maxSizeClass + 1]sync.Pool

// queuedFrame is a frame with its length prefix.
type queuedFrame struct {
	data []byte
	// dueTime is on the scale of Transport.getElapsed.
	dueTime time.Duration
	next    *queuedFrame
}

func getSizeClass(byteCount int) int {
	return max(bits.Len(uint(byteCount-1)), minSizeClass)
}

func allocateFrame(byteCount int) *queuedFrame {
	sizeClass := getSizeClass(byteCount)
	if sizeClass > maxSizeClass {
		return &queuedFrame{data: make([]byte, 0, byteCount)}
	}
	if frame, isPooled := framePools[sizeClass].Get().(*queuedFrame); isPooled {
		return frame
	}
	return &queuedFrame{data: make([]byte, 0, 1<<sizeClass)}
}

// frameQueue is the FIFO queue of one peer's unwritten or held frames.
type frameQueue struct {
	head, tail *queuedFrame
	// headOffset counts the bytes of head that are already encrypted.
	headOffset int
	// allocatedBytes is the total buffer capacity, so that many tiny frames count at their real cost.
	allocatedBytes int
	// byteCount is the total length.
	byteCount int
}

func (q *frameQueue) pushFrame(payload []byte, dueTime time.Duration) {
	frame := allocateFrame(frameHeaderBytes + len(payload))
	frame.data = append(binary.BigEndian.AppendUint32(frame.data[:0], uint32(len(payload))), payload...)
	frame.dueTime = dueTime
	if q.head == nil {
		q.head = frame
	} else {
		q.tail.next = frame
	}
	q.tail = frame
	q.allocatedBytes += cap(frame.data)
	q.byteCount += len(frame.data)
}

// peekChunk returns the next bytes to write, all from one frame. The queue must not be empty.
func (q *frameQueue) peekChunk() []byte {
	rest := q.head.data[q.headOffset:]
	return rest[:min(len(rest), maxChunkBytes)]
}

func (q *frameQueue) consumeBytes(byteCount int) {
	if q.headOffset += byteCount; q.headOffset == len(q.head.data) {
		recycleFrame(q.takeFrame())
	}
}

// takeFrame removes the first frame.
func (q *frameQueue) takeFrame() *queuedFrame {
	frame := q.head
	q.head, frame.next, q.headOffset = frame.next, nil, 0
	if q.head == nil {
		q.tail = nil
	}
	q.allocatedBytes -= cap(frame.data)
	q.byteCount -= len(frame.data)
	return frame
}

func recycleFrame(frame *queuedFrame) {
	if sizeClass := getSizeClass(cap(frame.data)); sizeClass <= maxSizeClass {
		framePools[sizeClass].Put(frame)
	}
}

func (q *frameQueue) discardFrames() {
	for q.head != nil {
		recycleFrame(q.takeFrame())
	}
}

const notScheduled = -1

// linkHeap implements heap.Interface over the links that can write, ordered by link.dueTime.
type linkHeap []*link

func (h linkHeap) Len() int           { return len(h) }
func (h linkHeap) Less(i, j int) bool { return h[i].dueTime < h[j].dueTime }

func (h linkHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *linkHeap) Push(element any) {
	l := element.(*link)
	l.heapIndex = len(*h)
	*h = append(*h, l)
}

func (h *linkHeap) Pop() any {
	l := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	l.heapIndex = notScheduled
	return l
}
