package freight_test

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
)

func TestAmendments(t *testing.T) {
	t.Parallel()
	runCases(t, map[string]func(*fixture){
		"reuse":      checkAmendmentReusesOldContent,
		"rejection":  checkRejectedAmendmentChangesNothing,
		"repeat":     checkAmendmentRepeats,
		"inactive":   checkAmendmentOfInactiveBooking,
		"concurrent": checkConcurrentAmendments,
		"metadata":   checkMetadata,
		"waived":     checkZeroPaymentNeedsAccount,
		"stored":     checkStoredUnknownAccountCanEnd,
	})
}

func (f *fixture) expectContent(expected freight.Booking, expectedRevision int64) {
	f.Helper()
	actual, err := f.client.GetBooking(f.ctx, expected.ID)
	if err != nil || !reflect.DeepEqual(actual.Booking, &expected) || actual.Revision != expectedRevision {
		f.Fatalf("booking is %+v at revision %d with error %v, expected %+v at revision %d",
			actual.Booking, actual.Revision, err, expected, expectedRevision)
	}
}

func (f *fixture) expectRejectionFields(expected freight.Rejection) func(freight.Result, error) {
	return func(result freight.Result, err error) {
		f.Helper()
		if actual := f.expectStatus(freight.StatusRejected)(result, err).Rejection; actual != expected {
			f.Fatalf("rejection is %+v, expected %+v", actual, expected)
		}
	}
}

func checkAmendmentReusesOldContent(f *fixture) {
	first, second, account := f.createVoyage(siteA, "V1", 3), f.createVoyage(siteB, "V2", 5), f.createAccount(siteC, "C", 100)
	windows := f.createWindows(siteA, siteB, siteC)
	f.commitBooking(f.newBooking("other", withBerth(windows[0])), windows[0])
	f.commitBooking(f.newBooking("bk", withSlots(first, 3), withPayment(account, 90),
		withBerth(windows[0], windows[1]), withBerth(windows[2])), windows[1], windows[2])

	next := f.newBooking("bk", withSlots(first, 1), withSlots(second, 5), withSlots(first, 1), withPayment(account, 100),
		withBerth(windows[0], windows[2]), withBerth(windows[2], windows[1]))
	f.expectStatus(freight.StatusCommitted, windows[2], windows[1])(f.client.Amend(f.ctx, f.qualifyName("1"), next))
	f.expectContent(next, 1)
	f.expectSlots(first, 1)
	f.expectSlots(second, 0)
	f.expectBalance(account, 0)

	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, f.qualifyName("other")))
	next = f.newBooking("bk", withSlots(second, 1), withBerth(windows[0], windows[2]))
	f.expectStatus(freight.StatusCommitted, windows[0])(f.client.Amend(f.ctx, f.qualifyName("2"), next))
	f.expectStatus(freight.StatusCommitted, windows[0])(f.client.GetBooking(f.ctx, next.ID))
	f.expectHolders(windows, next.ID, "", "")

	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, next.ID))
	f.expectHolders(windows, "", "", "")
	f.expectSlots(first, 3)
	f.expectSlots(second, 5)
	f.expectBalance(account, 100)
}

