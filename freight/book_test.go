package freight_test

import (
	"context"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestBook(t *testing.T) {
	runCases(t, map[string]func(*fixture){
		"commit_and_cancel":     checkCommitAndCancel,
		"rejection_is_atomic":   checkRejectionIsAtomic,
		"fallback":              checkFallback,
		"longest_fallback":      checkLongestFallback,
		"overlapping_requests":  checkOverlappingRequests,
		"repeated_voyage":       checkRepeatedVoyage,
		"repeated_id":           checkRepeatedID,
		"unknown_records":       checkUnknownRecords,
		"invalid_fields":        checkInvalidFields,
		"largest_booking":       checkLargestBooking,
		"refund_overflow":       checkRefundOverflow,
		"quote_order_and_input": checkQuoteOrderAndInput,
		"quote_timestamps":      checkQuoteTimestamps,
	})
}

func checkCommitAndCancel(f *fixture) {
	first, second, account := f.createVoyage(siteB, "V1", 10), f.createVoyage(siteC, "V2", 3), f.createAccount(siteA, "C", 500)
	windows := f.createWindows(siteB, siteC)
	booking := f.newBooking("1", withSlots(first, 2), withSlots(second, 3), withBerth(windows...), withPayment(account, 500))
	f.expectError(freight.ErrBookingNotFound, booking.ID)(f.client.GetBooking(f.ctx, booking.ID))
	f.expectError(freight.ErrBookingNotFound, booking.ID)(f.client.Cancel(f.ctx, booking.ID))

	if result := f.commitBooking(booking, windows[0]); result.IsRepeat || result.Timestamp == 0 {
		f.Errorf("result is %+v, expected a first commit with a timestamp", result)
	}
	f.expectSlots(first, 8)
	f.expectSlots(second, 0)
	f.expectBalance(account, 0)
	f.expectHolders(windows, booking.ID, "")
	f.expectStatus(freight.StatusCommitted, windows[0])(f.clients[2].GetBooking(f.ctx, booking.ID))
	expected := []freight.StoredBooking{{Booking: freight.Booking{ID: "absent"}}, {Status: freight.StatusCommitted, Booking: booking, Berths: windows[:1]}}
	if actual, err := f.client.ReadBookings(f.ctx, []string{"absent", booking.ID}); err != nil || !reflect.DeepEqual(actual, expected) {
		f.Errorf("stored bookings are %+v with error %v, expected %+v", actual, err, expected)
	}

	for index, client := range f.clients {
		if result := f.expectStatus(freight.StatusCancelled)(client.Cancel(f.ctx, booking.ID)); result.IsRepeat != (index > 0) {
			f.Errorf("cancel %d has IsRepeat %t", index, result.IsRepeat)
		}
	}
	f.expectSlots(first, 10)
	f.expectSlots(second, 3)
	f.expectBalance(account, 500)
	f.expectHolders(windows, "", "")
	f.expectStatus(freight.StatusCancelled)(f.clients[1].GetBooking(f.ctx, booking.ID))
}

func checkRejectionIsAtomic(f *fixture) {
	ample, scarce, account := f.createVoyage(siteA, "ample", 10), f.createVoyage(siteB, "scarce", 1), f.createAccount(siteC, "C", 100)
	windows := f.createWindows(siteA, siteB)
	f.commitBooking(f.newBooking("holder", withBerth(windows[1])), windows[1])

	f.expectRejection(f.newBooking("1", withSlots(ample, 1), withSlots(scarce, 2), withBerth(windows[0]), withPayment(account, 100)), "voyage", scarce.ID, siteB)
	f.expectRejection(f.newBooking("2", withSlots(ample, 1), withBerth(windows[0]), withPayment(account, 101)), "account", account.ID, siteC)
	f.expectRejection(f.newBooking("3", withSlots(ample, 1), withBerth(windows[0]), withBerth(windows[1]), withPayment(account, 1)), "berths[1]", windows[1].Berth, "window 1", siteB)
	f.expectSlots(ample, 10)
	f.expectSlots(scarce, 1)
	f.expectBalance(account, 100)
	f.expectHolders(windows, "", f.qualifyName("holder"))
}

func checkFallback(f *fixture) {
	windows := f.createWindows(siteA, siteB, siteB, siteA)
	var bookings []freight.Booking
	for index, name := range []string{"0", "1", "2", "3"} {
		bookings = append(bookings, f.newBooking(name, withBerth(windows...)))
		f.commitBooking(bookings[index], windows[index])
	}
	f.expectRejection(f.newBooking("4", withBerth(windows...)), "window 0", "window 3")

	// Freeing an earlier choice changes neither what a booking reports nor what its cancel releases.
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, bookings[0].ID))
	for index := 1; index < len(bookings); index++ {
		f.commitBooking(bookings[index], windows[index])
		f.expectStatus(freight.StatusCommitted, windows[index])(f.clients[1].GetBooking(f.ctx, bookings[index].ID))
	}
	f.commitBooking(f.newBooking("5", withBerth(windows...)), windows[0])
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, bookings[2].ID))
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, bookings[0].ID))
	f.expectHolders(windows, f.qualifyName("5"), bookings[1].ID, "", bookings[3].ID)
}

