package protocol

import (
	"strconv"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/txerror"
)

// RequestKind selects what a client Request does.
type RequestKind uint8

// The request kinds.
const (
	// RequestRun runs Procedure as the root of one attempt of a read-write transaction.
	RequestRun RequestKind = iota + 1
	// RequestRunSnapshot runs Procedure as the root of a snapshot transaction.
	RequestRunSnapshot
	// RequestBegin opens an interactive transaction and returns its Handle.
	RequestBegin
	// RequestBeginChild opens a subtransaction of Handle and returns its Handle.
	RequestBeginChild
	// RequestAccess executes Operation at Shard as a child of Handle and returns Value.
	RequestAccess
	// RequestCall runs Procedure as a child of Handle, at Shard or, if Shard is 0, at the coordinator.
	RequestCall
	// RequestCommit commits Handle: a subtransaction to its parent, or the top-level transaction. It is idempotent.
	RequestCommit
	// RequestAbort aborts Handle and returns the Outcome, which is OutcomeCommitted if it came too late.
	RequestAbort
	// RequestRenew renews Handles, of any coordinators, and returns those that have Ended.
	RequestRenew
	// RequestGetOutcome returns the Outcome of the top-level transaction of Handle.
	RequestGetOutcome
	// RequestAwaitRelease is RequestGetOutcome, but reports an abort only once every shard has logged the
	// release of the transaction's locks, or their release time has passed (rule N2).
	RequestAwaitRelease
	// RequestCancelChild undoes the child with ChildID. The Outcome is OutcomeCommitted if it has been accepted.
	// With ChildID 0 it only delivers ReceivedIDs.
	RequestCancelChild
	// RequestEmit adds the event that Arguments encodes to Handle.
	RequestEmit
	// RequestReadFeed returns the changefeed.Page for the changefeed.Query in Arguments.
	RequestReadFeed
	// RequestCallFirst runs the Alternatives in Arguments as one child of Handle. DecodeSelection decodes its Result.
	RequestCallFirst
	// RequestFetchChanges returns a coordinator's changefeed.Batch for the changefeed.Fetch in Arguments.
	// Only nodes send it and the kinds after it.
	RequestFetchChanges
	// RequestAnnounce returns once the coordinator has logged that readers must include the coordinator Shard (rule N10).
	RequestAnnounce
)

// ErrRequestCanceled answers a request whose client has stopped waiting. A node may append to its message what the
// request waited for.
var ErrRequestCanceled = txerror.New(txerror.Canceled, "the client canceled the request")

// CancelUnread is the Arguments of a RequestCancelChild for a call whose output the client's code has not seen.
const CancelUnread = "unread"

// AbortTopLevel starts the Arguments of a RequestAbort for the top-level transaction of Handle. An orphan must not abort
// its live ancestors, so the coordinator responds with OutcomeOpen if another client has aborted or cancelled Handle.
// The rest of the Arguments is the sender's holder ID, which is also the Arguments of its aborts of Handle itself.
const AbortTopLevel = "top-level"

// AfterTimeout is the Arguments of a RequestAbort for a subtransaction that has timed out in the client, or has lost a
// result. The required operations that it holds count as failed. It is also the Arguments of a RequestCancelChild that
// follows AbandonedRequired.
const AfterTimeout = "timeout"

// AbandonedRequired is the Result, beside the error, of a cancelled call that holds a required operation. The handle
// still holds that. A RequestCancelChild for the call discards it, and one with AfterTimeout makes it count as failed.
const AbandonedRequired = "required"

// EncodeKeepParent returns the Arguments of a RequestBeginChild with Request.FailsParent, and of the RequestAbort that
// discards that subtransaction, while it is open, without failing its parent. Both need the same key. For the key 0,
// which any holder of the handle could send, the result is nil and every abort fails the parent.
func EncodeKeepParent(key uint64) []byte {
	if key == 0 {
		return nil
	}
	return strconv.AppendUint([]byte("keep-parent "), key, 10)
}

// Handle names an open interactive activity. Its token cannot be guessed. EncodeHandle and
// ParseHandle convert it to and from text.
type Handle struct {
	Transaction ident.TransactionID
	Token       [16]byte
	// Generation is the nonce of the generation that issued the handle, or 0 for a release before cluster version 8.
	Generation uint64
}

