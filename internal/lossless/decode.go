package lossless

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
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
	if getTypeInfo(valueType).hasUnmarshaler || data[0] == '"' {
		return nil
	}
	// What a Go caller with the same type has sent needs no slow pass over its tokens.
	encoded, err := json.Marshal(value)
	if err == nil && bytes.Equal(encoded, data) {
		return nil
	}
	return checkNextValue(newDecoder(data), valueType)
}

func newDecoder(data []byte) *json.Decoder {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return decoder
}

// checkNextValue consumes a value that json.Unmarshal has accepted for valueType.
func checkNextValue(decoder *json.Decoder, valueType reflect.Type) error {
	valueType = dereferenceType(valueType)
	if getTypeInfo(valueType).hasUnmarshaler {
		return decoder.Decode(new(json.RawMessage))
	}
	token, err := decoder.Token()
	switch token {
	case json.Delim('{'):
		err = checkMembers(decoder, valueType)
	case json.Delim('['):
		err = checkElements(decoder, valueType)
	default:
		if number, isNumber := token.(json.Number); isNumber && valueType.Kind() == reflect.Interface {
			integer, _ := number.Int64() // A fraction gives 0, and an overflow gives the bound of int64.
			return checkJSONValue(reflect.ValueOf(integer), true)
		}
		return err
	}
	if err == nil {
		_, err = decoder.Token()
	}
	return err
}

// getElementType returns the type of the elements of a container that decodes into containerType.
func getElementType(containerType reflect.Type) reflect.Type {
	if containerType.Kind() == reflect.Interface {
		return containerType
	}
	return containerType.Elem()
}

func checkElements(decoder *json.Decoder, listType reflect.Type) error {
	for index := 0; decoder.More(); index++ {
		if listType.Kind() == reflect.Array && index == listType.Len() {
			return &fieldError{problem: fmt.Sprintf("has more than %d elements", index)}
		}
		if err := checkNextValue(decoder, getElementType(listType)); err != nil {
			return prependPath(fmt.Sprintf("[%d]", index), err)
		}
	}
	return nil
}

func checkMembers(decoder *json.Decoder, objectType reflect.Type) error {
	info, isPresent := getTypeInfo(objectType), map[string]bool{}
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		name := token.(string)
		switch field := info.findField(name); {
		case objectType.Kind() != reflect.Struct:
			err = checkNextValue(decoder, getElementType(objectType))
		case field != nil:
			name = field.memberName
			err = checkNextValue(decoder, field.Type)
		default:
			err = checkUnknownMember(decoder)
		}
		if isPresent[name] {
			err = &fieldError{problem: "is repeated"}
		}
		if err != nil {
			return prependPath(fmt.Sprintf(".%.64s", name), err)
		}
		isPresent[name] = true
	}
	return nil
}

func checkUnknownMember(decoder *json.Decoder) error {
	var tree any
	err := decoder.Decode(&tree)
	if err == nil && !isZeroTree(tree) {
		return &fieldError{problem: "is unknown"}
	}
	return err
}
