package server

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/security/tokenlist"
	"github.com/galloway-freight/fencetx/txerror"
)

const tokenFileName = "tokens"

// accessService implements adminv1.AccessServiceHandler, in a cluster that authenticates its clients.
type accessService struct{ server *Server }

// requireAuthentication is the interceptor of accessService.
func (s *Server) requireAuthentication(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if s.authenticator == nil {
			return nil, connecterror.Encode(txerror.New(txerror.InvalidArgument,
				"cluster %s does not authenticate its clients, so it has neither tokens nor an audit log; create one with `init`", s.config.Cluster.ID))
		}
		response, err := next(ctx, request)
		return response, connecterror.Encode(err)
	}
}

// openTokens requires the data directory and its lifecycle.
func (s *Server) openTokens() {
	list, err := tokenlist.Open(filepath.Join(s.config.DataDirectory, tokenFileName), s.authenticator.SetClusterClients)
	if err != nil {
		s.logger.Error("the file of tokens is damaged; the node takes them from its peers", "error", err)
	}
	s.tokens = &tokenlist.Replicator{List: list, Self: s.config.ID, GetTopology: s.GetTopology,
		Send: func(ctx context.Context, peer ident.NodeID, request *adminv1.ExchangeTokensRequest) (*adminv1.ExchangeTokensResponse, error) {
			return s.newAdminClient(peer).ExchangeTokens(ctx, request)
		}}
	s.updateTokenGeneration()
}

// startTokenExchange requires the engine, which supplies the stored topology.
func (s *Server) startTokenExchange() {
	if s.tokens == nil {
		return
	}
	s.startTask(func(ctx context.Context) {
		s.tokens.Run(ctx, s.authenticator.Freshness.ConfirmList, func(err error) { s.logger.Error("cannot write the file of tokens", "error", err) })
	})
}

// updateTokenGeneration precedes the start of an engine in a new generation, so no suspended token reaches that.
func (s *Server) updateTokenGeneration() {
	if s.tokens != nil {
		state := s.lifecycle.GetState()
		s.tokens.SetCluster(state.Instance.Nonce, state.Generation.Counter)
	}
}

// resumeTokensAfterRecovery follows a forced recovery from the generation counter previous that has lost no commit.
func (s *Server) resumeTokensAfterRecovery(ctx context.Context, previous uint64) {
	if s.tokens == nil {
		return
	}
	if err := s.tokens.ResumeAfterRecovery(ctx, previous); err != nil {
		s.logger.Warn("the cluster's tokens stay suspended", "error", err)
	}
}

// listTokenProblems has the same text at every node, so that `status` prints it once.
func (s *Server) listTokenProblems() []string {
	if s.tokens == nil {
		return nil
	}
	if count := s.tokens.CountSuspended(); count > 0 {
		return []string{fmt.Sprintf("%d tokens are suspended, because a forced recovery may have lost revocations; "+
			"check `fencetx token list --url URL`, revoke again what you must, then run `fencetx token resume --all --url URL`", count)}
	}
	return nil
}

func (s *Server) checkAttributes(pairs []string) error {
	attributes, err := auth.ParseAttributes(pairs)
	if err != nil {
		return txerror.New(txerror.InvalidArgument, "%v", err)
	}
	for key, checkValue := range s.application.AttributeChecks {
		for _, value := range attributes[key] {
			if err := checkValue(value); err != nil {
				return txerror.New(txerror.InvalidArgument, "attribute %s=%s: %v", key, value, err)
			}
		}
	}
	return nil
}

// checkNotInFile refuses the name of a token of the node's clients file.
func (s *Server) checkNotInFile(name string) error {
	if slices.ContainsFunc(s.authenticator.ListFileClients(), func(client auth.Client) bool { return client.Name == name }) {
		return txerror.New(txerror.InvalidArgument, "client %q is in the clients file of node %s; "+
			"only `token revoke --deployment-dir` and a copy of that file to every node remove it", name, s.config.Name)
	}
	return nil
}

func (a accessService) IssueToken(ctx context.Context, request *connect.Request[adminv1.IssueTokenRequest]) (*connect.Response[adminv1.IssueTokenResponse], error) {
	if err := cmp.Or(a.server.checkNotInFile(request.Msg.Name), a.server.checkAttributes(request.Msg.Attributes)); err != nil {
		return nil, err
	}
	response, err := a.server.tokens.Issue(ctx, request.Msg, auth.GetCaller(ctx).Name)
	return connect.NewResponse(response), err
}

func (a accessService) RevokeToken(ctx context.Context, request *connect.Request[adminv1.RevokeTokenRequest]) (*connect.Response[adminv1.RevokeTokenResponse], error) {
	coverage, err := a.server.tokens.Revoke(ctx, request.Msg.Name)
	// A success would hide that a token with this name still works.
	return connect.NewResponse(&adminv1.RevokeTokenResponse{Coverage: coverage}), cmp.Or(a.server.checkNotInFile(request.Msg.Name), err)
}

func (a accessService) ResumeTokens(ctx context.Context, request *connect.Request[adminv1.ResumeTokensRequest]) (*connect.Response[adminv1.ResumeTokensResponse], error) {
	if request.Msg.All == (len(request.Msg.Names) > 0) {
		return nil, txerror.New(txerror.InvalidArgument, "exactly one of names and all must be set")
	}
	response, err := a.server.tokens.Resume(ctx, request.Msg.Names)
	return connect.NewResponse(response), err
}

func (a accessService) ListTokens(ctx context.Context, _ *connect.Request[adminv1.ListTokensRequest]) (*connect.Response[adminv1.ListTokensResponse], error) {
	_ = a.server.tokens.Refresh(ctx) // Without a majority, the list is that of the nodes that answer.
	tokens := a.server.tokens.DescribeTokens()
	for _, client := range a.server.authenticator.ListFileClients() {
		tokens = append(tokens, admin.DescribeFileClient(client))
	}
	slices.SortFunc(tokens, func(left, right *adminv1.Token) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), left.IssuedAt.AsTime().Compare(right.IssuedAt.AsTime()))
	})
	return connect.NewResponse(&adminv1.ListTokensResponse{Tokens: tokens}), nil
}

func (a accessService) ExchangeTokens(_ context.Context, request *connect.Request[adminv1.ExchangeTokensRequest]) (*connect.Response[adminv1.ExchangeTokensResponse], error) {
	response, err := a.server.tokens.HandleExchange(request.Msg)
	return connect.NewResponse(response), err
}
