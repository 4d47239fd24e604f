package freight_test

import (
	"context"
	"encoding/base64"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

// partnerFixture has two partners. The owner has committed booking, which holds windows[0].
type partnerFixture struct {
	*fixture
	owner, other                       context.Context
	voyage, ownerAccount, otherAccount freight.Record
	windows                            []freight.BerthWindow
	booking                            freight.Booking
}

func (f *fixture) actAsPartner(name string, accounts ...freight.Record) context.Context {
	var values []string
	for _, account := range accounts {
		values = append(values, account.Site+":"+account.ID)
	}
	return fencetx.ContextWithCaller(f.ctx, fencetx.Caller{Name: name, Attributes: map[string][]string{freight.AccountAttribute: values}})
}

func runWithPartners(t *testing.T, runCase func(f *partnerFixture)) {
	virtualtest.Run(t, func(t *testing.T) {
		f := &partnerFixture{fixture: newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))}
		f.voyage, f.windows = f.createVoyage(siteB, "V", 100), f.createWindows(siteA, siteB, siteC)
		f.ownerAccount, f.otherAccount = f.createAccount(siteA, "owner", 1000), f.createAccount(siteC, "other", 1000)
		// The other partner has an account with the name of the owner's, at another site.
		f.owner, f.other = f.actAsPartner("owner", f.ownerAccount), f.actAsPartner("other", f.createAccount(siteB, "owner", 0), f.otherAccount)
		f.booking = f.newBooking("first", withSlots(f.voyage, 1), withBerth(f.windows[0]), withPayment(f.ownerAccount, 10))
		if result, err := f.client.Book(f.owner, f.booking); err != nil || result.Status != freight.StatusCommitted {
			t.Fatalf("setup: the owner's booking gave %+v and %v", result, err)
		}
		runCase(f)
	})
}

// callInTransaction calls procedure in an interactive transaction, which it commits whatever the result.
func callInTransaction[In any](ctx context.Context, f *fixture, procedure *fencetx.Procedure[In, freight.Outcome], input In) (outcome freight.Outcome, callErr error) {
	if err := f.cluster.GetClient(1).RunTransaction(ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		outcome, callErr = procedure.Call(ctx, tx, fencetx.Key{Site: siteC, Name: "anywhere"}, input)
		return nil
	}); err != nil {
		f.Fatal(err)
	}
	return outcome, callErr
}

func TestPartnerPaysOnlyFromItsAccounts(t *testing.T) {
	runWithPartners(t, func(f *partnerFixture) {
		expectRefusal := f.expectError(freight.ErrNotPermitted, "payment")
		own := f.newBooking("own", withSlots(f.voyage, 1), withPayment(f.otherAccount, 1))
		f.expectStatus(freight.StatusCommitted)(f.client.Book(f.other, own))
		for _, payment := range []freight.Payment{{}, f.booking.Payment, {Site: siteA, Account: " " + f.ownerAccount.ID}} {
			booking, amended := f.newBooking("second", withSlots(f.voyage, 1)), own
			booking.Payment, amended.Payment = payment, payment
			expectRefusal(f.client.Book(f.other, booking))
			expectRefusal(f.client.Hold(f.other, booking))
			expectRefusal(f.client.Reserve(f.other, booking, time.Hour))
			expectRefusal(f.client.Amend(f.other, "amendment", amended))
			expectRefusal(callInTransaction(f.other, f.fixture, freight.BookProcedure, booking))
			expectRefusal(callInTransaction(f.other, f.fixture, freight.AmendProcedure, freight.Amendment{ID: "amendment", Booking: amended}))
		}
		expectRefusal(f.client.Book(f.other, f.booking))
		f.expectBalance(f.ownerAccount, 990)
		f.expectSlots(f.voyage, 98)
	})
}

