package lossless

import (
	"reflect"
	"strconv"
	"sync"
	"time"
	"unsafe"
)

// maxPooledBytes bounds the buffer of an idle planEncoder.
const maxPooledBytes = 64 << 10

type planEncoder struct{ data []byte }

var encoderPool = sync.Pool{New: func() any { return &planEncoder{} }}

// appendCompiled appends the encoding of the value at address, unless that needs the general codec.
func (p *plan) appendCompiled(buffer []byte, address unsafe.Pointer) (data []byte, isEncoded bool) {
	if p.kind == reflect.Invalid {
		return nil, false
	}
	e := encoderPool.Get().(*planEncoder)
	defer e.releaseEncoder()
	e.data = e.data[:0]
	isEncoded = e.encodeValue(p, address, 0)
	if isEncoded {
		buffer = append(buffer, e.data...)
	}
	return buffer, isEncoded
}

func (e *planEncoder) releaseEncoder() {
	if cap(e.data) <= maxPooledBytes {
		encoderPool.Put(e)
	}
}

func (e *planEncoder) encodeValue(p *plan, address unsafe.Pointer, depth int) (isEncoded bool) {
	switch p.kind {
	case reflect.String:
		text := *(*string)(address)
		if countPlainBytes(text) < len(text) {
			return e.encodeGeneral(p, address)
		}
		e.data = append(append(append(e.data, '"'), text...), '"')
	case reflect.Bool:
		e.data = strconv.AppendBool(e.data, *(*bool)(address))
	case reflect.Int:
		e.data = strconv.AppendInt(e.data, p.extendSign(p.loadInteger(address)), 10)
	case reflect.Uint:
		e.data = strconv.AppendUint(e.data, p.loadInteger(address), 10)
	case reflect.Struct:
		return e.encodeStruct(p, address, depth)
	case reflect.Pointer, reflect.Slice:
		return depth < maxCompiledDepth && e.encodeReference(p, address, depth+1)
	default:
		return e.encodeGeneral(p, address)
	}
	return true
}

func (e *planEncoder) encodeGeneral(p *plan, address unsafe.Pointer) (isEncoded bool) {
	var err error
	e.data, err = appendGeneral(e.data, p.getValue(address).Addr().Interface())
	return err == nil
}

func (e *planEncoder) encodeReference(p *plan, address unsafe.Pointer, depth int) (isEncoded bool) {
	// A slice starts with a pointer too.
	target := *(*unsafe.Pointer)(address)
	if target == nil {
		e.data = append(e.data, "null"...)
		return true
	}
	if p.kind == reflect.Pointer {
		// The receiver takes null for a nil pointer.
		start := len(e.data)
		return e.encodeValue(p.element, target, depth) && string(e.data[start:]) != "null"
	}
	list := (*sliceHeader)(address)
	e.data, isEncoded = append(e.data, '['), true
	for index := 0; index < list.length && isEncoded; index++ {
		if index > 0 {
			e.data = append(e.data, ',')
		}
		isEncoded = e.encodeValue(p.element, list.getElement(p.element, index), depth)
	}
	e.data = append(e.data, ']')
	return isEncoded
}

func (e *planEncoder) encodeStruct(p *plan, address unsafe.Pointer, depth int) (isEncoded bool) {
	fields := p.fields
	e.data, isEncoded = append(e.data, '{'), true
	start := len(e.data)
	for index := 0; index < len(fields) && isEncoded; index++ {
		field := &fields[index]
		member := unsafe.Add(address, field.offset)
		if field.omitsZero && field.isZero(member) || field.omitsEmpty && field.isEmpty(member) {
			continue
		}
		if len(e.data) > start {
			e.data = append(e.data, ',')
		}
		e.data = append(e.data, field.label...)
		isEncoded = e.encodeValue(field.plan, member, depth)
	}
	e.data = append(e.data, '}')
	return isEncoded
}

// isZero is the condition of the option omitzero.
func (p *plan) isZero(address unsafe.Pointer) bool {
	if p.valueType == reflect.TypeFor[time.Time]() {
		return (*time.Time)(address).IsZero()
	}
	return p.getValue(address).IsZero()
}

// isEmpty is the condition of the option omitempty.
func (p *plan) isEmpty(address unsafe.Pointer) bool {
	switch p.kind {
	case reflect.Slice:
		return (*sliceHeader)(address).length == 0
	case reflect.Pointer:
		return *(*unsafe.Pointer)(address) == nil
	case reflect.String:
		return *(*string)(address) == ""
	case reflect.Bool, reflect.Int, reflect.Uint:
		return p.loadInteger(address) == 0
	}
	switch kind := p.valueType.Kind(); kind {
	case reflect.Slice, reflect.Map, reflect.Array:
		return p.getValue(address).Len() == 0
	default:
		// encoding/json keeps a struct. It refuses a function, a channel or a complex number, even if it is zero.
		isOmittable := kind < reflect.Complex64 || kind == reflect.String || kind == reflect.Pointer || kind == reflect.Interface
		return isOmittable && p.getValue(address).IsZero()
	}
}
