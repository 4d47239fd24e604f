package container

import (
	"bytes"
	"reflect"
	"unsafe"

	"github.com/galloway-freight/fencetx/internal/invariant"
)

const poisonByte = 0xdb

// poisoner overwrites the values in a Pool, under the build tag "invariants". A stale reference then reads nil
// pointers and out-of-range numbers, and a write through it or a second Put is detected.
type poisoner[T any] struct {
	pattern   *T
	originals map[*T]T
}

func (p *poisoner[T]) poisonValue(value *T) {
	if p.pattern == nil {
		p.pattern, p.originals = new(T), map[*T]T{}
		fillScalars(reflect.TypeFor[T](), getBytes(p.pattern))
	}
	if _, isPooled := p.originals[value]; isPooled {
		invariant.Fail("a %T is returned to its pool twice", value)
	}
	p.originals[value] = *value
	*value = *p.pattern
}

func (p *poisoner[T]) restoreValue(value *T) {
	if !bytes.Equal(getBytes(value), getBytes(p.pattern)) {
		invariant.Fail("a %T was written while it was in its pool", value)
	}
	*value = p.originals[value]
	delete(p.originals, value)
}

func getBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// fillScalars sets the booleans and integers in memory, which holds a zero value of valueType.
func fillScalars(valueType reflect.Type, memory []byte) {
	switch kind := valueType.Kind(); {
	case kind == reflect.Bool:
		memory[0] = 1
	case kind >= reflect.Int && kind <= reflect.Uint64:
		for index := range valueType.Size() {
			memory[index] = poisonByte
		}
	case kind == reflect.Struct:
		for field := range valueType.Fields() {
			fillScalars(field.Type, memory[field.Offset:])
		}
	case kind == reflect.Array:
		for index := range uintptr(valueType.Len()) {
			fillScalars(valueType.Elem(), memory[index*valueType.Elem().Size():])
		}
	}
}

// PoisonBytes overwrites data, whose memory is about to be reused, under the build tag "invariants".
func PoisonBytes(data []byte) {
	if invariant.IsExhaustive {
		for index := range data {
			data[index] = poisonByte
		}
	}
}
