package transport

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/galloway-freight/fencetx/internal/cluster/version"
)

const (
	helloMagic       = "FNTX"
	helloHeaderBytes = 18
)

type helloStatus uint16

const (
	statusRequest helloStatus = iota
	statusAccepted
	// statusDuplicate tells the dialler that a connection in the other direction takes precedence.
	statusDuplicate
	// statusUnknownNode precedes an exchange of introductions (unknown.go).
	statusUnknownNode
	// statusIncompatible refuses a disjoint version range or another fingerprint.
	statusIncompatible
	// statusProbe asks for the acceptor's process ID, and answers with it. It opens no link.
	statusProbe
	// statusIdentityInUse tells the dialler that another process has its node ID and its address.
	statusIdentityInUse
)

// RaftTimers are a node's configured timers, which differ between nodes during a rolling change.
type RaftTimers struct {
	HeartbeatInterval time.Duration `json:"heartbeat_interval"`
	ElectionTimeout   time.Duration `json:"election_timeout"`
}

// hello is the dialler's first message inside TLS, and the acceptor's reply. The certificates carry the
// cluster and node IDs. Its layout is the same in every wire version:
//
//	magic [4]byte | version uint16 | status uint16 | dialID uint64 | length uint16 | body    (big-endian)
type hello struct {
	version version.Number
	status  helloStatus
	// dialID identifies the sender's dial. In a reply it is the dial that the acceptor cancelled, or 0.
	dialID uint64
	helloBody
}

// helloBody is encoded as JSON.
type helloBody struct {
	// MinVersion equals hello.version. Releases before cluster version 8 need it to report the mismatch.
	MinVersion  version.Number `json:"min_version"`
	Fingerprint string         `json:"fingerprint"`
	// ProcessID is random for each Transport.
	ProcessID uint64     `json:"process_id"`
	Timers    RaftTimers `json:"timers"`
}

func (t *Transport) newHello(status helloStatus, dialID uint64) hello {
	body := helloBody{MinVersion: version.Current, Fingerprint: t.fingerprint, ProcessID: t.processID, Timers: t.timers}
	return hello{version: version.Current, status: status, dialID: dialID, helloBody: body}
}

func writeHello(writer io.Writer, message hello) error {
	body, err := json.Marshal(message.helloBody)
	if err != nil {
		return err
	}
	data := binary.BigEndian.AppendUint16([]byte(helloMagic), uint16(message.version))
	data = binary.BigEndian.AppendUint16(data, uint16(message.status))
	data = binary.BigEndian.AppendUint64(data, message.dialID)
	data = binary.BigEndian.AppendUint16(data, uint16(len(body)))
	_, err = writer.Write(append(data, body...))
	return err
}

func readHello(reader io.Reader) (hello, error) {
	var header [helloHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	if magic := string(header[:4]); magic != helloMagic {
		return hello{}, fmt.Errorf("%w: hello starts with %q, expected %q", errRefused, magic, helloMagic)
	}
	body := make([]byte, binary.BigEndian.Uint16(header[16:]))
	if _, err := io.ReadFull(reader, body); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	message := hello{
		version: version.Number(binary.BigEndian.Uint16(header[4:])),
		status:  helloStatus(binary.BigEndian.Uint16(header[6:])),
		dialID:  binary.BigEndian.Uint64(header[8:]),
	}
	if message.version != version.Current {
		// The body may have another format. checkCompatibility refuses the peer.
		return message, nil
	}
	if err := json.Unmarshal(body, &message.helloBody); err != nil {
		return hello{}, fmt.Errorf("%w: decode hello: %w", errRefused, err)
	}
	return message, nil
}
