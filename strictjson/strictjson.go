// Package strictjson makes a Connect service refuse a JSON request that has an unknown field.
//
// Connect's own codec discards such a field, so a booking with a misspelt "payment" would commit without
// one. Binary protobuf is unchanged: its field numbers cannot be misspelt.
//
// Its codecs also take turns with large messages, so that a burst of those does not starve the node's other goroutines.
package strictjson

import (
	"errors"
	"fmt"
	"runtime"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// WithCodec replaces a handler's codecs. An unknown JSON field then fails with connect.CodeInvalidArgument.
// So does an error of one of checks.
func WithCodec(checks ...Check) connect.HandlerOption { return WithBoundedCodec(0, checks...) }

// WithBoundedCodec is WithCodec for a service whose requests have at most maxValueCount fields and elements, or any
// number if that is 0. It counts them before decoding, because an element of two bytes can take a hundred in memory.
func WithBoundedCodec(maxValueCount int, checks ...Check) connect.HandlerOption {
	var options []connect.HandlerOption
	for _, subtype := range []string{"json", "json; charset=utf-8", binarySubtype} {
		options = append(options, connect.WithCodec(&codec{subtype: subtype, checks: checks, maxValueCount: maxValueCount}))
	}
	return connect.WithHandlerOptions(options...)
}

// Check validates a decoded request together with its text, in which an omitted field differs from a zero.
type Check func(data []byte, request proto.Message) error

// codec is a connect.Codec.
type codec struct {
	subtype       string
	checks        []Check
	maxValueCount int
}

const binarySubtype = "proto"

// maxSmallBytes is the size above which a message waits for a turn. In JSON it takes about half a millisecond.
const maxSmallBytes = 8 << 10

// turns is a semaphore that leaves one processor to other goroutines.
var turns = make(chan struct{}, max(runtime.GOMAXPROCS(0)-1, 1))

func acquireTurn() { turns <- struct{}{} }

// releaseTurn yields first, because the next holder would otherwise inherit the caller's time slice.
func releaseTurn() {
	runtime.Gosched()
	<-turns
}

func (c codec) Name() string { return c.subtype }

func (c codec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets Connect pass a pooled buffer.
func (c codec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	message, err := convertMessage(value)
	if err != nil {
		return nil, err
	}
	if proto.Size(message) > maxSmallBytes {
		acquireTurn()
		defer releaseTurn()
	}
	if c.subtype == binarySubtype {
		return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer, message)
	}
	return protojson.MarshalOptions{}.MarshalAppend(buffer, message)
}

func (c codec) Unmarshal(data []byte, value any) error {
	message, err := convertMessage(value)
	if err != nil {
		return err
	}
	if len(data) > maxSmallBytes {
		acquireTurn()
		defer releaseTurn()
	}
	if err := c.checkValueCount(data, message); err != nil {
		return err
	}
	if c.subtype == binarySubtype {
		return proto.Unmarshal(data, message)
	}
	if len(data) == 0 {
		return errors.New("the request body is empty; expected a JSON object")
	}
	isDecoded := unmarshalRegular(data, message)
	if !isDecoded {
		err = protojson.Unmarshal(data, message)
	}
	for index := 0; index < len(c.checks) && err == nil; index++ {
		err = c.checks[index](data, message)
	}
	return err
}

func (c codec) checkValueCount(data []byte, message proto.Message) error {
	var count int
	switch {
	case c.maxValueCount == 0 || len(data) <= c.maxValueCount:
	case c.subtype == binarySubtype:
		count = countBinaryValues(data, message.ProtoReflect().Descriptor(), 0)
	default:
		count = countJSONValues(data)
	}
	if count > c.maxValueCount {
		return fmt.Errorf("the request has %d fields and elements, above the limit %d", count, c.maxValueCount)
	}
	return nil
}

func convertMessage(value any) (proto.Message, error) {
	if message, isMessage := value.(proto.Message); isMessage {
		return message, nil
	}
	return nil, fmt.Errorf("%T is not a proto.Message", value)
}
