// Package query reads one page of a key range or of an index, from all shards that may have its records.
//
// Invariant: a page has every result from its request's cursor up to its own. Outside a snapshot, the transaction
// has locked at least that part of the range. Every node must register RunProcedure and RunAtShard.
package query

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"github.com/galloway-freight/fencetx/internal/cluster/topology"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// Limits of a page. MaxPageBytes counts names and values, apart from those of the last record.
const (
	DefaultLimit = 100
	MaxLimit     = 10_000
	MaxPageBytes = 1 << 20
)

// Request is the input of RunProcedure. fencetx.Range and fencetx.Lookup describe its fields.
type Request struct {
	Site, Affinity, Prefix, Start, End string
	// Index is empty for a range.
	Index, Term string
	Cursor      string
	Limit       int
	NoWait      bool
	// With an Order other than protocol.OrderAny, the records of Term follow the name Start.
	Order protocol.Order
}

// putSelection encodes the fields that all pages of one listing share.
func (r *Request) putSelection(w *wire.Writer) {
	for _, field := range [...]string{r.Site, r.Affinity, r.Prefix, r.Start, r.End, r.Index, r.Term} {
		w.PutString(field)
	}
}

// Encode returns the arguments of RunProcedure.
func (r *Request) Encode() []byte {
	var w wire.Writer
	r.putSelection(&w)
	w.PutString(r.Cursor)
	w.PutInt(int64(r.Limit))
	w.PutBool(r.NoWait)
	r.putOrder(&w)
	return w.Data
}

// putOrder adds nothing for protocol.OrderAny, which is the only one that earlier clients and cursors have.
func (r *Request) putOrder(w *wire.Writer) {
	if r.Order != protocol.OrderAny {
		w.PutByte(byte(r.Order))
	}
}

// DecodeRequest is the inverse of Request.Encode.
func DecodeRequest(arguments []byte) (Request, error) {
	r := &wire.Reader{Data: arguments}
	request := Request{Site: r.GetString(), Affinity: r.GetString(), Prefix: r.GetString(), Start: r.GetString(), End: r.GetString(),
		Index: r.GetString(), Term: r.GetString(), Cursor: r.GetString(), Limit: int(r.GetInt()), NoWait: r.GetBool()}
	if r.HasMore() {
		request.Order = protocol.Order(r.GetByte())
	}
	if r.Err != nil || r.HasMore() || request.Order > protocol.OrderDescending {
		return Request{}, txerror.New(txerror.InvalidArgument, "arguments of procedure %q are malformed", ProcedureName)
	}
	return request, nil
}

// NewKey returns the key of name in the request's site and affinity.
func (r *Request) NewKey(name string) protocol.Key {
	return protocol.NewApplicationKey(r.Site, r.Affinity, name)
}

// GetRange returns the keys that a request without an index selects.
func (r *Request) GetRange() protocol.KeyRange {
	keyRange := protocol.NewPrefixRange(r.NewKey(r.Prefix))
	bounds := protocol.KeyRange{Start: r.NewKey(r.Start), End: keyRange.End}
	if r.End != "" {
		bounds.End = r.NewKey(r.End)
	}
	return keyRange.Intersect(bounds)
}

// resolveQuery validates the request.
func (r *Request) resolveQuery(layout *topology.Topology) (*protocol.Query, []protocol.Owner, error) {
	if r.Limit < 0 || r.Limit > MaxLimit {
		return nil, nil, txerror.New(txerror.InvalidArgument, "limit %d is outside the range 0 to %d", r.Limit, MaxLimit)
	}
	for _, field := range [...][2]string{{"prefix", r.Prefix}, {"start", r.Start}, {"end", r.End}, {"term", r.Term}} {
		if name, value := field[0], field[1]; len(value) > protocol.MaxKeyBytes {
			return nil, nil, txerror.New(txerror.InvalidArgument, "%s %.64q has %d bytes, above the limit %d", name, value, len(value), protocol.MaxKeyBytes)
		}
	}
	if r.End != "" && r.End < r.Start {
		return nil, nil, txerror.New(txerror.InvalidArgument, "end %.64q is below start %.64q", r.End, r.Start)
	}
	shards, err := keyspace.LocateShards(layout, r.Site, r.Affinity)
	if err != nil {
		return nil, nil, err
	}
	after, err := r.decodeCursor()
	if r.Index != "" && r.Start != "" && r.Order == protocol.OrderAny {
		return nil, nil, txerror.New(txerror.InvalidArgument, "after %.64q needs an order", r.Start)
	} else if r.Index != "" && r.Start != "" && r.Cursor == "" {
		after = r.NewKey(r.Start)
	}
	return &protocol.Query{Range: r.GetRange(), Index: r.Index, Term: r.Term, IsGlobal: r.Site == "", Order: r.Order, After: after,
		Limit: cmp.Or(r.Limit, DefaultLimit), MaxBytes: MaxPageBytes, NoWait: r.NoWait}, shards, err
}

// encodeCursor returns last and a checksum, which also covers the selection.
func (r *Request) encodeCursor(last protocol.Key) string {
	var w wire.Writer
	r.putSelection(&w)
	r.putOrder(&w)
	start := len(w.Data)
	protocol.PutKey(&w, last)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(w.Data, crc32.ChecksumIEEE(w.Data))[start:])
}

// GetCursorKey returns the key up to which the pages before cursor have all results. It does not validate cursor.
func GetCursorKey(cursor string) protocol.Key {
	data, _ := base64.RawURLEncoding.DecodeString(cursor)
	return protocol.GetKey(&wire.Reader{Data: data})
}

func (r *Request) decodeCursor() (protocol.Key, error) {
	if r.Cursor == "" {
		return protocol.Key{}, nil
	}
	last := GetCursorKey(r.Cursor)
	if len(last.Name) > protocol.MaxKeyBytes || r.encodeCursor(last) != r.Cursor {
		return protocol.Key{}, txerror.New(txerror.InvalidArgument, "cursor %.64q is not from a page of the same request", r.Cursor)
	}
	return last, nil
}

// DecodeResult decodes the output of RunProcedure. cursor is empty after the last page.
func DecodeResult(result []byte) (records []protocol.Record, cursor string, err error) {
	r := &wire.Reader{Data: result}
	cursor, records = r.GetString(), protocol.GetRecords(r)
	if r.Err != nil {
		return nil, "", txerror.New(txerror.Internal, "output of procedure %q is malformed", ProcedureName)
	}
	return records, cursor, nil
}
