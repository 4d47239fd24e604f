package lossless

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

func isNilable(kind reflect.Kind) bool {
	return kind == reflect.Pointer || kind == reflect.Interface || kind == reflect.Slice || kind == reflect.Map
}

// checkScalar fails for a token that decodes into another value of valueType. Outside a list or a map, null also stands
// for an omitted string or struct.
func checkScalar(token json.Token, valueType reflect.Type, isElement bool) error {
	kind := valueType.Kind()
	number, isNumber := token.(json.Number)
	switch {
	case token == nil && !isNilable(kind) && (isElement || kind != reflect.String && kind != reflect.Struct):
		return &fieldError{problem: fmt.Sprintf("is missing: null is not a value of %s", valueType)}
	case !isNumber || strings.ContainsAny(string(number), ".eE"):
		return nil
	case kind == reflect.Interface:
		integer, _ := number.Int64() // An overflow gives the bound of int64.
		return checkJSONValue(reflect.ValueOf(integer), true)
	case kind == reflect.Float32 || kind == reflect.Float64:
		// Encoders write the shortest digits that identify a float, and pad them with zeros.
		rounded, _ := strconv.ParseFloat(string(number), valueType.Bits()) // json.Unmarshal has accepted it.
		exact := strconv.FormatFloat(rounded, 'f', 0, valueType.Bits())
		if string(number) != exact && string(number) != strconv.FormatFloat(rounded, 'f', -1, valueType.Bits()) {
			return &fieldError{problem: fmt.Sprintf("has the integer %.64s, which a %s rounds to %.64s", number, kind, exact)}
		}
	}
	return nil
}

// checkDecodedNull is checkScalar for a null that the method UnmarshalJSON of valueType has accepted. It passes if
// the result encodes as null again, or if the method has set a value for it.
func checkDecodedNull(valueType reflect.Type, isElement bool) error {
	value := reflect.New(valueType)
	_ = json.Unmarshal([]byte("null"), value.Interface()) // The same call has succeeded before.
	tree, _ := parseTree(marshalProbe(value))
	_, isNumber := tree.(json.Number)
	_, isText := tree.(string)
	if value.Elem().IsZero() && (isNumber || tree == false || isElement && isText) {
		return &fieldError{problem: fmt.Sprintf("is missing: null is not a value of %s", valueType)}
	}
	return nil
}

// marshalProbe encodes a value that the application may never encode itself. It returns nil after an error or a panic.
func marshalProbe(pointer reflect.Value) []byte {
	defer func() { _ = recover() }()
	encoded, _ := json.Marshal(pointer.Interface())
	return encoded
}

// checkMarshaler is checkJSONValue for a value with an encoding method.
func checkMarshaler(value reflect.Value, isUntyped bool) error {
	pointer := getAddress(value).Interface()
	if _, isRaw := pointer.(*json.RawMessage); isUntyped && !isRaw {
		return cmp.Or(checkPromotion(value, marshalAsText), newUntypedError(value.Type()))
	}
	switch marshaler := pointer.(type) {
	case *time.Time:
		if _, offset := marshaler.Zone(); offset%60 != 0 {
			return &fieldError{problem: fmt.Sprintf("has the zone offset %d s, whose seconds JSON omits; convert it to UTC", offset)}
		}
	case *big.Float:
		text := marshaler.Text('g', -1)
		if received, isValid := new(big.Float).SetString(text); isValid && received.Text('g', -1) != text &&
			received.Cmp(marshaler) != 0 && marshaler.Prec() > received.Prec() {
			return &fieldError{problem: fmt.Sprintf("has the precision %d, which its receiver rounds to %d bits", marshaler.Prec(), received.Prec())}
		}
	case json.Marshaler:
	case encoding.TextMarshaler:
		if text, _ := marshaler.MarshalText(); !utf8.Valid(text) { // json.Marshal has reported any error.
			return checkJSONValue(reflect.ValueOf(string(text)), false)
		}
	}
	return checkPromotion(value, marshalAsText)
}

func newUntypedError(valueType reflect.Type) error {
	return &fieldError{problem: fmt.Sprintf("has a %s in an interface, which would receive its encoding", valueType)}
}
