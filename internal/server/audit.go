package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/galloway-freight/fencetx/internal/admin"
	"github.com/galloway-freight/fencetx/internal/admin/adminv1"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/security/audit"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/internal/server/dashboard"
	"github.com/galloway-freight/fencetx/txerror"
)

const (
	defaultAuditLimit, maxAuditLimit = 1000, 100_000
	// auditCopyCount other nodes store each entry, and a request to one has at most maxCopiedEntries.
	auditCopyCount, maxCopiedEntries = 2, 256
	auditCopyTimeout                 = 2 * time.Second
	// maxAuditedBodyBytes bounds a request whose content is recorded.
	maxAuditedBodyBytes = 64 << 10
	// envelopeBytes precede a message of gRPC or of a Connect stream.
	envelopeBytes = 5
)

// GetAuditLog returns nil unless the cluster authenticates its clients.
func (s *Server) GetAuditLog() *audit.Log { return s.auditLog }

// reportRefusal is a protocol.RefusalReporter.
func (s *Server) reportRefusal(ctx context.Context, action, reason string) {
	// The context of a handler has the origin, and that of a procedure only the address.
	caller := protocol.GetCaller(ctx)
	origin := cmp.Or(audit.GetContextOrigin(ctx), audit.Origin{Address: caller.Address})
	s.auditLog.Record(audit.Event{Origin: origin, Kind: audit.KindRefusal, Token: caller.Name, Action: action, Detail: reason})
}

// auditRefusal records that the request of caller, which may be nil, has failed with err before its handler.
func (s *Server) auditRefusal(caller *auth.Caller, request *http.Request, err error) {
	if caller != nil && caller.GetIdentity() != nil {
		s.auditLog.Record(audit.Event{Origin: audit.GetOrigin(request), Kind: audit.KindRefusal, Token: caller.Name,
			Action: describeAction(request.URL.Path, findMethod(request.URL.Path)), Detail: txerror.Convert(err).Message})
	}
}

// auditRequests records each request of an operator, with its message, before next receives it.
func (s *Server) auditRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		method := findMethod(request.URL.Path)
		event := audit.Event{Origin: audit.GetOrigin(request), Kind: audit.KindCommand, Token: auth.GetCaller(request.Context()).Name,
			Action: describeAction(request.URL.Path, method)}
		switch {
		case method == nil && request.Method == http.MethodGet, method != nil && isReadOnly(method):
			event.Kind = audit.KindRead
		case method != nil && !method.IsStreamingClient():
			body, _ := io.ReadAll(io.LimitReader(request.Body, maxAuditedBodyBytes)) // The handler meets the error again.
			request.Body = replayedBody{Reader: io.MultiReader(bytes.NewReader(body), request.Body), Closer: request.Body}
			event.Detail = describeMessage(method, request.Header.Get("Content-Type"), body)
		}
		s.auditLog.Record(event)
		next.ServeHTTP(writer, request)
	})
}

type replayedBody struct {
	io.Reader
	io.Closer
}

// findMethod returns the protobuf method with the given path, or nil.
func findMethod(requestPath string) protoreflect.MethodDescriptor {
	name := protoreflect.FullName(strings.Replace(strings.TrimPrefix(requestPath, "/"), "/", ".", 1))
	descriptor, _ := protoregistry.GlobalFiles.FindDescriptorByName(name) // The result is nil with an error.
	method, _ := descriptor.(protoreflect.MethodDescriptor)
	return method
}

func isReadOnly(method protoreflect.MethodDescriptor) bool {
	options, _ := method.Options().(*descriptorpb.MethodOptions)
	return options.GetIdempotencyLevel() == descriptorpb.MethodOptions_NO_SIDE_EFFECTS
}

func describeAction(requestPath string, method protoreflect.MethodDescriptor) string {
	switch {
	case method != nil:
		return path.Base(requestPath)
	case strings.HasPrefix(requestPath, dashboard.Path):
		return dashboard.Path
	default:
		return requestPath
	}
}