func checkLongestFallback(f *fixture) {
	windows := f.createWindows(slices.Repeat([]string{siteA, siteB}, freight.MaxChoices/2)...)
	last := len(windows) - 1
	holder := f.newBooking("holder")
	for _, window := range windows[:last] {
		withBerth(window)(&holder)
	}
	f.commitBooking(holder, windows[:last]...)
	booking := f.newBooking("1", withBerth(windows...))
	f.commitBooking(booking, windows[last])
	f.expectStatus(freight.StatusCommitted, windows[last])(f.client.GetBooking(f.ctx, booking.ID))
}

func checkOverlappingRequests(f *fixture) {
	windows := f.createWindows(siteA, siteB, siteC, siteA)
	f.expectRejection(f.newBooking("2", withBerth(windows[0]), withBerth(windows[0])), "berths[1]")
	booking := f.newBooking("1", withBerth(windows[0], windows[1]), withBerth(windows[0], windows[0], windows[1]), withBerth(windows[3]), withBerth(windows[1], windows[2]))
	expected := []freight.BerthWindow{windows[0], windows[1], windows[3], windows[2]}
	f.commitBooking(booking, expected...)
	f.commitBooking(booking, expected...)
	f.expectStatus(freight.StatusCommitted, expected...)(f.client.GetBooking(f.ctx, booking.ID))
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, booking.ID))
	f.expectHolders(windows, "", "", "", "")
}

func checkRepeatedVoyage(f *fixture) {
	voyage := f.createVoyage(siteB, "V", 5)
	f.expectRejection(f.newBooking("2", withSlots(voyage, 3), withSlots(voyage, 3)), voyage.ID)
	f.expectRejection(f.newBooking("3", withSlots(voyage, math.MaxInt64)), voyage.ID)
	f.expectError(freight.ErrInvalidField, "slots[1].count 2", "overflow")(f.client.Book(f.ctx, f.newBooking("1", withSlots(voyage, math.MaxInt64-1), withSlots(voyage, 2))))
	f.commitBooking(f.newBooking("1", withSlots(voyage, 3), withSlots(voyage, 2)))
	f.expectSlots(voyage, 0)
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, f.qualifyName("1")))
	f.expectSlots(voyage, 5)
}

func checkRepeatedID(f *fixture) {
	voyage, windows := f.createVoyage(siteB, "V", 2), f.createWindows(siteC, siteA)
	booking := f.newBooking("1", withSlots(voyage, 2), withBerth(windows...))
	commit := f.commitBooking(booking, windows[0])
	// The voyage is sold out and the first choice is taken, by this booking.
	for _, client := range f.clients {
		booking.SkipLocked = !booking.SkipLocked
		if result := f.expectStatus(freight.StatusCommitted, windows[0])(client.Book(f.ctx, booking)); !result.IsRepeat || result.Timestamp < commit.Timestamp {
			f.Errorf("result is %+v, expected a repeat with a timestamp of at least %d", result, commit.Timestamp)
		}
	}
	f.expectHolders(windows, booking.ID, "")
	other := f.newBooking("1", withSlots(voyage, 1), withBerth(windows...))
	f.expectError(freight.ErrIDReused, booking.ID)(f.clients[1].Book(f.ctx, other))

	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, booking.ID))
	f.expectStatus(freight.StatusCancelled)(f.clients[2].Book(f.ctx, booking))
	f.expectError(freight.ErrIDReused, booking.ID)(f.client.Book(f.ctx, other))
	f.expectSlots(voyage, 2)
	f.expectHolders(windows, "", "")
}

