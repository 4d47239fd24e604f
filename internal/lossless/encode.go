// Package lossless makes the encodings of a procedure's input and output fail where they would drop or change data.
package lossless

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/proto"
)

// maxExactInteger is the bound of the integers that a float64 represents exactly.
const maxExactInteger = 1 << 53

// fieldError says why the value at a path would not arrive unchanged.
type fieldError struct {
	// path has its innermost element first.
	path    []string
	problem string
}

func (e *fieldError) Error() string {
	if len(e.path) == 0 {
		return "the value " + e.problem
	}
	path := slices.Clone(e.path)
	slices.Reverse(path)
	return fmt.Sprintf("field %.512s %s", strings.TrimPrefix(strings.Join(path, ""), "."), e.problem)
}

func prependPath(element string, err error) error {
	if failure, ok := errors.AsType[*fieldError](err); ok {
		failure.path = append(failure.path, element)
	}
	return err
}

// marshalFunc calls an encoding method of pointer. It returns errors.ErrUnsupported if there is none.
type marshalFunc func(pointer any) ([]byte, error)

func marshalAsText(pointer any) ([]byte, error) {
	switch marshaler := pointer.(type) {
	case json.Marshaler:
		return marshaler.MarshalJSON()
	case encoding.TextMarshaler:
		return marshaler.MarshalText()
	}
	return nil, errors.ErrUnsupported
}

func marshalAsBinary(pointer any) ([]byte, error) {
	switch marshaler := pointer.(type) {
	case encoding.BinaryAppender:
		return marshaler.AppendBinary(nil)
	case proto.Message:
		return AppendProto(nil, marshaler)
	}
	return nil, errors.ErrUnsupported
}

// HasEmbeddedField reports whether valueType is, or points to, a struct that may have promoted methods.
func HasEmbeddedField(valueType reflect.Type) bool {
	valueType = dereferenceType(valueType)
	return valueType.Kind() == reflect.Struct &&
		slices.ContainsFunc(reflect.VisibleFields(valueType), func(field reflect.StructField) bool { return field.Anonymous })
}

// CheckEmbedding fails if the binary or protobuf encoding of *pointer is that of an embedded field alone.
func CheckEmbedding(pointer any) error {
	return checkPromotion(reflect.Indirect(reflect.ValueOf(pointer).Elem()), marshalAsBinary)
}

// checkPromotion compares encodings, because reflection does not tell a promoted method from a declared one.
func checkPromotion(value reflect.Value, marshal marshalFunc) error {
	if value.Kind() != reflect.Struct {
		return nil
	}
	for index := range value.NumField() {
		embeddedField := value.Type().Field(index)
		if !embeddedField.Anonymous {
			continue
		}
		value = getAddress(value).Elem()
		embedded := reflect.Indirect(value.Field(index))
		if !embedded.IsValid() || !hasSameEncoding(embedded, value, marshal) {
			continue
		}
		for field, fieldValue := range value.Fields() {
			if field.Index[0] != index && !isExcluded(field) && !fieldValue.IsZero() {
				return &fieldError{[]string{"." + field.Name}, fmt.Sprintf(
					"is omitted by the encoding method of the embedded %s; give that field a name", embeddedField.Type)}
			}
		}
		return prependPath("."+embeddedField.Name, checkPromotion(embedded, marshal))
	}
	return nil
}

func hasSameEncoding(embedded, outer reflect.Value, marshal marshalFunc) bool {
	embeddedData, err := marshal(getAddress(embedded).Interface())
	if err != nil {
		return false
	}
	outerData, err := marshal(getAddress(outer).Interface())
	return err == nil && bytes.Equal(embeddedData, outerData)
}

// getAddress returns a pointer to value or to a copy. Its methods are callable also for an unexported embedded field.
func getAddress(value reflect.Value) reflect.Value {
	if value.CanAddr() {
		return reflect.NewAt(value.Type(), value.Addr().UnsafePointer())
	}
	pointer := reflect.New(value.Type())
	pointer.Elem().Set(value)
	return pointer
}

