package lossless

import (
	"encoding"
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// The compiled codec handles structs, slices, pointers, strings, integers and booleans in one pass. It passes each
// value of another type to the general codec, which uses encoding/json. For anything irregular it gives up, and the
// general codec handles the whole value, so only that one defines the rules and the errors.

// maxCompiledDepth bounds the recursion over a cyclic value or a deeply nested text.
const maxCompiledDepth = 64

// JSONCodec encodes and decodes values of T.
type JSONCodec[T any] struct{ plan *plan }

// NewJSONCodec compiles T.
func NewJSONCodec[T any]() JSONCodec[T] { return JSONCodec[T]{getPlan(reflect.TypeFor[T]())} }

// plan is the compiled description of a type.
type plan struct {
	// kind is Bool, Int, Uint, String, Pointer, Slice or Struct, or Invalid for a type of the general codec.
	kind      reflect.Kind
	valueType reflect.Type
	element   *plan
	// fields is in the order of declaration, and sortedFields in the order of names.
	fields, sortedFields []planField
}

type planField struct {
	*plan
	// index is that in the struct, and position that in plan.fields.
	index, position int
	name            string
	// label is the quoted name and a colon.
	label                 string
	omitsEmpty, omitsZero bool
}

// maxPlanFields is the size of the bit set in which the decoder finds a repeated member.
const maxPlanFields = 64

// plans maps a reflect.Type to its *plan.
var plans sync.Map

// plainNamePattern matches the member names that encoding/json neither rejects nor escapes.
var plainNamePattern = regexp.MustCompile(`^[\w.-]+$`)

func getPlan(valueType reflect.Type) *plan {
	if cached, exists := plans.Load(valueType); exists {
		return cached.(*plan)
	}
	compiled := planSet{}.compileType(valueType)
	plans.Store(valueType, compiled)
	return compiled
}

// planSet has the plans of one compilation, including the unfinished ones of a recursive type.
type planSet map[reflect.Type]*plan

func (s planSet) compileType(valueType reflect.Type) *plan {
	if s[valueType] != nil {
		return s[valueType]
	}
	p, info, zero := &plan{valueType: valueType}, getTypeInfo(valueType), reflect.Zero(valueType)
	s[valueType] = p
	switch kind := valueType.Kind(); {
	case info.hasPointerMarshaler, info.hasUnmarshaler, valueType == reflect.TypeFor[json.Number](),
		reflect.PointerTo(valueType).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
	case zero.CanInt():
		p.kind = reflect.Int
	case zero.CanUint():
		p.kind = reflect.Uint
	case kind == reflect.Bool, kind == reflect.String:
		p.kind = kind
	case kind == reflect.Pointer && valueType.Name() == "", kind == reflect.Slice && valueType.Elem().Kind() != reflect.Uint8:
		p.kind = kind
		p.element = s.compileType(valueType.Elem())
	case kind == reflect.Struct && len(info.fields) <= maxPlanFields && !slices.ContainsFunc(info.fields, isIrregularField):
		p.kind = kind
		for position, field := range info.fields {
			options := getTagOptions(field)
			p.fields = append(p.fields, planField{plan: s.compileType(field.Type), index: field.Index[0], position: position,
				name: field.memberName, label: `"` + field.memberName + `":`,
				omitsEmpty: slices.Contains(options, "omitempty"), omitsZero: slices.Contains(options, "omitzero")})
		}
		p.sortedFields = slices.Clone(p.fields)
		slices.SortFunc(p.sortedFields, func(left, right planField) int { return strings.Compare(left.name, right.name) })
	}
	return p
}

func getTagOptions(field *jsonField) []string { return strings.Split(field.Tag.Get("json"), ",")[1:] }

func isIrregularField(field *jsonField) bool {
	isIrregularOption := func(option string) bool {
		return option != "omitempty" && (option != "omitzero" || hasCustomZero(field.Type))
	}
	return field.omission != "" || field.Anonymous || len(field.Index) > 1 ||
		!plainNamePattern.MatchString(field.memberName) || slices.ContainsFunc(getTagOptions(field), isIrregularOption)
}

// hasCustomZero reports whether omitzero calls a method of valueType other than that of time.Time.
func hasCustomZero(valueType reflect.Type) bool {
	methods := reflect.TypeFor[interface{ IsZero() bool }]()
	return valueType != reflect.TypeFor[time.Time]() && (valueType.Implements(methods) || reflect.PointerTo(valueType).Implements(methods))
}

// isPlainCharacter has the bytes that stand for themselves in a string that encoding/json writes.
var isPlainCharacter = func() (table [256]bool) {
	for character := ' '; character <= '~'; character++ {
		table[character] = !strings.ContainsRune(`"\<>&`, character)
	}
	return table
}()

// countPlainBytes returns the length of the prefix of text that needs no escape and no check of its UTF-8.
func countPlainBytes(text string) (count int) {
	for count < len(text) && isPlainCharacter[text[count]] {
		count++
	}
	return count
}
