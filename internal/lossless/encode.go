// Package lossless makes the encodings of a procedure's input and output fail where they would drop or change data.
package lossless

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"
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

// HasEmbeddedField reports whether valueType is, or points to, a struct that may have promoted methods.
func HasEmbeddedField(valueType reflect.Type) bool {
	valueType = dereferenceType(valueType)
	return valueType.Kind() == reflect.Struct &&
		slices.ContainsFunc(reflect.VisibleFields(valueType), func(field reflect.StructField) bool { return field.Anonymous })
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

// AppendValue appends the JSON encoding of *pointer to buffer. Its error names a field that would not arrive unchanged.
func (c JSONCodec[T]) AppendValue(buffer []byte, pointer *T) ([]byte, error) {
	if data, isEncoded := c.plan.appendCompiled(buffer, unsafe.Pointer(pointer)); isEncoded {
		return data, nil
	}
	return appendGeneral(buffer, pointer)
}

// appendGeneral is AppendValue for every type and value.
func appendGeneral(buffer []byte, pointer any) ([]byte, error) {
	value := reflect.ValueOf(pointer).Elem()
	data, err := marshalJSON(value)
	if err != nil {
		return buffer, locateMarshalError(value, err, 0)
	}
	if !isPlainScalar(value) {
		if data, err = checkJSONRoundTrip(data, value); err != nil {
			return buffer, err
		}
	}
	if cap(buffer) > 0 {
		data = append(buffer, data...)
	}
	return data, nil
}

// isPlainScalar reports whether value is a float, a byte slice or valid text, and has no methods that could change it.
func isPlainScalar(value reflect.Value) bool {
	valueType := value.Type()
	isScalar := value.CanFloat() || valueType == reflect.TypeFor[[]byte]() || value.Kind() == reflect.String && utf8.ValidString(value.String())
	return isScalar && !getTypeInfo(valueType).hasOwnEncoding && valueType != reflect.TypeFor[json.Number]()
}

// callRecovering returns the error or the panic of a function that calls methods of the application's types.
func callRecovering(function func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	return function()
}

func marshalJSON(value reflect.Value) (data []byte, err error) {
	err = callRecovering(func() (err error) {
		data, err = json.Marshal(getAddress(value).Interface())
		return err
	})
	return data, err
}

// locateMarshalError attributes cause, the error of marshalJSON for value, to the innermost part that fails by itself.
func locateMarshalError(value reflect.Value, cause error, depth int) error {
	for value.Kind() == reflect.Pointer || value.Kind() == reflect.Interface {
		if depth++; value.IsNil() || depth > maxCompiledDepth {
			break
		}
		value = value.Elem()
	}
	if err := findNilEmbedded(value); err != nil {
		return err
	}
	if depth < maxCompiledDepth && !getTypeInfo(value.Type()).hasPointerMarshaler {
		for name, part := range iterateParts(value) {
			if _, err := marshalJSON(part); err != nil {
				return prependPath(name, locateMarshalError(part, err, depth+1))
			}
		}
	}
	return &fieldError{problem: fmt.Sprintf("cannot be encoded: %.512v", cause)}
}

// findNilEmbedded returns an error if value is a struct with a nil embedded pointer whose encoding methods it promotes.
func findNilEmbedded(value reflect.Value) error {
	if value.Kind() != reflect.Struct {
		return nil
	}
	for field, embedded := range value.Fields() {
		if field.Anonymous && embedded.Kind() == reflect.Pointer && embedded.IsNil() && getTypeInfo(field.Type.Elem()).hasOwnEncoding {
			return &fieldError{[]string{"." + field.Name}, "is a nil embedded pointer, whose encoding method fails; give that field a name"}
		}
	}
	return nil
}

// iterateParts yields the path element and the value of each field or element that encoding/json encodes.
func iterateParts(value reflect.Value) iter.Seq2[string, reflect.Value] {
	return func(yield func(string, reflect.Value) bool) {
		switch value.Kind() {
		case reflect.Struct:
			value = getAddress(value).Elem()
			for _, field := range getTypeInfo(value.Type()).fields {
				if part, err := value.FieldByIndexErr(field.Index); err == nil && field.omission == "" && !yield("."+field.Name, getAddress(part).Elem()) {
					return
				}
			}
		case reflect.Slice, reflect.Array, reflect.Map:
			for key, element := range value.Seq2() {
				if !yield(formatIndex(value, key), element) {
					return
				}
			}
		}
	}
}

// formatIndex returns the path element for key, which is an index or a map key of container.
func formatIndex(container, key reflect.Value) string {
	if container.Kind() == reflect.Map {
		return fmt.Sprintf("[%.64q]", fmt.Sprint(key))
	}
	return fmt.Sprintf("[%v]", key)
}
