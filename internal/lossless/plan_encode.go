package lossless

import (
	"reflect"
	"strconv"
	"sync"
)

// maxPooledBytes bounds the buffer of an idle planEncoder.
const maxPooledBytes = 64 << 10

type planEncoder struct {
	data []byte
	// isCanonical selects the form of CanonicalizeJSON in place of that of json.Marshal.
	isCanonical bool
}

var encoderPool = sync.Pool{New: func() any { return &planEncoder{} }}

// appendCompiled appends the encoding of value, which is addressable, unless that needs the general codec.
func (p *plan) appendCompiled(buffer []byte, value reflect.Value, isCanonical bool) (data []byte, isEncoded bool) {
	if p.kind == reflect.Invalid {
		return nil, false
	}
	e := encoderPool.Get().(*planEncoder)
	e.data, e.isCanonical = e.data[:0], isCanonical
	isEncoded = e.encodeValue(p, value, 0)
	if isEncoded {
		buffer = append(buffer, e.data...)
	}
	if cap(e.data) <= maxPooledBytes {
		encoderPool.Put(e)
	}
	return buffer, isEncoded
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
		// The canonical form keeps the text of a number or of a custom encoding, which value no longer has.
		return !e.isCanonical && e.encodeGeneral(value)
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
	if e.isCanonical {
		fields = p.sortedFields
	}
	e.data, isEncoded = append(e.data, '{'), true
	start := len(e.data)
	for index := 0; index < len(fields) && isEncoded; index++ {
		field := &fields[index]
		member := value.Field(field.index)
		if e.isOmitted(field, member) {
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

func (e *planEncoder) isOmitted(field *planField, member reflect.Value) bool {
	switch kind := member.Kind(); {
	case e.isCanonical:
		return field.isZeroWithoutGeneralPart(member)
	case !field.omitsEmpty || kind == reflect.Struct:
		return false
	case kind == reflect.Slice || kind == reflect.Map || kind == reflect.Array:
		return member.Len() == 0
	default:
		// encoding/json refuses a function, a channel or a complex number, even if it is zero.
		return (kind < reflect.Complex64 || kind == reflect.String || kind == reflect.Pointer || kind == reflect.Interface) && member.IsZero()
	}
}

// isZeroWithoutGeneralPart is false for a value with a part of the general codec, whose text may be anything.
func (p *plan) isZeroWithoutGeneralPart(value reflect.Value) bool {
	if p.kind != reflect.Struct {
		return p.kind != reflect.Invalid && value.IsZero()
	}
	for _, field := range p.fields {
		if !field.isZeroWithoutGeneralPart(value.Field(field.index)) {
			return false
		}
	}
	return true
}
