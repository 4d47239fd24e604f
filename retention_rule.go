package fencetx

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/archivefile"
	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/idfloor"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

// IdempotencyKeyRule is the name of the built-in RetentionRule of idempotency keys.
const IdempotencyKeyRule = "idempotency-keys"

// RetentionRule says which records with one prefix are finished, and how they are freed. It removes nothing until an
// operator runs or configures it.
//
// The record of an ID that is a UUIDv7 is deleted, once the ID is below a floor that keeps any transaction from creating
// that record again. The record of any other ID is replaced by a tombstone. Rules with the same Prefix share their floor.
type RetentionRule struct {
	// Name has only lower-case letters, digits and hyphens.
	Name string
	// Prefix is followed by a request ID in the name of each record. The records are global byte strings without an affinity.
	Prefix string
	// AtSites selects the records of all sites instead. They are no request IDs, so they have no floor and no tombstone.
	AtSites bool
	// IsArchived requires a Candidate.Document, which is stored in a file before its record is freed.
	IsArchived bool
	// IsTombstone recognizes a Candidate.Tombstone. If it is nil, the record of an ID that is not a UUIDv7 stays whole.
	IsTombstone func(value []byte) bool
	// Select sets IsFinished, Document and Tombstone. It runs in a snapshot, and again under the records' locks. A call
	// without candidates validates the criteria. If it is nil, every candidate is finished.
	Select func(ctx context.Context, tx *Tx, criteria Criteria, candidates []Candidate) error
	// Release, unless nil, runs in the transaction that frees candidates, and removes what belongs to them. A rule that
	// is not archived may clear IsFinished to keep a record.
	Release func(ctx context.Context, tx *Tx, candidates []Candidate) error
}

// Criteria are the operator's arguments of one run of a RetentionRule.
type Criteria struct {
	// Before is above the creation time of each candidate that is a UUIDv7.
	Before time.Time
	// Parameters is the rule's own input. It may be empty.
	Parameters string
}

// Candidate is a record that a RetentionRule may free.
type Candidate struct {
	// Site is empty unless the rule is AtSites. ID is the record's name without the prefix. Value must not be modified.
	Site, ID string
	Value    []byte

	IsFinished bool
	// Document is one line of JSON. Once a record has lost a document, it must never have that document again.
	Document string
	// Tombstone replaces the value if ID is not a UUIDv7.
	Tombstone []byte
}

// encodeToken identifies the record and its document.
func (c *Candidate) encodeToken() []byte {
	var w wire.Writer
	w.PutString(c.Site)
	w.PutString(c.ID)
	return append(w.Data, archivefile.ComputeTokenDigest([]byte(c.Document))...)
}

// ruleNamePattern fits a file name and a key of the configuration.
var ruleNamePattern = regexp.MustCompile(`^[a-z0-9-]{1,64}$`)

// RegisterRetention adds rule. It panics if the name is invalid or registered.
func (r *Registry) RegisterRetention(rule RetentionRule) {
	if _, exists := r.retentionRules[rule.Name]; exists || rule.Name == IdempotencyKeyRule || !ruleNamePattern.MatchString(rule.Name) {
		panic(fmt.Sprintf("fencetx: retention rule %q is already registered, or does not match %s", rule.Name, ruleNamePattern))
	}
	if r.retentionRules == nil {
		r.retentionRules = retentionRules{}
	}
	r.retentionRules[rule.Name] = &rule
}

var idempotencyKeyRule = RetentionRule{
	Name: IdempotencyKeyRule, IsTombstone: idempotency.IsTombstone,
	Select: func(_ context.Context, _ *Tx, criteria Criteria, candidates []Candidate) error {
		for index := range candidates {
			candidate := &candidates[index]
			_, hasEpoch := idfloor.ParseEpoch(candidate.ID)
			record, err := idempotency.DecodeRecord(candidate.ID, candidate.Value)
			candidate.IsFinished = hasEpoch || err == nil && record.CreatedAt.Before(criteria.Before)
			candidate.Tombstone = []byte(idempotency.Tombstone)
		}
		return nil
	},
}

// getKey returns the key, within its shard, of the record of id.
func (r *RetentionRule) getKey(id string) protocol.Key {
	switch {
	case r.Name == IdempotencyKeyRule:
		return protocol.Key{Space: protocol.SpaceSystem, Name: id}
	case r.AtSites:
		return protocol.Key{Space: protocol.SpaceSite, Name: r.Prefix + id}
	default:
		return protocol.Key{Space: protocol.SpaceGlobal, Name: r.Prefix + id}
	}
}

// isFreed reports whether value is all that the rule leaves of the record of id.
func (r *RetentionRule) isFreed(id string, value protocol.Value) bool {
	_, hasEpoch := idfloor.ParseEpoch(id)
	return value.Kind == protocol.ValueAbsent || !r.AtSites && !hasEpoch && (r.IsTombstone == nil || r.IsTombstone(value.Bytes))
}

// isCandidate reports whether the rule could free the record of id.
func (r *RetentionRule) isCandidate(criteria *rpc.RetentionCriteria, id string, value protocol.Value) bool {
	epoch, hasEpoch := idfloor.ParseEpoch(id)
	isRecent := !r.AtSites && hasEpoch && epoch >= getFloor(criteria)
	return value.Kind == protocol.ValueBytes && !isRecent && !r.isFreed(id, value)
}

func getFloor(criteria *rpc.RetentionCriteria) idfloor.Epoch {
	return idfloor.Epoch(max(criteria.GetBefore().AsTime().UnixMilli(), 0))
}

// selectFinished returns the finished candidates, in order and in the same memory.
func (r *RetentionRule) selectFinished(ctx context.Context, tx *Tx, criteria *rpc.RetentionCriteria, candidates []Candidate) ([]Candidate, error) {
	if r.Select != nil && len(candidates) > 0 {
		err := r.Select(ctx, tx, Criteria{Before: time.UnixMilli(int64(getFloor(criteria))), Parameters: criteria.Parameters}, candidates)
		if err != nil {
			return nil, err
		}
	}
	finished := candidates[:0]
	for _, candidate := range candidates {
		candidate.IsFinished = candidate.IsFinished || r.Select == nil
		if !candidate.IsFinished {
			continue
		}
		if r.IsArchived == (candidate.Document == "") || strings.Contains(candidate.Document, "\n") {
			return nil, txerror.New(CodeInternal, "rule %q has IsArchived=%t, and gave ID %.64q the document %.64q",
				r.Name, r.IsArchived, candidate.ID, candidate.Document)
		}
		finished = append(finished, candidate)
	}
	return finished, nil
}
