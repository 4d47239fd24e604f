package fencetx_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/galloway-freight/fencetx/internal/rpc"
)

// These messages are inputs and outputs of procedures, so an earlier release refuses a field that it does not know.
func TestRetentionMessagesHaveOnlyFieldsOfClusterVersion4(t *testing.T) {
	for message, expected := range map[proto.Message]int{
		&rpc.RetentionCriteria{}: 5, &rpc.RaiseFloorRequest{}: 3, &rpc.RaiseFloorResponse{}: 3, &rpc.ListFinishedRequest{}: 2,
		&rpc.FinishedRecord{}: 2, &rpc.ListFinishedResponse{}: 2, &rpc.FreeFinishedRequest{}: 2, &rpc.FreeFinishedResponse{}: 4,
	} {
		if descriptor := message.ProtoReflect().Descriptor(); descriptor.Fields().Len() != expected {
			t.Errorf("%s has %d fields, expected %d; a new field needs a new procedure", descriptor.Name(), descriptor.Fields().Len(), expected)
		}
	}
}
