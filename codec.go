package fencetx

import (
	"bytes"
	"encoding"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/galloway-freight/fencetx/internal/lossless"
	"github.com/galloway-freight/fencetx/internal/nodeapi"
)

// codec encodes the input or output of a procedure. Equal values must give equal bytes, because an
// idempotency key compares the hashes of encoded inputs.
type codec[T any] struct {
	// encode appends value to buffer.
	encode func(buffer []byte, value *T) ([]byte, error)
	// decode neither modifies nor retains data, which the engine owns.
	decode func(data []byte, value *T) error
	// canonicalize is nil if a value has only one encoding.
	canonicalize nodeapi.Canonicalizer
	// estimateMemory is nil for bytes, and for a type that decodes itself.
	estimateMemory lossless.MemoryEstimator
}

type binaryValue interface {
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

// newCodec selects the encoding of T. It runs once for each procedure.
func newCodec[T any]() codec[T] {
	switch any((*T)(nil)).(type) {
	case *struct{}:
		return codec[T]{
			encode: func(buffer []byte, _ *T) ([]byte, error) { return buffer, nil },
			decode: func(data []byte, value *T) error {
				if len(data) == 0 {
					return nil
				}
				return lossless.NewJSONCodec[T]().UnmarshalValue(data, value)
			},
			canonicalize: func(data []byte, describesEarlierForms bool) ([]byte, *lossless.EarlierForms) {
				if len(data) == 0 {
					return emptyObject, nil
				}
				return lossless.CanonicalizeJSON[T](data, describesEarlierForms)
			},
			estimateMemory: lossless.NewJSONEstimator[T](),
		}
	case *[]byte:
		return codec[T]{
			encode: func(buffer []byte, value *T) ([]byte, error) { return append(buffer, *any(value).(*[]byte)...), nil },
			decode: func(data []byte, value *T) error { *any(value).(*[]byte) = bytes.Clone(data); return nil },
		}
	}
	if result, ok := newMethodCodec[T](appendBinary, unmarshalBinary); ok {
		checkBinaryReceiver(reflect.TypeFor[T]())
		return result.addRoundTripCheck()
	}
	if result, ok := newMethodCodec[T](lossless.AppendProto, lossless.UnmarshalProto); ok {
		result.canonicalize, result.estimateMemory = result.reencodeValue, lossless.NewProtoEstimator[T]()
		return result.addRoundTripCheck()
	}
	compiled := lossless.NewJSONCodec[T]()
	return codec[T]{encode: compiled.AppendValue, decode: compiled.UnmarshalValue, canonicalize: lossless.CanonicalizeJSON[T],
		estimateMemory: lossless.NewJSONEstimator[T]()}.addJSONCheck()
}

// addJSONCheck returns c with a decode that also calls the method CheckJSON of *T, if that exists.
func (c codec[T]) addJSONCheck() codec[T] {
	type checker interface{ CheckJSON(data []byte) error }
	if _, hasCheck := any((*T)(nil)).(checker); !hasCheck {
		return c
	}
	decode := c.decode
	c.decode = func(data []byte, value *T) error {
		if err := decode(data, value); err != nil {
			return err
		}
		return any(value).(checker).CheckJSON(data)
	}
	return c
}

// emptyObject is shared, because nothing modifies an encoded value.
var emptyObject = slices.Clip([]byte("{}"))

// newOutputCodec is newCodec, except that a struct{} is valid JSON, and that a caller who declares one discards the output.
func newOutputCodec[T any]() codec[T] {
	if reflect.TypeFor[T]() != reflect.TypeFor[struct{}]() {
		return newCodec[T]()
	}
	return codec[T]{
		encode: func(buffer []byte, _ *T) ([]byte, error) {
			if len(buffer) == 0 {
				return emptyObject, nil
			}
			return append(buffer, emptyObject...), nil
		},
		decode: func([]byte, *T) error { return nil },
	}
}

// checkBinaryReceiver panics if UnmarshalBinary would decode into a copy of a valueType.
func checkBinaryReceiver(valueType reflect.Type) {
	isCopied := valueType.Kind() != reflect.Pointer && !lossless.HasEmbeddedField(valueType)
	if isCopied && valueType.Implements(reflect.TypeFor[encoding.BinaryUnmarshaler]()) {
		panic(fmt.Sprintf("fencetx: method UnmarshalBinary of %s has a value receiver; expected a pointer", valueType))
	}
}

// uncheckedPackages have the messages of the engine and of freight. No application can declare one with these
// encodings, some have fields for their sender alone, and a booking would decode each of its messages twice.
var uncheckedPackages = []string{"github.com/galloway-freight/fencetx/freight", "github.com/galloway-freight/fencetx/internal/rpc"}

// addRoundTripCheck returns c with an encode that fails unless its result decodes to the same value.
func (c codec[T]) addRoundTripCheck() codec[T] {
	namedType := reflect.TypeFor[T]()
	if namedType.Kind() == reflect.Pointer {
		namedType = namedType.Elem()
	}
	if !slices.Contains(uncheckedPackages, namedType.PkgPath()) {
		c.encode = lossless.AddRoundTripCheck(c.encode, c.decode)
	}
	return c
}

// reencodeValue implements nodeapi.Canonicalizer for an encoding whose fields may come in any order.
func (c codec[T]) reencodeValue(data []byte, _ bool) ([]byte, *lossless.EarlierForms) {
	var value T
	if c.decode(data, &value) != nil {
		return data, nil
	}
	canonical, err := c.encode(nil, &value)
	if err != nil {
		return data, nil
	}
	return canonical, nil
}

// newMethodCodec returns a codec if *T implements Methods, or if T is a pointer type that does.
func newMethodCodec[T, Methods any](encode func([]byte, Methods) ([]byte, error), decode func([]byte, Methods) error) (codec[T], bool) {
	if _, ok := any((*T)(nil)).(Methods); ok {
		return codec[T]{
			encode: func(buffer []byte, value *T) ([]byte, error) { return encode(buffer, any(value).(Methods)) },
			decode: func(data []byte, value *T) error { return decode(data, any(value).(Methods)) },
		}, true
	}
	var zero T
	if _, ok := any(zero).(Methods); !ok || reflect.TypeFor[T]().Kind() != reflect.Pointer {
		return codec[T]{}, false
	}
	elementType := reflect.TypeFor[T]().Elem()
	newElement := func() T { return reflect.New(elementType).Interface().(T) }
	return codec[T]{
		encode: func(buffer []byte, value *T) ([]byte, error) {
			if any(*value) == any(zero) {
				return buffer, fmt.Errorf("the value is a nil %T, which would arrive as a pointer to a zero value; "+
					"put an optional value in a field of a struct", zero)
			}
			return encode(buffer, any(*value).(Methods))
		},
		decode: func(data []byte, value *T) error {
			*value = newElement()
			return decode(data, any(*value).(Methods))
		},
	}, true
}

// scratchBuffer receives the appends of AppendBinary, each of which could otherwise reallocate a short buffer.
type scratchBuffer [4 << 10]byte

var scratchPool = sync.Pool{New: func() any { return new(scratchBuffer) }}

func appendBinary(buffer []byte, value binaryValue) ([]byte, error) {
	scratch := scratchPool.Get().(*scratchBuffer)
	defer scratchPool.Put(scratch)
	encoded, err := value.AppendBinary(scratch[:0])
	if len(buffer) == 0 && len(encoded) > len(scratch) {
		return encoded, err
	}
	return append(buffer, encoded...), err
}

func unmarshalBinary(data []byte, value binaryValue) error { return value.UnmarshalBinary(data) }