func checkUnknownRecords(f *fixture) {
	voyage, window := f.createVoyage(siteA, "V", 1), f.createWindows(siteA)[0]
	for _, test := range []struct {
		part      bookingPart
		fragments []string
	}{
		{withSlots(freight.Record{Site: "atlantis", ID: voyage.ID}, 1), []string{"slots[1].site", "atlantis"}},
		{withSlots(freight.Record{Site: siteA, ID: "missing"}, 1), []string{"slots[1].voyage", "missing", siteA}},
		{withPayment(freight.Record{Site: "atlantis", ID: "C"}, 1), []string{"payment.site", "atlantis"}},
		{withPayment(voyage, 1), []string{"payment.account", voyage.ID}},
		{withBerth(freight.BerthWindow{Site: siteB, Berth: "missing"}, window), []string{"berths[0].choices[0].berth", "missing"}},
		{withBerth(window, freight.BerthWindow{Site: siteB, Berth: "missing"}), []string{"berths[0].choices[1].berth", "missing"}},
		{withBerth(window, freight.BerthWindow{Site: "atlantis", Berth: "B"}), []string{"berths[0].choices[1].site", "atlantis"}},
	} {
		// With a count of 2 the voyage is also short, and the error overrides that rejection.
		for count := int64(1); count <= 2; count++ {
			f.expectError(freight.ErrUnknownRecord, test.fragments...)(f.client.Book(f.ctx, f.newBooking("1", withSlots(voyage, count), test.part)))
		}
	}
	f.expectSlots(voyage, 1)
	f.expectHolders([]freight.BerthWindow{window}, "")
}

func checkInvalidFields(f *fixture) {
	record, window := freight.Record{Site: siteA, ID: "V"}, freight.BerthWindow{Site: siteA, Berth: "B"}
	for fragment, booking := range map[string]freight.Booking{
		"id is empty":                      {Slots: []freight.SlotRequest{{Site: siteA, Voyage: "V", Count: 1}}},
		"the maximum is 256":               f.newBooking(strings.Repeat("x", freight.MaxNameBytes), withSlots(record, 1)),
		"not valid UTF-8":                  f.newBooking("\xff", withSlots(record, 1)),
		"no slots, berths or payment":      f.newBooking("1"),
		"slots[1].count 0":                 f.newBooking("1", withSlots(record, 1), withSlots(record, 0)),
		"slots[0].count -3":                f.newBooking("1", withSlots(record, -3)),
		"slots[0].site is empty":           f.newBooking("1", withSlots(freight.Record{ID: "V"}, 1)),
		"slots has 1001 entries":           f.newBooking("1", slices.Repeat([]bookingPart{withSlots(record, 1)}, freight.MaxSlotRequests+1)...),
		"payment.amount -1":                f.newBooking("1", withPayment(record, -1)),
		"payment.account is empty":         f.newBooking("1", withPayment(freight.Record{Site: siteA}, 1)),
		"berths has 33 entries":            f.newBooking("1", slices.Repeat([]bookingPart{withBerth(window)}, freight.MaxBerthRequests+1)...),
		"berths[0].choices has 0 entries":  f.newBooking("1", withBerth()),
		"berths[0].choices has 17 entries": f.newBooking("1", withBerth(slices.Repeat([]freight.BerthWindow{window}, freight.MaxChoices+1)...)),
		"berths[0].choices[1].window -1":   f.newBooking("1", withBerth(window, freight.BerthWindow{Site: siteA, Berth: "B", Window: -1})),
	} {
		f.expectError(freight.ErrInvalidField, fragment)(f.client.Book(f.ctx, booking))
		f.expectError(freight.ErrInvalidField, fragment)(f.client.Hold(f.ctx, booking))
	}
	f.expectError(freight.ErrInvalidField, "bookingId is empty")(f.client.Cancel(f.ctx, ""))
	f.expectError(freight.ErrInvalidField, "bookingId is empty")(f.client.GetBooking(f.ctx, ""))
}

func checkLargestBooking(f *fixture) {
	longName := strings.Repeat("x", freight.MaxNameBytes-len(f.qualifyName("")))
	voyage := f.createVoyage(siteB, longName, freight.MaxSlotRequests)
	windows := f.createWindows(slices.Repeat([]string{siteA, siteC}, freight.MaxBerthRequests/2)...)
	booking := f.newBooking(longName, slices.Repeat([]bookingPart{withSlots(voyage, 1)}, freight.MaxSlotRequests)...)
	for _, window := range windows {
		withBerth(window)(&booking)
	}
	f.commitBooking(booking, windows...)
	f.expectSlots(voyage, 0)
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, booking.ID))
	f.expectSlots(voyage, freight.MaxSlotRequests)
}

func checkRefundOverflow(f *fixture) {
	voyage := f.createVoyage(siteB, "V", math.MaxInt64)
	booking := f.newBooking("1", withSlots(voyage, math.MaxInt64))
	f.commitBooking(booking)
	f.expectStatus(freight.StatusCommitted)(f.client.AdjustInventory(f.ctx, booking.ID, []freight.Item{newVoyageChange(voyage, 1)}))
	f.expectError(freight.ErrInvalidField, "overflows", voyage.ID)(f.client.Cancel(f.ctx, booking.ID))
	f.expectStatus(freight.StatusCommitted)(f.client.GetBooking(f.ctx, booking.ID))
	f.expectSlots(voyage, 1)
}

