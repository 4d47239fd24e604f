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

	recordHoldAttemptProcedure = fencetx.NewProcedure[holdAttemptRequest, rawString]("freight.record_hold_attempt")
)

// The procedures that only other procedures call.
var (
	executeProcedure        = fencetx.NewProcedure[operationList, rawString]("freight.ops")
	claimProcedure          = fencetx.NewProcedure[berthClaim, outcome]("freight.claim")
	cancelAtShardProcedure  = fencetx.NewProcedure[rawString, transition]("freight.cancel_at_shard")
	amendAtShardProcedure   = fencetx.NewProcedure[amendRequest, bookingState]("freight.amend_at_shard")
	confirmAtShardProcedure = fencetx.NewProcedure[rawString, transition]("freight.confirm_at_shard")
	expireAtShardProcedure  = fencetx.NewProcedure[rawString, transition]("freight.expire_at_shard")
	expiryHookProcedure     = fencetx.NewProcedure[expiryAlternative, hookFailure]("freight.run_expiry_hook")
	// The names and the inputs of these are stored in timers.
	refundProcedure = fencetx.NewProcedure[deferredRefund, struct{}]("freight.refund")
	expireProcedure = fencetx.NewProcedure[rawString, transition]("freight.expire")
)

// Register adds the freight procedures to registry. Their names start with "freight.". It reserves the
// freight records, so that a client can change them only through the procedures. It takes at most one Options.
func Register(registry *fencetx.Registry, optional ...Options) {
	var options Options
	if len(optional) > 1 {
		panic("freight: Register takes at most one Options")
	} else if len(optional) == 1 {
		options = optional[0]
	}
	hook := changeHook{procedure: options.OnChange, expiryFailures: &expiryFailures{}}
	registry.ReserveRecords(voyagePrefix, accountPrefix, berthPrefix, windowPrefix, fallbackPrefix, bookingPrefix,
		adjustmentPrefix, amendmentPrefix, holdAttemptPrefix)
	registry.ReplicateCounters(voyagePrefix)
	changeTopic.Register(registry, fencetx.TopicAccess{CanRead: true})
	changeTopic.RegisterFilter(registry, newChangeFilter)
	registry.RegisterAttribute(AccountAttribute, checkAccountAttribute)
	voyageIndex.Register(registry, bookingPrefix, extractVoyages)
	accountIndex.Register(registry, bookingPrefix, extractAccount)
	registerEntry(registry, options, bookProcedure, func(ctx context.Context, tx *fencetx.Tx, request bookRequest) (bookingState, error) {
		return hook.runOrderedBooking(ctx, tx, &request)
	})
	registerEntry(registry, options, inspectProcedure, inspectBooking)
	registerEntry(registry, options, readProcedure, readBookings)
	registerEntry(registry, options, listProcedure, listBookings)
	registerEntry(registry, options, cancelProcedure, newTransitionRoot(cancelAtShardProcedure))
	registerEntry(registry, options, confirmProcedure, confirmBooking)
	registerEntry(registry, options, amendProcedure, amendBooking)
	registerEntry(registry, options, readStateProcedure, readBookingState)
	registerEntry(registry, options, quoteProcedure, readQuote)
	registerEntry(registry, options, adjustProcedure, adjustInventory)
	registerEntry(registry, options, loadProcedure, loadInventory)
	registerEntry(registry, options, findSpellingsProcedure, findSpellings)
	registerEntry(registry, options, recordHoldAttemptProcedure, recordHoldAttempt)
	executeProcedure.Register(registry, executeAtShard)
	claimProcedure.Register(registry, claimWindow)
	cancelAtShardProcedure.Register(registry, hook.wrapTransition(cancelAtShard))
	amendAtShardProcedure.Register(registry, hook.wrapAmendment(amendAtShard))
	confirmAtShardProcedure.Register(registry, hook.wrapTransition(confirmAtShard))
	expireAtShardProcedure.Register(registry, hook.wrapTransition(expireAtShard))
	expiryHookProcedure.Register(registry, hook.runExpiryAlternative)
	expireProcedure.Register(registry, newTransitionRoot(expireAtShardProcedure))
	refundProcedure.Register(registry, applyDeferredRefund)
	registerRetention(registry)
	(&composer{options: options}).registerProcedures(registry)
}
