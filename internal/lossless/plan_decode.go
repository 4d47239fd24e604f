package lossless

import (
	"reflect"
	"strconv"
	"strings"
)

// maxSharedBytes is the length of the longest input whose decoded strings share one copy of it.
const maxSharedBytes = 4 << 10

// maxEstimatedLength bounds the memory that a wrong estimateLength wastes.
const maxEstimatedLength = 64

// planDecoder consumes text. After a failure text is empty, and every further read fails.
type planDecoder struct {
	text                    string
	sharesStrings, isFailed bool
}

// decodeCompiled decodes data into value, which is addressable. If that needs the general codec, value is unchanged.
func (p *plan) decodeCompiled(data []byte, value reflect.Value) (isDecoded bool) {
	if p.kind == reflect.Invalid || !value.IsZero() {
		return false
	}
	if p.kind == reflect.Struct && string(data) == "{}" {
		return true
	}
	d := planDecoder{text: string(data), sharesStrings: len(data) <= maxSharedBytes}
	d.decodeValue(p, value, 0)
	d.skipSpace()
	if d.isFailed || d.text != "" {
		value.SetZero()
		return false
	}
	return true
}

func (d *planDecoder) requireCondition(condition bool) {
	if !condition {
		d.text, d.isFailed = "", true
	}
}

func (d *planDecoder) skipSpace() {
	const spaceSet uint64 = 1<<' ' | 1<<'\t' | 1<<'\r' | 1<<'\n'
	for d.text != "" && d.text[0] <= ' ' && spaceSet>>d.text[0]&1 != 0 {
		d.text = d.text[1:]
	}
}

// readToken consumes token if it is next, and reports that.
func (d *planDecoder) readToken(token string) (isRead bool) {
	d.text, isRead = strings.CutPrefix(d.text, token)
	return isRead
}

// readCharacter is readToken for one byte.
func (d *planDecoder) readCharacter(character byte) (isRead bool) {
	isRead = d.text != "" && d.text[0] == character
	if isRead {
		d.text = d.text[1:]
	}
	return isRead
}

// readSeparator consumes what precedes the element at index of a container, or else the container's end.
func (d *planDecoder) readSeparator(index int, end byte) (hasElement bool) {
	d.skipSpace()
	isEnd := d.readCharacter(end)
	if isEnd {
		return false
	}
	d.requireCondition(index == 0 || d.readCharacter(','))
	d.skipSpace()
	return !d.isFailed
}

func (d *planDecoder) decodeValue(p *plan, value reflect.Value, depth int) {
	d.skipSpace()
	switch p.kind {
	case reflect.Bool:
		value.SetBool(d.readBool())
	case reflect.Int:
		number, err := strconv.ParseInt(d.readInteger(), 10, 64)
		d.requireCondition(err == nil && !value.OverflowInt(number))
		value.SetInt(number)
	case reflect.Uint:
		number, err := strconv.ParseUint(d.readInteger(), 10, 64)
		d.requireCondition(err == nil && !value.OverflowUint(number))
		value.SetUint(number)
	case reflect.String:
		d.decodeString(value)
	case reflect.Struct:
		d.readMembers(p, func(field *planField) { d.decodeValue(field.plan, value.Field(field.index), depth) })
	case reflect.Pointer, reflect.Slice:
		d.requireCondition(depth < maxCompiledDepth)
		d.decodeReference(p, value, depth+1)
	default:
		d.decodeGeneral(value)
	}
}

func (d *planDecoder) readBool() bool {
	isTrue := d.readToken("true")
	d.requireCondition(isTrue || d.readToken("false"))
	return isTrue
}

// readInteger consumes a sign and digits. A fraction or an exponent remains, and fails the next read.
func (d *planDecoder) readInteger() string {
	start := len(d.text) - len(strings.TrimPrefix(d.text, "-"))
	end := start
	for end < len(d.text) && d.text[end]-'0' <= 9 {
		end++
	}
	integer := d.text[:end]
	d.text = d.text[end:]
	d.requireCondition(integer == "0" || end > start && integer[start] != '0')
	return integer
}