func checkQuoteOrderAndInput(f *fixture) {
	first, second, empty := f.createVoyage(siteC, "V1", 1), f.createVoyage(siteA, "V2", 2), f.createVoyage(siteB, "V3", 0)
	account, windows := f.createAccount(siteB, "C", 9), f.createWindows(siteC, siteA)
	f.commitBooking(f.newBooking("1", withBerth(windows[1])), windows[1])
	quote := f.getQuote(freight.Query{Voyages: []freight.Record{first, empty, second, first}, Berths: windows, Accounts: []freight.Record{account}})
	expected := freight.Quote{Voyages: []int64{1, 0, 2, 1}, Berths: []string{"", f.qualifyName("1")}, Accounts: []int64{9}, Timestamp: quote.Timestamp}
	if !reflect.DeepEqual(quote, expected) {
		f.Errorf("quote is %+v, expected %+v", quote, expected)
	}

	for fragment, query := range map[string]freight.Query{
		`voyages[1].voyage: voyage "missing"`: {Voyages: []freight.Record{first, {Site: siteA, ID: "missing"}}},
		`accounts[0].site "atlantis"`:         {Accounts: []freight.Record{{Site: "atlantis", ID: "C"}}},
		`berths[0].berth: berth "missing"`:    {Berths: []freight.BerthWindow{{Site: siteA, Berth: "missing"}}},
		`berths[0].site "atlantis"`:           {Berths: []freight.BerthWindow{{Site: "atlantis", Berth: "B"}}},
	} {
		f.expectError(freight.ErrUnknownRecord, fragment)(f.client.Quote(f.ctx, query))
	}
	largest := freight.Query{Voyages: slices.Repeat([]freight.Record{second}, freight.MaxRecords)}
	if quantities := f.getQuote(largest).Voyages; !slices.Equal(quantities, slices.Repeat([]int64{2}, freight.MaxRecords)) {
		f.Errorf("the largest quote has %d quantities, expected %d with the value 2", len(quantities), freight.MaxRecords)
	}
	largest.Berths = windows[:1]
	f.expectError(freight.ErrInvalidField, "5001 entries")(f.client.Quote(f.ctx, largest))
}

func checkQuoteTimestamps(f *fixture) {
	const bookingCount = 10
	voyage := f.createVoyage(siteB, "V", bookingCount)
	for index := range int64(bookingCount) {
		commit := f.commitBooking(f.newBooking(strings.Repeat("x", int(index)), withSlots(voyage, 1)))
		// MinTimestamp overrides the staleness that the quote would otherwise accept.
		query := freight.Query{Voyages: []freight.Record{voyage}, MinTimestamp: commit.Timestamp, MaxStaleness: testTimeout}
		quote, err := f.clients[len(f.clients)-1].Quote(f.ctx, query)
		if expected := bookingCount - index - 1; err != nil || quote.Voyages[0] != expected || quote.Timestamp < commit.Timestamp {
			f.Fatalf("quote is %+v with error %v, expected %d slots at or after %d", quote, err, expected, commit.Timestamp)
		}
	}
	if quote, err := f.client.Quote(f.ctx, freight.Query{MinTimestamp: math.MaxInt64 / 2}); err == nil || f.ctx.Err() != nil {
		f.Errorf("a quote from the far future is %+v with error %v, expected a refusal before the timeout", quote, err)
	}
}

// An isolated node cannot reach a shard, so only its copies can answer.
func TestStaleQuoteIsAnsweredAtItsNode(t *testing.T) {
	virtualtest.Run(t, func(t *testing.T) {
		cluster := startCluster(t, fencetxtest.Options{StableLeaders: true})
		f := newFixture(t, cluster)
		first, second := f.createVoyage(siteB, "V", 5), f.createVoyage(siteB, "W", 7)
		query := freight.Query{Voyages: []freight.Record{first, second, f.createVoyage(siteC, "V", 9)}, MaxStaleness: 500 * time.Millisecond}
		query.MinTimestamp = f.commitBooking(f.newBooking("booking", withSlots(first, 1))).Timestamp
		for range 20 {
			f.getQuote(query)
			time.Sleep(100 * time.Millisecond)
		}
		cluster.IsolateNode(0)
		if quantities := f.getQuote(query).Voyages; !slices.Equal(quantities, []int64{4, 7, 9}) {
			t.Errorf("the quote has the quantities %v, expected 4, 7 and 9", quantities)
		}
		time.Sleep(query.MaxStaleness)
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		if quote, err := f.client.Quote(ctx, query); err == nil {
			t.Errorf("the node still answers %+v after an isolation of %s", quote, query.MaxStaleness)
		}
	})
}
