package fencetx

import (
	"time"

	"github.com/galloway-freight/fencetx/txerror"
)

// Options map a settings value to a new one. Passing a pointer would move the settings to the heap
// on every operation.

// LockOption changes how an operation on a record locks it.
type LockOption func(lockSettings) lockSettings

type lockSettings struct{ isExclusive, noWait, skipsLocked, isRequired bool }

// ForUpdate makes a read take an exclusive lock. Use it before a write of the same record, so that
// two such transactions queue instead of conflicting when both upgrade a shared lock.
func ForUpdate() LockOption {
	return func(s lockSettings) lockSettings { s.isExclusive = true; return s }
}

// NoWait makes an operation fail with CodeConflict where it would wait for another transaction.
func NoWait() LockOption {
	return func(s lockSettings) lockSettings { s.noWait = true; return s }
}

// SkipLocked makes an operation fail with ErrSkipped if an open interactive transaction has written the record
// or read it with ForUpdate, in an operation or call that has succeeded. That transaction's coordinator confirms each skip,
// in one round trip. Any other holder has the effect that it has without this option. An insert does not skip a holder that
// has deleted the record. Nor does it skip one that has written the same value, so a request that inserts its own ID never
// skips an earlier attempt of itself.
func SkipLocked() LockOption {
	return func(s lockSettings) lockSettings { s.skipsLocked = true; return s }
}

// Required declares that the transaction cannot commit without the write of an Add or an Insert. If the operation
// returns any error or finds an existing record, the whole transaction can only abort or record an error, and its other
// required operations stop waiting with ErrWithdrawn. In a losing alternative of CallFirst, only that alternative fails.
//
// In return an exhausted counter answers any number of requests while others refund it. An ErrOutOfBounds stays
// true until the transaction ends, as it does without this option.
//
// An operation that is interrupted because its activity was aborted or cancelled does not count as failed. A
// subtransaction or call prevents the commit if it times out or is lost while it holds a required operation, even a
// successful one, or starts one after its timeout. A caller must have learned of the operation's start by then.
// In an interactive transaction, a refusal for overload aborts the transaction. After an error that no shard has
// decided, a Session whose top-level handle is shared, or that was resumed, aborts the whole transaction at once. Its
// error is ErrOutcomeUnknown unless the coordinator confirms that abort, because another holder may then commit.
func Required() LockOption {
	return func(s lockSettings) lockSettings { s.isRequired = true; return s }
}

// CallOption changes a call of a procedure from a Tx.
type CallOption func(callSettings) callSettings

type callSettings struct {
	timeout       time.Duration
	isLongRunning bool
	omitsCaller   bool
}

// WithTimeout limits a call. If the called node is lost, only this call fails, after at most
// timeout, and the caller may continue. Without a timeout that loss aborts the whole transaction.
func WithTimeout(timeout time.Duration) CallOption {
	return func(s callSettings) callSettings { s.timeout = timeout; return s }
}

// WithLongRunning lets a call run for longer than the cluster's deadline.
func WithLongRunning() CallOption {
	return func(s callSettings) callSettings { s.isLongRunning = true; return s }
}

// RunOption changes a top-level transaction. An option that does not apply to the function that
// receives it is an error.
type RunOption func(runSettings) runSettings

type runSettings struct {
	isSnapshot, isIdempotent, hasIdempotencyKey, isManualRenewal, isRepeatedByCaller bool
	// isAttemptOrderOmitted is for a restore, whose shards accept no other write, and whose marker orders its requests.
	isAttemptOrderOmitted bool
	// getRepeatArguments, unless nil, converts the arguments of an attempt to those of the next.
	getRepeatArguments func(arguments []byte) []byte

	minTimestamp          Timestamp
	maxStaleness, timeout time.Duration
	idempotencyKey        string
	maxAttempts           int
	conflictTimeout       time.Duration
	maxRetryAfter         time.Duration
	info                  *RunInfo
}

// RunInfo describes a finished Procedure.Run or Client.RunTransaction.
type RunInfo struct {
	// Timestamp is the commit timestamp, or the timestamp of a snapshot. It is 0 after an error that is not recorded.
	Timestamp    Timestamp
	AttemptCount int
}

// WithSnapshot makes Procedure.Run read one consistent state without locks. The procedure cannot
// write. The state includes every commit that any node has acknowledged. To ensure that, the node may
// run the procedure more than once in one attempt.
func WithSnapshot() RunOption {
	return func(s runSettings) runSettings { s.isSnapshot = true; return s }
}

// WithMinTimestamp is WithSnapshot for a state that also includes the commit at timestamp.
func WithMinTimestamp(timestamp Timestamp) RunOption {
	return func(s runSettings) runSettings { s.isSnapshot, s.minTimestamp = true, timestamp; return s }
}

// WithMaxStaleness is WithSnapshot for a state that may be up to maxStaleness old, and may therefore
// lack the Client's own commits. An older snapshot waits for fewer writers.
func WithMaxStaleness(maxStaleness time.Duration) RunOption {
	return func(s runSettings) runSettings { s.isSnapshot, s.maxStaleness = true, maxStaleness; return s }
}

