package lossless

import (
	"reflect"
	"strconv"
	"strings"
	"unsafe"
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
	d.decodeValue(p, unsafe.Pointer(value.UnsafeAddr()), 0)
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

func (d *planDecoder) decodeValue(p *plan, address unsafe.Pointer, depth int) {
	d.skipSpace()
	switch p.kind {
	case reflect.String:
		d.decodeString(p, address)
	case reflect.Bool:
		*(*bool)(address) = d.readBool()
	case reflect.Int:
		number, err := strconv.ParseInt(d.readInteger(), 10, int(8*p.size))
		d.requireCondition(err == nil)
		p.storeInteger(address, uint64(number))
	case reflect.Uint:
		number, err := strconv.ParseUint(d.readInteger(), 10, int(8*p.size))
		d.requireCondition(err == nil)
		p.storeInteger(address, number)
	case reflect.Struct:
		var members memberCursor
		for field := d.readField(p, &members); field != nil; field = d.readField(p, &members) {
			d.decodeValue(field.plan, unsafe.Add(address, field.offset), depth)
		}
	case reflect.Pointer, reflect.Slice:
		d.requireCondition(depth < maxCompiledDepth)
		d.decodeReference(p, address, depth+1)
	default:
		d.decodeGeneral(p, address)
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
	if d.text == "" || d.text[0] != '"' {
		d.requireCondition(false)
		return "", true
	}
	content = d.text[1:]
	length := countPlainBytes(content)
	if length == len(content) || content[length] != '"' {
		return "", false
	}
	d.text = content[length+1:]
	return content[:length], true
}

func (d *planDecoder) decodeString(p *plan, address unsafe.Pointer) {
	content, isPlain := d.readPlainString()
	switch {
	case !isPlain:
		d.decodeGeneral(p, address)
	case d.sharesStrings:
		*(*string)(address) = content
	default:
		*(*string)(address) = strings.Clone(content)
	}
}

func (d *planDecoder) decodeReference(p *plan, address unsafe.Pointer, depth int) {
	isNull := d.readToken("null")
	if isNull || d.isFailed {
		return
	}
	if p.kind == reflect.Pointer {
		target := reflect.New(p.element.valueType).UnsafePointer()
		*(*unsafe.Pointer)(address) = target
		d.decodeValue(p.element, target, depth)
		return
	}
	d.requireCondition(d.readCharacter('['))
	list := (*sliceHeader)(address)
	for d.readSeparator(list.length, ']') {
		if list.length == list.capacity {
			p.getValue(address).Grow(estimateLength(d.text, p.element))
		}
		list.length++
		d.decodeValue(p.element, list.getElement(p.element, list.length-1), depth)
	}
	if list.data == nil {
		p.getValue(address).Set(reflect.MakeSlice(p.valueType, 0, 0))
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

// memberCursor is the position within an object. The zero value precedes its opening brace.
type memberCursor struct {
	// decodedFields has a bit for the position of each field that has occurred.
	decodedFields uint64
	nextPosition  int
}

// readField consumes an object of the struct that p describes, up to the value of its next member, and returns the
// field of that. It returns nil after the object's end or a failure.
func (d *planDecoder) readField(p *plan, cursor *memberCursor) *planField {
	separator := byte(',')
	if cursor.decodedFields == 0 {
		separator = '{'
	}
	// The first case is the text that Go writes.
	text := d.text
	switch {
	case len(text) > 1 && text[0] == separator && text[1] == '"':
		text = text[1:]
	default:
		d.requireCondition(separator == ',' || d.readCharacter('{'))
		hasMember := d.readSeparator(cursor.nextPosition, '}')
		if !hasMember {
			return nil
		}
		text = d.text
	}
	position := cursor.nextPosition
	for range p.fields {
		if position == len(p.fields) {
			position = 0
		}
		if field := &p.fields[position]; strings.HasPrefix(text, field.label) && cursor.decodedFields>>position&1 == 0 {
			d.text = text[len(field.label):]
			cursor.decodedFields, cursor.nextPosition = cursor.decodedFields|1<<position, position+1
			return field
		}
		position++
	}
	d.requireCondition(false)
	return nil
}

// decodeGeneral passes the next value to the general codec, which also validates its syntax.
func (d *planDecoder) decodeGeneral(p *plan, address unsafe.Pointer) {
	// Whether null is valid for another kind depends on its container.
	d.requireCondition(isNilable(p.valueType.Kind()) || !strings.HasPrefix(d.text, "null"))
	err := unmarshalGeneral(d.readValue(), p.getValue(address).Addr().Interface())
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
