package lossless

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// maxEarlierForms and maxEarlierBytes bound the work of SearchCanonicals.
const maxEarlierForms, maxEarlierBytes = 1024, 8 << 20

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

// CanonicalSearch is the result of SearchCanonicals.
type CanonicalSearch struct {
	IsFound bool
	// IsConclusive reports that IsFound equals the equality of the two inputs.
	IsConclusive bool
}

// SearchCanonicals looks for a recorded form among those that equal inputs had while the canonical form kept empty lists
// and maps and the zeros of isEncodedZero, and ignored embedded pointers. A hit is inconclusive if an embedded pointer is
// nil or zero, and a miss if a bound ended the search.
func (f *EarlierForms) SearchCanonicals(isRecorded func(canonical []byte) bool) CanonicalSearch {
	var hasZeroEmbedded bool
	search := f.searchForms(zeroRemover{hasZeroEmbedded: &hasZeroEmbedded}, isRecorded)
	search.IsConclusive = search.IsConclusive && (!search.IsFound || !hasZeroEmbedded)
	return search
}

// SearchEncodedZeros is SearchCanonicals for the form that differed from today's only by the zeros of isEncodedZero.
func (f *EarlierForms) SearchEncodedZeros(isRecorded func(canonical []byte) bool) CanonicalSearch {
	return f.searchForms(zeroRemover{}, isRecorded)
}

// searchForms tries the input's own form and the one with all members, then every choice of fields, as versions of a type
// differ, and last every choice of single members.
func (f *EarlierForms) searchForms(remover zeroRemover, isRecorded func(canonical []byte) bool) CanonicalSearch {
	hasChoice := false
	matchesForm := func(keepsMember func(field *jsonField, isInInput bool) bool) bool {
		tree, _ := parseTree(f.data)
		remover.keepsMember = keepsMember
		return isRecorded(remover.encodeCanonical(tree, f.valueType))
	}
	isFound := matchesForm(func(_ *jsonField, isInInput bool) bool { hasChoice = true; return isInInput })
	if isFound || !hasChoice || matchesForm(func(*jsonField, bool) bool { return true }) {
		return CanonicalSearch{IsFound: hasChoice || isFound, IsConclusive: true}
	}
	maxCount := min(maxEarlierForms, maxEarlierBytes/len(f.data))
	search := searchChoices(maxCount, func(getChoice func() bool) bool {
		isKept := map[*jsonField]bool{}
		return matchesForm(func(field *jsonField, _ bool) bool {
			if _, isChosen := isKept[field]; !isChosen {
				isKept[field] = getChoice()
			}
			return isKept[field]
		})
	})
	if search.IsFound {
		return search
	}
	return searchChoices(maxCount, func(getChoice func() bool) bool {
		return matchesForm(func(*jsonField, bool) bool { return getChoice() })
	})
}

// searchChoices calls matches with each sequence of results of getChoice, at most maxCount times.
func searchChoices(maxCount int, matches func(getChoice func() bool) bool) CanonicalSearch {
	// choices is a path in the tree of choices, which the loop visits depth first.
	var choices []bool
	for range maxCount {
		choiceCount := 0
		isFound := matches(func() bool {
			if choiceCount == len(choices) {
				choices = append(choices, false)
			}
			choiceCount++
			return choices[choiceCount-1]
		})
		for len(choices) > 0 && choices[len(choices)-1] {
			choices = choices[:len(choices)-1]
		}
		if isFound || len(choices) == 0 {
			return CanonicalSearch{IsFound: isFound, IsConclusive: true}
		}
		choices[len(choices)-1] = true
	}
	return CanonicalSearch{}
}
