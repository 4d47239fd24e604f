package protocol

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/galloway-freight/fencetx/internal/cluster/shardmap"
	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/ident"
	"github.com/galloway-freight/fencetx/internal/protocol/nesting"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// The samples give each encoded field a distinct value that is not zero.
var (
	sampleID       = ident.TransactionID{Coordinator: 2, Term: math.MaxUint32, Sequence: math.MaxUint64}
	sampleActivity = ActivityID{Transaction: sampleID, Path: "\x01\x80\x01"}
	sampleHandle   = Handle{Transaction: sampleID, Token: [16]byte{0: 0xff, 15: 0xfe}, Generation: 1 << 63}
	sampleFacts    = []nesting.Fact{{Status: nesting.Undone, Parent: "\x01", First: 2, Last: 300}, {Status: nesting.Settled}}
	samplePair     = Pair{Coordinator: 2, Shard: 3}
	sampleError    = &txerror.Error{Code: txerror.Overloaded, Reason: "reason", Message: "message", RetryAfter: 5}
	sampleKey      = Key{Space: SpaceSystem, Name: "key"}
	sampleResponse = Response{Err: sampleError, Result: []byte("result"), Value: Value{Kind: ValueCounter, Counter: math.MinInt64}, Timestamp: 1, Age: 2,
		Outcome: OutcomeAborted, Ended: []Ended{{Index: 3, Outcome: OutcomeOpen, Cause: sampleError}, {Outcome: OutcomeCommitted}}, Deadline: 4}
)

func newSampleRequests() []*Request {
	requests := []*Request{{Kind: RequestRun}, {Kind: RequestBegin}, {Kind: RequestRunSnapshot, MinTimestamp: 3, MaxStaleness: 4},
		{Kind: RequestRenew, Handles: []Handle{sampleHandle, {}}}, {Kind: RequestCall, Handle: sampleHandle, Shard: 5, IsLongRunning: true},
		{Kind: RequestCall, Handle: sampleHandle, FailsParent: true},
		{Kind: RequestAccess, Handle: sampleHandle, Operation: Operation{Kind: OperationAdd, NoWait: true, Key: sampleKey, Delta: -1, Floor: math.MinInt64, Ceiling: math.MaxInt64}},
		{Kind: RequestAccess, Handle: sampleHandle, Operation: Operation{Kind: OperationAdd, Key: sampleKey, Delta: 1, Ceiling: math.MaxInt64 - 1}},
		{Kind: RequestAccess, Operation: Operation{Kind: OperationInsert, SkipsLocked: true, Key: sampleKey, Value: Value{Kind: ValueCounter}}},
		{Kind: RequestAccess, Operation: Operation{Kind: OperationPut, Key: sampleKey, Value: Value{Kind: ValueBytes, Bytes: []byte("value")}}}}
	for _, request := range requests {
		request.Procedure, request.Arguments, request.Timeout, request.Age, request.Principal = "procedure", []byte("arguments"), 1, 2, "principal"
		if request.Kind == RequestCall || request.Kind == RequestAccess {
			request.Age, request.OperationID = 0, math.MaxUint64
		}
	}
	return requests
}

