package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/container"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// The values of adminv1.Token.State.
const (
	TokenActive    = "active"
	TokenExpired   = "expired"
	TokenRevoked   = "revoked"
	TokenSuspended = "suspended"
	TokenInFile    = "file"
)

// DescribeFileClient returns the element of a listing for a client of a clients file.
func DescribeFileClient(client auth.Client) *adminv1.Token {
	token := &adminv1.Token{Name: client.Name, Allow: client.Allow, Attributes: client.Attributes, RateLimit: client.RateLimit, State: TokenInFile,
		Rights: container.ConvertSlice(client.Rights, func(right auth.Right) string { return string(right) })}
	if client.ExpiresAt != nil {
		token.ExpiresAt = timestamppb.New(*client.ExpiresAt)
	}
	return token
}

// auditReadTimeout lets a node parse all its audit files.
const auditReadTimeout = 5 * time.Second

// callAccessMethod keeps the code and the retry class of a node's error.
func callAccessMethod[Request, Response any](ctx context.Context,
	method func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request) (*Response, error) {
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		_, isRevocation := any(request).(*adminv1.RevokeTokenRequest)
		return nil, connecterror.DecodeCall(ctx, err, isRevocation)
	}
	return response.Msg, nil
}

// IssueToken returns a new token of the cluster.
func (c *Client) IssueToken(ctx context.Context, request *adminv1.IssueTokenRequest) (*adminv1.IssueTokenResponse, error) {
	return callAccessMethod(ctx, c.access.IssueToken, request)
}

// RevokeToken revokes every token of the cluster that is called name.
func (c *Client) RevokeToken(ctx context.Context, name string) (*adminv1.RevokeTokenResponse, error) {
	return callAccessMethod(ctx, c.access.RevokeToken, &adminv1.RevokeTokenRequest{Name: name})
}

// ResumeTokens ends the suspension of tokens after a forced recovery.
func (c *Client) ResumeTokens(ctx context.Context, request *adminv1.ResumeTokensRequest) (*adminv1.ResumeTokensResponse, error) {
	return callAccessMethod(ctx, c.access.ResumeTokens, request)
}

// ListTokens returns the tokens of the cluster and of the node's clients file.
func (c *Client) ListTokens(ctx context.Context) (*adminv1.ListTokensResponse, error) {
	return callAccessMethod(ctx, c.access.ListTokens, &adminv1.ListTokensRequest{})
}

// ReadAuditLog returns the newest entries of the audit log.
func (c *Client) ReadAuditLog(ctx context.Context, request *adminv1.ReadAuditLogRequest) (*adminv1.ReadAuditLogResponse, error) {
	return callAccessMethod(ctx, c.access.ReadAuditLog, request)
}

// ExchangeTokens merges the caller's list of tokens with that of the node.
func (c *Client) ExchangeTokens(ctx context.Context, request *adminv1.ExchangeTokensRequest) (*adminv1.ExchangeTokensResponse, error) {
	return callAccessMethod(ctx, c.access.ExchangeTokens, request)
}

// CopyAuditEntries returns once the node has stored entries.
func (c *Client) CopyAuditEntries(ctx context.Context, entries []*adminv1.AuditEntry) error {
	_, err := callAccessMethod(ctx, c.access.CopyAuditEntries, &adminv1.CopyAuditEntriesRequest{Entries: entries})
	return err
}

// GatherAuditLog merges the answers of all members to request, which must be local and have a limit.
func GatherAuditLog(ctx context.Context, cluster Cluster, request *adminv1.ReadAuditLogRequest) *adminv1.ReadAuditLogResponse {
	var members []ident.NodeID
	for _, member := range cluster.GetTopology().ListMembers() {
		members = append(members, member.ID)
	}
	result, isTruncated := &adminv1.ReadAuditLogResponse{}, false
	result.Coverage = gatherWithTimeout(ctx, cluster, members, auditReadTimeout,
		func(ctx context.Context, client *Client, _ *adminv1.Target) (*adminv1.ReadAuditLogResponse, error) {
			return client.ReadAuditLog(ctx, request)
		},
		func(response *adminv1.ReadAuditLogResponse) {
			result.Entries = append(result.Entries, response.Entries...)
			if len(result.Entries) > 2*int(request.Limit) {
				isTruncated = KeepNewestEntries(&result.Entries, int(request.Limit)) || isTruncated
			}
		})
	result.Coverage.IsTruncated = KeepNewestEntries(&result.Entries, int(request.Limit)) || isTruncated || result.Coverage.IsTruncated
	return result
}

// KeepNewestEntries sorts *entries by time, removes the copies, and keeps the last limit. It reports whether there were more.
func KeepNewestEntries(entries *[]*adminv1.AuditEntry, limit int) (isTruncated bool) {
	slices.SortFunc(*entries, func(left, right *adminv1.AuditEntry) int {
		return cmp.Or(left.Time.AsTime().Compare(right.Time.AsTime()), cmp.Compare(left.Id, right.Id))
	})
	distinct := slices.CompactFunc(*entries, func(left, right *adminv1.AuditEntry) bool { return left.Id == right.Id })
	*entries = distinct[max(len(distinct)-limit, 0):]
	return len(distinct) > limit
}
