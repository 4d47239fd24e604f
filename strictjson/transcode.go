package strictjson

import (
	"bytes"
	"strconv"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A transcoder converts regular JSON to binary protobuf in one pass, which is several times faster than protojson. It
// gives up on anything else, such as an escape, a null, a map or a mistake, so only protojson defines the rules and errors.

const (
	maxTranscodedDepth = 32
	// maxTranscodedFields is the size of the bit set that finds a repeated member.
	maxTranscodedFields = 64
	// A nested message's length is a varint that is padded to lengthBytes, so that it can be written afterwards.
	lengthBytes = 3
)

// messagePlan has an element for each name of each field that can be transcoded.
type messagePlan []fieldPlan

type fieldPlan struct {
	name   string
	mask   uint64
	number protowire.Number
	kind   protoreflect.Kind
	isList bool
	// message is nil unless kind is protoreflect.MessageKind.
	message *messagePlan
}

// messagePlans maps a protoreflect.MessageDescriptor to its *messagePlan.
var messagePlans sync.Map

// getMessagePlan returns nil for a message that only protojson can decode.
func getMessagePlan(descriptor protoreflect.MessageDescriptor) *messagePlan {
	plan, exists := messagePlans.Load(descriptor)
	if !exists {
		plan = compileMessage(descriptor, map[protoreflect.FullName]*messagePlan{})
		messagePlans.Store(descriptor, plan)
	}
	return plan.(*messagePlan)
}

// compileMessage adds its result to plans before it is complete, so that a recursive message ends.
func compileMessage(descriptor protoreflect.MessageDescriptor, plans map[protoreflect.FullName]*messagePlan) *messagePlan {
	name, fields := descriptor.FullName(), descriptor.Fields()
	if plans[name] != nil || descriptor.Syntax() != protoreflect.Proto3 || name.Parent() == "google.protobuf" {
		return plans[name]
	}
	plan := &messagePlan{}
	plans[name] = plan
	for index := range min(fields.Len(), maxTranscodedFields) {
		field := fields.Get(index)
		if oneof := field.ContainingOneof(); field.IsMap() || oneof != nil && !oneof.IsSynthetic() {
			continue
		}
		added := fieldPlan{name: field.JSONName(), mask: 1 << index, number: field.Number(), kind: field.Kind(), isList: field.IsList()}
		if added.kind == protoreflect.MessageKind {
			added.message = compileMessage(field.Message(), plans)
		}
		*plan = append(*plan, added)
		added.name = field.TextName()
		if fields.ByJSONName(added.name) == nil {
			*plan = append(*plan, added)
		}
	}
	return plan
}

// transcoder consumes input. After a failure input is empty, and every further read fails.
type transcoder struct {
	input, output []byte
	isFailed      bool
}

var transcoderPool = sync.Pool{New: func() any { return &transcoder{} }}

// unmarshalRegular is protojson.Unmarshal if isDecoded.
func unmarshalRegular(data []byte, message proto.Message) (isDecoded bool) {
	if len(data) > maxSmallBytes {
		return false
	}
	t := transcoderPool.Get().(*transcoder)
	defer transcoderPool.Put(t)
	*t = transcoder{input: data, output: t.output[:0]}
	t.transcodeMessage(getMessagePlan(message.ProtoReflect().Descriptor()), 0)
	t.skipSpace()
	t.requireCondition(len(t.input) == 0)
	t.input = nil
	// proto.Unmarshal validates the UTF-8 of strings.
	return !t.isFailed && proto.Unmarshal(t.output, message) == nil
}

func (t *transcoder) requireCondition(condition bool) {
	if !condition {
		t.input, t.isFailed = nil, true
	}
}

func (t *transcoder) skipSpace() {
	if len(t.input) > 0 && t.input[0] <= ' ' {
		t.input = bytes.TrimLeft(t.input, " \t\r\n")
	}
}

// readToken consumes white space, and token if that is next.
func (t *transcoder) readToken(token string) (isRead bool) {
	t.skipSpace()
	t.input, isRead = bytes.CutPrefix(t.input, []byte(token))
	return isRead
}

// readSeparator consumes what precedes the element at index of a container, or else the container's end.
func (t *transcoder) readSeparator(index int, end string) (hasElement bool) {
	isEnd := t.readToken(end)
	t.requireCondition(isEnd || index == 0 || t.readToken(","))
	return !isEnd && !t.isFailed
}

func (t *transcoder) readString() []byte {
	t.requireCondition(t.readToken(`"`))
	for length, character := range t.input {
		if character == '"' {
			content := t.input[:length]
			t.input = t.input[length+1:]
			return content
		}
		if character < ' ' || character == '\\' {
			break
		}
	}
	t.requireCondition(false)
	return nil
}

// readLabel returns nil for a name that is not in plan.
func (t *transcoder) readLabel(plan messagePlan) *fieldPlan {
	name := t.readString()
	t.requireCondition(t.readToken(":"))
	for index := range plan {
		if plan[index].name == string(name) {
			return &plan[index]
		}
	}
	return nil
}

func (t *transcoder) transcodeMessage(plan *messagePlan, depth int) {
	t.requireCondition(plan != nil && depth < maxTranscodedDepth && t.readToken("{"))
	var seenFields uint64
	for index := 0; t.readSeparator(index, "}"); index++ {
		field := t.readLabel(*plan)
		t.requireCondition(field != nil && seenFields&field.mask == 0)
		if t.isFailed {
			return
		}
		seenFields |= field.mask
		if !field.isList {
			t.transcodeValue(field, depth)
			continue
		}
		t.requireCondition(t.readToken("["))
		for elementIndex := 0; t.readSeparator(elementIndex, "]"); elementIndex++ {
			t.transcodeValue(field, depth)
		}
	}
}

func (t *transcoder) transcodeValue(field *fieldPlan, depth int) {
	switch field.kind {
	case protoreflect.StringKind:
		t.output = protowire.AppendBytes(protowire.AppendTag(t.output, field.number, protowire.BytesType), t.readString())
	case protoreflect.MessageKind:
		t.output = append(protowire.AppendTag(t.output, field.number, protowire.BytesType), make([]byte, lengthBytes)...)
		start := len(t.output)
		t.transcodeMessage(field.message, depth+1)
		length := len(t.output) - start
		copy(t.output[start-lengthBytes:], []byte{byte(length) | 0x80, byte(length>>7) | 0x80, byte(length >> 14)})
	case protoreflect.BoolKind:
		isTrue := t.readToken("true")
		t.requireCondition(isTrue || t.readToken("false"))
		t.appendVarint(field, protowire.EncodeBool(isTrue))
	case protoreflect.Int32Kind, protoreflect.Uint32Kind:
		t.transcodeInteger(field, 32, field.kind == protoreflect.Int32Kind)
	case protoreflect.Int64Kind, protoreflect.Uint64Kind:
		t.transcodeInteger(field, 64, field.kind == protoreflect.Int64Kind)
	default:
		t.requireCondition(false)
	}
}

func (t *transcoder) appendVarint(field *fieldPlan, value uint64) {
	t.output = protowire.AppendVarint(protowire.AppendTag(t.output, field.number, protowire.VarintType), value)
}

// transcodeInteger takes the shortest decimal form of a signed integer of bitCount bits, with or without quotes. A
// fraction or an exponent remains, and fails the next read.
func (t *transcoder) transcodeInteger(field *fieldPlan, bitCount int, isSigned bool) {
	t.skipSpace()
	rest := bytes.TrimLeft(t.input, "-0123456789")
	text := t.input[:len(t.input)-len(rest)]
	t.input = rest
	if len(text) == 0 {
		text = t.readString()
	}
	value, err := strconv.ParseInt(string(text), 10, bitCount)
	t.requireCondition(err == nil && (isSigned || value >= 0) && bytes.Equal(text, strconv.AppendInt(make([]byte, 0, 20), value, 10)))
	t.appendVarint(field, uint64(value))
}
