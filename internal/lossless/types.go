package lossless

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/runtime/protoimpl"
)

// typeInfo describes how encoding/json treats a type.
type typeInfo struct {
	hasMarshaler, hasPointerMarshaler, hasUnmarshaler bool
	// hasOwnEncoding reports a JSON, text or binary method for either direction, and isEncodeOnly a JSON or text method
	// without one that decodes.
	hasOwnEncoding, isEncodeOnly bool
	// isEqual, unless nil, is the type's own comparison. It takes two pointers.
	isEqual func(left, right reflect.Value) bool
	// isMessage reports a generated protobuf message.
	isMessage bool
	// comparedFields has the direct fields of a struct that must arrive unchanged, the embedded ones last.
	comparedFields []reflect.StructField
	// fields has those of a struct and of the structs that it embeds.
	fields []*jsonField
}

type jsonField struct {
	reflect.StructField
	memberName string
	isTagged   bool
	options    []string
	// omission is why encoding/json omits the field, or empty.
	omission string
	// embeddedPointer, unless empty, identifies the innermost embedded pointer that decoding the field allocates.
	embeddedPointer string
	// getEncodedZero caches computeEncodedZero. Nothing modifies its result.
	getEncodedZero func() any
}

// hasNullAsZero reports a json.RawMessage whose zero Go encodes as null. With an option that omits the zero, null is a value.
func (f *jsonField) hasNullAsZero() bool {
	return f.Type == reflect.TypeFor[json.RawMessage]() && !f.hasOption("omitempty") && !f.hasOption("omitzero")
}

// isQuoted reports whether the option "string" applies to the field, which is no pointer.
func (f *jsonField) isQuoted() bool {
	return f.hasOption("string") && (f.Type.Kind() <= reflect.Float64 || f.Type.Kind() == reflect.String)
}

func (f *jsonField) hasOption(name string) bool { return slices.Contains(f.options, name) }

func (f *jsonField) describeOmission() string {
	return f.omission + `, so JSON omits it; rename it or tag it json:"-"`
}

// typeInfos maps a reflect.Type to its *typeInfo.
var typeInfos sync.Map

func getTypeInfo(valueType reflect.Type) *typeInfo {
	if info, exists := typeInfos.Load(valueType); exists {
		return info.(*typeInfo)
	}
	pointerType := reflect.PointerTo(valueType)
	info := &typeInfo{
		// A pointer to a pointer or to an interface has no methods, so those two kinds are followed to their element.
		hasMarshaler:        isMarshaler(valueType) && isMarshaler(pointerType),
		hasPointerMarshaler: isMarshaler(pointerType),
		hasUnmarshaler:      pointerType.Implements(reflect.TypeFor[json.Unmarshaler]()),
	}
	hasDecoder := info.hasUnmarshaler || pointerType.Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
	info.hasOwnEncoding = info.hasPointerMarshaler || hasDecoder || pointerType.Implements(reflect.TypeFor[encoding.BinaryUnmarshaler]())
	info.isEncodeOnly = info.hasPointerMarshaler && !hasDecoder
	info.isEqual = findEqualityMethod(valueType, info.hasOwnEncoding)
	if valueType.Kind() == reflect.Struct {
		info.addComparedFields(valueType)
		info.addFields(valueType, nil, nil, "")
		info.markHiddenFields()
	}
	typeInfos.Store(valueType, info)
	return info
}

func isMarshaler(valueType reflect.Type) bool {
	return valueType.Implements(reflect.TypeFor[json.Marshaler]()) ||
		valueType.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}

func isExcluded(field reflect.StructField) bool {
	return field.Name == "_" || field.Tag.Get("json") == "-"
}

func dereferenceType(valueType reflect.Type) reflect.Type {
	for valueType.Kind() == reflect.Pointer {
		valueType = valueType.Elem()
	}
	return valueType
}