func TestPartnerChangesNoForeignBooking(t *testing.T) {
	runWithPartners(t, func(f *partnerFixture) {
		reservation := f.newBooking("reserved", withSlots(f.voyage, 1), withPayment(f.ownerAccount, 10))
		f.expectStatus(freight.StatusReserved)(f.client.Reserve(f.owner, reservation, time.Hour))
		takeover := f.newBooking("first", withSlots(f.voyage, 1), withPayment(f.otherAccount, 0))
		expectAbsence := f.expectError(freight.ErrBookingNotFound)
		expectAbsence(f.client.Cancel(f.other, f.booking.ID))
		expectAbsence(f.client.Confirm(f.other, reservation.ID))
		expectAbsence(f.client.Amend(f.other, "takeover", takeover))
		expectAbsence(callInTransaction(f.other, f.fixture, freight.CancelProcedure, f.booking.ID))
		expectAbsence(callInTransaction(f.other, f.fixture, freight.ConfirmProcedure, reservation.ID))
		f.expectError(freight.ErrIDReused)(f.client.Book(f.other, takeover))
		f.expectStatus(freight.StatusCommitted)(f.client.Confirm(f.owner, reservation.ID))
		f.expectHolders(f.windows[:1], f.booking.ID)
		f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.owner, f.booking.ID))
		expectAbsence(f.client.Cancel(f.other, f.booking.ID))
	})
}

func TestPartnerReadsNoForeignBooking(t *testing.T) {
	runWithPartners(t, func(f *partnerFixture) {
		rejected := f.newBooking("rejected", withPayment(f.ownerAccount, 5000))
		f.expectStatus(freight.StatusRejected)(f.client.Book(f.owner, rejected))
		f.expectStatus(freight.StatusCommitted, f.windows[0])(f.client.GetBooking(f.owner, f.booking.ID))
		f.expectError(freight.ErrBookingNotFound)(f.client.GetBooking(f.other, f.booking.ID))
		f.expectError(freight.ErrBookingNotFound)(callInTransaction(f.other, f.fixture, freight.GetBookingProcedure, f.booking.ID))
		bookings, err := f.client.ReadBookings(f.other, []string{f.booking.ID, rejected.ID})
		if err != nil || bookings[0].Status != freight.StatusAbsent || bookings[1].Rejection != "" {
			f.Errorf("ReadBookings returned %+v and %v, expected two absent bookings", bookings, err)
		}
	})
}

func TestPartnerGetsNoRecordedAnswerOfAnother(t *testing.T) {
	runWithPartners(t, func(f *partnerFixture) {
		client, key := f.cluster.GetClient(0), fencetx.WithIdempotencyKey("key")
		for _, ctx := range []context.Context{f.owner, f.actAsPartner("successor", f.ownerAccount)} {
			if _, err := freight.GetBookingProcedure.Run(ctx, client, f.booking.ID, key); err != nil {
				f.Fatal(err)
			}
		}
		f.expectError(fencetx.ErrInvalidArgument, "another procedure or input")(freight.GetBookingProcedure.Run(f.other, client, f.booking.ID, key))
		f.expectError(fencetx.ErrPermissionDenied)(nil, client.DeleteIdempotencyKey(f.other, "key"))
	})
}

func TestRepeatHidesMovedBooking(t *testing.T) {
	runWithPartners(t, func(f *partnerFixture) {
		moved := f.newBooking("first", withSlots(f.voyage, 2), withPayment(f.otherAccount, 77))
		f.expectStatus(freight.StatusCommitted)(f.client.Amend(f.ctx, "move", moved))
		f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.other, moved.ID))
		f.expectError(fencetx.ErrIDExpired, "another account")(f.client.Book(f.owner, f.booking))
	})
}

func TestPartnerSeesOnlyItsTombstones(t *testing.T) {
	runWithPartners(t, func(f *partnerFixture) {
		f.archiveBookings(freight.Horizon{BeforeWindow: 1}, 1)
		f.expectError(freight.ErrBookingNotFound)(f.client.GetBooking(f.other, f.booking.ID))
		f.expectError(freight.ErrBookingNotFound)(f.client.Cancel(f.other, f.booking.ID))
		f.expectStatus(freight.StatusCommitted)(f.client.GetBooking(f.owner, f.booking.ID))
		f.expectStatus(freight.StatusCommitted)(f.client.Book(f.owner, f.booking))

		// A tombstone from before cluster version 9 lacks the last 8 bytes.
		if err := f.cluster.GetClient(0).RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
			record, err := tx.Get(ctx, freight.GetBookingKey(f.booking.ID))
			if err != nil {
				return err
			}
			return tx.Put(ctx, freight.GetBookingKey(f.booking.ID), record[:len(record)-8])
		}); err != nil {
			f.Fatal(err)
		}
		f.expectError(fencetx.ErrIDExpired)(f.client.GetBooking(f.owner, f.booking.ID))
		f.expectError(fencetx.ErrIDExpired)(f.client.Cancel(f.other, f.booking.ID))
		f.expectStatus(freight.StatusCommitted)(f.client.Book(f.owner, f.booking))
		f.expectStatus(freight.StatusCommitted)(f.client.GetBooking(f.ctx, f.booking.ID))
	})
}

