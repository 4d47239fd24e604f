package lossless

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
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
