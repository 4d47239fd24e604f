package freight

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/galloway-freight/fencetx"
)

// Invariant: a Client creates a record only under a normalized ID, and only if it finds no other spelling. Records with
// other spellings are from release 0.1.0. Only the record of a UUIDv7, which is normalized, is ever deleted. So an ID always
// resolves to the same spelling, and the lookup needs no lock.

const (
	lookupBatchSize    = 1000
	maxCachedSpellings = 100_000
)

// NormalizeID returns the spelling under which a new record is stored: Unicode NFC without surrounding white space.
func NormalizeID(id string) string { return norm.NFC.String(strings.TrimSpace(id)) }

// listSpellings returns the spellings under which the record id may be stored, in order of preference.
func listSpellings(id string) []string {
	return slices.Compact([]string{id, NormalizeID(id), norm.NFD.String(strings.TrimSpace(id))})
}

func hasOtherSpellings(id string) bool {
	isPlain := len(strings.TrimSpace(id)) == len(id)
	for index := range len(id) {
		isPlain = isPlain && id[index] < utf8.RuneSelf
	}
	return !isPlain && validateName("id", id) == nil && len(listSpellings(id)) > 1
}

// recordName names a record. site is empty for a booking or an adjustment.
type recordName struct{ site, prefix, id string }

// lookupFields is the number of strings for each recordName in the input of findSpellings.
const lookupFields = 3

var lookupOperations = map[string]operationKind{
	voyagePrefix: operationReadCounter, accountPrefix: operationReadCounter,
	berthPrefix: operationCheck, bookingPrefix: operationCheck, adjustmentPrefix: operationCheck,
}

// findSpellings runs in a snapshot. It returns the stored ID for each recordName of input, or the empty string.
func findSpellings(ctx context.Context, tx *fencetx.Tx, input stringList) (stringList, error) {
	return readSpellings(ctx, tx, input, operationReadCounter)
}

// readSpellings is findSpellings with an operation of counterKind as the test for a counter.
func readSpellings(ctx context.Context, tx *fencetx.Tx, input stringList, counterKind operationKind) (stringList, error) {
	storedIDs := make(stringList, len(input)/lookupFields)
	var reads []operation
	var spellings []string
	for index := range storedIDs {
		fields := input[index*lookupFields:]
		site, prefix, id := fields[0], fields[1], fields[2]
		kind, isKnown := lookupOperations[prefix]
		if !isKnown {
			return nil, newInvalidError("prefix %.32q is unknown", prefix)
		}
		if kind == operationReadCounter {
			kind = counterKind
		}
		for _, spelling := range listSpellings(id) {
			key := fencetx.Key{Site: site, Name: prefix + spelling}
			// The request that follows reports an unknown site, with the name of its field.
			if _, err := tx.Locate(key); err == nil {
				reads = append(reads, operation{kind: kind, entryIndex: int32(index), key: key})
				spellings = append(spellings, spelling)
			} else if !isUnknownSite(err) {
				return nil, err
			}
		}
	}
	values, err := readValues(ctx, tx, reads)
	if err != nil {
		return nil, err
	}
	for index, value := range slices.Backward(values) {
		if value.status == outcomeDone {
			storedIDs[reads[index].entryIndex] = spellings[index]
		}
	}
	return storedIDs, nil
}

// spellingCache has the stored IDs of voyages, berths and accounts.
type spellingCache struct {
	mutex     sync.RWMutex
	storedIDs map[recordName]string
}

func (c *spellingCache) getStoredID(name recordName) string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.storedIDs[name]
}

func (c *spellingCache) addStoredID(name recordName, storedID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.storedIDs == nil || len(c.storedIDs) >= maxCachedSpellings {
		c.storedIDs = map[recordName]string{}
	}
	c.storedIDs[name] = storedID
}

// idVisitor receives each ID of a request, and returns its replacement.
type idVisitor func(name recordName) string

// visitID writes only an ID that changes, because several goroutines may share a request's slices.
func (visit idVisitor) visitID(site, prefix string, id *string) {
	if replacement := visit(recordName{site, prefix, *id}); replacement != *id {
		*id = replacement
	}
}

func (visit idVisitor) visitWindows(windows []BerthWindow) {
	for index := range windows {
		visit.visitID(windows[index].Site, berthPrefix, &windows[index].Berth)
	}
}

// idSet has the IDs of a request. Its fields are those of the request, or empty.
type idSet struct {
	booking    Booking
	query      Query
	inventory  inventoryRequest
	bookingIDs []string
}

func (s *idSet) visitIDs(visit idVisitor) {
	booking, query, items := &s.booking, &s.query, s.inventory.items
	visit.visitID("", bookingPrefix, &booking.ID)
	visit.visitID("", adjustmentPrefix, &s.inventory.id)
	visit.visitID(booking.Payment.Site, accountPrefix, &booking.Payment.Account)
	visit.visitWindows(query.Berths)
	for index := range booking.Slots {
		visit.visitID(booking.Slots[index].Site, voyagePrefix, &booking.Slots[index].Voyage)
	}
	for _, request := range booking.Berths {
		visit.visitWindows(request.Choices)
	}
	for index := range query.Voyages {
		visit.visitID(query.Voyages[index].Site, voyagePrefix, &query.Voyages[index].ID)
	}
	for index := range query.Accounts {
		visit.visitID(query.Accounts[index].Site, accountPrefix, &query.Accounts[index].ID)
	}
	for index := range items {
		visit.visitID(items[index].Site, kindPrefixes[items[index].Kind], &items[index].ID)
	}
	for index := range s.bookingIDs {
		visit.visitID("", bookingPrefix, &s.bookingIDs[index])
	}
}