// visitTypes calls visit for valueType and for each type that it contains, unless that is in isVisited.
func visitTypes(valueType reflect.Type, isVisited map[reflect.Type]bool, visit func(reflect.Type)) {
	if isVisited[valueType] {
		return
	}
	isVisited[valueType] = true
	visit(valueType)
	if kind := valueType.Kind(); kind == reflect.Array || isNilable(kind) && kind != reflect.Interface {
		visitTypes(valueType.Elem(), isVisited, visit)
	}
	for _, field := range getTypeInfo(valueType).fields {
		if field.omission == "" {
			visitTypes(field.Type, isVisited, visit)
		}
	}
}

func (t *typeInfo) addComparedFields(structType reflect.Type) {
	t.isMessage = structType.NumField() > 0 && structType.Field(0).Type == reflect.TypeFor[protoimpl.MessageState]()
	var embedded []reflect.StructField
	for field := range structType.Fields() {
		switch {
		case isExcluded(field) || t.isMessage && !field.IsExported():
		case field.Anonymous:
			embedded = append(embedded, field)
			// A promoted method says nothing about the other fields.
			t.isEncodeOnly = t.isEncodeOnly && !isMarshaler(reflect.PointerTo(dereferenceType(field.Type)))
		default:
			t.comparedFields = append(t.comparedFields, field)
		}
	}
	t.comparedFields = append(t.comparedFields, embedded...)
}

// addFields adds the fields of structType, which outerTypes embed at the index sequence indexPrefix.
func (t *typeInfo) addFields(structType reflect.Type, indexPrefix []int, outerTypes []reflect.Type, embeddedPointer string) {
	isMessage := reflect.PointerTo(structType).Implements(reflect.TypeFor[proto.Message]())
	outerTypes = append(slices.Clip(outerTypes), structType)
	for field := range structType.Fields() {
		// The unexported fields of a generated message are caches.
		if isExcluded(field) || isMessage && !field.IsExported() {
			continue
		}
		field.Index = slices.Concat(indexPrefix, field.Index)
		tagName, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		added := &jsonField{StructField: field, memberName: cmp.Or(tagName, field.Name), isTagged: tagName != "", embeddedPointer: embeddedPointer,
			options: strings.Split(options, ",")}
		added.getEncodedZero = sync.OnceValue(func() any { return computeEncodedZero(added) })
		elementType := dereferenceType(field.Type)
		isEmbeddedStruct := field.Anonymous && elementType.Kind() == reflect.Struct
		isFlattened := isEmbeddedStruct && !added.isTagged
		switch {
		case isFlattened && slices.Contains(outerTypes, elementType):
			added.omission = "embeds its own type"
		case isFlattened && field.Type.Kind() == reflect.Pointer:
			t.addFields(elementType, field.Index, outerTypes, embeddedPointer+"\x00"+field.Name)
			continue
		case isFlattened:
			t.addFields(elementType, field.Index, outerTypes, embeddedPointer)
			continue
		case !field.IsExported() && !isEmbeddedStruct:
			added.omission = "is unexported"
		}
		t.fields = append(t.fields, added)
	}
}

// markHiddenFields applies the rule of encoding/json for equal names: the least depth wins, then a tag, or else none.
func (t *typeInfo) markHiddenFields() {
	candidates := slices.DeleteFunc(slices.Clone(t.fields), func(field *jsonField) bool { return field.omission != "" })
	for _, field := range candidates {
		for _, other := range candidates {
			if other == field || other.memberName != field.memberName || len(other.Index) > len(field.Index) {
				continue
			}
			if len(other.Index) < len(field.Index) || other.isTagged || !field.isTagged {
				field.omission = fmt.Sprintf("shares the name %q with another field", field.memberName)
			}
		}
	}
}

// findField returns the field into which encoding/json decodes a member, or nil.
func (t *typeInfo) findField(memberName string) (match *jsonField) {
	for _, field := range t.fields {
		switch {
		case field.omission != "":
		case field.memberName == memberName:
			return field
		case match == nil && strings.EqualFold(field.memberName, memberName):
			match = field
		}
	}
	return match
}
