package lossless

import (
	"bytes"
	"reflect"
	"strings"
	"time"
)

// isOmitted reports whether the option omitempty or omitzero of field applies to value.
func isOmitted(field *jsonField, value reflect.Value) bool {
	if field.hasOption("omitempty") {
		switch value.Kind() {
		case reflect.Struct:
		case reflect.Array, reflect.Map, reflect.Slice:
			if value.Len() == 0 {
				return true
			}
		default:
			if value.IsZero() {
				return true
			}
		}
	}
	return field.hasOption("omitzero") && isDeclaredZero(value)
}

// isDeclaredZero prefers the method IsZero, as encoding/json does.
func isDeclaredZero(value reflect.Value) bool {
	type zeroReporter interface{ IsZero() bool }
	pointer := getAddress(value)
	if value.Kind() == reflect.Pointer && !value.IsNil() {
		pointer = pointer.Elem()
	}
	if reporter, hasMethod := reflect.TypeAssert[zeroReporter](pointer); hasMethod {
		return reporter.IsZero()
	}
	return value.IsZero()
}

// checkOmittedZero fails if a method IsZero makes omitzero drop content of value.
func checkOmittedZero(field *jsonField, value reflect.Value) error {
	if !field.hasOption("omitzero") || value.IsZero() || dereferenceType(field.Type) == reflect.TypeFor[time.Time]() || !isDeclaredZero(value) {
		return nil
	}
	// After an error the text is nil, which counts as zero.
	text, zeroText := marshalProbe(getAddress(value)), marshalProbe(reflect.New(dereferenceType(field.Type)))
	if tree, _ := parseTree(text); isZeroTree(tree) || bytes.Equal(text, zeroText) {
		return nil
	}
	return &fieldError{problem: "differs from the zero value, but omitzero drops it because its method IsZero returns true"}
}

// checkEmbeddedPointer fails if no member of value makes its receiver allocate embeddedPointer, which is not nil.
func checkEmbeddedPointer(value reflect.Value, info *typeInfo, embeddedPointer string) error {
	if embeddedPointer == "" {
		return nil
	}
	for _, field := range info.fields {
		fieldValue, err := value.FieldByIndexErr(field.Index)
		if err == nil && field.omission == "" && strings.HasPrefix(field.embeddedPointer+"\x00", embeddedPointer+"\x00") && !isOmitted(field, fieldValue) {
			return nil
		}
	}
	return &fieldError{problem: "is omitted, like each other field of its embedded pointer, which would arrive as nil"}
}
