package lossless

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"strings"
	"time"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/proto"
)

// cycleDepth is the depth of references from which a comparer records them, in order to end at a cycle.
const cycleDepth = 32

// comparer finds the first difference between a sent value and its decoded copy. It ignores the fields tagged json:"-",
// takes a nil list or map for an empty one, and prefers the equality method of a type that has its own encoding.
type comparer struct {
	// collectsRawTexts makes rawTexts receive the received and the sent text of each json.RawMessage that differs.
	collectsRawTexts bool
	rawTexts         []string
	// skipsEncodeOnly omits the values that Go cannot decode.
	skipsEncodeOnly bool
	// isInMessage reports that the unexported fields of generated messages need no comparison.
	isInMessage bool
	// isInOwnEncoding reports that a method, and not encoding/json, has encoded the current value.
	isInOwnEncoding bool
	depth           int
	isVisited       map[referencePair]bool
}

type referencePair struct {
	sent, received unsafe.Pointer
	valueType      reflect.Type
	length         int
}

func (c *comparer) compareRoot(sent, received reflect.Value) error {
	return callRecovering(func() error { return c.compareValues(sent, received) })
}

// compareValues takes two values of one type.
func (c *comparer) compareValues(sent, received reflect.Value) error {
	kind := sent.Kind()
	if kind <= reflect.Complex128 || kind == reflect.String {
		if isEqualScalar(sent, received) {
			return nil
		}
	}
	info := getTypeInfo(sent.Type())
	switch {
	case c.skipsEncodeOnly && (info.isEncodeOnly || kind == reflect.Map && getTypeInfo(sent.Type().Key()).isEncodeOnly):
		return checkEncodedText(sent)
	case info.isEqual != nil:
		if info.isEqual(getAddress(sent), getAddress(received)) || reflect.DeepEqual(sent.Interface(), received.Interface()) {
			return nil
		}
		return newChangeError(sent, received)
	case sent.Type() == reflect.TypeFor[json.RawMessage]():
		return c.compareRawTexts(sent.Bytes(), received.Bytes())
	case info.hasOwnEncoding && !c.isInOwnEncoding:
		c.isInOwnEncoding = true
		defer func() { c.isInOwnEncoding = false }()
	}
	switch kind {
	case reflect.Struct:
		return c.compareStructs(getAddress(sent).Elem(), getAddress(received).Elem(), info)
	case reflect.Array:
		return c.compareLists(sent, received)
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return c.compareReferences(sent, received)
	case reflect.Interface:
		return c.compareInterfaces(sent, received)
	case reflect.Func, reflect.Chan, reflect.UnsafePointer:
		if sent.IsNil() == received.IsNil() {
			return nil
		}
	}
	return newChangeError(sent, received)
}

// checkEncodedText fails if JSON would replace bytes of the result of a method MarshalText of value.
func checkEncodedText(value reflect.Value) error {
	if marshaler, hasText := reflect.TypeAssert[encoding.TextMarshaler](getAddress(value)); hasText {
		if text, _ := marshaler.MarshalText(); !utf8.Valid(text) { // json.Marshal has reported any error that matters.
			return &fieldError{problem: fmt.Sprintf("has the text %.64q, which is not valid UTF-8", text)}
		}
	}
	return nil
}

func isEqualScalar(sent, received reflect.Value) bool {
	return sent.Equal(received) || sent.CanFloat() && math.IsNaN(sent.Float()) && math.IsNaN(received.Float())
}

func (c *comparer) compareRawTexts(sent, received []byte) error {
	switch {
	case bytes.Equal(sent, received) || sent == nil && string(received) == "null":
		return nil
	case c.collectsRawTexts && len(received) > 0 && json.Valid(sent):
		c.rawTexts = append(c.rawTexts, string(received), string(sent))
		return nil
	}
	return &fieldError{problem: fmt.Sprintf("has the JSON text %.64q, which would arrive as %.64q; use a []byte for exact bytes", sent, received)}
}