// checkJSONValue fails for a part of value that encoding/json drops or changes. value has no cycle. isUntyped
// reports that it is inside an interface, where a number decodes as a float64.
func checkJSONValue(value reflect.Value, isUntyped bool) error {
	if !value.IsValid() {
		return nil
	}
	info := getTypeInfo(value.Type())
	if info.hasMarshaler || info.hasPointerMarshaler && value.CanAddr() {
		return checkMarshaler(value, isUntyped)
	}
	switch value.Kind() {
	case reflect.String:
		if !utf8.ValidString(value.String()) {
			return &fieldError{problem: fmt.Sprintf("has the string %.64q, which is not valid UTF-8", value.String())}
		}
	case reflect.Pointer, reflect.Interface:
		if target := value.Elem(); value.Kind() == reflect.Pointer && isNilable(target.Kind()) && target.IsNil() {
			return &fieldError{problem: fmt.Sprintf("points to a nil %s, and would arrive as a nil pointer", target.Type())}
		}
		return checkJSONValue(value.Elem(), isUntyped || value.Kind() == reflect.Interface)
	case reflect.Slice, reflect.Array:
		return checkJSONList(value, isUntyped)
	case reflect.Map:
		for key, element := range value.Seq2() {
			if err := cmp.Or(checkJSONValue(key, false), checkJSONValue(element, isUntyped)); err != nil {
				return prependPath(fmt.Sprintf("[%.64q]", fmt.Sprint(key)), err)
			}
		}
	case reflect.Struct:
		return checkJSONStruct(value, info, isUntyped)
	default:
		if isUntyped && isLargeInteger(value) {
			return &fieldError{problem: fmt.Sprintf("has the integer %v in an interface, which rounds it to a float64", value)}
		}
	}
	return nil
}

func isLargeInteger(value reflect.Value) bool {
	if value.CanInt() {
		return value.Int() > maxExactInteger || value.Int() < -maxExactInteger
	}
	return value.CanUint() && value.Uint() > maxExactInteger
}

func checkJSONList(list reflect.Value, isUntyped bool) error {
	if list.Type().Elem().Kind() == reflect.Uint8 {
		if isUntyped && list.Kind() == reflect.Slice && !list.IsNil() {
			return newUntypedError(list.Type())
		}
		return nil
	}
	for index := range list.Len() {
		if err := checkJSONValue(list.Index(index), isUntyped); err != nil {
			return prependPath(fmt.Sprintf("[%d]", index), err)
		}
	}
	return nil
}

func checkJSONStruct(value reflect.Value, info *typeInfo, isUntyped bool) error {
	var embeddedPointer string
	for _, field := range info.fields {
		fieldValue, err := value.FieldByIndexErr(field.Index)
		switch {
		case err != nil:
			continue // The field belongs to an embedded pointer that is nil.
		case field.omission == "":
			err = cmp.Or(checkJSONValue(fieldValue, isUntyped), checkOmittedZero(field, fieldValue))
			if field.embeddedPointer != embeddedPointer {
				embeddedPointer = field.embeddedPointer
				err = cmp.Or(err, checkEmbeddedPointer(value, info, embeddedPointer))
			}
		case !fieldValue.IsZero():
			err = &fieldError{problem: field.omission + `, so JSON omits it; rename it or tag it json:"-"`}
		}
		if err != nil {
			return prependPath("."+field.Name, err)
		}
	}
	return nil
}

// AppendValue appends the JSON encoding of *pointer to buffer. Its error names a field that would not arrive unchanged.
func (c JSONCodec[T]) AppendValue(buffer []byte, pointer *T) ([]byte, error) {
	if data, isEncoded := c.plan.appendCompiled(buffer, unsafe.Pointer(pointer)); isEncoded {
		return data, nil
	}
	return appendGeneral(buffer, pointer)
}

// appendGeneral is AppendValue for every type and value.
func appendGeneral(buffer []byte, pointer any) ([]byte, error) {
	data, err := json.Marshal(pointer)
	if err != nil {
		return buffer, err
	}
	if cap(buffer) > 0 {
		data = append(buffer, data...)
	}
	return data, checkJSONValue(reflect.ValueOf(pointer).Elem(), false)
}
