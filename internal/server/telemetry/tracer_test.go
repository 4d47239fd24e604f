package telemetry

import (
	"testing"

	"go.opentelemetry.io/otel/trace"

	"github.com/galloway-freight/fencetx/internal/protocol"
)

func TestRebuiltClusterHasOtherTraceIDs(t *testing.T) {
	getTraceID := func(instance uint64) trace.TraceID {
		tracer := &Tracer{clusterID: "cluster", getInstance: func() uint64 { return instance }}
		traceID, _ := contextIDs{}.NewIDs(tracer.newSpanContext(protocol.ActivityID{}, protocol.TraceParent{}))
		return traceID
	}
	if first, repeated, rebuilt := getTraceID(1), getTraceID(1), getTraceID(2); first != repeated || first == rebuilt {
		t.Errorf("one instance has the trace IDs %s and %s, and another has %s", first, repeated, rebuilt)
	}
}