// compareStructs takes addressable values.
func (c *comparer) compareStructs(sent, received reflect.Value, info *typeInfo) error {
	isOutermostMessage := info.isMessage && !c.isInMessage
	if isOutermostMessage {
		c.isInMessage = true
		defer func() { c.isInMessage = false }()
	}
	for index := range info.comparedFields {
		field := &info.comparedFields[index]
		sentField, receivedField := sent.Field(field.Index[0]), received.Field(field.Index[0])
		if !field.IsExported() {
			sentField, receivedField = getAddress(sentField).Elem(), getAddress(receivedField).Elem()
		}
		if err := c.compareValues(sentField, receivedField); err != nil {
			return c.describeFieldChange(err, sent.Type(), field, receivedField.IsZero())
		}
	}
	if isOutermostMessage && !proto.Equal(sent.Addr().Interface().(proto.Message), received.Addr().Interface().(proto.Message)) {
		return &fieldError{problem: fmt.Sprintf("has a %s whose unexported fields would not arrive", sent.Type())}
	}
	return nil
}

// describeFieldChange adds field to the path of err, and the reason if the encoding omits that field.
func (c *comparer) describeFieldChange(err error, structType reflect.Type, field *reflect.StructField, isReceivedZero bool) error {
	failure, isFieldError := errors.AsType[*fieldError](err)
	if !isFieldError {
		return err
	}
	if !field.Anonymous || len(failure.path) == 0 || !strings.HasPrefix(failure.path[len(failure.path)-1], ".") {
		failure.path = append(failure.path, "."+field.Name)
	}
	outermost, info := failure.path[len(failure.path)-1:], getTypeInfo(structType)
	if info.hasOwnEncoding || c.isInOwnEncoding && HasEmbeddedField(structType) {
		if isReceivedZero && !field.Anonymous {
			return &fieldError{outermost, fmt.Sprintf(`is omitted by the encoding methods of %s, which may be those of an embedded field; `+
				`encode it or tag it json:"-"`, structType)}
		}
	} else if !c.isInOwnEncoding {
		for _, candidate := range info.fields {
			if candidate.omission != "" && candidate.Index[0] == field.Index[0] && "."+candidate.Name == outermost[0] {
				return &fieldError{outermost, candidate.describeOmission()}
			}
		}
	}
	return failure
}

func (c *comparer) compareReferences(sent, received reflect.Value) error {
	pair := referencePair{sent: sent.UnsafePointer(), received: received.UnsafePointer()}
	if sent.Kind() != reflect.Pointer {
		if pair.length = sent.Len(); pair.length != received.Len() {
			return newLengthError(sent, received)
		}
	} else if sent.IsNil() != received.IsNil() {
		return newChangeError(sent, received)
	}
	if pair.sent == pair.received {
		return nil
	}
	if c.isVisited == nil && c.depth == cycleDepth {
		c.isVisited = map[referencePair]bool{}
	}
	if c.isVisited != nil {
		if pair.valueType = sent.Type(); c.isVisited[pair] {
			return nil
		}
		c.isVisited[pair] = true
	}
	c.depth++
	defer func() { c.depth-- }()
	switch sent.Kind() {
	case reflect.Pointer:
		return c.compareValues(sent.Elem(), received.Elem())
	case reflect.Slice:
		return c.compareLists(sent, received)
	default:
		return c.compareMaps(sent, received)
	}
}

func (c *comparer) compareLists(sent, received reflect.Value) error {
	if sent.Kind() == reflect.Slice && sent.Type().Elem().Kind() == reflect.Uint8 && bytes.Equal(sent.Bytes(), received.Bytes()) {
		return nil
	}
	for index := range sent.Len() {
		if err := c.compareValues(sent.Index(index), received.Index(index)); err != nil {
			return prependPath(fmt.Sprintf("[%d]", index), err)
		}
	}
	return nil
}

// compareMaps takes maps of one length. A key such as a time.Time can be equal without being identical, so it is also
// searched by its text.
func (c *comparer) compareMaps(sent, received reflect.Value) error {
	var receivedKeys map[string]reflect.Value
	for key, element := range sent.Seq2() {
		receivedElement := received.MapIndex(key)
		if !receivedElement.IsValid() {
			if receivedKeys == nil {
				receivedKeys = map[string]reflect.Value{}
				for receivedKey := range received.Seq() {
					receivedKeys[formatKey(receivedKey)] = receivedKey
				}
			}
			receivedKey, exists := receivedKeys[formatKey(key)]
			if !exists || c.compareValues(key, receivedKey) != nil {
				return newKeyError(sent, key)
			}
			receivedElement = received.MapIndex(receivedKey)
		}
		if err := c.compareValues(element, receivedElement); err != nil {
			return prependPath(formatIndex(sent, key), err)
		}
	}
	return nil
}

