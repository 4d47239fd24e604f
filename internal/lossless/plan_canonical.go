package lossless

import (
	"bytes"
	"reflect"
	"slices"
	"unsafe"
)

// planCanonicalizer converts text to the form of CanonicalizeJSON without decoding it.
type planCanonicalizer struct {
	planDecoder
	output []byte
}

// canonicalizeCompiled returns nil if the whole of data needs the general codec.
func (p *plan) canonicalizeCompiled(data []byte) []byte {
	if p.kind == reflect.Invalid {
		return nil
	}
	e := encoderPool.Get().(*planEncoder)
	defer e.releaseEncoder()
	// No part of text outlives this function.
	c := planCanonicalizer{planDecoder: planDecoder{text: unsafe.String(unsafe.SliceData(data), len(data))}, output: e.data[:0]}
	c.convertValue(p, 0)
	c.skipSpace()
	e.data = c.output
	if c.isFailed || c.text != "" {
		return nil
	}
	return bytes.Clone(c.output)
}

// convertValue reports whether a struct omits the value.
func (c *planCanonicalizer) convertValue(p *plan, depth int) (isZero bool) {
	c.skipSpace()
	start := c.text
	switch p.kind {
	case reflect.Bool:
		isZero = !c.readBool()
	case reflect.Int, reflect.Uint:
		isZero = c.readInteger() == "0"
	case reflect.String:
		content, isPlain := c.readPlainString()
		if !isPlain {
			return c.convertGeneral(p)
		}
		isZero = content == ""
	case reflect.Struct:
		return c.convertStruct(p, depth)
	case reflect.Pointer, reflect.Slice:
		c.requireCondition(depth < maxCompiledDepth)
		isZero = c.readToken("null")
		if !isZero && !c.isFailed {
			length := len(c.output)
			c.convertReference(p, depth+1)
			return p.kind == reflect.Slice && len(c.output) == length+len("[]")
		}
	default:
		return c.convertGeneral(p)
	}
	c.output = append(c.output, start[:len(start)-len(c.text)]...)
	return isZero
}

func (c *planCanonicalizer) convertReference(p *plan, depth int) {
	if p.kind == reflect.Pointer {
		c.convertValue(p.element, depth)
		return
	}
	c.requireCondition(c.readCharacter('['))
	c.output = append(c.output, '[')
	for index := 0; c.readSeparator(index, ']'); index++ {
		if index > 0 {
			c.output = append(c.output, ',')
		}
		c.convertValue(p.element, depth)
	}
	c.output = append(c.output, ']')
}

// convertStruct appends the members' values, then the sorted object, and moves that over the values.
func (c *planCanonicalizer) convertStruct(p *plan, depth int) (isZero bool) {
	// Most structs have few fields, whose ranges then need no allocation.
	valueRanges := slices.Grow(make([]struct{ start, end int32 }, 0, 16), len(p.fields))[:len(p.fields)]
	valuesStart := len(c.output)
	var cursor memberCursor
	for field := c.readField(p, &cursor); field != nil; field = c.readField(p, &cursor) {
		start := len(c.output)
		isOmitted := c.convertValue(field.plan, depth) || field.hasNullAsZero && string(c.output[start:]) == "null"
		if !isOmitted {
			valueRanges[field.position].start, valueRanges[field.position].end = int32(start), int32(len(c.output))
		}
	}
	membersStart, separator := len(c.output), ""
	for index := range p.sortedFields {
		field := &p.sortedFields[index]
		if value := valueRanges[field.position]; value.end > 0 {
			c.output = append(append(c.output, separator...), field.label...)
			c.output, separator = append(c.output, c.output[value.start:value.end]...), ","
		}
	}
	// A member has a value before membersStart, so the brace overwrites none.
	members := c.output[membersStart:]
	c.output = append(append(append(c.output[:valuesStart], '{'), members...), '}')
	return len(members) == 0
}

func (c *planCanonicalizer) convertGeneral(p *plan) (isZero bool) {
	tree, isValid := parseTree(c.readValue())
	c.requireCondition(isValid)
	zeroRemover{}.removeZeroMembers(tree, p.valueType)
	c.output = append(c.output, encodeTree(tree)...)
	return getZeroText(tree, p.valueType) != nil || isEncodedZero(tree, p.valueType, false)
}
