package freight_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/fencetxtest"
	"github.com/galloway-freight/fencetx/freight"
	"github.com/galloway-freight/fencetx/internal/virtualtime/virtualtest"
)

func TestSpellingCreatesSecondRecord(t *testing.T) {
	virtualtest.Run(t, testSpellingCreatesSecondRecord)
}

func testSpellingCreatesSecondRecord(t *testing.T) {
	const site, composed, decomposed = "site-02", "G\u00f6teborg", "Go\u0308teborg"
	f := newFixture(t, startCluster(t, fencetxtest.Options{StableLeaders: true}))
	expectCommitted := f.expectStatus(freight.StatusCommitted)
	// Release 0.1.0 stored each ID as it came.
	err := f.cluster.GetClient(0).RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) (err error) {
		f.expectError(fencetx.ErrInvalidArgument, "another transaction")(f.client.Cancel(ctx, "booking"))
		f.expectError(fencetx.ErrInvalidArgument, "another transaction")(f.client.CommitHold(ctx, "hold"))
		for _, id := range []string{"old " + decomposed, "old ", "twin " + composed, "twin " + decomposed} {
			err = errors.Join(err, tx.PutCounter(ctx, freight.GetAccountKey(site, id), 100))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for testIndex, test := range []struct {
		spellings []string
		expected  int64
	}{
		{[]string{decomposed, composed, composed + "\u00a0"}, 3 * 9},
		{[]string{"c1 ", "c1", "\tc1"}, 3 * 9},
		{[]string{"old " + composed, "old " + decomposed}, 100 + 2*9},
		{[]string{"old "}, 100 + 9},
		{[]string{"twin " + composed}, 100 + 9},
		{[]string{"twin " + decomposed}, 100 + 9},
	} {
		var query freight.Query
		for index, account := range test.spellings {
			client, prefix := f.clients[index], fmt.Sprint(testIndex, index)
			f.loadItems(freight.Item{Kind: freight.KindAccount, Site: site, ID: account})
			for _, id := range []string{prefix + decomposed, prefix + composed + " "} {
				expectCommitted(client.AdjustInventory(f.ctx, id, []freight.Item{{Kind: freight.KindAccount, Site: site, ID: account, Quantity: 10}}))
				expectCommitted(client.Book(f.ctx, freight.Booking{ID: id, Payment: freight.Payment{Site: site, Account: account, Amount: 1}}))
			}
			query.Accounts = append(query.Accounts, freight.Record{Site: site, ID: account})
		}
		quote, err := f.client.Quote(f.ctx, query)
		if err != nil || !slices.Equal(slices.Compact(quote.Accounts), []int64{test.expected}) || query.Accounts[0].ID != test.spellings[0] {
			t.Errorf("%+q have the balances %v with error %v, expected %d", query.Accounts, quote.Accounts, err, test.expected)
		}
	}

	f.loadItems(freight.Item{Kind: freight.KindBerth, Site: site, ID: decomposed}, freight.Item{Kind: freight.KindBerth, Site: site, ID: composed})
	window := freight.BerthWindow{Site: site, Berth: composed}
	first := f.newBooking(composed, withBerth(freight.BerthWindow{Site: site, Berth: decomposed}))
	f.expectStatus(freight.StatusCommitted, window)(f.client.Book(f.ctx, first))
	f.expectStatus(freight.StatusRejected)(f.client.Hold(f.ctx, f.newBooking("second", withBerth(window))))
	f.expectStatus(freight.StatusCancelled)(f.client.Cancel(f.ctx, f.qualifyName(decomposed)))
	f.expectStatus(freight.StatusCancelled)(f.client.GetBooking(f.ctx, first.ID+" "))
	f.expectError(freight.ErrInvalidField, "id is empty")(f.client.AdjustInventory(f.ctx, "blank", []freight.Item{{Kind: freight.KindBerth, Site: site, ID: " "}}))
}
