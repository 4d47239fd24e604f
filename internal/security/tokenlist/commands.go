package tokenlist

import (
	"context"
	"encoding/hex"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	// MaxTokens bounds a list. Revoked and expired tokens count.
	MaxTokens = 100_000
	// exchangeTimeout bounds a command's exchange with one node.
	exchangeTimeout = 2 * time.Second
	// maxConcurrentExchanges bounds the connections of a command.
	maxConcurrentExchanges = 1024
	// maxPushedTokens bounds the changes in a command's first request. The comparison of buckets finds the others.
	maxPushedTokens = 64
)

// broadcast exchanges the list with every member, or with a majority of them if needsAll is false. Because any two
// majorities intersect, a list that has met one has every change that a command has acknowledged.
func (r *Replicator) broadcast(ctx context.Context, changed []*adminv1.StoredToken, needsAll bool) (coverage *adminv1.Coverage, hasMajority bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members, coverage, answerCount := r.GetTopology().ListMembers(), &adminv1.Coverage{}, 0
	var mutex sync.Mutex
	var exchanges errgroup.Group
	exchanges.SetLimit(maxConcurrentExchanges)
	for _, member := range members {
		exchanges.Go(func() error {
			err := r.exchangeWithMember(ctx, member.ID, changed[:min(len(changed), maxPushedTokens)])
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				admin.AddUnreachable(coverage, member.Name)
				return nil
			}
			answerCount++
			if !needsAll && 2*answerCount > len(members) {
				cancel()
			}
			return nil
		})
	}
	_ = exchanges.Wait() // The exchanges report through coverage.
	return coverage, 2*answerCount > len(members)
}

