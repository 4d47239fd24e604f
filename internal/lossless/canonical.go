package lossless

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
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
// and removes the members of structs that are zero or empty. A map's entry and a pointer to a zero stay. It returns
// malformed data unchanged.
func CanonicalizeJSON[T any](data []byte, describesEarlierForms bool) ([]byte, *EarlierForms) {
	if p := getPlan(reflect.TypeFor[T]()); !describesEarlierForms && !p.hasEmbeddedPointer {
		if canonical := p.canonicalizeCompiled(data); canonical != nil {
			return canonical, nil
		}
	}
	return canonicalizeGeneral(data, reflect.TypeFor[T]())
}

func canonicalizeGeneral(data []byte, valueType reflect.Type) ([]byte, *EarlierForms) {
	tree, isValid := parseTree(data)
	if !isValid {
		return data, nil
	}
	remover := zeroRemover{removed: map[string]bool{}}
	canonical := remover.encodeCanonical(tree, valueType)
	return canonical, &EarlierForms{ZeroMembers: slices.Sorted(maps.Keys(remover.removed)), data: data, canonical: canonical, valueType: valueType}
}

// encodeCanonical changes tree, which is the parsed encoding of a valueType.
func (s zeroRemover) encodeCanonical(tree any, valueType reflect.Type) []byte {
	s.removeZeroMembers(tree, valueType)
	canonical := encodeTree(tree)
	if getPlan(valueType).hasEmbeddedPointer && !s.keepsEmpty() {
		// No form that keeps empty lists ends so.
		canonical = append(canonical, 0)
	}
	return canonical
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

type zeroRemover struct {
	// removed, unless nil, receives the text of each removed member.
	removed map[string]bool
	// keepsMember is nil except in the searches of EarlierForms. It decides whether a zero member that an earlier form has
	// kept is present. isInInput tells a member of the input from one that the form would add.
	keepsMember func(field *jsonField, isInInput bool) bool
	// hasZeroEmbedded, unless nil, selects the form that kept empty lists and maps, and ignored embedded pointers. It becomes
	// true if an embedded pointer is nil or has only zero and empty members.
	hasZeroEmbedded *bool
}

func (s zeroRemover) keepsEmpty() bool { return s.hasZeroEmbedded != nil }

// removeZeroMembers changes tree, which is the parsed encoding of a valueType.
func (s zeroRemover) removeZeroMembers(tree any, valueType reflect.Type) {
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
		for _, element := range s.iterateMembers(object) {
			s.removeZeroMembers(element, valueType.Elem())
		}
	case reflect.Struct:
		if object != nil {
			s.removeZeroFields(object, info)
		}
	}
}

// iterateMembers sorts the members if keepsMember is set, because that function identifies a choice by its index.
func (s zeroRemover) iterateMembers(object map[string]any) iter.Seq2[string, any] {
	if s.keepsMember == nil {
		return maps.All(object)
	}
	return func(yield func(string, any) bool) {
		for _, name := range slices.Sorted(maps.Keys(object)) {
			if !yield(name, object[name]) {
				return
			}
		}
	}
}

func (s zeroRemover) removeZeroFields(object map[string]any, info *typeInfo) {
	var embeddedPointers []string
	var kept, nonzero []*jsonField
	for name, member := range s.iterateMembers(object) {
		var memberType reflect.Type
		field := info.findField(name)
		if field != nil {
			memberType, embeddedPointers = field.Type, append(embeddedPointers, field.embeddedPointer)
			s.removeZeroMembers(member, memberType)
		}
		text := getZeroText(member, memberType)
		wasKept := s.keepsEmpty() && field != nil && isEmptyTree(member, memberType)
		if text == nil && field != nil && (isEncodedZero(member, memberType, field.isQuoted()) || member == nil && field.hasNullAsZero()) {
			text, wasKept = encodeTree(member), s.keepsMember != nil
		}
		if text == nil && s.keepsEmpty() {
			nonzero = append(nonzero, field)
		}
		if text == nil || wasKept && s.keepsMember(field, true) {
			kept = append(kept, field)
			continue
		}
		if s.removed != nil {
			s.removed[string(encodeTree(name))+":"+string(text)] = true
		}
		delete(object, name)
	}
	if !s.keepsEmpty() {
		for _, name := range embeddedPointers {
			for ; name != ""; name = name[:strings.LastIndexByte(name, 0)] {
				object[name] = true
			}
		}
	}
	if s.keepsMember != nil {
		s.addZeroFields(object, info, kept, nonzero)
	}
}

