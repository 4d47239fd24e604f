package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/galloway-freight/fencetx"
	"github.com/galloway-freight/fencetx/freight"
)

// Invariant: no procedure calls the provider, because a procedure may run several times and then abort. It emits a
// Transfer instead, which reaches the worker exactly if its transaction commits.

const (
	// maxPaymentTimeout bounds how long a reservation waits for its payment.
	maxPaymentTimeout = 10 * time.Minute
	// These keep a price within an int64.
	maxSlotCount, maxSlotPrice = 1 << 20, 1 << 40
)

// The values of Order.Payment.
const (
	paymentPending, paymentDeclined, paymentPaid = "pending", "declined", "paid"
	paymentRefunding, paymentRefunded            = "refunding", "refunded"
)

// Offer adds slots to a voyage, and sets their price.
type Offer struct {
	Site, Voyage         string
	SlotCount, SlotPrice int64
}

// OrderRequest has no price, so a client cannot choose one.
type OrderRequest struct {
	ID, Site, Voyage, Card string
	SlotCount              int64
	// PaymentTimeout may shorten maxPaymentTimeout.
	PaymentTimeout time.Duration
}

// Order has the ID of its booking.
type Order struct {
	ID      string         `json:"id"`
	Card    string         `json:"card"`
	Price   int64          `json:"price"`
	Status  freight.Status `json:"status"`
	Payment string         `json:"payment"`
}

// Transfer is a charge or a refund that the provider must make.
type Transfer struct {
	OrderID, Card string
	Amount        int64
	IsRefund      bool
}

// Receipt is the provider's final answer to a Transfer.
type Receipt struct {
	Transfer
	IsDeclined bool
}

var (
	createOffer   = fencetx.NewProcedure[Offer, struct{}]("checkout.create_offer")
	placeOrder    = fencetx.NewProcedure[OrderRequest, Order]("checkout.place_order")
	getOrder      = fencetx.NewProcedure[string, Order]("checkout.get_order")
	recordReceipt = fencetx.NewProcedure[Receipt, struct{}]("checkout.record_receipt")
	onChange      = fencetx.NewProcedure[freight.ChangeNotice, struct{}]("checkout.on_change")
	transfers     = fencetx.NewTopic[Transfer]("checkout.transfers")
)

func newApplication() fencetx.Application {
	registry := fencetx.NewRegistry()
	freight.Register(registry, freight.Options{IsInternal: true, OnChange: onChange})
	createOffer.RegisterPublic(registry, runCreateOffer)
	placeOrder.RegisterPublic(registry, runPlaceOrder)
	getOrder.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, id string) (Order, error) { return readOrder(ctx, tx, id) })
	recordReceipt.RegisterPublic(registry, runRecordReceipt)
	onChange.Register(registry, func(ctx context.Context, tx *fencetx.Tx, change freight.ChangeNotice) (struct{}, error) {
		return struct{}{}, updateOrder(ctx, tx, change.Booking.ID, func(order *Order) { order.Status = change.Status })
	})
	transfers.Register(registry, fencetx.TopicAccess{CanRead: true})
	registry.ReserveRecords("order/", "price/")
	registry.PublishRecords(cursorKey.Name)
	return fencetx.Application{Registry: registry}
}

func getOrderKey(id string) fencetx.Key { return fencetx.Key{Name: "order/" + id} }

func getPriceKey(site, voyage string) fencetx.Key {
	return fencetx.Key{Site: site, Name: "price/" + voyage}
}

func newArgumentError(format string, arguments ...any) error {
	return &fencetx.Error{Code: fencetx.CodeInvalidArgument, Message: fmt.Sprintf(format, arguments...)}
}

func runCreateOffer(ctx context.Context, tx *fencetx.Tx, offer Offer) (none struct{}, _ error) {
	if offer.SlotPrice < 1 || offer.SlotPrice > maxSlotPrice {
		return none, newArgumentError("SlotPrice %d is outside the range 1 to %d", offer.SlotPrice, maxSlotPrice)
	}
	// The transaction's idempotency key, not this ID, makes it take effect once.
	slots := freight.Adjustment{ID: fencetx.NewID(),
		Changes: []freight.Item{{Kind: freight.KindVoyage, Site: offer.Site, ID: offer.Voyage, Quantity: offer.SlotCount}}}
	if _, err := freight.AdjustProcedure.Call(ctx, tx, fencetx.Key{}, slots); err != nil {
		return none, err
	}
	return none, tx.PutCounter(ctx, getPriceKey(offer.Site, offer.Voyage), offer.SlotPrice)
}

