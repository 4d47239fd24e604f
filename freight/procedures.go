package freight

import (
	"context"

	"github.com/galloway-freight/fencetx"
)

// The procedures that a Client runs.
var (
	bookProcedure          = fencetx.NewProcedure[bookRequest, bookingState]("freight.book")
	inspectProcedure       = fencetx.NewProcedure[bookRequest, bookingState]("freight.inspect")
	readProcedure          = fencetx.NewProcedure[stringList, stringList]("freight.read")
	listProcedure          = fencetx.NewProcedure[BookingQuery, stringList]("freight.list")
	cancelProcedure        = fencetx.NewProcedure[rawString, transition]("freight.cancel")
	confirmProcedure       = fencetx.NewProcedure[rawString, transition]("freight.confirm")
	amendProcedure         = fencetx.NewProcedure[amendRequest, bookingState]("freight.amend")
	readStateProcedure     = fencetx.NewProcedure[rawString, bookingState]("freight.read_state")
	quoteProcedure         = fencetx.NewProcedure[quoteRequest, quoteResponse]("freight.quote")
	adjustProcedure        = fencetx.NewProcedure[inventoryRequest, recordCount]("freight.adjust")
	loadProcedure          = fencetx.NewProcedure[inventoryRequest, recordCount]("freight.load")
	findSpellingsProcedure = fencetx.NewProcedure[stringList, stringList]("freight.find_spellings")
)

// The procedures that only other procedures call.
var (
	executeProcedure        = fencetx.NewProcedure[operationList, rawString]("freight.ops")
	claimProcedure          = fencetx.NewProcedure[berthClaim, outcome]("freight.claim")
	cancelAtShardProcedure  = fencetx.NewProcedure[rawString, transition]("freight.cancel_at_shard")
	amendAtShardProcedure   = fencetx.NewProcedure[amendRequest, bookingState]("freight.amend_at_shard")
	confirmAtShardProcedure = fencetx.NewProcedure[rawString, transition]("freight.confirm_at_shard")
	expireAtShardProcedure  = fencetx.NewProcedure[rawString, transition]("freight.expire_at_shard")
	// The names and the inputs of these are stored in timers.
	refundProcedure = fencetx.NewProcedure[deferredRefund, struct{}]("freight.refund")
	expireProcedure = fencetx.NewProcedure[rawString, transition]("freight.expire")
)

// Register adds the freight procedures to registry. Their names start with "freight.". It reserves the
// freight records, so that a client can change them only through the procedures.
func Register(registry *fencetx.Registry) {
	registry.ReserveRecords(voyagePrefix, accountPrefix, berthPrefix, windowPrefix, fallbackPrefix, bookingPrefix,
		adjustmentPrefix, amendmentPrefix)
	changeTopic.Register(registry, fencetx.TopicAccess{CanRead: true})
	voyageIndex.Register(registry, bookingPrefix, extractVoyages)
	accountIndex.Register(registry, bookingPrefix, extractAccount)
	bookProcedure.RegisterPublic(registry, func(ctx context.Context, tx *fencetx.Tx, request bookRequest) (bookingState, error) {
		return runBooking(ctx, tx, &request)
	})
	inspectProcedure.RegisterPublic(registry, inspectBooking)
	readProcedure.RegisterPublic(registry, readBookings)
	listProcedure.RegisterPublic(registry, listBookings)
	cancelProcedure.RegisterPublic(registry, newTransitionRoot(cancelAtShardProcedure))
	confirmProcedure.RegisterPublic(registry, confirmBooking)
	amendProcedure.RegisterPublic(registry, amendBooking)
	readStateProcedure.RegisterPublic(registry, readBookingState)
	quoteProcedure.RegisterPublic(registry, readQuote)
	adjustProcedure.RegisterPublic(registry, adjustInventory)
	loadProcedure.RegisterPublic(registry, loadInventory)
	findSpellingsProcedure.RegisterPublic(registry, findSpellings)
	executeProcedure.Register(registry, executeAtShard)
	claimProcedure.Register(registry, claimWindow)
	cancelAtShardProcedure.Register(registry, cancelAtShard)
	amendAtShardProcedure.Register(registry, amendAtShard)
	confirmAtShardProcedure.Register(registry, confirmAtShard)
	expireAtShardProcedure.Register(registry, expireAtShard)
	expireProcedure.Register(registry, newTransitionRoot(expireAtShardProcedure))
	refundProcedure.Register(registry, applyDeferredRefund)
	registerRetention(registry)
	(&composer{}).registerProcedures(registry)
}
