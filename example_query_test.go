package fencetx_test

import (
	"context"
	"errors"

	"github.com/galloway-freight/fencetx"
)

func ExampleTx_ReadRange() {
	type Line struct{ Order, Item string }
	addLine := fencetx.NewProcedure[Line, struct{}]("orders.add_line")
	addLine.RegisterPublic(fencetx.NewRegistry(), func(ctx context.Context, tx *fencetx.Tx, line Line) (struct{}, error) {
		page, err := tx.ReadRange(ctx, fencetx.Range{Affinity: line.Order, Prefix: "line/", Limit: 10})
		if err != nil {
			return struct{}{}, err
		}
		if len(page.Records) == 10 {
			return struct{}{}, errors.New("an order has at most 10 lines")
		}
		return struct{}{}, tx.PutCounter(ctx, fencetx.Key{Affinity: line.Order, Name: "line/" + line.Item}, 1)
	})
}

func ExampleIndex() {
	registry := fencetx.NewRegistry()
	ordersByCustomer := fencetx.NewIndex("orders.by_customer")
	ordersByCustomer.Register(registry, "order/", func(name, value []byte, emit func(term []byte)) {
		emit(value) // The value of an order is its customer.
	})
	listOrders := fencetx.NewProcedure[fencetx.Lookup, fencetx.Page]("orders.list") // Run it WithSnapshot.
	listOrders.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, input fencetx.Lookup) (fencetx.Page, error) {
		return ordersByCustomer.Read(ctx, tx, fencetx.Lookup{Term: input.Term, Cursor: input.Cursor})
	})
}