func TestPartnerQuotesNothingForeign(t *testing.T) {
	runWithPartners(t, func(f *partnerFixture) {
		own := f.newBooking("own", withBerth(f.windows[1]), withPayment(f.otherAccount, 1))
		f.expectStatus(freight.StatusCommitted, f.windows[1])(f.client.Book(f.other, own))
		quote, err := f.client.Quote(f.other, freight.Query{Berths: f.windows, Accounts: []freight.Record{f.otherAccount}})
		if expected := []string{freight.HiddenBookingID, own.ID, ""}; err != nil || !slices.Equal(quote.Berths, expected) || quote.Accounts[0] != 999 {
			f.Errorf("the quote is %+v with error %v, expected the holders %q", quote, err, expected)
		}
		f.expectError(freight.ErrNotPermitted)(f.client.Quote(f.other, freight.Query{Accounts: []freight.Record{f.otherAccount, f.ownerAccount}}))
	})
}

func TestPartnerListsNoForeignBooking(t *testing.T) {
	runWithPartners(t, func(f *partnerFixture) {
		var expected, actual []string
		for _, name := range []string{"a", "b", "c"} {
			own := f.newBooking(name, withSlots(f.voyage, 1), withPayment(f.otherAccount, 1))
			f.expectStatus(freight.StatusCommitted)(f.client.Book(f.other, own))
			f.expectStatus(freight.StatusCommitted)(f.client.Book(f.other, f.newBooking("unrelated-"+name, withPayment(f.otherAccount, 1))))
			expected = append(expected, own.ID)
		}
		for query := (freight.BookingQuery{Voyage: f.voyage, Limit: 1}); ; {
			page, err := f.client.ListBookings(f.other, query)
			cursorContent, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(page.Cursor, "."))
			if err != nil || strings.Contains(string(cursorContent), f.booking.ID) {
				f.Fatalf("the page has the cursor %q and the error %v", cursorContent, err)
			}
			for _, stored := range page.Bookings {
				actual = append(actual, stored.Booking.ID)
			}
			if query.Cursor = page.Cursor; page.Cursor == "" {
				break
			}
		}
		if slices.Sort(actual); !slices.Equal(actual, expected) {
			f.Errorf("the partner lists %q, expected %q", actual, expected)
		}
		f.expectError(freight.ErrNotPermitted)(f.client.ListBookings(f.other, freight.BookingQuery{Account: f.ownerAccount}))
	})
}

func TestPartnerReadsNoForeignChange(t *testing.T) {
	runWithPartners(t, func(f *partnerFixture) {
		f.expectStatus(freight.StatusCancelled)(f.client.Cancel(fencetx.ContextWithCaller(f.ctx, fencetx.Caller{Name: "staff"}), f.booking.ID))
		f.expectStatus(freight.StatusCommitted)(f.client.Book(f.other, f.newBooking("own", withPayment(f.otherAccount, 1))))
		for ctx, expected := range map[context.Context][]string{f.ctx: {"owner", "staff", "other"}, f.owner: {"owner", "staff"}, f.other: {"other"}} {
			page, err := f.client.ReadChanges(ctx, fencetx.FeedRequest{})
			var callers []string
			for _, change := range page.Changes {
				callers = append(callers, change.Caller)
			}
			if err != nil || !slices.Equal(callers, expected) {
				f.Errorf("%q reads the changes of %q with error %v, expected %q", fencetx.GetCaller(ctx).Name, callers, err, expected)
			}
		}
	})
}

func TestPartnerChangesNoInventory(t *testing.T) {
	runWithPartners(t, func(f *partnerFixture) {
		credit := []freight.Item{{Kind: freight.KindAccount, Site: siteC, ID: f.otherAccount.ID, Quantity: 1}}
		f.expectError(freight.ErrNotPermitted)(f.client.AdjustInventory(f.other, "credit", credit))
		f.expectError(freight.ErrNotPermitted)(callInTransaction(f.other, f.fixture, freight.AdjustProcedure, freight.Adjustment{ID: "credit", Changes: credit}))
		f.expectError(freight.ErrNotPermitted)(f.client.Load(f.other, credit, nil))
	})
}
