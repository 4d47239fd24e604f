// Package exchange has what both ends of the Go client's stream share: its frames, the encoding of a
// batch, limits, and the queue that forms batches.
//
// The stream is an HTTP/1.1 connection that a GET of Path upgrades to Protocol. A frame has a control
// word and a payload. The node's first payload is a fencetx.v1.DescribeClusterResponse, and every
// other payload is a batch. The client's control word is the batch interval, in microseconds, that
// the node should use; the node's has ControlDraining, ControlSlow and the version of its description.
// The node answers an empty batch with a batch.
//
// A batch is a sequence of entries. A request entry is uvarint(2*ID) and a protocol.Request, a
// cancellation is uvarint(2*ID+1), and a response entry is uvarint(ID) and a protocol.Response.
//
// Invariant: entries leave a Queue in the order in which they were added, so a cancellation never
// overtakes its request. The client chooses IDs that are unique within the stream.
package exchange

import (
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

const (
	// Path is the URL path of the stream.
	Path = "/fencetx/exchange"
	// Protocol is the value of the Upgrade header. Its version changes with any encoding in the stream.
	Protocol = "fencetx-exchange/3"
	// ShardMapHeader, in the request, says that the client derives its shard map from the changes in the description.
	ShardMapHeader = "Fencetx-Shard-Map"
	// ControlDraining means that the node completes the requests that it has started and refuses others.
	ControlDraining = 1
	// ControlSlow means that the node is much slower than its neighbours, which new requests should prefer.
	ControlSlow = 2
	// ControlVersionShift is the position of DescribeClusterResponse.version in the node's control word.
	ControlVersionShift = 2
)

const (
	// MaxMessageBytes bounds every message and frame that a node receives from a client. It fits the largest
	// payload in base64, and a batch that ends with the largest payload.
	MaxMessageBytes = 2 * protocol.MaxPayloadBytes
	// MaxRenewalHandles bounds the handles of one renewal request.
	MaxRenewalHandles = 1 << 17
	// MaxBatchInterval bounds the time for which an entry waits for its batch.
	MaxBatchInterval = 4 * time.Millisecond
)