func newSampleMessages() []Message {
	messages := []Message{
		&Raft{Payload: []byte("payload")},
		&Call{Activity: sampleActivity, Shard: 3, Flags: CallPrepare | CallFresh, Age: 4, Quiesce: math.MaxInt64, Release: 6, Ancestors: []ident.NodeID{7, 8},
			Facts: sampleFacts, Procedure: "procedure", Arguments: []byte("arguments")},
		&Reply{Activity: sampleActivity, Status: ReplyFailed, HasWrites: true, BusyTime: 4 * time.Millisecond, Releases: []clock.Timestamp{5},
			Participants: []Participant{{Shard: 3, Flags: ParticipantPrepared}},
			Failures:     sampleFacts, Result: []byte("result"), Err: sampleError, Writers: ident.GroupSet{6, 0, 1 << 63}},
		&Quiesce{Activity: sampleActivity, IsLongRunning: true},
		&AncestorQuery{Ancestor: sampleActivity, Shard: 3, Owner: "\x04", Waiter: "\x05"},
		&Facts{Transaction: sampleID, Shard: 3, Facts: sampleFacts},
		&Outcomes{Pair: samplePair, From: 4, Closed: 50, Commits: []Commit{{Term: 6, Sequence: 7, Timestamp: 8, Failures: sampleFacts},
			{Replacement: &Replacement{Shard: 3, Key: sampleKey, Value: []byte("value"), IsOnlyWrite: true}}}, Term: 9, Releases: []uint64{math.MaxUint64, 1, 2}},
		&OutcomeAck{Pair: samplePair, Closed: 4},
		&Inquiry{Pair: samplePair, ShardTerm: 4, Closed: 5, HasGap: true, Questions: []Question{{Term: 6, Sequence: 7, Urgency: UrgencyPreempt}}},
		&Extend{Pair: samplePair, Term: 4, Round: 5, Release: 6, IsFull: true, Joins: []uint64{8, 7}, Leaves: []uint64{9},
			Failures: []MemberFailures{{Sequence: 10, Failures: sampleFacts}}},
		&RaiseQuiesce{Activity: ActivityID{Path: "\x01"}, Quiesce: 11, Grant: 12},
		&ExtendAck{Pair: samplePair, Term: 4, Round: 5, Release: 6, HasGap: true, Callees: []MemberCallees{{Sequence: 7, Shards: []ident.GroupID{8}, SplitTargets: []ident.GroupID{9}}}},
		&ReleaseQuery{Transaction: sampleID, Shard: 3, Age: 4},
		&ReleaseAck{ReleaseQuery: ReleaseQuery{Transaction: sampleID, Shard: 3}, SplitTargets: []ident.GroupID{4}},
		&CreditProbe{Sequence: 1 << 31, ExecutorIndex: 3, IsAnswer: true},
		&RouteQuery{Group: 3},
		&RouteInfo{Group: 3, Leader: 4, Term: 5, IsAccepting: true},
		&Forward{ID: 1, Coordinator: 2},
		&ForwardResult{ID: 1, IsRefused: true, Response: sampleResponse},
		&Withdraw{Activity: ActivityID{Path: "\x01"}},
		&ScarceCounter{Shard: 3, Key: Key{Space: SpaceGlobal, Name: "stock"}, ContenderRatio: 0.25, DefersIncreases: true},
		&LastCommitQuery{Coordinator: 2, Round: 3, IsRequired: true, Origin: 4},
		&LastCommit{Coordinator: 2, Round: 3, Timestamp: 4, Origin: 5},
		&SkipQuery{Owner: ActivityID{Transaction: sampleID, Path: "\x01"}, Shard: 3, ShardTerm: 4, Number: 5},
		&SkipAnswer{SkipQuery: SkipQuery{Owner: ActivityID{Transaction: sampleID}, Shard: 3, ShardTerm: 4, Number: 5}, IsHeld: true},
		&WallClockQuery{Round: 3, ExecutorIndex: 4},
		&WallClock{WallClockQuery: WallClockQuery{Round: 3, ExecutorIndex: 4}, Reading: 5},
		&RequiredFailure{Activity: ActivityID{Transaction: sampleID, Path: "\x01"}, Status: RequiredUndecided},
		&RequiredFailureAck{Activity: ActivityID{Transaction: sampleID, Path: "\x01"}},
		&RequiredHeld{Activity: ActivityID{Transaction: sampleID, Path: "\x01"}, IsHeld: true},
		&CallStatus{Activity: ActivityID{Transaction: sampleID, Path: "\x01"}, Shards: []ident.GroupID{2, 3}, Wait: "record"},
		&SplitPage{Target: 3, Attempt: SplitAttempt{Term: 4, Number: 5}, Index: 7, AckedCount: 6, Data: []byte("page")},
		&SplitAck{Source: 3, Attempt: SplitAttempt{Term: 4, Number: 5}, PageCount: 6, IsLost: true, IsComplete: true,
			Received: shardmap.Move{Source: 3, Target: 4, Range: shardmap.GetEvenRange(1, 2), Partitions: shardmap.HashRange{Lower: 5, Upper: 6}}},
		&RevoteQuery{Pair: samplePair, Term: 4, Drain: SplitAttempt{Term: 5, Number: 6}, Sequences: []uint64{7, 8}},
		&RevoteAck{RevoteQuery{Pair: samplePair, Term: 4, Sequences: []uint64{7}}},
		&SilentShards{Activity: ActivityID{Transaction: sampleID, Path: "\x01"}, Shards: []ident.GroupID{2, 3}, MayFail: true},
		&ClaimQuery{Pair: samplePair, Age: 4},
		&ClaimRenewal{ClaimQuery: ClaimQuery{Pair: samplePair, Age: 4}, Release: 5},
		&HopBatch{Payload: []byte("payload")},
	}
	for _, request := range newSampleRequests() {
		messages = append(messages, &Forward{ID: 1, Coordinator: 2, Request: request})
	}
	return messages
}