// describeMessage returns the request message in body as compact JSON.
func describeMessage(method protoreflect.MethodDescriptor, contentType string, body []byte) string {
	if strings.HasPrefix(contentType, "application/grpc") || strings.HasPrefix(contentType, "application/connect+") {
		body = body[min(len(body), envelopeBytes):]
	}
	message, unmarshal := dynamicpb.NewMessage(method.Input()), proto.Unmarshal
	if strings.Contains(contentType, "json") {
		unmarshal = protojson.Unmarshal
	}
	var compact bytes.Buffer
	if unmarshal(body, message) != nil || json.Compact(&compact, []byte(protojson.MarshalOptions{}.Format(message))) != nil {
		return "(the request is compressed, malformed or too large)"
	}
	return compact.String()
}

// copyAuditEntries stores entries at auditCopyCount other nodes: those that replicate the node's site, or else its neighbours.
func (s *Server) copyAuditEntries(ctx context.Context, entries []*adminv1.AuditEntry) {
	layout := s.GetTopology()
	site := &layout.Sites[layout.GetNode(s.config.ID).Site]
	peers := slices.Concat(layout.GetGroup(site.Coordinators[0]).Replicas[1:], layout.ListOverlayPeers(s.config.ID))
	candidates := make(chan ident.NodeID, len(peers))
	for index, peer := range peers {
		if peer != s.config.ID && !layout.GetNode(peer).IsRemoved && !slices.Contains(peers[:index], peer) {
			candidates <- peer
		}
	}
	close(candidates)
	var copies sync.WaitGroup
	defer copies.Wait()
	for range auditCopyCount {
		copies.Go(func() {
			for peer := range candidates {
				if s.sendAuditEntries(ctx, peer, entries) == nil {
					return
				}
			}
		})
	}
}

func (s *Server) sendAuditEntries(ctx context.Context, peer ident.NodeID, entries []*adminv1.AuditEntry) error {
	ctx, cancel := context.WithTimeout(ctx, auditCopyTimeout)
	defer cancel()
	for chunk := range slices.Chunk(entries, maxCopiedEntries) {
		if err := s.newAdminClient(peer).CopyAuditEntries(ctx, chunk); err != nil {
			return err
		}
	}
	return nil
}

func (a accessService) CopyAuditEntries(_ context.Context, request *connect.Request[adminv1.CopyAuditEntriesRequest]) (*connect.Response[adminv1.CopyAuditEntriesResponse], error) {
	return connect.NewResponse(&adminv1.CopyAuditEntriesResponse{}), a.server.auditFiles.Append(request.Msg.Entries)
}

func (a accessService) ReadAuditLog(ctx context.Context, call *connect.Request[adminv1.ReadAuditLogRequest]) (*connect.Response[adminv1.ReadAuditLogResponse], error) {
	request := call.Msg
	request.Limit = cmp.Or(request.Limit, defaultAuditLimit)
	switch {
	case request.Limit > maxAuditLimit || request.Since.AsDuration() < 0:
		return nil, txerror.New(txerror.InvalidArgument, "limit %d is above %d, or since %s is negative", request.Limit, maxAuditLimit, request.Since.AsDuration())
	case request.Kind != "" && !slices.Contains(audit.Kinds, audit.Kind(request.Kind)):
		return nil, txerror.New(txerror.InvalidArgument, "kind %.64q is not one of %q", request.Kind, audit.Kinds)
	case !request.IsLocal:
		request.IsLocal = true
		return connect.NewResponse(admin.GatherAuditLog(ctx, a.server.getPeers(), request)), nil
	}
	a.server.auditLog.Flush()
	entries, err := a.server.auditFiles.Read(request, int(request.Limit)+1)
	isTruncated := admin.KeepNewestEntries(&entries, int(request.Limit))
	return connect.NewResponse(&adminv1.ReadAuditLogResponse{Entries: entries, Coverage: &adminv1.Coverage{IsTruncated: isTruncated}}), err
}
