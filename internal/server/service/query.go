package service

import (
	"context"
	"slices"
	"unicode/utf8"

	"connectrpc.com/connect"

	"github.com/galloway-freight/fencetx/connecterror"
	"github.com/galloway-freight/fencetx/internal/builtin/query"
	"github.com/galloway-freight/fencetx/internal/protocol"
	"github.com/galloway-freight/fencetx/internal/rpc"
	"github.com/galloway-freight/fencetx/internal/security/audit"
	"github.com/galloway-freight/fencetx/internal/security/auth"
	"github.com/galloway-freight/fencetx/txerror"
)

// ReadRange implements rpc.TransactionServiceHandler.
func (s *Service) ReadRange(ctx context.Context, call *connect.Request[rpc.ReadRangeRequest]) (*connect.Response[rpc.ReadRangeResponse], error) {
	message := call.Msg
	source := pageSource{handle: message.Handle, failsParent: message.RollbackOnFailure, snapshot: message.Snapshot}
	return s.readPage(ctx, source, &query.Request{Site: message.Site, Affinity: message.Affinity, Prefix: message.Prefix,
		Start: message.Start, End: message.End, Limit: int(message.Limit), Cursor: message.Cursor, NoWait: message.NoWait})
}

// ReadIndex implements rpc.TransactionServiceHandler.
func (s *Service) ReadIndex(ctx context.Context, call *connect.Request[rpc.ReadIndexRequest]) (*connect.Response[rpc.ReadIndexResponse], error) {
	message := call.Msg
	if message.Index == "" {
		return nil, connecterror.Encode(txerror.New(txerror.InvalidArgument, "index is empty"))
	}
	page, err := s.readPage(ctx, pageSource{snapshot: message.Snapshot}, &query.Request{Site: message.Site,
		Index: message.Index, Term: string(message.Term), Limit: int(message.Limit), Cursor: message.Cursor})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&rpc.ReadIndexResponse{Records: page.Msg.Records, Cursor: page.Msg.Cursor, Timestamp: page.Msg.Timestamp}), nil
}

// pageSource is the transaction of handle or, if that is empty, a snapshot.
type pageSource struct {
	handle      string
	failsParent bool
	snapshot    *rpc.Snapshot
}

func (s *Service) readPage(ctx context.Context, source pageSource, selection *query.Request) (*connect.Response[rpc.ReadRangeResponse], error) {
	request := protocol.Request{Kind: protocol.RequestCall, Procedure: query.ProcedureName, Arguments: selection.Encode()}
	var err error
	switch {
	case source.handle == "":
		setSnapshot(&request, source.snapshot)
	case source.snapshot == nil:
		request.FailsParent = source.failsParent
		request.Handle, err = protocol.ParseHandle(source.handle)
	default:
		err = txerror.New(txerror.InvalidArgument, "handle and snapshot are both set; expected at most one")
	}
	if err != nil {
		return nil, connecterror.Encode(err)
	}
	response, err := executeRequest(ctx, s, request, func(response protocol.Response) *protocol.Response { return &response })
	if err != nil {
		return nil, err
	}
	page, err := encodePage(selection.Site, response.Msg)
	return connect.NewResponse(page), connecterror.Encode(err)
}

func encodePage(site string, response *protocol.Response) (*rpc.ReadRangeResponse, error) {
	records, cursor, err := query.DecodeResult(response.Result)
	page := &rpc.ReadRangeResponse{Cursor: cursor, Timestamp: int64(response.Timestamp)}
	for _, record := range records {
		if !utf8.ValidString(record.Key.Name) {
			return nil, txerror.New(txerror.InvalidArgument, "the name of record %.64q is not UTF-8, so only the Go client can read it", record.Key.Name)
		}
		affinity, name := record.Key.SplitName()
		page.Records = append(page.Records, &rpc.Record{Key: &rpc.Key{Site: site, Name: name, Affinity: affinity}, Value: encodeValue(record.Value)})
	}
	return page, err
}

// authorizeQuery is authorizeRecord for each name that a query may return. An operator may read any snapshot, as by a backup.
func (s *Service) authorizeQuery(caller sender, request *protocol.Request) error {
	selection, err := query.DecodeRequest(request.Arguments)
	if err != nil {
		return err
	}
	path := rpc.TransactionServiceReadRangeProcedure
	if selection.Index != "" {
		path = rpc.TransactionServiceReadIndexProcedure
	}
	if err := caller.CheckPath(path); err != nil {
		return err
	}
	if request.Kind == protocol.RequestRunSnapshot && caller.HasRight(auth.RightOperator) {
		s.auditRequest(caller, audit.KindRead, request, "")
		return nil
	}
	if err := caller.CheckRight(auth.RightApplication); err != nil {
		return err
	}
	if selection.Index != "" {
		index := s.policy.FindIndex(selection.Index)
		if index == nil {
			return protocol.NewUnknownIndexError(selection.Index, s.node.Name)
		}
		selection = query.Request{Prefix: index.Prefix}
	}
	keyRange := selection.GetRange()
	getOverlap := func(prefix string) protocol.KeyRange {
		return keyRange.Intersect(protocol.NewPrefixRange(selection.NewKey(prefix)))
	}
	for _, prefix := range s.policy.ReservedPrefixes {
		if !getOverlap(prefix).IsEmpty() {
			return txerror.New(txerror.PermissionDenied, "the request includes the prefix %q, which is reserved for the application's procedures", prefix)
		}
	}
	if s.isDevelopment || slices.ContainsFunc(s.policy.PublicPrefixes, func(prefix string) bool { return getOverlap(prefix) == keyRange }) {
		return nil
	}
	return txerror.New(txerror.PermissionDenied, "the request is not within one of the prefixes %q that the application passed to Registry.PublishRecords",
		s.policy.PublicPrefixes)
}
