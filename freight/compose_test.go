package freight_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
)

func TestComposition(t *testing.T) {
	t.Parallel()
	runCases(t, map[string]func(*fixture){
		"atomic":   checkChildrenCommitWithTheirParent,
		"fallback": checkParentContinuesAfterRejection,
		"root":     checkRootRecordsRejection,
		"numbers":  checkMissingNumberIsRefused,
	})
}

func (f *fixture) runTransaction(body func(context.Context, *fencetx.Tx) error) {
	f.Helper()
	if err := f.cluster.GetClient(1).RunTransaction(f.ctx, body); err != nil {
		f.Fatal(err)
	}
}

func checkChildrenCommitWithTheirParent(f *fixture) {
	voyage, windows := f.createVoyage(siteB, "V", 2), f.createWindows(siteC)
	first := f.newBooking("first", withSlots(voyage, 2), withBerth(windows...))
	second := f.newBooking("second", withSlots(freight.Record{Site: siteB, ID: voyage.ID + " "}, 3), withBerth(windows...))
	restock := freight.Adjustment{ID: f.qualifyName("1"), Changes: []freight.Item{{Kind: freight.KindVoyage, Site: siteB, ID: voyage.ID, Quantity: 2}}}
	f.commitBooking(first, windows...)
	replaceBooking := func(ctx context.Context, tx *fencetx.Tx) error {
		_, cancelErr := freight.CancelProcedure.Call(ctx, tx, fencetx.Key{}, " "+first.ID)
		_, adjustErr := freight.AdjustProcedure.Call(ctx, tx, fencetx.Key{}, restock)
		_, bookErr := freight.BookProcedure.Call(ctx, tx, fencetx.Key{}, second)
		return errors.Join(cancelErr, adjustErr, bookErr)
	}
	errAbort := errors.New("the parent aborts")
	f.expectError(errAbort)(nil, f.cluster.GetClient(1).RunTransaction(f.ctx, func(ctx context.Context, tx *fencetx.Tx) error {
		if err := replaceBooking(ctx, tx); err != nil {
			return err
		}
		return errAbort
	}))
	f.expectSlots(voyage, 0)
	f.expectHolders(windows, first.ID)
	f.runTransaction(replaceBooking)
	f.expectSlots(voyage, 1)
	f.expectHolders(windows, second.ID)
}

func checkParentContinuesAfterRejection(f *fixture) {
	soldOut, available, account := f.createVoyage(siteA, "V1", 0), f.createVoyage(siteB, "V2", 2), f.createAccount(siteC, "C", 10)
	f.runTransaction(func(ctx context.Context, tx *fencetx.Tx) error {
		bookVoyage := func(voyage freight.Record) error {
			_, err := freight.BookProcedure.Call(ctx, tx, fencetx.Key{}, f.newBooking("bk", withSlots(voyage, 1), withPayment(account, 4)))
			return err
		}
		if err := bookVoyage(soldOut); freight.GetRejection(err).ID != soldOut.ID {
			return errors.Join(err, errors.New("expected a rejection"))
		}
		if err := bookVoyage(available); err != nil {
			return err
		}
		if err := bookVoyage(available); !errors.Is(err, freight.ErrAlreadyCommitted) {
			return errors.Join(err, errors.New("expected ErrAlreadyCommitted"))
		}
		return nil
	})
	f.expectSlots(available, 1)
	f.expectBalance(account, 6)
}

func checkRootRecordsRejection(f *fixture) {
	voyage := f.createVoyage(siteA, "V", 1)
	runJSON := func(name, input string) ([]byte, error) {
		return fencetx.NewProcedure[[]byte, []byte](name).Run(f.ctx, f.cluster.GetClient(0), []byte(input))
	}
	const format = `{"id":%q,"slots":[{"site":"site-01","voyage":%q,"count":1}]}`
	first, second := fmt.Sprintf(format, f.qualifyName("first"), voyage.ID), fmt.Sprintf(format, f.qualifyName("second"), voyage.ID)
	for _, step := range [][3]string{
		{"freight.v1.book", first, `{"status":"committed"}`},
		{"freight.v1.book", second},
		{"freight.v1.cancel", `"root-first"`, `{"status":"cancelled"}`},
		{"freight.v1.book", second},
		{"freight.v1.get_booking", `"root-first"`, `{"status":"cancelled","booking":` + first + `}`},
	} {
		output, err := runJSON(step[0], step[1])
		if string(output) != step[2] || errors.Is(err, freight.ErrRejected) != (step[2] == "") {
			f.Errorf("step %q has the output %s and the error %v", step, output, err)
		}
	}
}

func checkMissingNumberIsRefused(f *fixture) {
	account, window := f.createAccount(siteA, "C", 10), f.createWindows(siteA)[0]
	runJSON := func(name, input string) ([]byte, error) {
		return fencetx.NewProcedure[[]byte, []byte]("freight.v1."+name).Run(f.ctx, f.cluster.GetClient(0), []byte(input))
	}
	paid := f.newBooking("paid", withPayment(account, 6))
	f.commitBooking(paid)
	payment := fmt.Sprintf(`"payment":{"site":%q,"account":%q`, siteA, account.ID)
	berths := fmt.Sprintf(`"berths":[{"choices":[{"site":%q,"berth":%q`, siteA, window.Berth)
	for members, expected := range map[string]string{
		payment + `}`:                                     "payment.amount is missing",
		payment + `,"amount":null}`:                       "payment.amount is missing: null",
		berths + `}]}]`:                                   "berths[0].choices[0].window is missing",
		berths + `,"window":1}]}],"payment":{}`:           "payment.amount is missing",
		berths + `,"window":1}]}],"payment":{"amount":0}`: "payment.site is empty",
	} {
		booking := fmt.Sprintf(`{"id":%q,%s}`, f.qualifyName("new"), members)
		expectRefusal := f.expectError(fencetx.ErrInvalidArgument, expected)
		expectRefusal(runJSON("book", booking))
		expectRefusal(runJSON("reserve", `{"timeoutMs":60000,"booking":`+booking+`}`))
		expectRefusal(runJSON("amend", fmt.Sprintf(`{"amendmentId":%q,"booking":{"id":%[1]q,%s}}`, paid.ID, members)))
	}
	const adjustment = `{"id":%q,"changes":[{"kind":%q,"site":"site-01","id":%[1]q}]}`
	f.expectError(fencetx.ErrInvalidArgument, "changes[0].quantity is missing")(runJSON("adjust", fmt.Sprintf(adjustment, paid.ID, "voyage")))
	f.expectBalance(account, 4)
	for name, input := range map[string]string{
		"adjust": fmt.Sprintf(adjustment, paid.ID, "berth"),
		"book":   fmt.Sprintf(`{"id":%q,%s,"amount":0},%s,"window":0}]}]}`, f.qualifyName("new"), payment, berths),
	} {
		if _, err := runJSON(name, input); err != nil {
			f.Errorf("%s of %s failed with %v, expected a commit", name, input, err)
		}
	}
}
