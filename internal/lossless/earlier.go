package lossless

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// maxCombinedFields and maxEarlierBytes bound the work of IterateCanonicals.
const maxCombinedFields, maxEarlierBytes = 8, 8 << 20

// EarlierForms derives from an input the texts whose digests earlier releases have stored with idempotency keys.
type EarlierForms struct {
	// ZeroMembers has the text of each member of the input that is zero, such as `"count":0`.
	ZeroMembers []string

	data, canonical []byte
	valueType       reflect.Type
}

// IsEqualInput reports whether text encodes the same input.
func (f *EarlierForms) IsEqualInput(text []byte) bool {
	isEqual := func(text []byte) bool {
		canonical, _ := canonicalizeGeneral(text, f.valueType)
		return bytes.Equal(canonical, f.canonical)
	}
	return isEqual(text) || isEqual(f.reencodeText(text))
}

// reencodeText returns what Go encodes for the value of text, or nil.
func (f *EarlierForms) reencodeText(text []byte) []byte {
	value := reflect.New(f.valueType).Interface()
	if unmarshalGeneral(text, value) != nil {
		return nil
	}
	encoded, _ := json.Marshal(value) // After an error encoded is nil.
	return encoded
}

// IterateEncodings yields what a Go client may have sent for the input or for one that differs in an embedded pointer.
func (f *EarlierForms) IterateEncodings(yield func([]byte) bool) {
	tree, isValid := parseTree(f.reencodeText(f.data))
	if !isValid {
		return
	}
	packages := map[string]bool{}
	visitTypes(f.valueType, map[reflect.Type]bool{}, func(visited reflect.Type) { packages[visited.PkgPath()] = true })
	styles := []encodingStyle{{}, {allocatesEmbedded: true}}
	for _, path := range slices.Sorted(maps.Keys(packages)) {
		styles = append(styles, encodingStyle{untaggedPackage: path}, encodingStyle{untaggedPackage: path, hasEmptyLists: true})
	}
	isYielded := map[string]bool{string(f.data): true}
	for _, style := range styles {
		text := style.appendValue(nil, tree, f.valueType)
		if !isYielded[string(text)] && !yield(text) {
			return
		}
		isYielded[string(text)] = true
	}
}

// encodingStyle is a way in which Go has encoded a value.
type encodingStyle struct {
	// untaggedPackage, unless empty, had types without tags and without names for their integers, as freight in release 0.1.0.
	untaggedPackage                  string
	allocatesEmbedded, hasEmptyLists bool
}

// appendValue appends tree, which is what Go encodes today for a valueType, or nil for an omitted one.
func (s encodingStyle) appendValue(text []byte, tree any, valueType reflect.Type) []byte {
	if tree == nil && s.hasEmptyLists && valueType.Kind() == reflect.Slice {
		tree = []any{}
	} else if tree == nil {
		zero, _ := json.Marshal(reflect.New(valueType).Interface()) // After an error tree stays nil.
		tree, _ = parseTree(zero)
	}
	valueType = dereferenceType(valueType)
	isUntagged, value := s.untaggedPackage != "" && valueType.PkgPath() == s.untaggedPackage, reflect.New(valueType)
	list, isList := tree.([]any)
	object, isObject := tree.(map[string]any)
	switch {
	case isUntagged && tree != nil && value.Elem().CanUint() && json.Unmarshal(encodeTree(tree), value.Interface()) == nil:
		return fmt.Append(text, value.Elem().Uint())
	case getTypeInfo(valueType).hasPointerMarshaler || valueType.Kind() == reflect.Interface || !isList && !isObject:
		return append(text, encodeTree(tree)...)
	case isList:
		text = append(text, '[')
		for _, element := range list {
			text = append(s.appendValue(text, element, valueType.Elem()), ',')
		}
		return append(bytes.TrimSuffix(text, []byte(",")), ']')
	}
	text = append(text, '{')
	appendMember := func(name string, member any, memberType reflect.Type) {
		text = append(s.appendValue(fmt.Appendf(text, "%s:", encodeTree(name)), member, memberType), ',')
	}
	if valueType.Kind() == reflect.Map {
		for _, name := range slices.Sorted(maps.Keys(object)) {
			appendMember(name, object[name], valueType.Elem())
		}
	}
	for _, field := range getTypeInfo(valueType).fields {
		switch member, isPresent := object[field.memberName]; {
		case field.omission != "":
		case isUntagged:
			appendMember(field.Name, member, field.Type)
		case isPresent || s.allocatesEmbedded && field.embeddedPointer != "":
			appendMember(field.memberName, member, field.Type)
		}
	}
	return append(bytes.TrimSuffix(text, []byte(",")), '}')
}

// IterateCanonicals yields the canonical forms that equal inputs had while those kept empty lists and maps, and ignored
// embedded pointers: that of the input itself, and then those in which other fields were empty. These are each set of
// the first maxCombinedFields, each later field alone, and all. An input with a nil or zero embedded pointer has only the
// first form, because the search for exact texts, which alone tells those apart, does not vary the empty fields.
func (f *EarlierForms) IterateCanonicals(yield func([]byte) bool) {
	var fields []*jsonField
	var hasZeroEmbedded bool
	remainingCount := maxEarlierBytes / len(f.data)
	yieldForm := func(keepsEmpty func(fieldIndex int, isEmpty bool) bool) (shouldContinue bool) {
		tree, _ := parseTree(f.data)
		remover := zeroRemover{hasZeroEmbedded: &hasZeroEmbedded, keepsEmpty: func(field *jsonField, isEmpty bool) bool {
			if !slices.Contains(fields, field) {
				fields = append(fields, field)
			}
			return keepsEmpty(slices.Index(fields, field), isEmpty)
		}}
		remover.removeZeroMembers(tree, f.valueType)
		remainingCount--
		return yield(encodeTree(tree)) && remainingCount >= 0
	}
	shouldContinue := yieldForm(func(_ int, isEmpty bool) bool { return isEmpty }) && !hasZeroEmbedded
	for mask := 0; shouldContinue && mask < 1<<min(len(fields), maxCombinedFields); mask++ {
		shouldContinue = yieldForm(func(fieldIndex int, _ bool) bool { return mask>>fieldIndex&1 != 0 })
	}
	for index := maxCombinedFields; shouldContinue && index < len(fields); index++ {
		shouldContinue = yieldForm(func(fieldIndex int, _ bool) bool { return fieldIndex == index })
	}
	if shouldContinue && len(fields) > maxCombinedFields {
		yieldForm(func(int, bool) bool { return true })
	}
}
