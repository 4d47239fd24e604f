package retention

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/galloway-freight/fencetx/internal/archivefile"
	"github.com/galloway-freight/fencetx/internal/builtin/idempotency"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/idfloor"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/txerror"
)

// IdempotencyKeyRule is the name of the built-in rule.
const IdempotencyKeyRule = "idempotency-keys"

// Rule is a rule that an application has registered. The type of the root package documents its fields.
type Rule struct {
	Name, Prefix        string
	AtSites, IsArchived bool
	IsTombstone         func(value []byte) bool
	Select              func(ctx context.Context, tx Transaction, criteria Criteria, candidates []Candidate) error
	Release             func(ctx context.Context, tx Transaction, candidates []Candidate) error
}

// Criteria is fencetx.Criteria.
type Criteria struct {
	Before     time.Time
	Parameters string
}

// Candidate is fencetx.Candidate.
type Candidate struct {
	Site, ID   string
	Value      []byte
	IsFinished bool
	IsOld      bool
	Document   string
	Tombstone  []byte
}

// encodeToken identifies the record and its document.
func (c *Candidate) encodeToken() []byte {
	var w wire.Writer
	w.PutString(c.Site)
	w.PutString(c.ID)
	return append(w.Data, archivefile.ComputeTokenDigest([]byte(c.Document))...)
}

// decodeToken returns the Site and the ID of Candidate.encodeToken.
func (r *Rule) decodeToken(token []byte) (Candidate, error) {
	reader := wire.Reader{Data: token}
	candidate := Candidate{Site: reader.GetString(), ID: reader.GetString()}
	if reader.Err != nil || len(reader.Data) != archivefile.TokenDigestBytes || r.AtSites == (candidate.Site == "") {
		return candidate, txerror.New(txerror.InvalidArgument, "token %.64x is not from a page of rule %q", token, r.Name)
	}
	return candidate, nil
}

// Rules has a node's rules by name. Its exported methods are the built-in procedures of retention.
type Rules map[string]*Rule

// CloneWithBuiltIn returns a copy of rules that also has the rule of idempotency keys.
func (rules Rules) CloneWithBuiltIn() Rules {
	all := Rules{IdempotencyKeyRule: &idempotencyKeyRule}
	maps.Copy(all, rules)
	return all
}

// resolveCriteria returns the rule and the shards that criteria select.
func (rules Rules) resolveCriteria(tx Transaction, criteria *rpc.RetentionCriteria) (*Rule, []ident.GroupID, error) {
	rule := rules[criteria.GetRule()]
	if rule == nil {
		return nil, nil, txerror.New(txerror.InvalidArgument, "retention rule %.64q is not one of %q", criteria.GetRule(), slices.Sorted(maps.Keys(rules)))
	}
	return rule, slices.DeleteFunc(tx.GetLayout().GetShards(""), func(shard ident.GroupID) bool {
		return len(criteria.Shards) > 0 && !slices.Contains(criteria.Shards, uint32(shard))
	}), nil
}

var idempotencyKeyRule = Rule{
	Name: IdempotencyKeyRule, IsTombstone: idempotency.IsTombstone,
	Select: func(_ context.Context, _ Transaction, criteria Criteria, candidates []Candidate) error {
		for index := range candidates {
			candidate := &candidates[index]
			_, hasEpoch := idfloor.ParseEpoch(candidate.ID)
			record, err := idempotency.DecodeRecord(candidate.ID, candidate.Value)
			candidate.IsFinished = hasEpoch || err == nil && record.CreatedAt.Before(criteria.Before)
			candidate.IsOld = candidate.IsFinished
			candidate.Tombstone = []byte(idempotency.Tombstone)
		}
		return nil
	},
}

// getKey returns the key, within its shard, of the record of id.
func (r *Rule) getKey(id string) protocol.Key {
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
func (r *Rule) isFreed(id string, value protocol.Value) bool {
	_, hasEpoch := idfloor.ParseEpoch(id)
	return value.Kind == protocol.ValueAbsent || !r.AtSites && !hasEpoch && (r.IsTombstone == nil || r.IsTombstone(value.Bytes))
}

// isCandidate reports whether the rule could free the record of id.
func (r *Rule) isCandidate(criteria *rpc.RetentionCriteria, id string, value protocol.Value) bool {
	epoch, hasEpoch := idfloor.ParseEpoch(id)
	isRecent := !r.AtSites && hasEpoch && epoch >= getFloor(criteria)
	return value.Kind == protocol.ValueBytes && !isRecent && !r.isFreed(id, value)
}

func getFloor(criteria *rpc.RetentionCriteria) idfloor.Epoch {
	return idfloor.Epoch(max(criteria.GetBefore().AsTime().UnixMilli(), 0))
}

// hasUnknownAge reports whether criteria require an age that neither the ID of candidate nor the rule can show.
func (r *Rule) hasUnknownAge(criteria *rpc.RetentionCriteria, candidate *Candidate) bool {
	_, hasEpoch := idfloor.ParseEpoch(candidate.ID)
	return !criteria.IncludesUnknownAge && !candidate.IsOld && (r.AtSites || !hasEpoch)
}

// selectFinished returns the finished candidates, in order and in the same memory.
func (r *Rule) selectFinished(ctx context.Context, tx Transaction, criteria *rpc.RetentionCriteria, candidates []Candidate) ([]Candidate, error) {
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
			return nil, txerror.New(txerror.Internal, "rule %q has IsArchived=%t, and gave ID %.64q the document %.64q",
				r.Name, r.IsArchived, candidate.ID, candidate.Document)
		}
		finished = append(finished, candidate)
	}
	return finished, nil
}