// runPlaceOrder prices, reserves and asks for the charge, all or nothing.
func runPlaceOrder(ctx context.Context, tx *fencetx.Tx, request OrderRequest) (Order, error) {
	if request.SlotCount > maxSlotCount || request.ID != freight.NormalizeID(request.ID) {
		return Order{}, newArgumentError("SlotCount %d is above %d, or ID %q is not normalized", request.SlotCount, maxSlotCount, request.ID)
	}
	slotPrice, err := tx.GetCounter(ctx, getPriceKey(request.Site, request.Voyage))
	if err != nil {
		return Order{}, err
	}
	order := Order{ID: request.ID, Card: request.Card, Price: request.SlotCount * slotPrice, Status: freight.StatusReserved, Payment: paymentPending}
	// If the ID is in use, the reservation fails, and that undoes this write.
	if err := writeOrder(ctx, tx, order); err != nil {
		return Order{}, err
	}
	booking := freight.Booking{ID: order.ID, Slots: []freight.SlotRequest{{Site: request.Site, Voyage: request.Voyage, Count: request.SlotCount}}}
	timeout := min(cmp.Or(request.PaymentTimeout, maxPaymentTimeout), maxPaymentTimeout)
	if _, err := freight.ReserveProcedure.Call(ctx, tx, fencetx.Key{}, freight.Reservation{Booking: booking, TimeoutMs: timeout.Milliseconds()}); err != nil {
		return Order{}, err
	}
	return order, transfers.Emit(ctx, tx, order.ID, Transfer{OrderID: order.ID, Card: order.Card, Amount: order.Price})
}

// runRecordReceipt is idempotent, because each receipt applies to only one state of the payment.
func runRecordReceipt(ctx context.Context, tx *fencetx.Tx, receipt Receipt) (none struct{}, _ error) {
	order, err := readOrder(ctx, tx, receipt.OrderID, fencetx.ForUpdate())
	var payment string
	switch {
	case err != nil:
	case receipt.IsRefund && order.Payment == paymentRefunding:
		payment = paymentRefunded
	case !receipt.IsRefund && order.Payment == paymentPending:
		payment, err = settleCharge(ctx, tx, order, receipt.IsDeclined)
	}
	if err != nil || payment == "" {
		return none, err
	}
	return none, updateOrder(ctx, tx, order.ID, func(order *Order) { order.Payment = payment })
}

// settleCharge confirms or cancels the reservation, and returns the next Order.Payment.
func settleCharge(ctx context.Context, tx *fencetx.Tx, order Order, isDeclined bool) (string, error) {
	if isDeclined {
		_, err := freight.CancelProcedure.Call(ctx, tx, fencetx.Key{}, order.ID)
		return paymentDeclined, err
	}
	outcome, err := freight.ConfirmProcedure.Call(ctx, tx, fencetx.Key{}, order.ID)
	if err != nil || outcome.Status == freight.StatusCommitted {
		return paymentPaid, err
	}
	// The money has arrived after the reservation's deadline.
	return paymentRefunding, transfers.Emit(ctx, tx, order.ID, Transfer{OrderID: order.ID, Card: order.Card, Amount: order.Price, IsRefund: true})
}

func readOrder(ctx context.Context, tx *fencetx.Tx, id string, options ...fencetx.LockOption) (order Order, _ error) {
	encoded, err := tx.Get(ctx, getOrderKey(id), options...)
	if err == nil {
		err = json.Unmarshal(encoded, &order)
	}
	return order, err
}

func writeOrder(ctx context.Context, tx *fencetx.Tx, order Order) error {
	encoded, err := json.Marshal(order)
	if err != nil {
		return err
	}
	return tx.Put(ctx, getOrderKey(order.ID), encoded)
}

func updateOrder(ctx context.Context, tx *fencetx.Tx, id string, update func(*Order)) error {
	order, err := readOrder(ctx, tx, id, fencetx.ForUpdate())
	if err != nil {
		return err
	}
	update(&order)
	return writeOrder(ctx, tx, order)
}
