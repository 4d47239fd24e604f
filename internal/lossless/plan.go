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
	"unsafe"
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

// plan is the compiled description of a type. Each address that is passed with a plan points to a value of its type.
type plan struct {
	// kind is Bool, Int, Uint, String, Pointer, Slice or Struct, or Invalid for a type of the general codec.
	kind      reflect.Kind
	size      uintptr
	valueType reflect.Type
	element   *plan
	// fields is in the order of declaration, and sortedFields in the order of names.
	fields, sortedFields []planField
	// hasEmbeddedPointer is set only in a result of getPlan, and covers the types that it contains.
	hasEmbeddedPointer bool
}

type planField struct {
	*plan
	offset uintptr
	// position is the index in plan.fields.
	position int
	name     string
	// label is the quoted name and a colon.
	label                 string
	omitsEmpty, omitsZero bool
	hasNullAsZero         bool
}

// sliceHeader is the layout of every slice.
type sliceHeader struct {
	data             unsafe.Pointer
	length, capacity int
}

func (s *sliceHeader) getElement(element *plan, index int) unsafe.Pointer {
	return unsafe.Add(s.data, uintptr(index)*element.size)
}

func (p *plan) getValue(address unsafe.Pointer) reflect.Value {
	return reflect.NewAt(p.valueType, address).Elem()
}

// loadInteger returns an integer or a boolean without extending its sign.
func (p *plan) loadInteger(address unsafe.Pointer) uint64 {
	switch p.size {
	case 8:
		return *(*uint64)(address)
	case 4:
		return uint64(*(*uint32)(address))
	case 2:
		return uint64(*(*uint16)(address))
	default:
		return uint64(*(*uint8)(address))
	}
}

func (p *plan) storeInteger(address unsafe.Pointer, number uint64) {
	switch p.size {
	case 8:
		*(*uint64)(address) = number
	case 4:
		*(*uint32)(address) = uint32(number)
	case 2:
		*(*uint16)(address) = uint16(number)
	default:
		*(*uint8)(address) = uint8(number)
	}
}

// extendSign returns the signed integer of the type that has the low bits of number.
func (p *plan) extendSign(number uint64) int64 {
	unusedBits := 64 - 8*p.size
	return int64(number<<unusedBits) >> unusedBits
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
	visitTypes(valueType, map[reflect.Type]bool{}, func(visited reflect.Type) {
		for _, field := range getTypeInfo(visited).fields {
			compiled.hasEmbeddedPointer = compiled.hasEmbeddedPointer || field.embeddedPointer != ""
		}
	})
	plans.Store(valueType, compiled)
	return compiled
}

// planSet has the plans of one compilation, including the unfinished ones of a recursive type.
type planSet map[reflect.Type]*plan

func (s planSet) compileType(valueType reflect.Type) *plan {
	if s[valueType] != nil {
		return s[valueType]
	}
	p, info, zero := &plan{valueType: valueType, size: valueType.Size()}, getTypeInfo(valueType), reflect.Zero(valueType)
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
	case kind == reflect.Pointer && valueType.Name() == "" && !isNilable(valueType.Elem().Kind()),
		kind == reflect.Slice && valueType.Elem().Kind() != reflect.Uint8:
		p.kind = kind
		p.element = s.compileType(valueType.Elem())
	case kind == reflect.Struct && len(info.fields) <= maxPlanFields && !slices.ContainsFunc(info.fields, isIrregularField):
		p.kind = kind
		for position, field := range info.fields {
			options := getTagOptions(field)
			p.fields = append(p.fields, planField{plan: s.compileType(field.Type), offset: field.Offset, position: position,
				name: field.memberName, label: `"` + field.memberName + `":`, hasNullAsZero: field.hasNullAsZero(),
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
