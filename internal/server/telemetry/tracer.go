package telemetry

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"github.com/galloway-freight/fencetx/internal/cluster/config"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// maxOpenSpans and maxQueuedSpans bound the memory of tracing. Further spans are dropped.
	maxOpenSpans   = 1 << 15
	maxQueuedSpans = 1 << 13
	exportInterval = time.Second
	// flushTimeout bounds the export of the last spans when the node stops.
	flushTimeout = 2 * time.Second
	// maxStatusLength bounds the error message in a span.
	maxStatusLength = 256
)

// Tracer implements activity.Tracer and exports over OTLP/HTTP. The IDs of a span and of its parent are hashes of the
// activity's ID, the cluster's, and its instance, because a rebuilt cluster repeats the first two. The trace's ID is the
// client's, or another such hash.
type Tracer struct {
	clusterID   string
	getInstance func() uint64
	cluster     *config.LiveCluster
	// threshold is the sample ratio times 2^32.
	threshold uint64
	provider  *sdktrace.TracerProvider
	tracer    trace.Tracer
	// mutex protects spans.
	mutex sync.Mutex
	spans map[protocol.ActivityID]trace.Span
}

// NewTracer returns the tracer of a node whose Tracing.Endpoint is set. It does not connect yet. The
// caller must call Close.
func NewTracer(node *config.Node, getInstance func() uint64, logger *slog.Logger) (*Tracer, error) {
	exporter, err := otlptracehttp.New(context.Background(), otlptracehttp.WithEndpointURL(node.Tracing.Endpoint))
	if err != nil {
		return nil, fmt.Errorf("create the trace exporter: %w", err)
	}
	layout := node.Cluster.GetTopology()
	t := &Tracer{clusterID: node.Cluster.ID, getInstance: getInstance, cluster: node.Live,
		threshold: uint64(math.Ceil(*node.Tracing.SampleRatio * (1 << 32))), spans: map[protocol.ActivityID]trace.Span{}}
	t.provider = sdktrace.NewTracerProvider(
		sdktrace.WithSampler(sdktrace.AlwaysSample()), sdktrace.WithIDGenerator(contextIDs{}),
		sdktrace.WithBatcher(loggingExporter{exporter, logger}, sdktrace.WithMaxQueueSize(maxQueuedSpans), sdktrace.WithBatchTimeout(exportInterval)),
		sdktrace.WithResource(resource.NewSchemaless(attribute.String("service.name", "fencetx"), attribute.String("service.namespace", node.Cluster.ID),
			attribute.String("service.instance.id", node.Name), attribute.String("fencetx.site", layout.Sites[layout.GetNode(node.ID).Site].Name))))
	t.tracer = t.provider.Tracer("github.com/galloway-freight/fencetx")
	return t, nil
}

// IsSampled implements activity.Tracer. Fibonacci hashing spreads the samples evenly over consecutive transactions.
func (t *Tracer) IsSampled(id ident.TransactionID) bool {
	return (id.Sequence+uint64(id.Coordinator)<<20+uint64(id.Term)<<40)*0x9e3779b97f4a7c15>>32 < t.threshold
}

func (t *Tracer) hashActivity(id protocol.ActivityID) [sha256.Size]byte {
	return sha256.Sum256(fmt.Append(nil, t.clusterID, " ", t.getInstance(), " ", id.String()))
}

// BeginSpan implements activity.Tracer.
func (t *Tracer) BeginSpan(id protocol.ActivityID, name string, shard ident.GroupID, remote protocol.TraceParent) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.spans) >= maxOpenSpans {
		return
	}
	ctx := t.newSpanContext(id, remote)
	attributes := []attribute.KeyValue{attribute.String("fencetx.transaction.id", id.Transaction.String()), attribute.String("fencetx.activity.path", id.Path.String())}
	if group := t.cluster.GetTopology().GetGroup(shard); group != nil {
		attributes = append(attributes, attribute.String("fencetx.shard", group.Name))
	}
	kind := trace.SpanKindInternal
	if id.Path == "" || remote.TraceID != (protocol.TraceID{}) {
		// A root serves a client, and a call serves its caller.
		kind = trace.SpanKindServer
	}
	_, t.spans[id] = t.tracer.Start(ctx, copyText(name, protocol.MaxKeyBytes), trace.WithSpanKind(kind), trace.WithAttributes(attributes...))
}