// WithIdempotencyKey makes Procedure.Run take effect at most once for key, from any client. The
// procedure's output or error is recorded: a repeat returns it, and another procedure or input fails with
// ErrIdempotencyKeyReused. A conflict, a timeout or a panic is not recorded. Once the record has been
// freed, a repeat fails with ErrIDExpired. Prefer a key from NewID. The option implies WithIdempotent.
func WithIdempotencyKey(key string) RunOption {
	return func(s runSettings) runSettings {
		s.isIdempotent, s.hasIdempotencyKey, s.idempotencyKey = true, true, key
		return s
	}
}

// WithIdempotent declares that committing the transaction twice is harmless, which allows a retry
// after CodeOutcomeUnknown. Once the call has succeeded, no earlier attempt can commit. For that, Procedure.Run also
// reads one global record, in parallel with the procedure, and a retry after an unknown outcome stores it.
func WithIdempotent() RunOption {
	return func(s runSettings) runSettings { s.isIdempotent = true; return s }
}

// WithCallerRepeat declares that the caller of Procedure.Run repeats the request after CodeOutcomeUnknown. Run then
// returns that error once its node has been silent for about 300 ms and another answers, instead of waiting for
// ClientConfig.FailureTimeout. A snapshot, and a transaction with WithIdempotent, leave a silent node as early.
// The abandoned request can commit at any later time, so the procedure must insert a request ID.
func WithCallerRepeat() RunOption {
	return func(s runSettings) runSettings { s.isRepeatedByCaller = true; return s }
}

// WithMaxAttempts limits the attempts. The default, 0, retries until the context ends.
func WithMaxAttempts(count int) RunOption {
	return func(s runSettings) runSettings { s.maxAttempts = count; return s }
}

// WithConflictTimeout ends the retries at the first conflict that comes timeout or more after an
// earlier one. Other failures are still retried. The default, 0, retries conflicts like any other.
func WithConflictTimeout(timeout time.Duration) RunOption {
	return func(s runSettings) runSettings { s.conflictTimeout = timeout; return s }
}

// WithMaxRetryAfter ends the retries at an error whose RetryAfter is above limit. A node's hint grows with
// the work that it has refused, so a service passes the refusal on to its own callers in place of queueing them.
// The default, 0, waits for any hint.
func WithMaxRetryAfter(limit time.Duration) RunOption {
	return func(s runSettings) runSettings { s.maxRetryAfter = limit; return s }
}

// WithTransactionTimeout limits each attempt at the coordinator. The default for Procedure.Run is the
// context's deadline or, without one, 30 seconds. An interactive transaction has no default limit.
func WithTransactionTimeout(timeout time.Duration) RunOption {
	return func(s runSettings) runSettings { s.timeout = timeout; return s }
}

// WithManualRenewal stops the Client from renewing the transaction that Client.Begin opens. It then
// aborts one deadline after its last operation or Client.Renew.
func WithManualRenewal() RunOption {
	return func(s runSettings) runSettings { s.isManualRenewal = true; return s }
}

// WithInfo makes Procedure.Run or Client.RunTransaction fill in info before it returns.
func WithInfo(info *RunInfo) RunOption {
	return func(s runSettings) runSettings { s.info = info; return s }
}

func applyOptions[Settings any, Option ~func(Settings) Settings](options []Option) (settings Settings) {
	for _, option := range options {
		settings = option(settings)
	}
	return settings
}

// isRepeatable reports whether another attempt follows if the response to the attempt with the given number is lost.
func (s *runSettings) isRepeatable(attemptNumber int) bool {
	return s.isRepeatedByCaller || (s.isSnapshot || s.isIdempotent) && attemptNumber != s.maxAttempts
}

// needsAttemptOrder reports whether only protocol.RunAttempt keeps an abandoned attempt from committing after its repeat.
func (s *runSettings) needsAttemptOrder() bool {
	return s.isIdempotent && !s.isSnapshot && !s.hasIdempotencyKey && !s.isAttemptOrderOmitted
}

// checkRanges validates the values that apply to every kind of transaction.
func (s *runSettings) checkRanges() error {
	switch {
	case s.maxAttempts < 0:
		return txerror.New(CodeInvalidArgument, "WithMaxAttempts: count %d is negative", s.maxAttempts)
	case s.timeout < 0:
		return txerror.New(CodeInvalidArgument, "WithTransactionTimeout: timeout %s is negative", s.timeout)
	case s.maxRetryAfter < 0:
		return txerror.New(CodeInvalidArgument, "WithMaxRetryAfter: limit %s is negative", s.maxRetryAfter)
	case s.conflictTimeout < 0:
		return txerror.New(CodeInvalidArgument, "WithConflictTimeout: timeout %s is negative", s.conflictTimeout)
	case s.maxStaleness < 0:
		return txerror.New(CodeInvalidArgument, "WithMaxStaleness: maxStaleness %s is negative", s.maxStaleness)
	case s.minTimestamp < 0:
		return txerror.New(CodeInvalidArgument, "WithMinTimestamp: timestamp %d is negative", s.minTimestamp)
	}
	return nil
}

// checkInteractive validates the settings of Client.Begin and Client.RunTransaction.
func (s *runSettings) checkInteractive() error {
	if s.isSnapshot || s.hasIdempotencyKey || s.isRepeatedByCaller {
		return txerror.New(CodeInvalidArgument, "snapshot options, WithCallerRepeat and WithIdempotencyKey apply only to Procedure.Run")
	}
	return s.checkRanges()
}