// cloneSlices lets visitIDs replace IDs without changing the caller's request.
func (s *idSet) cloneSlices() {
	s.booking.Slots, s.booking.Berths = slices.Clone(s.booking.Slots), slices.Clone(s.booking.Berths)
	for index, request := range s.booking.Berths {
		s.booking.Berths[index].Choices = slices.Clone(request.Choices)
	}
	s.query.Voyages, s.query.Accounts = slices.Clone(s.query.Voyages), slices.Clone(s.query.Accounts)
	s.query.Berths = slices.Clone(s.query.Berths)
	s.inventory.items, s.bookingIDs = slices.Clone(s.inventory.items), slices.Clone(s.bookingIDs)
}

// resolver finds the stored spellings of IDs: in a snapshot of cluster or, if that is nil, under the locks of tx.
type resolver struct {
	cluster   *fencetx.Client
	tx        *fencetx.Tx
	spellings *spellingCache
}

func (r resolver) findStoredIDs(ctx context.Context, input stringList) (stringList, error) {
	if r.cluster == nil {
		// An Add of 0 tests for a counter without excluding the Adds of other transactions.
		return readSpellings(ctx, r.tx, input, operationAdd)
	}
	return findSpellingsProcedure.Run(ctx, r.cluster, input, fencetx.WithSnapshot(), fencetx.WithMaxRetryAfter(maxRetryAfter))
}

// resolveIDs replaces each ID with its stored spelling or, if it has no record, with its normalized one. It sends no
// request for an ID that has only one spelling, as one in ASCII does.
func (r resolver) resolveIDs(ctx context.Context, ids *idSet) error {
	var names []recordName
	ids.visitIDs(func(name recordName) string {
		if hasOtherSpellings(name.id) {
			names = append(names, name)
		}
		return name.id
	})
	if len(names) == 0 {
		return nil
	}
	resolvedIDs, err := r.lookUpSpellings(ctx, names)
	if err != nil {
		return err
	}
	ids.cloneSlices()
	ids.visitIDs(func(name recordName) string {
		if resolvedID, isResolved := resolvedIDs[name]; isResolved {
			return resolvedID
		}
		return name.id
	})
	return nil
}

func (r resolver) lookUpSpellings(ctx context.Context, names []recordName) (map[recordName]string, error) {
	resolvedIDs := make(map[recordName]string, len(names))
	for _, name := range names {
		resolvedIDs[name] = r.spellings.getStoredID(name)
	}
	names = slices.DeleteFunc(names, func(name recordName) bool { return resolvedIDs[name] != "" })
	for batch := range slices.Chunk(names, lookupBatchSize) {
		var input stringList
		for _, name := range batch {
			input = append(input, name.site, name.prefix, name.id)
		}
		storedIDs, err := r.findStoredIDs(ctx, input)
		if err != nil {
			return nil, err
		}
		for index, name := range batch {
			resolvedIDs[name] = cmp.Or(storedIDs[index], NormalizeID(name.id))
			if storedIDs[index] != "" && name.site != "" {
				r.spellings.addStoredID(name, storedIDs[index])
			}
		}
	}
	return resolvedIDs, nil
}

func (r resolver) resolveBookingID(ctx context.Context, bookingID string) (string, error) {
	ids := idSet{booking: Booking{ID: bookingID}}
	err := r.resolveIDs(ctx, &ids)
	return ids.booking.ID, err
}

// resolveRecord replaces the ID of a voyage, a berth or an account with its stored spelling.
func (r resolver) resolveRecord(ctx context.Context, kind Kind, record *Record) error {
	ids := idSet{inventory: inventoryRequest{items: []Item{{Kind: kind, Site: record.Site, ID: record.ID}}}}
	err := r.resolveIDs(ctx, &ids)
	record.ID = ids.inventory.items[0].ID
	return err
}

// prepareBooking validates booking and resolves its IDs.
func (r resolver) prepareBooking(ctx context.Context, booking Booking) (Booking, error) {
	if err := booking.Validate(); err != nil {
		return booking, err
	}
	ids := idSet{booking: booking}
	err := r.resolveIDs(ctx, &ids)
	return ids.booking, err
}

// prepareAdjustment validates an adjustment and resolves its IDs.
func (r resolver) prepareAdjustment(ctx context.Context, adjustmentID string, changes []Item) (inventoryRequest, error) {
	ids := idSet{inventory: inventoryRequest{id: adjustmentID, items: changes}}
	err := ids.inventory.validateAdjustment()
	if err == nil {
		err = r.resolveIDs(ctx, &ids)
	}
	return ids.inventory, err
}
