package freight

import (
	"cmp"
	"context"
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx"
)

const (
	// orderedCursorPrefix precedes the encoded ID of the last booking that an ordered page has examined. No cursor of an index has it.
	orderedCursorPrefix = "."
	// A page examines bookings in at most maxListingRounds rounds. Each is four times as large as the last.
	maxListingRounds = 4
)

// hasTimeForRound reports whether a page that has begun at startTime may start the round with that index. A snapshot lasts
// only one deadline, and a short page has a cursor.
func hasTimeForRound(round int, startTime time.Time) bool {
	const minRounds, maxDuration = 2, time.Second
	return round < minRounds || time.Since(startTime) < maxDuration
}

// orderedListing reads the bookings of one or more terms in the order of their IDs, and keeps those that match.
type orderedListing struct {
	query *BookingQuery
	index *fencetx.Index
	terms []string
	// voyageTerm, unless empty, is a term of voyageIndex that each booking must have too.
	voyageTerm string
}

// newOrderedListing finds a partner's bookings of a voyage among those of its accounts, so that no cursor has another's ID.
func newOrderedListing(query *BookingQuery, p partner) *orderedListing {
	switch kind, record := query.getRecord(); {
	case kind == KindAccount:
		return &orderedListing{query: query, index: accountIndex, terms: []string{encodeTerm(*record)}}
	case len(p) == 0:
		return &orderedListing{query: query, index: voyageIndex, terms: []string{encodeTerm(*record)}}
	default:
		listing := &orderedListing{query: query, index: accountIndex, voyageTerm: encodeTerm(*record)}
		for _, account := range p.listAccounts() {
			listing.terms = append(listing.terms, encodeTerm(account))
		}
		return listing
	}
}

func (l *orderedListing) compareNames(left, right string) int {
	if l.query.Order == fencetx.OrderDescending {
		return strings.Compare(right, left)
	}
	return strings.Compare(left, right)
}

func (l *orderedListing) isMatch(record []byte) bool {
	hasVoyage := l.voyageTerm == ""
	if !hasVoyage {
		extractVoyages(nil, record, func(term []byte) { hasVoyage = hasVoyage || string(term) == l.voyageTerm })
	}
	return hasVoyage && (l.query.Statuses == 0 || l.query.Statuses&NewStatusSet(Status(record[1])) != 0)
}

func (l *orderedListing) readPage(ctx context.Context, tx *fencetx.Tx) (page fencetx.Page, _ error) {
	encodedName, hasPrefix := strings.CutPrefix(cmp.Or(l.query.Cursor, orderedCursorPrefix), orderedCursorPrefix)
	lastName, err := base64.RawURLEncoding.DecodeString(encodedName)
	if err != nil || !hasPrefix {
		return page, newInvalidError("cursor %.64q is not from a page of the same request", l.query.Cursor)
	}
	limit, byteCount := cmp.Or(l.query.Limit, fencetx.DefaultPageLimit), 0
	lookup := fencetx.Lookup{Order: cmp.Or(l.query.Order, fencetx.OrderAscending), After: string(lastName), Limit: limit}
	for round, isFull, startTime := 0, false, time.Now(); round < maxListingRounds && !isFull && hasTimeForRound(round, startTime); round++ {
		records, hasMore, err := l.readRound(ctx, tx, lookup)
		if err != nil {
			return page, err
		}
		for ; len(records) > 0 && !isFull; records = records[1:] {
			if lookup.After = records[0].Key.Name; l.isMatch(records[0].Value) {
				page.Records, byteCount = append(page.Records, records[0]), byteCount+len(records[0].Value)
				isFull = len(page.Records) == limit || byteCount >= fencetx.MaxPageBytes
			}
		}
		if len(records) == 0 && !hasMore {
			return page, nil
		}
		lookup.Limit = min(4*lookup.Limit, MaxListedBookings)
	}
	page.Cursor = orderedCursorPrefix + base64.RawURLEncoding.EncodeToString([]byte(lookup.After))
	return page, nil
}

// readRound reads each term in parallel, and returns the records that no unread one precedes. With hasMore there is at least one.
func (l *orderedListing) readRound(ctx context.Context, tx *fencetx.Tx, lookup fencetx.Lookup) (records []fencetx.Record, hasMore bool, err error) {
	pages, children := make([]fencetx.Page, len(l.terms)), make([]*fencetx.Future[struct{}], len(l.terms))
	for position, term := range l.terms {
		lookup, page := lookup, &pages[position]
		lookup.Term = term
		children[position] = tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
			for {
				*page, err = l.index.Read(ctx, tx, lookup)
				if lookup.Cursor = page.Cursor; err != nil || len(page.Records) > 0 || page.Cursor == "" {
					return err
				}
			}
		})
	}
	for _, child := range children {
		_, childErr := child.Wait(ctx)
		err = cmp.Or(err, childErr)
	}
	if err != nil {
		return nil, false, err
	}
	for _, page := range pages {
		records = append(records, page.Records...)
	}
	for _, page := range pages {
		if page.Cursor != "" {
			bound := page.Records[len(page.Records)-1].Key.Name
			records, hasMore = slices.DeleteFunc(records, func(record fencetx.Record) bool { return l.compareNames(record.Key.Name, bound) > 0 }), true
		}
	}
	slices.SortFunc(records, func(left, right fencetx.Record) int { return l.compareNames(left.Key.Name, right.Key.Name) })
	return records, hasMore, nil
}
