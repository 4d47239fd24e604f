package loadbench

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"github.com/galloway-freight/fencetx/internal/cluster/generation"
	"github.com/galloway-freight/fencetx/internal/network/hopbatch"
	"github.com/galloway-freight/fencetx/internal/network/link"
	"github.com/galloway-freight/fencetx/internal/network/relay"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// The first byte of a body that package link uses for a fragment of its bulk messages, and for an acknowledgement of one.
const markerFragment, markerAck = byte(protocol.MaxMessageKind) + 2, byte(protocol.MaxMessageKind) + 1

func getKindName(kind int) string {
	return strings.TrimPrefix(fmt.Sprintf("%T", protocol.NewMessage(protocol.MessageKind(kind))), "*protocol.")
}

// traffic counts what nodes have sent. A frame and its messages count once, at their source. A socket write and its bytes
// count at each hop.
type traffic struct {
	frameCount, writeCount, byteCount int
	// trailerBytes is the part of the frames that is not messages.
	trailerBytes int
	kinds        [math.MaxUint8 + 1]protocol.Traffic
	// elementCounts is indexed by kind. A hop batch is a message without bytes at each hop, and an element counts at its origin.
	elementCounts [math.MaxUint8 + 1]int
}

// meter decodes the socket writes of all nodes. It follows the format of package link.
type meter struct {
	traffic
	// machineIndexes is indexed by node ID.
	machineIndexes []int
	// writeCounts has the socket writes by sending and receiving machine.
	writeCounts [][]int32
	// peers has, by node ID, the nodes to which a node has ever written.
	peers []map[ident.NodeID]struct{}
}

func newMeter(machineIndexes []int, machineCount int) *meter {
	m := &meter{machineIndexes: machineIndexes, writeCounts: make([][]int32, machineCount)}
	for index := range m.writeCounts {
		m.writeCounts[index] = make([]int32, machineCount)
	}
	for range machineIndexes {
		m.peers = append(m.peers, map[ident.NodeID]struct{}{})
	}
	return m
}

// resetCounts keeps only the peers.
func (m *meter) resetCounts() {
	m.traffic = traffic{}
	for _, counts := range m.writeCounts {
		clear(counts)
	}
}

func (m *meter) countWrite(from, to ident.NodeID, data []byte) {
	m.writeCount++
	m.byteCount += len(data)
	m.writeCounts[m.machineIndexes[from]][m.machineIndexes[to]]++
	m.peers[from][to] = struct{}{}
	if !generation.IsAnnouncement(data) {
		relay.VisitOwnFrames(from, data, func(frame []byte) { m.countFrame(from, frame) })
	}
}

// countFrame counts a frame, which ends with the length of its messages.
func (m *meter) countFrame(from ident.NodeID, frame []byte) {
	const lengthBytes = 4
	length := int(binary.LittleEndian.Uint32(frame[len(frame)-lengthBytes:]))
	m.frameCount++
	m.trailerBytes += len(frame) - length
	m.countBody(from, frame[:length])
}

// countBody counts the messages of a frame. A message in several fragments counts at its first one, with all its bytes.
func (m *meter) countBody(from ident.NodeID, body []byte) {
	reader := wire.Reader{Data: body}
	if len(body) > 0 && body[0] == markerAck {
		return
	}
	if len(body) > 0 && body[0] == markerFragment {
		_, _, _ = reader.GetByte(), reader.GetByte(), reader.GetUint() // The marker, the lane and the sequence number.
		if offset, totalBytes := reader.GetUint32(), reader.GetUint32(); offset > 0 {
			return
		} else if totalBytes > 0 {
			_, kind, _ := link.GetMessage(&reader)
			m.countMessage(kind, int(totalBytes))
			return
		}
	}
	for reader.HasMore() {
		remainingBytes := len(reader.Data)
		if _, kind, fields := link.GetMessage(&reader); kind == protocol.MessageHopBatch {
			m.countBatch(from, fields)
		} else {
			m.countMessage(kind, remainingBytes-len(reader.Data))
		}
	}
}

func (m *meter) countBatch(from ident.NodeID, fields []byte) {
	m.countMessage(protocol.MessageHopBatch, 0)
	// The sender's own run is the first.
	for r := hopbatch.NewReader(fields); r.ReadElement() && r.Run.Origin == from; {
		if r.IsCopy {
			continue
		}
		_, kind, _ := link.GetMessage(&wire.Reader{Data: r.Element.Message})
		m.elementCounts[kind]++
		m.kinds[kind].Bytes += uint64(len(r.Element.Message))
	}
}

func (m *meter) countMessage(kind protocol.MessageKind, byteCount int) {
	m.kinds[kind].Messages++
	m.kinds[kind].Bytes += uint64(byteCount)
}
