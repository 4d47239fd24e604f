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
	// orderedCursorPrefix precedes the encoded name up to which an ordered page has examined the bookings. No cursor of an index has it.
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

func (l *orderedListing) readPage(ctx context.Context, tx *fencetx.Tx) (fencetx.Page, error) {
	return l.fillPage(func(lookup fencetx.Lookup) ([]fencetx.Record, string, error) { return l.readRound(ctx, tx, lookup) })
}

// fillPage takes a function with the results of orderedListing.readRound.
func (l *orderedListing) fillPage(readRound func(fencetx.Lookup) ([]fencetx.Record, string, error)) (page fencetx.Page, _ error) {
	encodedName, hasPrefix := strings.CutPrefix(cmp.Or(l.query.Cursor, orderedCursorPrefix), orderedCursorPrefix)
	lastName, err := base64.RawURLEncoding.DecodeString(encodedName)
	if err != nil || !hasPrefix {
		return page, newInvalidError("cursor %.64q is not from a page of the same request", l.query.Cursor)
	}
	limit, byteCount := cmp.Or(l.query.Limit, fencetx.DefaultPageLimit), 0
	// A cursor has cursorName, which is never the name of another partner's booking.
	cursorName := cmp.Or(string(lastName), l.getStartName())
	startName, previousEnd := cursorName, ""
	lookup := fencetx.Lookup{Order: cmp.Or(l.query.Order, fencetx.OrderAscending), After: startName, Limit: limit}
	for round, isFull, startTime := 0, false, time.Now(); round < maxListingRounds && !isFull && hasTimeForRound(round, startTime); round++ {
		records, end, err := readRound(lookup)
		if err != nil {
			return page, err
		}
		for ; len(records) > 0 && !isFull; records = records[1:] {
			if cursorName = records[0].Key.Name; l.isMatch(records[0].Value) {
				page.Records, byteCount = append(page.Records, records[0]), byteCount+len(records[0].Value)
				isFull = len(page.Records) == limit || byteCount >= fencetx.MaxPageBytes
			}
		}
		if len(records) == 0 && end == "" {
			return page, nil
		}
		previousEnd, lookup.After, lookup.Limit = lookup.After, end, min(4*lookup.Limit, MaxListedBookings)
	}
	if cursorName == startName {
		cursorName = findSeparator(previousEnd, lookup.After)
	}
	page.Cursor = orderedCursorPrefix + base64.RawURLEncoding.EncodeToString([]byte(cursorName))
	return page, nil
}

// getStartName returns a name that precedes those of all bookings in the listing's order.
func (l *orderedListing) getStartName() string {
	if last := len(bookingPrefix) - 1; l.query.Order == fencetx.OrderDescending {
		return bookingPrefix[:last] + string(bookingPrefix[last]+1)
	}
	return bookingPrefix
}

// findSeparator returns the shortest name between the ends of two rounds. Thousands of bookings lie between those, so
// it has only one byte more than their common prefix.
func findSeparator(left, right string) string {
	lower, upper := min(left, right), max(left, right)
	length := 0
	for length < len(lower) && lower[length] == upper[length] {
		length++
	}
	return upper[:min(length+1, len(upper))]
}

// readRound reads each term in parallel, and returns all their records up to the name end, which is empty after the last.
func (l *orderedListing) readRound(ctx context.Context, tx *fencetx.Tx, lookup fencetx.Lookup) (records []fencetx.Record, end string, err error) {
	pages, children := make([]fencetx.Page, len(l.terms)), make([]*fencetx.Future[struct{}], len(l.terms))
	for position, term := range l.terms {
		lookup, page := lookup, &pages[position]
		lookup.Term = term
		children[position] = tx.StartChild(ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
			*page, err = l.index.Read(ctx, tx, lookup)
			return err
		})
	}
	for _, child := range children {
		_, childErr := child.Wait(ctx)
		err = cmp.Or(err, childErr)
	}
	if err != nil {
		return nil, "", err
	}
	for _, page := range pages {
		// The keys with an affinity follow those of all bookings.
		if key := page.GetEnd(); page.Cursor != "" && key.Affinity == "" && (end == "" || l.compareNames(key.Name, end) < 0) {
			end = key.Name
		}
		records = append(records, page.Records...)
	}
	records = slices.DeleteFunc(records, func(record fencetx.Record) bool { return end != "" && l.compareNames(record.Key.Name, end) > 0 })
	slices.SortFunc(records, func(left, right fencetx.Record) int { return l.compareNames(left.Key.Name, right.Key.Name) })
	return records, end, nil
}
