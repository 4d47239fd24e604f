package lossless

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strconv"
	"strings"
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
		// An overflow gives the bound of int64.
		if integer, _ := number.Int64(); integer > maxExactInteger || integer < -maxExactInteger {
			return newLargeIntegerError(number)
		}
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
	encoded, _ := marshalJSON(value.Elem())               // The application may never encode this value, so an error is no fault.
	tree, _ := parseTree(encoded)
	_, isNumber := tree.(json.Number)
	_, isText := tree.(string)
	if value.Elem().IsZero() && (isNumber || tree == false || isElement && isText) {
		return &fieldError{problem: fmt.Sprintf("is missing: null is not a value of %s", valueType)}
	}
	return nil
}

func newLargeIntegerError(integer any) error {
	return &fieldError{problem: fmt.Sprintf("has the integer %.64s in an interface, which rounds it to a float64", fmt.Sprint(integer))}
}