func (r *Replicator) exchangeWithMember(ctx context.Context, member ident.NodeID, changed []*adminv1.StoredToken) error {
	if member == r.Self {
		return r.saveFile()
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	return r.exchangeWith(ctx, member, changed)
}

// Refresh merges the lists of a majority of the nodes, or fails.
func (r *Replicator) Refresh(ctx context.Context) error {
	if instance, _ := r.getCluster(); instance == 0 {
		return errNotJoined
	}
	if coverage, hasMajority := r.broadcast(ctx, nil, false); !hasMajority {
		return txerror.New(txerror.Unavailable, "the command needs a majority of the nodes, and %d did not answer: %v",
			coverage.UnreachableCount, coverage.UnreachableNodes)
	}
	return nil
}

// applyChange succeeds if a majority of the nodes has stored changed. Otherwise the change still spreads from those that have it.
func (r *Replicator) applyChange(ctx context.Context, changed []*adminv1.StoredToken) (*adminv1.Coverage, error) {
	instance, _ := r.getCluster()
	if err := r.applyTokens(instance, changed); err != nil {
		return nil, err
	}
	coverage, hasMajority := r.broadcast(ctx, changed, true)
	if !hasMajority {
		return nil, txerror.New(txerror.OutcomeUnknown, "the change is in effect at the nodes that answered, but they are no majority; "+
			"%d did not answer: %v", coverage.UnreachableCount, coverage.UnreachableNodes)
	}
	return coverage, nil
}

// Issue adds a token. issuer is the name of the operator's own token.
func (r *Replicator) Issue(ctx context.Context, request *adminv1.IssueTokenRequest, issuer string) (*adminv1.IssueTokenResponse, error) {
	secret, hash := auth.NewToken()
	token := &adminv1.Token{Name: request.Name, Rights: request.Rights, Allow: request.Allow, Attributes: request.Attributes,
		RateLimit: request.RateLimit, IssuedAt: timestamppb.Now(), IssuedBy: issuer}
	if lifetime := request.ExpiresIn; lifetime != nil {
		if lifetime.AsDuration() <= 0 {
			return nil, txerror.New(txerror.InvalidArgument, "expires_in %s is not positive", lifetime.AsDuration())
		}
		token.ExpiresAt = timestamppb.New(time.Now().Add(lifetime.AsDuration()))
	}
	stored := &adminv1.StoredToken{Token: token}
	stored.Sha256, _ = hex.DecodeString(hash)
	client := convertToken(stored)
	if err := client.Validate(); err != nil {
		return nil, txerror.New(txerror.InvalidArgument, "%v", err)
	}
	if err := r.Refresh(ctx); err != nil {
		return nil, err
	}
	if err := r.addToken(stored); err != nil {
		return nil, err
	}
	coverage, err := r.applyChange(ctx, []*adminv1.StoredToken{stored})
	if err != nil {
		return nil, txerror.New(txerror.Unavailable, "the token was not issued; revoke the name %q before you repeat the command: %v", token.Name, err)
	}
	return &adminv1.IssueTokenResponse{Token: secret, Description: token, Coverage: coverage}, nil
}

// addToken sets the generation of a new token, and adds it to this node's list.
func (r *Replicator) addToken(stored *adminv1.StoredToken) error {
	r.commandMutex.Lock()
	defer r.commandMutex.Unlock()
	instance, generation := r.getCluster()
	for _, existing := range r.findTokens(stored.Token.Name) {
		if state := getState(existing, generation); state == admin.TokenActive || state == admin.TokenSuspended {
			return txerror.New(txerror.InvalidArgument, "client %q already exists; revoke its token first, or use another name", stored.Token.Name)
		}
	}
	if r.getLength() >= MaxTokens {
		return txerror.New(txerror.InvalidArgument, "the cluster has issued %d tokens, which is the limit", MaxTokens)
	}
	stored.Generation = generation
	return r.applyTokens(instance, []*adminv1.StoredToken{stored})
}

func (l *List) findTokens(name string) []*adminv1.StoredToken {
	return l.selectTokens(func(stored *adminv1.StoredToken) bool { return stored.Token.Name == name })
}

// Revoke revokes every token called name. It does so at the nodes that it reaches also without a majority.
func (r *Replicator) Revoke(ctx context.Context, name string) (*adminv1.Coverage, error) {
	refreshErr := r.Refresh(ctx)
	var revoked []*adminv1.StoredToken
	for _, stored := range r.findTokens(name) {
		revoked = append(revoked, &adminv1.StoredToken{Token: stored.Token, Sha256: stored.Sha256, IsRevoked: true})
	}
	if len(revoked) == 0 && refreshErr == nil {
		return nil, txerror.New(txerror.InvalidArgument, "the cluster has issued no token called %.64q", name)
	} else if len(revoked) == 0 {
		return nil, refreshErr
	}
	coverage, err := r.applyChange(ctx, revoked)
	if err == nil && refreshErr != nil {
		// The first exchange may have missed a later token with that name.
		return nil, txerror.New(txerror.OutcomeUnknown, "repeat the command: %v", refreshErr)
	}
	return coverage, err
}

// Resume ends the suspension of the tokens called names, or of all if names is empty. It needs no majority, because the
// recovery may have left none.
func (r *Replicator) Resume(ctx context.Context, names []string) (*adminv1.ResumeTokensResponse, error) {
	r.broadcast(ctx, nil, true)
	for _, name := range names {
		if !slices.ContainsFunc(r.findTokens(name), func(stored *adminv1.StoredToken) bool { return !stored.IsRevoked }) {
			return nil, txerror.New(txerror.InvalidArgument, "the token called %.64q is revoked, or does not exist", name)
		}
	}
	return r.resumeTokens(ctx, func(stored *adminv1.StoredToken) bool {
		return len(names) == 0 || slices.Contains(names, stored.Token.Name)
	})
}

// ResumeAfterRecovery follows a forced recovery from the generation previous that has lost no commit. If a majority of
// the nodes remains, the recovery has lost no acknowledged revocation either, so the tokens that it suspended resume.
func (r *Replicator) ResumeAfterRecovery(ctx context.Context, previous uint64) error {
	if r.CountSuspended() == 0 {
		return nil
	}
	if err := r.Refresh(ctx); err != nil {
		return err
	}
	_, err := r.resumeTokens(ctx, func(stored *adminv1.StoredToken) bool { return stored.Generation >= previous })
	return err
}

func (r *Replicator) resumeTokens(ctx context.Context, isSelected func(*adminv1.StoredToken) bool) (*adminv1.ResumeTokensResponse, error) {
	instance, generation := r.getCluster()
	if instance == 0 {
		return nil, errNotJoined
	}
	response := &adminv1.ResumeTokensResponse{}
	var resumed []*adminv1.StoredToken
	for _, stored := range r.selectTokens(isSelected) {
		if getState(stored, generation) == admin.TokenSuspended {
			resumed = append(resumed, &adminv1.StoredToken{Token: stored.Token, Sha256: stored.Sha256, Generation: generation})
			response.Names = append(response.Names, stored.Token.Name)
		}
	}
	slices.Sort(response.Names)
	if err := r.mergeTokens(instance, resumed); err != nil {
		return nil, err
	}
	response.Coverage, _ = r.broadcast(ctx, resumed, true)
	return response, nil
}