// readPlainString consumes a string, unless that needs the general codec.
func (d *planDecoder) readPlainString() (content string, isPlain bool) {
	content, isString := strings.CutPrefix(d.text, `"`)
	d.requireCondition(isString)
	length := countPlainBytes(content)
	if d.isFailed || !strings.HasPrefix(content[length:], `"`) {
		return "", d.isFailed
	}
	d.text = content[length+1:]
	return content[:length], true
}

func (d *planDecoder) decodeString(value reflect.Value) {
	content, isPlain := d.readPlainString()
	switch {
	case !isPlain:
		d.decodeGeneral(value)
	case d.sharesStrings:
		value.SetString(content)
	default:
		value.SetString(strings.Clone(content))
	}
}

func (d *planDecoder) decodeReference(p *plan, value reflect.Value, depth int) {
	isNull := d.readToken("null")
	if isNull || d.isFailed {
		return
	}
	if p.kind == reflect.Pointer {
		value.Set(reflect.New(value.Type().Elem()))
		d.decodeValue(p.element, value.Elem(), depth)
		return
	}
	d.requireCondition(d.readCharacter('['))
	for index := 0; d.readSeparator(index, ']'); index++ {
		if index == value.Cap() {
			value.Grow(estimateLength(d.text, p.element))
		}
		value.SetLen(index + 1)
		d.decodeValue(p.element, value.Index(index), depth)
	}
	if value.IsNil() {
		value.Set(reflect.MakeSlice(value.Type(), 0, 0))
	}
}

// estimateLength guesses the number of elements from the start of text to the end of their list. It is exact for
// a short list without brackets or separators inside its elements.
func estimateLength(text string, element *plan) int {
	text, _, _ = strings.Cut(text[:min(len(text), maxSharedBytes)], "]")
	if element.kind == reflect.Struct || element.kind == reflect.Pointer {
		return min(max(strings.Count(text, "{"), 1), maxEstimatedLength)
	}
	return min(strings.Count(text, ",")+1, maxEstimatedLength)
}

// readMembers consumes an object of the struct that p describes. readValue consumes the value of one member.
func (d *planDecoder) readMembers(p *plan, readValue func(*planField)) {
	d.requireCondition(d.readCharacter('{'))
	var decodedFields uint64
	fieldIndex := -1
	for index := 0; d.readSeparator(index, '}'); index++ {
		fieldIndex = d.readLabel(p.fields, fieldIndex+1)
		d.requireCondition(fieldIndex >= 0 && decodedFields>>fieldIndex&1 == 0)
		if d.isFailed {
			return
		}
		decodedFields |= 1 << fieldIndex
		readValue(&p.fields[fieldIndex])
	}
}

// readLabel consumes the label of one of fields and returns its index, or -1. It tries fields[index] first.
func (d *planDecoder) readLabel(fields []planField, index int) int {
	for range fields {
		if index == len(fields) {
			index = 0
		}
		isRead := d.readToken(fields[index].label)
		if isRead {
			return index
		}
		index++
	}
	return -1
}

// decodeGeneral passes the next value to the general codec, which also validates its syntax.
func (d *planDecoder) decodeGeneral(value reflect.Value) {
	err := unmarshalGeneral(d.readValue(), value.Addr().Interface())
	d.requireCondition(err == nil)
}

// readValue consumes the next value without validating it.
func (d *planDecoder) readValue() []byte {
	value := []byte(d.text[:measureValue(d.text)])
	d.text = d.text[len(value):]
	return value
}

// measureValue returns the length of the JSON value at the start of text, if that is well formed.
func measureValue(text string) int {
	depth, isInString := 0, false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '{' || character == '[':
			depth++
		case depth == 0 && (character == ',' || character == '}' || character == ']'):
			return index
		case character == '}' || character == ']':
			depth--
		}
	}
	return len(text)
}