// addZeroFields adds the members that s.keepsMember selects, unless their fields are in kept.
// nonzero is kept without the zero and empty ones.
func (s zeroRemover) addZeroFields(object map[string]any, info *typeInfo, kept, nonzero []*jsonField) {
	for _, field := range info.fields {
		provesAllocation := func(other *jsonField) bool {
			return other != nil && strings.HasPrefix(other.embeddedPointer+"\x00", field.embeddedPointer+"\x00")
		}
		if s.keepsEmpty() && field.omission == "" && field.embeddedPointer != "" && !slices.ContainsFunc(nonzero, provesAllocation) {
			*s.hasZeroEmbedded = true
		}
		// A member would allocate its embedded pointer.
		isUnderNil := !s.keepsEmpty() && field.embeddedPointer != "" && object[field.embeddedPointer] == nil
		if field.omission != "" || isUnderNil || slices.Contains(kept, field) {
			continue
		}
		zero := field.getEncodedZero()
		if zero == nil && s.keepsEmpty() {
			zero = getEmptyTree(field.Type)
		}
		if zero != nil && s.keepsMember(field, false) {
			object[field.memberName] = zero
		} else if field.Type.Kind() == reflect.Struct {
			nested := map[string]any{}
			s.removeZeroMembers(nested, field.Type)
			if len(nested) > 0 {
				object[field.memberName] = nested
			}
		}
	}
}

// isEncodedZero reports a zero that getZeroText does not know, and that earlier canonical forms have therefore kept:
// one in quotes, or an object or a list that a method decodes.
func isEncodedZero(member any, memberType reflect.Type, isQuoted bool) bool {
	var text []byte
	switch value := member.(type) {
	case string:
		if !isQuoted || value == "null" {
			return false
		}
		text = []byte(value)
	case map[string]any, []any:
		if !getTypeInfo(memberType).hasUnmarshaler {
			return false
		}
		text = encodeTree(member)
	default:
		return false
	}
	decoded := reflect.New(memberType)
	if json.Unmarshal(text, decoded.Interface()) != nil {
		return false
	}
	// A method may decode a text with content to no element.
	kind := memberType.Kind()
	return decoded.Elem().IsZero() || (kind == reflect.Slice || kind == reflect.Map) && decoded.Elem().Len() == 0 && len(text) == len("[]")
}

// computeEncodedZero returns the parsed member that Go encodes for a zero or empty field, if getZeroText does not know it, or nil.
func computeEncodedZero(field *jsonField) any {
	if field.hasNullAsZero() {
		return json.RawMessage("null")
	}
	zero := reflect.New(field.Type).Elem()
	if kind := zero.Kind(); kind == reflect.Slice {
		zero = reflect.MakeSlice(field.Type, 0, 0)
	} else if kind == reflect.Map {
		zero = reflect.MakeMap(field.Type)
	}
	text, _ := marshalJSON(zero) // After an error member is nil.
	member, _ := parseTree(text)
	if field.isQuoted() && !getTypeInfo(field.Type).hasPointerMarshaler {
		member = string(text)
	}
	if !isEncodedZero(member, field.Type, field.isQuoted()) || getZeroText(member, field.Type) != nil {
		return nil
	}
	return member
}

// getEmptyTree returns the parsed encoding of a list or map of valueType without elements, or nil for another type.
func getEmptyTree(valueType reflect.Type) any {
	switch kind := valueType.Kind(); {
	case kind != reflect.Map && kind != reflect.Slice || getTypeInfo(valueType).hasUnmarshaler:
		return nil
	case kind == reflect.Map:
		return map[string]any{}
	case valueType.Elem().Kind() == reflect.Uint8:
		return ""
	default:
		return []any{}
	}
}

func isEmptyTree(tree any, valueType reflect.Type) bool {
	return tree != nil && reflect.DeepEqual(tree, getEmptyTree(valueType))
}

// getZeroText returns the text that Go encodes for member if it is zero, and otherwise nil. memberType is nil if it is unknown.
func getZeroText(member any, memberType reflect.Type) []byte {
	if memberType == nil {
		if isZeroTree(member) {
			return encodeTree(member)
		}
		return nil
	}
	if isEmptyTree(member, memberType) {
		return encodeTree(member)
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