func formatKey(key reflect.Value) string {
	if marshaler, isMarshaler := reflect.TypeAssert[encoding.TextMarshaler](key); isMarshaler {
		text, _ := marshaler.MarshalText() // The caller compares the keys that it finds.
		return string(text)
	}
	return fmt.Sprint(key)
}

func (c *comparer) compareInterfaces(sent, received reflect.Value) error {
	switch {
	case !sent.IsNil() && !received.IsNil() && sent.Elem().Type() == received.Elem().Type():
		return c.compareValues(sent.Elem(), received.Elem())
	case sent.Type().NumMethod() == 0:
		return c.compareUntyped(sent.Elem(), received.Interface())
	case sent.IsNil() && received.IsNil():
		return nil
	case c.skipsEncodeOnly && !sent.IsNil():
		_, err := appendGeneral(nil, getAddress(sent.Elem()).Interface())
		return err
	}
	return newChangeError(sent, received)
}

// findEqualityMethod returns a function that compares two pointers to valueType by its method Equal or Cmp, or nil.
func findEqualityMethod(valueType reflect.Type, hasOwnEncoding bool) func(left, right reflect.Value) bool {
	switch {
	case valueType.Kind() == reflect.Struct && valueType.ConvertibleTo(reflect.TypeFor[time.Time]()):
		return func(left, right reflect.Value) bool {
			return (*time.Time)(left.UnsafePointer()).Equal(*(*time.Time)(right.UnsafePointer()))
		}
	case valueType == reflect.TypeFor[big.Float]():
		// The receiver has its own precision, at which the same decimal is another binary number.
		return func(left, right reflect.Value) bool {
			sent, received := left.Interface().(*big.Float), right.Interface().(*big.Float)
			return sent.Cmp(received) == 0 || sent.Text('g', -1) == received.Text('g', -1)
		}
	case !hasOwnEncoding:
		return nil
	}
	pointerType := reflect.PointerTo(valueType)
	for _, equality := range []struct {
		name   string
		result any
	}{{"Equal", true}, {"Cmp", 0}} {
		method, exists := pointerType.MethodByName(equality.name)
		if !exists || method.Type.NumIn() != 2 || method.Type.NumOut() != 1 || method.Type.Out(0) != reflect.TypeOf(equality.result) {
			continue
		}
		if parameterType := method.Type.In(1); parameterType == valueType || parameterType == pointerType {
			return func(left, right reflect.Value) bool {
				if parameterType == valueType {
					right = right.Elem()
				}
				return method.Func.Call([]reflect.Value{left, right})[0].Interface() == equality.result
			}
		}
	}
	return nil
}

func newChangeError(sent, received reflect.Value) error {
	return &fieldError{problem: fmt.Sprintf("has %s, which would arrive as %s", describeValue(sent), describeValue(received))}
}

func newLengthError(sent, received reflect.Value) error {
	return &fieldError{problem: fmt.Sprintf("has %d elements, of which %d would arrive", sent.Len(), received.Len())}
}

func newKeyError(container, key reflect.Value) error {
	return &fieldError{[]string{formatIndex(container, key)}, "has a key that would arrive changed"}
}

func describeValue(value reflect.Value) string {
	switch kind := value.Kind(); {
	case kind == reflect.Invalid || isNilable(kind) && value.IsNil():
		return "nil"
	case kind == reflect.Interface:
		return describeValue(value.Elem())
	case kind == reflect.String:
		return fmt.Sprintf("the string %.64q", value.String())
	case kind <= reflect.Complex128:
		return fmt.Sprintf("the %s %v", value.Type(), value)
	}
	if stringer, hasText := reflect.TypeAssert[fmt.Stringer](getAddress(value)); hasText && value.Kind() == reflect.Struct {
		return fmt.Sprintf("the %s %.64s", value.Type(), stringer)
	}
	return "a " + value.Type().String()
}
