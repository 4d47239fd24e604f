package lossless

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
)

// escapePattern matches one escape sequence of a JSON string. Its group is a surrogate that is not part of a pair.
var escapePattern = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f]..)|\\.`)

// UnmarshalValue is json.Unmarshal, but refuses what that would drop or change. An unknown member may be zero.
func (c JSONCodec[T]) UnmarshalValue(data []byte, value *T) error {
	isDecoded := c.plan.decodeCompiled(data, reflect.ValueOf(value).Elem())
	if isDecoded {
		return nil
	}
	return unmarshalGeneral(data, value)
}

// unmarshalGeneral is UnmarshalValue for every type and text. value is a pointer.
func unmarshalGeneral(data []byte, value any) error {
	if err := checkUnicode(data); err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return err
	}
	valueType := reflect.TypeOf(value).Elem()
	if getTypeInfo(valueType).hasUnmarshaler {
		if string(bytes.TrimSpace(data)) == "null" {
			return checkDecodedNull(valueType, false)
		}
		return checkPromotedUnmarshaler(data, valueType)
	}
	if data[0] == '"' {
		return nil
	}
	// What a Go caller with the same type has sent needs no slow pass over its tokens.
	encoded, err := json.Marshal(value)
	if err == nil && bytes.Equal(encoded, data) {
		return nil
	}
	return checkNextValue(newDecoder(data), valueType, false)
}

func newDecoder(data []byte) *json.Decoder {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return decoder
}

// checkNextValue consumes a value that json.Unmarshal has accepted for valueType.
func checkNextValue(decoder *json.Decoder, valueType reflect.Type, isElement bool) error {
	isPointer := valueType.Kind() == reflect.Pointer
	valueType = dereferenceType(valueType)
	if getTypeInfo(valueType).hasUnmarshaler {
		var data json.RawMessage
		err := decoder.Decode(&data)
		if string(data) == "null" && !isPointer {
			return checkDecodedNull(valueType, isElement)
		}
		return cmp.Or(err, checkPromotedUnmarshaler(data, valueType))
	}
	token, err := decoder.Token()
	switch token {
	case json.Delim('{'):
		err = checkMembers(decoder, valueType)
	case json.Delim('['):
		err = checkElements(decoder, valueType)
	default:
		if err != nil || token == nil && isPointer {
			return err
		}
		return checkScalar(token, valueType, isElement)
	}
	if err == nil {
		_, err = decoder.Token()
	}
	return err
}

// checkPromotedUnmarshaler fails if the UnmarshalJSON of an embedded field drops a member of data that belongs to valueType.
func checkPromotedUnmarshaler(data []byte, valueType reflect.Type) error {
	embeddedIndex, value := findEmbeddedUnmarshaler(valueType), reflect.New(valueType)
	if embeddedIndex == nil {
		return nil
	}
	tree, _ := parseTree(data)
	object, _ := tree.(map[string]any)
	err := json.Unmarshal(data, value.Interface())
	for _, name := range slices.Sorted(maps.Keys(object)) {
		field := getTypeInfo(valueType).findField(name)
		if field == nil || isZeroTree(object[name]) || slices.Equal(field.Index[:min(len(field.Index), len(embeddedIndex))], embeddedIndex) {
			continue
		}
		if decoded, err := value.Elem().FieldByIndexErr(field.Index); err != nil || decoded.IsZero() {
			return &fieldError{[]string{"." + field.memberName}, fmt.Sprintf(
				"is dropped by the method UnmarshalJSON of the embedded %s; give that field a name", valueType.FieldByIndex(embeddedIndex).Type)}
		}
	}
	return err
}

// findEmbeddedUnmarshaler returns the index sequence of the innermost embedded field that has UnmarshalJSON, or nil.
func findEmbeddedUnmarshaler(valueType reflect.Type, outerTypes ...reflect.Type) []int {
	if valueType.Kind() != reflect.Struct {
		return nil
	}
	outerTypes = append(outerTypes, valueType)
	for field := range valueType.Fields() {
		if embedded := dereferenceType(field.Type); field.Anonymous && getTypeInfo(embedded).hasUnmarshaler && !slices.Contains(outerTypes, embedded) {
			return slices.Concat(field.Index, findEmbeddedUnmarshaler(embedded, outerTypes...))
		}
	}
	return nil
}

// getElementType returns the type of the elements of a container that decodes into containerType.
func getElementType(containerType reflect.Type) reflect.Type {
	if containerType.Kind() == reflect.Interface {
		return containerType
	}
	return containerType.Elem()
}

func checkElements(decoder *json.Decoder, listType reflect.Type) error {
	index := 0
	for ; decoder.More(); index++ {
		if listType.Kind() == reflect.Array && index == listType.Len() {
			return &fieldError{problem: fmt.Sprintf("has more than %d elements", index)}
		}
		if err := checkNextValue(decoder, getElementType(listType), true); err != nil {
			return prependPath(fmt.Sprintf("[%d]", index), err)
		}
	}
	if listType.Kind() == reflect.Array && index < listType.Len() {
		return &fieldError{problem: fmt.Sprintf("has %d elements, expected %d", index, listType.Len())}
	}
	return nil
}

func checkMembers(decoder *json.Decoder, objectType reflect.Type) error {
	info, isPresent := getTypeInfo(objectType), map[any]bool{}
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		name := token.(string)
		switch field := info.findField(name); {
		case objectType.Kind() != reflect.Struct:
			err = checkNextValue(decoder, getElementType(objectType), true)
		case field != nil:
			name = field.memberName
			err = checkNextField(decoder, field)
		default:
			err = checkUnknownMember(decoder)
		}
		key := decodeKey(name, objectType)
		if isPresent[key] {
			err = &fieldError{problem: "is repeated"}
		}
		if err != nil {
			return prependPath(fmt.Sprintf(".%.64s", name), err)
		}
		isPresent[key] = true
	}
	return nil
}

// checkNextField is checkNextValue for field. With the option "string", encoding/json takes a quoted null for null.
func checkNextField(decoder *json.Decoder, field *jsonField) error {
	if kind := field.Type.Kind(); kind > reflect.Float64 || !field.hasOption("string") || getTypeInfo(field.Type).hasUnmarshaler {
		return checkNextValue(decoder, field.Type, false)
	}
	token, err := decoder.Token()
	if token == "null" {
		token = nil
	}
	return cmp.Or(err, checkScalar(token, field.Type, false))
}

// decodeKey returns the map key that name decodes to, which several spellings may share, or else name.
func decodeKey(name string, objectType reflect.Type) any {
	if objectType.Kind() != reflect.Map || objectType.Key() == reflect.TypeFor[string]() {
		return name
	}
	entries := reflect.New(reflect.MapOf(objectType.Key(), reflect.TypeFor[int]()))
	if json.Unmarshal(encodeTree(map[string]int{name: 0}), entries.Interface()) != nil {
		return name
	}
	return entries.Elem().MapKeys()[0].Interface()
}

func checkUnknownMember(decoder *json.Decoder) error {
	var tree any
	err := decoder.Decode(&tree)
	if err == nil && !isZeroTree(tree) {
		return &fieldError{problem: "is unknown"}
	}
	return err
}