func checkRejectedAmendmentChangesNothing(f *fixture) {
	voyage, account, windows := f.createVoyage(siteA, "V", 3), f.createAccount(siteC, "C", 100), f.createWindows(siteA, siteB)
	f.commitBooking(f.newBooking("other", withBerth(windows[0])), windows[0])
	original := f.newBooking("bk", withSlots(voyage, 2), withPayment(account, 10), withBerth(windows...))
	f.commitBooking(original, windows[1])
	for expected, parts := range map[freight.Rejection][]bookingPart{
		{Cause: freight.CauseSoldOut, Site: siteA, ID: voyage.ID, Quantity: 2}:                {withSlots(voyage, 4)},
		{Cause: freight.CauseInsufficientFunds, Site: siteC, ID: account.ID, Quantity: 91}:    {withPayment(account, 101)},
		{Cause: freight.CauseBerthsTaken, Site: siteA, ID: windows[0].Berth, BerthRequest: 1}: {withBerth(windows[1]), withBerth(windows[0])},
	} {
		for _, client := range f.clients[:2] {
			f.expectRejectionFields(expected)(client.Amend(f.ctx, f.qualifyName(string(expected.Cause)), f.newBooking("bk", parts...)))
		}
	}
	unknown := f.newBooking("bk", withSlots(voyage, 9), withBerth(freight.BerthWindow{Site: siteA, Berth: "absent"}))
	f.expectError(freight.ErrUnknownRecord, "berths[0].choices[0]")(f.client.Amend(f.ctx, f.qualifyName("unknown"), unknown))
	f.expectContent(original, 0)
	f.expectHolders(windows, f.qualifyName("other"), original.ID)
	f.expectSlots(voyage, 1)
	f.expectBalance(account, 90)

	restock := []freight.Item{{Kind: freight.KindVoyage, Site: siteA, ID: voyage.ID, Quantity: 10}}
	f.expectStatus(freight.StatusCommitted)(f.client.AdjustInventory(f.ctx, f.qualifyName("restock"), restock))
	f.expectStatus(freight.StatusRejected)(f.client.Amend(f.ctx, f.qualifyName("sold_out"), f.newBooking("bk", withSlots(voyage, 4))))
}

func checkAmendmentRepeats(f *fixture) {
	voyage, windows := f.createVoyage(siteB, "V", 10), f.createWindows(siteA, siteB)
	original, first := f.newBooking("bk", withSlots(voyage, 1), withBerth(windows[0])), f.newBooking("bk", withSlots(voyage, 2))
	second := f.newBooking("bk", withSlots(voyage, 3), withBerth(windows[1]), withBerth(windows[1], windows[0]))
	f.commitBooking(original, windows[0])
	f.expectStatus(freight.StatusCommitted)(f.client.Amend(f.ctx, f.qualifyName("1"), first))
	expectCurrent := f.expectStatus(freight.StatusCommitted, windows[1], windows[0])
	expectCurrent(f.client.Amend(f.ctx, f.qualifyName("2"), second))
	for _, repeat := range []freight.Result{
		expectCurrent(f.clients[1].Amend(f.ctx, f.qualifyName("1 "), first)),
		expectCurrent(f.clients[1].Book(f.ctx, original)),
		expectCurrent(f.clients[1].Hold(f.ctx, original)),
	} {
		if !repeat.IsRepeat || repeat.Revision != 2 {
			f.Errorf("result is %+v, expected a repeat at revision 2", repeat)
		}
	}
	f.expectError(freight.ErrIDReused, "amendmentId")(f.client.Amend(f.ctx, f.qualifyName("1"), second))
	f.expectError(freight.ErrIDReused)(f.client.Amend(f.ctx, f.qualifyName("1"), f.newBooking("other", withSlots(voyage, 2))))
	f.expectError(freight.ErrIDReused)(f.client.Book(f.ctx, second))
	f.expectSlots(voyage, 7)
}

func checkAmendmentOfInactiveBooking(f *fixture) {
	voyage := f.createVoyage(siteB, "V", 10)
	booking := f.newBooking("bk", withSlots(voyage, 1))
	f.expectError(freight.ErrInvalidField, "amendmentId")(f.client.Amend(f.ctx, " ", booking))
	f.expectError(freight.ErrBookingNotFound)(f.client.Amend(f.ctx, f.qualifyName("1"), booking))
	f.commitBooking(booking)
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, booking.ID))
	f.expectRejectionFields(freight.Rejection{Cause: freight.CauseBookingEnded, ID: booking.ID})(f.client.Amend(f.ctx, f.qualifyName("1"), booking))
	f.expectSlots(voyage, 10)
}

