package fencetx

import (
	"bytes"
	"context"
	"iter"

	"github.com/galloway-freight/fencetx/internal/builtin/query"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/txerror"
)

// Limits of a Page.
const (
	// DefaultPageLimit is the number of records for a Limit of 0, and MaxPageLimit the highest Limit.
	DefaultPageLimit = query.DefaultLimit
	MaxPageLimit     = query.MaxLimit
	// MaxPageBytes ends a page at the record with which its names and values reach this size.
	MaxPageBytes = query.MaxPageBytes
)

// Range selects a page of the records that have one Site and one Affinity, in the byte order of their names.
// Every field may be empty.
type Range struct {
	Site, Affinity string
	// The names start with Prefix, are at least Start, and are below End unless that is empty.
	Prefix, Start, End string
	// Limit bounds the records of the page. Cursor is that of the previous page of the same range.
	Limit  int
	Cursor string
}

// Page is a part of the records of a Range or a Lookup.
type Page struct {
	Records []Record
	// Cursor is empty after the last page. Any page may have fewer records than its limit, or none.
	Cursor string
}

// GetEnd returns the key, without its site, up to which a page with a Cursor has examined the records. That key need not be
// a result. Code that merges ordered lookups needs it to continue after a page without records.
func (p *Page) GetEnd() Key {
	affinity, name := query.GetCursorKey(p.Cursor).SplitName()
	return Key{Affinity: affinity, Name: name}
}

func (r *Range) newRequest() *query.Request {
	return &query.Request{Site: r.Site, Affinity: r.Affinity, Prefix: r.Prefix, Start: r.Start, End: r.End, Limit: r.Limit, Cursor: r.Cursor}
}

// ReadRange returns a page of keyRange, which shows the transaction's own writes. Outside a snapshot it takes a shared
// lock on the part of the range that the page covers, so no other transaction creates, changes or deletes a record there
// until this one ends. Its only option is NoWait.
func (tx *Tx) ReadRange(ctx context.Context, keyRange Range, options ...LockOption) (Page, error) {
	request, settings := keyRange.newRequest(), applyOptions(options)
	if settings != (lockSettings{noWait: settings.noWait}) {
		return Page{}, txerror.New(CodeInvalidArgument, "ReadRange takes no option but NoWait")
	}
	request.NoWait = settings.noWait
	return tx.readPage(ctx, request)
}

// ReadRange is Tx.ReadRange in a snapshot of its own, so each page has another timestamp. It takes the options of a snapshot.
func (c *Client) ReadRange(ctx context.Context, keyRange Range, options ...RunOption) (Page, error) {
	return c.readPage(ctx, keyRange.newRequest(), options)
}

func (tx *Tx) readPage(ctx context.Context, request *query.Request) (Page, error) {
	result, err := tx.executor.RunCall(ctx, nodeapi.Call{Procedure: query.ProcedureName, Arguments: request.Encode()})
	if err != nil {
		return Page{}, err
	}
	return decodePage(request.Site, result)
}

func (c *Client) readPage(ctx context.Context, request *query.Request, options []RunOption) (Page, error) {
	settings := applyOptions(options)
	settings.isSnapshot = true
	run, err := c.newRunRequest(query.ProcedureName, request.Encode(), &settings)
	if err != nil {
		return Page{}, err
	}
	result, err := c.runRequest(ctx, run, &settings)
	if err != nil {
		return Page{}, err
	}
	return decodePage(request.Site, result)
}

func decodePage(site string, result []byte) (Page, error) {
	records, cursor, err := query.DecodeResult(result)
	page := Page{Records: make([]Record, len(records)), Cursor: cursor}
	for index, record := range records {
		page.Records[index] = convertRecord(site, record)
	}
	return page, err
}

func convertRecord(site string, record protocol.Record) Record {
	affinity, name := record.Key.SplitName()
	return Record{Key: Key{Site: site, Name: name, Affinity: affinity}, IsCounter: record.Value.Kind == protocol.ValueCounter,
		Counter: record.Value.Counter, Value: bytes.Clone(record.Value.Bytes)}
}

// iteratePages is Scan outside a snapshot. Its pages grow, so a loop that stops early has locked little more than it has read.
func (tx *Tx) iteratePages(ctx context.Context, prefix Key) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		keyRange := Range{Site: prefix.Site, Affinity: prefix.Affinity, Prefix: prefix.Name, Limit: DefaultPageLimit}
		for hasMore := true; hasMore; hasMore = keyRange.Cursor != "" {
			page, err := tx.ReadRange(ctx, keyRange)
			if err != nil {
				yield(Record{}, err)
				return
			}
			for _, record := range page.Records {
				if !yield(record, nil) {
					return
				}
			}
			keyRange.Cursor, keyRange.Limit = page.Cursor, min(4*keyRange.Limit, MaxPageLimit)
		}
	}
}
