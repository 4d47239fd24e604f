package directgrpc

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// maxListBytes leaves room for a response's other fields within the 4 MiB that gRPC clients accept by default.
const maxListBytes = 4<<20 - 1<<10

// CountFitting returns how many of the first elements fit the response to request, in a field with a number below 16.
// Only gRPC has a limit.
func CountFitting[Element proto.Message](request connect.AnyRequest, elements []Element) int {
	if protocol := request.Peer().Protocol; protocol == connect.ProtocolConnect || protocol == connect.ProtocolGRPCWeb {
		return len(elements)
	}
	byteCount := 0
	for index, element := range elements {
		if byteCount += protowire.SizeTag(1) + protowire.SizeBytes(proto.Size(element)); byteCount > maxListBytes {
			return index
		}
	}
	return len(elements)
}
