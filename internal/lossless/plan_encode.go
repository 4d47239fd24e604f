package lossless

import (
	"reflect"
	"strconv"
	"sync"
	"time"
)

// maxPooledBytes bounds the buffer of an idle planEncoder.
const maxPooledBytes = 64 << 10

type planEncoder struct{ data []byte }

var encoderPool = sync.Pool{New: func() any { return &planEncoder{} }}

// appendCompiled appends the encoding of value, which is addressable, unless that needs the general codec.
func (p *plan) appendCompiled(buffer []byte, value reflect.Value) (data []byte, isEncoded bool) {
	if p.kind == reflect.Invalid {
		return nil, false
	}
	e := encoderPool.Get().(*planEncoder)
	defer e.releaseEncoder()
	e.data = e.data[:0]
	isEncoded = e.encodeValue(p, value, 0)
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

func (e *planEncoder) encodeValue(p *plan, value reflect.Value, depth int) (isEncoded bool) {
	switch p.kind {
	case reflect.Bool:
		e.data = strconv.AppendBool(e.data, value.Bool())
	case reflect.Int:
		e.data = strconv.AppendInt(e.data, value.Int(), 10)
	case reflect.Uint:
		e.data = strconv.AppendUint(e.data, value.Uint(), 10)
	case reflect.String:
		text := value.String()
		if countPlainBytes(text) < len(text) {
			return e.encodeGeneral(value)
		}
		e.data = append(append(append(e.data, '"'), text...), '"')
	case reflect.Struct:
		return e.encodeStruct(p, value, depth)
	case reflect.Pointer, reflect.Slice:
		return depth < maxCompiledDepth && e.encodeReference(p, value, depth+1)
	default:
		return e.encodeGeneral(value)
	}
	return true
}

func (e *planEncoder) encodeGeneral(value reflect.Value) (isEncoded bool) {
	var err error
	e.data, err = appendGeneral(e.data, value.Addr().Interface())
	return err == nil
}

func (e *planEncoder) encodeReference(p *plan, value reflect.Value, depth int) (isEncoded bool) {
	if value.IsNil() {
		e.data = append(e.data, "null"...)
		return true
	}
	if p.kind == reflect.Pointer {
		return e.encodeValue(p.element, value.Elem(), depth)
	}
	e.data, isEncoded = append(e.data, '['), true
	for index := 0; index < value.Len() && isEncoded; index++ {
		if index > 0 {
			e.data = append(e.data, ',')
		}
		isEncoded = e.encodeValue(p.element, value.Index(index), depth)
	}
	e.data = append(e.data, ']')
	return isEncoded
}

func (e *planEncoder) encodeStruct(p *plan, value reflect.Value, depth int) (isEncoded bool) {
	fields := p.fields
	e.data, isEncoded = append(e.data, '{'), true
	start := len(e.data)
	for index := 0; index < len(fields) && isEncoded; index++ {
		field := &fields[index]
		member := value.Field(field.index)
		if field.isOmitted(member) {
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

func (field *planField) isOmitted(member reflect.Value) bool {
	switch kind := member.Kind(); {
	case field.omitsZero && field.valueType == reflect.TypeFor[time.Time]():
		return member.Addr().Interface().(*time.Time).IsZero()
	case field.omitsZero && member.IsZero():
		return true
	case !field.omitsEmpty || kind == reflect.Struct:
		return false
	case kind == reflect.Slice || kind == reflect.Map || kind == reflect.Array:
		return member.Len() == 0
	default:
		// encoding/json refuses a function, a channel or a complex number, even if it is zero.
		return (kind < reflect.Complex64 || kind == reflect.String || kind == reflect.Pointer || kind == reflect.Interface) && member.IsZero()
	}
}
