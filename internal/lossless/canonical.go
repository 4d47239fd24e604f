package lossless

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/galloway-freight/fencetx/internal/invariant"
)

// checkUnicode fails for what encoding/json would replace with U+FFFD. The error quotes the text before it.
func checkUnicode(data []byte) error {
	const excerptBytes = 96
	end := 0
	if !utf8.Valid(data) {
		for isValid := true; isValid; {
			character, size := utf8.DecodeRune(data[end:])
			isValid = character != utf8.RuneError || size > 1
			end += size
		}
	} else if bytes.Contains(data, []byte(`\ud`)) || bytes.Contains(data, []byte(`\uD`)) {
		for _, match := range escapePattern.FindAllSubmatchIndex(data, -1) {
			end = max(end, match[3])
		}
	}
	if end == 0 {
		return nil
	}
	return fmt.Errorf("the string at the end of %q is not valid UTF-8", data[max(end-excerptBytes, 0):end])
}

// CanonicalizeJSON implements hosting.Canonicalizer for the JSON encoding of a T. It sorts members, removes whitespace,
// and removes the members of structs that are zero. A map's entry and a pointer to a zero stay. It returns malformed
// data unchanged.
func CanonicalizeJSON[T any](data []byte, listsZeroMembers bool) (canonical []byte, zeroMembers []string) {
	if !listsZeroMembers {
		if canonical := getPlan(reflect.TypeFor[T]()).canonicalizeCompiled(data); canonical != nil {
			return canonical, nil
		}
	}
	tree, isValid := parseTree(data)
	if !isValid {
		return data, nil
	}
	removed := memberSet{}
	removed.removeZeroMembers(tree, reflect.TypeFor[T]())
	return encodeTree(tree), slices.Sorted(maps.Keys(removed))
}

func parseTree(data []byte) (tree any, isValid bool) {
	isValid = json.Valid(data) && checkUnicode(data) == nil && newDecoder(data).Decode(&tree) == nil
	return tree, isValid
}

func encodeTree(tree any) []byte {
	data, err := json.Marshal(tree)
	invariant.Check(err == nil, "a decoded JSON value can be encoded")
	return data
}

// memberSet has the text of each removed member, such as `"count":0`.
type memberSet map[string]bool

// removeZeroMembers changes tree, which is the parsed encoding of a valueType.
func (s memberSet) removeZeroMembers(tree any, valueType reflect.Type) {
	valueType = dereferenceType(valueType)
	info := getTypeInfo(valueType)
	if info.hasUnmarshaler {
		return
	}
	list, _ := tree.([]any)
	object, _ := tree.(map[string]any)
	switch valueType.Kind() {
	case reflect.Slice, reflect.Array:
		for _, element := range list {
			s.removeZeroMembers(element, valueType.Elem())
		}
	case reflect.Map:
		for _, element := range object {
			s.removeZeroMembers(element, valueType.Elem())
		}
	case reflect.Struct:
		for name, member := range object {
			var memberType reflect.Type
			if field := info.findField(name); field != nil {
				memberType = field.Type
				s.removeZeroMembers(member, memberType)
			}
			if text := getZeroText(member, memberType); text != nil {
				s[string(encodeTree(name))+":"+string(text)] = true
				delete(object, name)
			}
		}
	}
}

// getZeroText returns the text that Go encodes for member if it is zero, and otherwise nil. memberType is nil if it is unknown.
func getZeroText(member any, memberType reflect.Type) []byte {
	if memberType == nil {
		if isZeroTree(member) {
			return encodeTree(member)
		}
		return nil
	}
	// Decoding a container at each level of a recursive type would take quadratic time.
	object, _ := member.(map[string]any)
	if _, isList := member.([]any); len(object) > 0 || isList && memberType.Kind() != reflect.Array {
		return nil
	}
	decoded := reflect.New(memberType)
	if json.Unmarshal(encodeTree(member), decoded.Interface()) != nil || !decoded.Elem().IsZero() {
		return nil
	}
	text, _ := json.Marshal(decoded.Interface()) // After an error text is nil, and the member stays.
	return text
}

// isZeroTree reports whether tree, whose type is unknown, is the encoding of a zero or empty value.
func isZeroTree(tree any) bool {
	switch value := tree.(type) {
	case map[string]any:
		for _, member := range value {
			if !isZeroTree(member) {
				return false
			}
		}
		return true
	case []any:
		return len(value) == 0
	case json.Number:
		return strings.Trim(string(value), "-0.") == ""
	case string:
		return value == "" || value == time.Time{}.Format(time.RFC3339)
	case bool:
		return !value
	}
	return true
}