// newSpanContext returns the context from which the SDK takes the IDs of a new span and of its parent.
func (t *Tracer) newSpanContext(id protocol.ActivityID, remote protocol.TraceParent) context.Context {
	parent := trace.SpanContextConfig{TraceID: trace.TraceID(remote.TraceID), SpanID: remote.SpanID, TraceFlags: trace.FlagsSampled}
	parent.TraceState, _ = trace.ParseTraceState(remote.State) // The W3C specification discards an invalid value.
	if id.Path != "" {
		parentID := id
		parentID.Path, _ = id.Path.GetParent()
		parentHash := t.hashActivity(parentID)
		parent.SpanID = trace.SpanID(parentHash[16:])
		if span := t.spans[parentID]; span != nil {
			parent.TraceID, parent.TraceState = span.SpanContext().TraceID(), span.SpanContext().TraceState()
		}
	}
	if !parent.TraceID.IsValid() {
		rootHash := t.hashActivity(protocol.ActivityID{Transaction: id.Transaction})
		parent.TraceID = trace.TraceID(rootHash[:16])
	}
	hash := t.hashActivity(id)
	ctx := context.WithValue(context.Background(), contextIDs{}, spanIDs{parent.TraceID, trace.SpanID(hash[16:])})
	if parent.SpanID.IsValid() {
		ctx = trace.ContextWithSpanContext(ctx, trace.NewSpanContext(parent))
	}
	return ctx
}

// GetSpan implements activity.Tracer.
func (t *Tracer) GetSpan(id protocol.ActivityID) *protocol.TraceParent {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if span := t.spans[id]; span != nil {
		ids := span.SpanContext()
		return &protocol.TraceParent{TraceID: protocol.TraceID(ids.TraceID()), SpanID: ids.SpanID(), IsSampled: true,
			State: ids.TraceState().String()}
	}
	return nil
}

// AddEvent implements activity.Tracer. The SDK keeps the last 128 events of a span.
func (t *Tracer) AddEvent(id protocol.ActivityID, name, description string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if span := t.spans[id]; span != nil {
		span.AddEvent(name, trace.WithAttributes(attribute.String("fencetx.description", copyText(description, maxStatusLength))))
	}
}

// EndSpan implements activity.Tracer.
func (t *Tracer) EndSpan(id protocol.ActivityID, err *txerror.Error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	span := t.spans[id]
	if span == nil {
		return
	}
	delete(t.spans, id)
	if err != nil {
		span.SetAttributes(attribute.String("error.type", err.Code.String()))
		span.SetStatus(codes.Error, copyText(err.Message, maxStatusLength))
	}
	span.End()
}

// copyText keeps no large request in memory, and no invalid UTF-8, which would fail the whole batch.
func copyText(text string, maxLength int) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxLength)], "\uFFFD"))
}

// Close exports the finished spans, if the collector takes them in time. The engine must be closed.
func (t *Tracer) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	_ = t.provider.Shutdown(ctx) // Lost spans do not fail a node's shutdown.
}

type spanIDs struct {
	trace trace.TraceID
	span  trace.SpanID
}

// contextIDs is the context key of spanIDs, and the sdktrace.IDGenerator that returns them.
type contextIDs struct{}

func (key contextIDs) NewIDs(ctx context.Context) (trace.TraceID, trace.SpanID) {
	ids := ctx.Value(key).(spanIDs)
	return ids.trace, ids.span
}

func (key contextIDs) NewSpanID(ctx context.Context, _ trace.TraceID) trace.SpanID {
	return ctx.Value(key).(spanIDs).span
}

// loggingExporter reports failures to the node's log, in place of the process-wide handler of OpenTelemetry.
type loggingExporter struct {
	sdktrace.SpanExporter
	logger *slog.Logger
}

func (e loggingExporter) ExportSpans(ctx context.Context, spans []sdktrace.ReadOnlySpan) error {
	if err := e.SpanExporter.ExportSpans(ctx, spans); err != nil {
		e.logger.Warn("spans were not exported", "span_count", len(spans), "error", err)
	}
	return nil
}
