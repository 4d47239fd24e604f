package fencetx

import (
	"context"
	"fmt"
	"sync"

	"github.com/galloway-freight/fencetx/internal/nodeapi"
	"github.com/galloway-freight/fencetx/internal/protocol/changefeed"
	"github.com/galloway-freight/fencetx/internal/protocol/keyspace"
	"github.com/galloway-freight/fencetx/internal/protocol/wire"
	"github.com/galloway-freight/fencetx/txerror"
)

// MaxEventBytes bounds the topics, keys and encoded values of one transaction's events.
const MaxEventBytes = changefeed.MaxEventBytes

// Topic declares the name and the value type of a kind of event. It is safe for concurrent use.
type Topic[T any] struct {
	name  string
	codec codec[T]
	// frames has unused *eventFrame[T] values.
	frames sync.Pool
}

// eventFrame has the values of one Emit that escape to the heap.
type eventFrame[T any] struct {
	value   T
	encoded []byte
	event   wire.Writer
}

// NewTopic declares a topic, usually as a package-level variable. T is encoded like the input of a procedure.
// It panics if name is empty or longer than MaxKeyBytes.
func NewTopic[T any](name string) *Topic[T] {
	if err := keyspace.CheckName("topic name", name); err != nil {
		panic("fencetx: " + err.Error())
	}
	return &Topic[T]{name: name, codec: newCodec[T](), frames: sync.Pool{New: func() any { return &eventFrame[T]{} }}}
}

// GetName returns the topic's name.
func (t *Topic[T]) GetName() string { return t.name }

// TopicAccess is what network clients with the application right may do with a topic.
type TopicAccess struct{ CanRead, CanEmit bool }

// Register sets the access of network clients. Without it they have none, except on a loopback node without
// authentication. Procedures may emit to any topic, and operators may read any. It panics if the name is registered.
func (t *Topic[T]) Register(registry *Registry, access TopicAccess) {
	if _, exists := registry.policy.Topics[t.name]; exists {
		panic(fmt.Sprintf("fencetx: topic %q is already registered", t.name))
	}
	if registry.policy.Topics == nil {
		registry.policy.Topics = map[string]nodeapi.TopicAccess{}
	}
	registry.policy.Topics[t.name] = nodeapi.TopicAccess(access)
}

// Emit adds an event to tx. It enters the change feed exactly if tx and all its ancestors commit. key selects the
// event's partition and may be empty. Emit takes no lock, and in a procedure it sends no message.
func (t *Topic[T]) Emit(ctx context.Context, tx *Tx, key string, value T) error {
	frame := t.frames.Get().(*eventFrame[T])
	var zero T
	var err error
	frame.value = value
	frame.encoded, err = t.codec.encode(frame.encoded[:0], &frame.value)
	frame.value = zero
	if err != nil {
		return txerror.New(CodeInvalidArgument, "event of topic %q cannot be encoded: %v", t.name, err)
	}
	if err := changefeed.CheckEventBytes(len(frame.encoded)); err != nil {
		return err
	}
	frame.event.Reset()
	changefeed.PutEvent(&frame.event, t.name, key, frame.encoded)
	if _, err := changefeed.ParseEvent(frame.event.Data); err != nil {
		return err
	}
	defer t.frames.Put(frame)
	return tx.executor.EmitEvent(ctx, frame.event.Data)
}

// Decode returns the value of an event of this topic.
func (t *Topic[T]) Decode(event Event) (T, error) {
	var value, zero T
	if event.Topic != t.name {
		return zero, txerror.New(CodeInvalidArgument, "event has topic %q, expected %q", event.Topic, t.name)
	}
	if err := t.codec.decode(event.Value, &value); err != nil {
		return zero, txerror.New(CodeInvalidArgument, "event of topic %q with key %q is malformed: %v", t.name, event.Key, err)
	}
	return value, nil
}
