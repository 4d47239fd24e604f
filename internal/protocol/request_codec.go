package protocol

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/galloway-freight/fencetx/internal/protocol/clock"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
)

// The flags of a request on a handle.
const (
	requestLongRunning = 1 << iota
	requestFailsParent
)

// encodedOrderedRun replaces the kind RequestRun in a request that has an Attempt.
const encodedOrderedRun = 0x80 | RequestRun

func (r *Request) encodeFlags() (flags byte) {
	if r.IsLongRunning {
		flags |= requestLongRunning
	}
	if r.FailsParent {
		flags |= requestFailsParent
	}
	return flags
}

// AppendRequest encodes request, without its Principal and ClientAddress, which a client must not choose.
func AppendRequest(w *wire.Writer, request *Request) {
	if request.Kind == RequestRun && request.Attempt.IsSet() {
		w.PutByte(byte(encodedOrderedRun))
		w.PutBytes(request.Attempt.RunID[:])
		w.PutUint32(request.Attempt.UnknownCount)
	} else {
		w.PutByte(byte(request.Kind))
	}
	w.PutString(request.Procedure)
	w.PutBytes(request.Arguments)
	w.PutInt(int64(request.Timeout))
	// A request on a handle has no Age, so a node that does not know OperationID ignores it.
	w.PutInt(cmp.Or(int64(request.OperationID), int64(request.Age)))
	switch request.Kind {
	case RequestRun, RequestBegin:
		putTraceParent(w, request.TraceParent)
	case RequestRunSnapshot:
		putTraceParent(w, request.TraceParent)
		w.PutInt(int64(request.MinTimestamp))
		w.PutInt(int64(request.MaxStaleness))
	case RequestRenew:
		wire.PutList(w, request.Handles, putHandle)
	default:
		putHandle(w, request.Handle)
		PutGroup(w, request.Shard)
		PutOperation(w, &request.Operation)
		w.PutByte(request.encodeFlags())
		w.PutUint(request.ChildID)
		wire.PutList(w, request.ReceivedIDs, (*wire.Writer).PutFixed)
	}
}

// ReadRequest decodes the result of AppendRequest.
func ReadRequest(r *wire.Reader) *Request {
	request := &Request{Kind: RequestKind(r.GetByte())}
	if request.Kind == encodedOrderedRun {
		var err error
		request.Kind = RequestRun
		if request.Attempt, err = NewRunAttempt(r.GetBytes(), r.GetUint32()); err != nil {
			r.Fail()
		}
	}
	request.Procedure, request.Arguments = r.GetString(), r.GetBytes()
	request.Timeout, request.Age = time.Duration(r.GetInt()), clock.Timestamp(r.GetInt())
	switch request.Kind {
	case RequestRun, RequestBegin:
		request.TraceParent = readTraceParent(r)
	case RequestRunSnapshot:
		request.TraceParent = readTraceParent(r)
		request.MinTimestamp, request.MaxStaleness = clock.Timestamp(r.GetInt()), time.Duration(r.GetInt())
	case RequestRenew:
		// A count that the input cannot hold must not size the list: a Handle is much larger than one byte.
		if peek := *r; peek.GetCount() > len(r.Data)/len(Handle{}.Token) {
			r.Fail()
		}
		request.Handles = wire.GetList(r, getHandle)
	default:
		request.Handle, request.Shard, request.Operation = getHandle(r), GetGroup(r), GetOperation(r)
		flags := r.GetByte()
		request.IsLongRunning, request.FailsParent = flags&requestLongRunning != 0, flags&requestFailsParent != 0
		request.OperationID, request.Age = uint64(request.Age), 0
		request.ChildID, request.ReceivedIDs = r.GetUint(), wire.GetList(r, (*wire.Reader).GetFixed)
	}
	return request
}

// AppendResponse encodes response. One with a Handle has no Result, so that field has the handle's generation. A client
// that ignores the field then has a valid handle, for which the cluster only presumes no abort.
func AppendResponse(w *wire.Writer, response *Response) {
	PutError(w, response.Err)
	hasHandle := response.Handle != Handle{}
	if hasHandle {
		w.PutBytes(binary.LittleEndian.AppendUint64(make([]byte, 0, generationBytes), response.Handle.Generation))
	} else {
		w.PutBytes(response.Result)
	}
	PutValue(w, response.Value)
	w.PutInt(int64(response.Timestamp))
	w.PutInt(int64(response.Age))
	w.PutByte(byte(response.Outcome))
	// No response has both.
	w.PutInt(cmp.Or(int64(response.Deadline), -int64(response.Generation)))
	var causes causeLimiter
	wire.PutList(w, response.Ended, func(w *wire.Writer, ended Ended) {
		w.PutUint32(uint32(ended.Index))
		w.PutByte(byte(ended.Outcome))
		PutError(w, causes.limitCause(ended.Cause))
	})
	w.PutBool(hasHandle)
	if hasHandle {
		putHandle(w, Handle{Transaction: response.Handle.Transaction, Token: response.Handle.Token})
	}
}

// ReadResponse decodes the result of AppendResponse.
func ReadResponse(r *wire.Reader) Response {
	response := Response{Err: GetError(r), Result: r.GetBytes(), Value: GetValue(r), Timestamp: clock.Timestamp(r.GetInt()),
		Age: clock.Timestamp(r.GetInt()), Outcome: Outcome(r.GetByte()), Deadline: time.Duration(r.GetInt())}
	if response.Deadline < 0 {
		response.Deadline, response.Generation = 0, uint64(-response.Deadline)
	}
	response.Ended = wire.GetList(r, func(r *wire.Reader) Ended {
		return Ended{Index: int(r.GetUint32()), Outcome: Outcome(r.GetByte()), Cause: GetError(r)}
	})
	if r.GetBool() {
		response.Handle = getHandle(r)
		generation := wire.Reader{Data: response.Result}
		response.Handle.Generation, response.Result = generation.GetFixed(), nil
	}
	return response
}