// Request is a client's request to any node, which forwards it to a coordinator's leader if necessary.
// Every request on a Handle other than RequestGetOutcome also renews its transaction.
type Request struct {
	Kind      RequestKind
	Procedure string
	Arguments []byte
	// Timeout bounds a one-shot transaction (default DefaultTimeout), an interactive activity (default
	// none) or a call (default: the caller's quiesce time).
	Timeout time.Duration
	// Age is Response.Age of an earlier attempt, or 0. The older transaction wins a conflict.
	Age clock.Timestamp
	// Attempt applies only to RequestRun.
	Attempt RunAttempt
	// MinTimestamp is a lower bound of a snapshot's timestamp. The node waits for its clock to pass it.
	MinTimestamp clock.Timestamp
	// MaxStaleness allows a snapshot that is up to this much older than the node's clock.
	MaxStaleness time.Duration
	Handle       Handle
	Handles      []Handle
	Shard        ident.GroupID
	Operation    Operation
	// IsLongRunning lets a call outlast one deadline.
	IsLongRunning bool
	// IsRepeatable reports that the client repeats the request if its response is lost. It is not sent.
	IsRepeatable bool
	// FailsParent makes Handle rollback-only if this operation or call fails, or this subtransaction once it has begun.
	// A refusal with Overloaded does not count, because the client may repeat the request. If Handle is a committed
	// subtransaction, its nearest open ancestor becomes rollback-only.
	FailsParent bool
	// ChildID, unless 0, is a client's random name for a call or subtransaction that stays tentative after it
	// has succeeded. ReceivedIDs names those whose results the client's code has received, in that order. A
	// RequestCommit also has those of the handle's parent. An ID may be repeated.
	ChildID     uint64
	ReceivedIDs []uint64
	// OperationID, unless 0, makes the coordinator refuse any further copy of this operation on Handle.
	OperationID uint64
	// Principal identifies the client. Only the principal that began a transaction may use its handles.
	Principal string
	// ClientAddress is the IP address of a client with a token, for the audit log, or empty.
	ClientAddress string
	// TraceParent may be nil. Only a request that starts a transaction has one.
	TraceParent *TraceParent
	// Reads, unless nil, makes a snapshot follow rule N1 and receives what it read. Only the node sets it.
	Reads *SnapshotReads
}

// SnapshotReads describes the view of one run of a snapshot transaction.
type SnapshotReads struct {
	// MaxAge is how far Timestamp may be below the clock at the start of the run.
	MaxAge time.Duration
	// IsSuperseded reports that the run is cancelled in favor of a later one, and so counts as no abort.
	IsSuperseded bool

	Timestamp clock.Timestamp
	// Writers has the coordinators that may have a commit above Timestamp on a record in the view.
	Writers ident.GroupSet
}

// DefaultTimeout bounds a one-shot transaction whose request has no Timeout.
const DefaultTimeout = 30 * time.Second

// Outcome is the state of a top-level transaction.
type Outcome uint8

// The outcomes.
const (
	// OutcomeUnknown means that the outcome is no longer retained.
	OutcomeUnknown Outcome = iota
	OutcomeOpen
	OutcomeCommitted
	OutcomeAborted
	// OutcomeRecorded accompanies an error that is final: only its record has committed (rule N5).
	OutcomeRecorded
	// OutcomeChildAborted accompanies the error of an operation or a RequestCancelChild whose Handle a client has
	// aborted or cancelled, other than after a timeout, in an open transaction.
	OutcomeChildAborted
)

// Ended describes a handle that RequestRenew did not renew.
type Ended struct {
	// Index is the handle's index in Request.Handles.
	Index int
	// Outcome is OutcomeOpen if the coordinator was unreachable, so that a later renewal may succeed.
	Outcome Outcome
	// Cause is nil only for OutcomeCommitted.
	Cause *txerror.Error
}

// Response answers a Request.
type Response struct {
	Err    *txerror.Error
	Result []byte
	Value  Value
	// Timestamp is the commit timestamp, or the timestamp of a snapshot.
	Timestamp clock.Timestamp
	Age       clock.Timestamp
	Handle    Handle
	Outcome   Outcome
	Ended     []Ended
	// Deadline is Settings.Deadline, in the responses to RequestBegin and RequestRenew.
	Deadline time.Duration
	// Generation is the counter of the generation of the client's node, in that node's responses to other requests.
	Generation uint64
}
