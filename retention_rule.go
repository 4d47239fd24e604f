package fencetx

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"github.com/galloway-freight/fencetx/internal/builtin/retention"
)

// IdempotencyKeyRule is the name of the built-in RetentionRule of idempotency keys.
const IdempotencyKeyRule = retention.IdempotencyKeyRule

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
	// Select sets IsFinished, IsOld, Document and Tombstone. It runs in a snapshot, and again under the records' locks. A call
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
	// IsOld reports that the record itself shows that it is from before Criteria.Before, or that the rule needs no age.
	// Without it, a run with an age frees only the records of a UUIDv7, and none that is AtSites.
	IsOld bool
	// Document is one line of JSON. Once a record has lost a document, it must never have that document again.
	Document string
	// Tombstone replaces the value if ID is not a UUIDv7.
	Tombstone []byte
}

// ruleNamePattern fits a file name and a key of the configuration.
var ruleNamePattern = regexp.MustCompile(`^[a-z0-9-]{1,64}$`)

// RegisterRetention adds rule. It panics if the name is invalid or registered.
func (r *Registry) RegisterRetention(rule RetentionRule) {
	if _, exists := r.retentionRules[rule.Name]; exists || rule.Name == IdempotencyKeyRule || !ruleNamePattern.MatchString(rule.Name) {
		panic(fmt.Sprintf("fencetx: retention rule %q is already registered, or does not match %s", rule.Name, ruleNamePattern))
	}
	if r.retentionRules == nil {
		r.retentionRules = retention.Rules{}
	}
	r.retentionRules[rule.Name] = rule.convertToInternal()
}
