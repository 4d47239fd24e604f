package protocol

import (
	"context"
	"encoding/hex"
	"regexp"
	"strings"

	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// TraceID is the ID of a distributed trace.
type TraceID [16]byte

// TraceParent is a span of the client, under which a transaction is traced. It is immutable.
type TraceParent struct {
	TraceID   TraceID
	SpanID    [8]byte
	IsSampled bool
	// State is the value of the W3C tracestate header, or empty.
	State string
}

// traceParentPattern matches the W3C header. Versions above 00 may have further fields.
var traceParentPattern = regexp.MustCompile(`^([0-9a-f]{2})-([0-9a-f]{32})-([0-9a-f]{16})-([0-9a-f]{2})($|-)`)

type traceParentKey struct{}

// WithTraceParent returns ctx with the span that the value of a traceparent header names. As the W3C
// specification requires, it ignores an invalid value.
func WithTraceParent(ctx context.Context, header string) context.Context {
	fields := traceParentPattern.FindStringSubmatch(header)
	if fields == nil || fields[1] == "ff" || fields[1] == "00" && fields[5] != "" {
		return ctx
	}
	data, _ := hex.DecodeString(fields[2] + fields[3] + fields[4]) // The pattern admits only hexadecimal digits.
	parent := &TraceParent{TraceID: TraceID(data), SpanID: [8]byte(data[16:]), IsSampled: data[24]&1 != 0}
	if parent.TraceID == (TraceID{}) || parent.SpanID == [8]byte{} {
		return ctx
	}
	return context.WithValue(ctx, traceParentKey{}, parent)
}

// maxTraceStateBytes is the length that the W3C specification requires a vendor to propagate.
const maxTraceStateBytes = 512

// WithTraceState adds the value of a tracestate header to the span of ctx, if there is one. It truncates a long value
// to whole entries.
func WithTraceState(ctx context.Context, header string) context.Context {
	parent := GetTraceParent(ctx)
	if parent == nil || header == "" {
		return ctx
	}
	if len(header) > maxTraceStateBytes {
		header = header[:max(strings.LastIndexByte(header[:maxTraceStateBytes+1], ','), 0)]
	}
	withState := *parent
	withState.State = strings.Clone(header)
	return context.WithValue(ctx, traceParentKey{}, &withState)
}

// GetTraceParent returns the span of WithTraceParent, or nil.
func GetTraceParent(ctx context.Context) *TraceParent {
	parent, _ := ctx.Value(traceParentKey{}).(*TraceParent)
	return parent
}

func putTraceID(w *wire.Writer, id *TraceID) {
	if id == nil {
		w.PutBytes(nil)
	} else {
		w.PutBytes(id[:])
	}
}

func readTraceID(r *wire.Reader) *TraceID {
	switch data := r.GetBytes(); len(data) {
	case len(TraceID{}):
		return new(TraceID(data))
	case 0:
	default:
		r.Fail()
	}
	return nil
}

// The flags of an encoded TraceParent.
const traceSampled, traceHasState = 1, 2

func putTraceParent(w *wire.Writer, parent *TraceParent) {
	if parent == nil {
		putTraceID(w, nil)
		return
	}
	putTraceID(w, &parent.TraceID)
	w.PutBytes(parent.SpanID[:])
	var flags byte
	if parent.IsSampled {
		flags |= traceSampled
	}
	if parent.State == "" {
		w.PutByte(flags)
		return
	}
	w.PutByte(flags | traceHasState)
	w.PutString(parent.State)
}

func readTraceParent(r *wire.Reader) *TraceParent {
	id := readTraceID(r)
	if id == nil {
		return nil
	}
	parent := &TraceParent{TraceID: *id}
	copy(parent.SpanID[:], r.GetBytes())
	flags := r.GetByte()
	parent.IsSampled = flags&traceSampled != 0
	if flags&traceHasState != 0 {
		parent.State = r.GetString()
	}
	return parent
}