func newEmptyMessage(sample Message) Message {
	return reflect.New(reflect.TypeOf(sample).Elem()).Interface().(Message)
}

func encodeMessage(message Message) []byte {
	var w wire.Writer
	message.Encode(&w)
	return w.Data
}

// decodeMessage leaves message in the form that Encode takes.
func decodeMessage(message Message, data []byte) *wire.Reader {
	r := &wire.Reader{Data: data}
	message.Decode(r)
	if call, isCall := message.(*Call); isCall {
		call.Procedure, call.ProcedureBytes = string(call.ProcedureBytes), nil
	}
	return r
}

func TestMessagesRoundTripAndRefuseTruncation(t *testing.T) {
	for index, expected := range newSampleMessages() {
		if kind := MessageKind(index + 1); kind <= MessageLastCommit && expected.GetKind() != kind {
			t.Errorf("%T has kind %d, expected %d", expected, expected.GetKind(), kind)
		}
		data, actual := encodeMessage(expected), newEmptyMessage(expected)
		if r := decodeMessage(actual, data); r.Err != nil || r.HasMore() || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v and %d bytes left, expected %+v", actual, r.Err, len(r.Data), expected)
		}
		if expected.GetKind() == MessageRaft {
			// Its only field takes its length from the frame, so every prefix is a valid encoding.
			continue
		}
		for length := range data {
			if decodeMessage(actual, data[:length]).Err == nil {
				t.Errorf("%d of the %d bytes of %T decode without an error", length, len(data), expected)
			}
		}
	}
}

// FuzzMessage decodes into a used message, as the engine does. Forward and ForwardResult cover requests and responses.
func FuzzMessage(f *testing.F) {
	for _, message := range newSampleMessages() {
		f.Add(byte(message.GetKind()-1), encodeMessage(message))
		f.Add(byte(message.GetKind()-1), encodeMessage(newEmptyMessage(message)))
	}
	f.Fuzz(func(t *testing.T, index byte, data []byte) {
		used := newSampleMessages()[index%byte(MessageLastCommit)]
		if decodeMessage(used, data).Err != nil {
			return
		}
		fresh, repeated := newEmptyMessage(used), newEmptyMessage(used)
		decodeMessage(fresh, data)
		encoded := encodeMessage(fresh)
		if r := decodeMessage(repeated, encoded); r.Err != nil || r.HasMore() || !bytes.Equal(encodeMessage(repeated), encoded) {
			t.Errorf("%+v changes to %+v in a round trip, with error %v", fresh, repeated, r.Err)
		}
		if !bytes.Equal(encodeMessage(used), encoded) {
			t.Errorf("a used message decodes to %+v and a new one to %+v", used, fresh)
		}
	})
}

func FuzzRequest(f *testing.F) {
	for _, request := range newSampleRequests() {
		var w wire.Writer
		AppendRequest(&w, request)
		f.Add(w.Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r := &wire.Reader{Data: data}
		expected := ReadRequest(r)
		if r.Err != nil {
			return
		}
		var w wire.Writer
		AppendRequest(&w, expected)
		if actual := ReadRequest(&wire.Reader{Data: w.Data}); !reflect.DeepEqual(actual, expected) || actual.Principal != "" {
			t.Errorf("%+v changes to %+v in a round trip, or the client chose its principal", expected, actual)
		}
	})
}

func FuzzParseHandle(f *testing.F) {
	text := EncodeHandle(sampleHandle)
	for _, seed := range []string{text, text[1:], text + "AAAA", "", "*"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := ParseHandle(text)
		if err != nil && !errors.Is(err, &txerror.Error{Code: txerror.InvalidArgument}) {
			t.Errorf("the error %v is not an invalid argument", err)
		}
		if actual, err := ParseHandle(EncodeHandle(expected)); err != nil || actual != expected {
			t.Errorf("%v changes to %v in a round trip, with error %v", expected, actual, err)
		}
	})
}