func checkConcurrentAmendments(f *fixture) {
	const amendmentCount = 4
	voyage := f.createVoyage(siteB, "V", amendmentCount)
	f.commitBooking(f.newBooking("bk", withSlots(voyage, 1)))
	var requests sync.WaitGroup
	for index := range 2 * amendmentCount {
		requests.Go(func() {
			count := int64(1 + index/2)
			result, err := f.repeatWhileRetryable(func() (freight.Result, error) {
				return f.clients[index%len(f.clients)].Amend(f.ctx, f.qualifyName(fmt.Sprint(count)), f.newBooking("bk", withSlots(voyage, count)))
			})
			if err != nil || result.Status != freight.StatusCommitted {
				f.Errorf("result is %+v with error %v, expected a commit", result, err)
			}
		})
	}
	requests.Wait()
	count := f.expectStatus(freight.StatusCommitted)(f.client.GetBooking(f.ctx, f.qualifyName("bk"))).Booking.Slots[0].Count
	f.expectContent(f.newBooking("bk", withSlots(voyage, count)), amendmentCount)
	f.expectSlots(voyage, amendmentCount-count)
}

func checkMetadata(f *fixture) {
	booking := f.newBooking("bk", withSlots(f.createVoyage(siteB, "V", 1), 1))
	booking.Metadata = map[string]string{"k": strings.Repeat("x", freight.MaxMetadataBytes)}
	f.expectError(freight.ErrInvalidField, "4097 bytes")(f.client.Book(f.ctx, booking))
	booking.Metadata = map[string]string{"": "x"}
	f.expectError(freight.ErrInvalidField, "metadata key is empty")(f.client.Book(f.ctx, booking))
	clear(booking.Metadata)
	for index := range freight.MaxMetadataEntries + 1 {
		booking.Metadata[fmt.Sprint("key-", index)] = "Ü"
	}
	f.expectError(freight.ErrInvalidField, "33 entries")(f.client.Book(f.ctx, booking))
	delete(booking.Metadata, "key-0")
	f.commitBooking(booking)
	f.commitBooking(booking)
	f.expectContent(booking, 0)

	booking.Metadata = map[string]string{"reference": "PO-7"}
	f.expectError(freight.ErrIDReused)(f.client.Book(f.ctx, booking))
	f.expectStatus(freight.StatusCommitted)(f.client.Amend(f.ctx, f.qualifyName("1"), booking))
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, booking.ID))
	f.expectContent(booking, 1)
}

func checkZeroPaymentNeedsAccount(f *fixture) {
	account := f.createAccount(siteC, "C", 10)
	f.commitBooking(f.newBooking("bk", withPayment(account, 4)))
	for _, unknown := range []freight.Record{{Site: siteC, ID: "absent"}, {Site: "site-09", ID: account.ID}} {
		amended := f.newBooking("bk", withPayment(unknown, 0))
		f.expectError(freight.ErrUnknownRecord, "payment.")(f.client.Amend(f.ctx, amended.ID, amended))
	}
	f.expectBalance(account, 6)
	f.expectStatus(freight.StatusCommitted)(f.client.Amend(f.ctx, f.qualifyName("bk"), f.newBooking("bk", withPayment(account, 0))))
	f.expectBalance(account, 10)
}

func checkStoredUnknownAccountCanEnd(f *fixture) {
	voyage := f.createVoyage(siteA, "V", 1)
	booking := f.newBooking("bk", withSlots(voyage, 1), withPayment(f.createAccount(siteC, "C", 0), 0))
	f.commitBooking(booking)
	f.runTransaction(func(ctx context.Context, tx *fencetx.Tx) error {
		record, err := tx.Get(ctx, freight.GetBookingKey(booking.ID))
		if err != nil {
			return err
		}
		return tx.Put(ctx, freight.GetBookingKey(booking.ID), bytes.Replace(record, []byte(siteC), []byte("site-09"), 1))
	})
	booking.Payment.Site = "site-09"
	f.expectContent(booking, 0)
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, booking.ID))
	f.expectSlots(voyage, 1)
}
