package gap

import (
	"bytes"
	"maps"
	"slices"

	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

const (
	// MaxIntentBytes bounds the intents of one ledger, which each checkpoint repeats.
	MaxIntentBytes = 8 << 20
	// intentOverhead is the size that an intent counts for besides its changes.
	intentOverhead = 64
)

// Intent is the logged lock changes of a prepared transaction that was aborted within a gap.
type Intent struct {
	ID      ident.TransactionID
	Changes []byte
}

// Ledger is the gaps of one shard's replica. It has at most one for each coordinator. The zero value is empty.
type Ledger struct {
	gaps        map[ident.GroupID]Gap
	checks      map[ident.GroupID]Check
	intents     []Intent
	hasIntent   map[ident.TransactionID]bool
	intentBytes int
}

// GetGap returns the gap of coordinator, or the zero Gap.
func (l *Ledger) GetGap(coordinator ident.GroupID) Gap { return l.gaps[coordinator] }

// ListGaps returns the gaps in the order of their coordinators.
func (l *Ledger) ListGaps() []Gap { return listByCoordinator(l.gaps) }

// ListIntents returns the intents of all gaps. Later changes of the ledger do not affect the result.
func (l *Ledger) ListIntents() []Intent { return slices.Clip(l.intents) }

// GetCheck returns the last comparison with coordinator, or the zero Check.
func (l *Ledger) GetCheck(coordinator ident.GroupID) Check { return l.checks[coordinator] }

// GetLastShardTerm returns the highest Check.ShardTerm. The gaps of the shard's own plans up to it precede that check.
func (l *Ledger) GetLastShardTerm() (term uint64) {
	for _, check := range l.checks {
		term = max(term, check.ShardTerm)
	}
	return term
}

func listByCoordinator[T any](elements map[ident.GroupID]T) (sorted []T) {
	for _, coordinator := range slices.Sorted(maps.Keys(elements)) {
		sorted = append(sorted, elements[coordinator])
	}
	return sorted
}

// AddGap extends the gap of added.Coordinator so that it covers added.
func (l *Ledger) AddGap(added Gap) {
	if l.gaps == nil {
		l.gaps = map[ident.GroupID]Gap{}
	}
	if g, exists := l.gaps[added.Coordinator]; exists {
		added = Gap{Coordinator: g.Coordinator, From: min(g.From, added.From), To: max(g.To, added.To),
			Causes: g.Causes | added.Causes, IntentCount: g.IntentCount + added.IntentCount,
			OmittedCount: g.OmittedCount + added.OmittedCount}
	}
	l.gaps[added.Coordinator] = added
}

// AddIntent copies the concatenation of changes to the gap of id.Coordinator, or only counts the intent if the ledger
// would exceed MaxIntentBytes. It has no effect without that gap, or if the ledger has the intent.
func (l *Ledger) AddIntent(id ident.TransactionID, changes ...[]byte) {
	g, exists := l.gaps[id.Coordinator]
	if !exists || l.hasIntent[id] {
		return
	}
	byteCount := intentOverhead
	for _, part := range changes {
		byteCount += len(part)
	}
	g.IntentCount++
	if l.intentBytes+byteCount > MaxIntentBytes {
		g.OmittedCount++
	} else {
		l.keepIntent(Intent{ID: id, Changes: slices.Concat(changes...)})
	}
	l.gaps[id.Coordinator] = g
}

func (l *Ledger) keepIntent(intent Intent) {
	if l.hasIntent == nil {
		l.hasIntent = map[ident.TransactionID]bool{}
	}
	l.intents = append(l.intents, intent)
	l.hasIntent[intent.ID] = true
	l.intentBytes += intentOverhead + len(intent.Changes)
}

// SetCheck records a finished comparison.
func (l *Ledger) SetCheck(check Check) {
	if l.checks == nil {
		l.checks = map[ident.GroupID]Check{}
	}
	l.checks[check.Coordinator] = check
}

// DiscardGaps removes the gaps and their intents. The checks stay, so that no leader reports the gaps again.
func (l *Ledger) DiscardGaps() { *l = Ledger{checks: l.checks} }

// IsEmpty reports whether the ledger equals the zero value.
func (l *Ledger) IsEmpty() bool { return len(l.gaps)+len(l.checks) == 0 }

// PutLedger writes l.
func PutLedger(w *wire.Writer, l *Ledger) {
	wire.PutList(w, listByCoordinator(l.checks), PutCheck)
	wire.PutList(w, l.ListGaps(), PutGap)
	wire.PutList(w, l.intents, func(w *wire.Writer, intent Intent) {
		protocol.PutTransactionID(w, intent.ID)
		w.PutBytes(intent.Changes)
	})
}

// ReadLedger is the inverse of PutLedger. The result does not alias r.
func ReadLedger(r *wire.Reader) (l Ledger) {
	for _, check := range wire.GetList(r, ReadCheck) {
		l.SetCheck(check)
	}
	for _, g := range wire.GetList(r, ReadGap) {
		l.AddGap(g)
	}
	for range r.GetCount() {
		l.keepIntent(Intent{ID: protocol.GetTransactionID(r), Changes: bytes.Clone(r.GetBytes())})
	}
	return l
}