func TestParseHandleAcceptsOnlyWholeHandle(t *testing.T) {
	text := EncodeHandle(sampleHandle)
	if actual, err := ParseHandle(text); err != nil || actual != sampleHandle {
		t.Errorf("%q parses to %v with error %v", text, actual, err)
	}
	for _, malformed := range []string{text[:len(text)-2], text + "AAAA", text + "*", ""} {
		if _, err := ParseHandle(malformed); err == nil {
			t.Errorf("%q parses without an error", malformed)
		}
	}
}

func TestEncodedErrorTextIsBounded(t *testing.T) {
	var w wire.Writer
	text := strings.Repeat("x", 2*maxErrorTextBytes)
	PutError(&w, &txerror.Error{Reason: text, Message: text})
	if err := GetError(&wire.Reader{Data: w.Data}); len(err.Reason) != maxErrorTextBytes || len(err.Message) != maxErrorTextBytes {
		t.Errorf("the reason has %d bytes and the message %d, expected %d", len(err.Reason), len(err.Message), maxErrorTextBytes)
	}
}

func TestValidateRefusesOperationsPastLimits(t *testing.T) {
	valid := Operation{Kind: OperationAdd, Key: Key{Name: strings.Repeat("k", MaxKeyBytes)}, Value: Value{Bytes: make([]byte, MaxValueBytes)}}
	if err := valid.Validate(); err != nil {
		t.Errorf("an operation at the limits has error %v", err)
	}
	invalid := slices.Repeat([]Operation{valid}, 8)
	invalid[0].Kind, invalid[1].Kind, invalid[2].Key.Space, invalid[3].Value.Kind = 0, OperationInsert+1, SpaceCount, ValueCounter+1
	invalid[4].Key.Name, invalid[5].Key.Name, invalid[6].Value.Bytes, invalid[7].Floor = "", valid.Key.Name+"k", make([]byte, MaxValueBytes+1), 1
	for index := range invalid {
		if err := invalid[index].Validate(); err == nil || err.Code != txerror.InvalidArgument {
			t.Errorf("operation %d has error %v, expected an invalid argument", index, err)
		}
	}
}

func TestPoliciesReleaseLocksWithinCleanupBound(t *testing.T) {
	settings := NewSettings()
	for _, settings.Elimination = range []Elimination{EliminationHybrid, EliminationEager, EliminationLazy} {
		policy := settings.GetPolicy()
		if policy.Deadline <= 0 || policy.Deadline+policy.ReleaseDelay >= settings.Deadline+settings.SkewBound ||
			policy.ExpiresLocks == (settings.Elimination == EliminationLazy) || policy.UsesWallClock != (settings.Elimination == EliminationEager) {
			t.Errorf("elimination %d has policy %+v", settings.Elimination, policy)
		}
	}
}

func TestLongErrorIsCutBetweenCharacters(t *testing.T) {
	for _, prefix := range []string{"", "a"} {
		text := prefix + strings.Repeat("é", maxErrorTextBytes)
		var w wire.Writer
		PutError(&w, &txerror.Error{Code: txerror.Application, Reason: text, Message: text})
		decoded := GetError(&wire.Reader{Data: w.Data})
		if !utf8.ValidString(decoded.Reason) || !utf8.ValidString(decoded.Message) || len(decoded.Message) > maxErrorTextBytes {
			t.Errorf("with the prefix %q, the message has %d bytes and ends with %q", prefix, len(decoded.Message), decoded.Message[len(decoded.Message)-5:])
		}
	}
}

// The expected bytes are those that release 412e638 decodes as a Result and a handle with a token of 16 bytes.
func TestResponseWithHandleHasGenerationAsResult(t *testing.T) {
	handle := Handle{Transaction: ident.TransactionID{Coordinator: 1, Term: 2, Sequence: 3}, Token: [16]byte{4}, Generation: 5}
	expected := slices.Concat([]byte{0, 8, 5}, make([]byte, 7+6), []byte{1, 1, 2, 3, 16, 4}, make([]byte, 15))
	var w wire.Writer
	AppendResponse(&w, &Response{Handle: handle})
	if !slices.Equal(w.Data, expected) {
		t.Errorf("the encoding is %x, expected %x", w.Data, expected)
	}
	if actual := ReadResponse(&wire.Reader{Data: w.Data}); actual.Handle != handle || actual.Result != nil {
		t.Errorf("the decoded response is %+v, expected only the handle %+v", actual, handle)
	}
}
