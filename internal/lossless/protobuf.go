package lossless

import (
	"cmp"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// AppendProto appends the deterministic encoding of message to buffer.
func AppendProto(buffer []byte, message proto.Message) ([]byte, error) {
	return proto.MarshalOptions{Deterministic: true}.MarshalAppend(buffer, message)
}

// UnmarshalProto is proto.Unmarshal, but refuses a field that message lacks, and an integer that it would truncate.
// Protobuf does not encode an unset field.
func UnmarshalProto(data []byte, message proto.Message) error {
	if err := proto.Unmarshal(data, message); err != nil {
		return err
	}
	return cmp.Or(checkKnownFields(message.ProtoReflect()), checkIntegerRanges(data, message.ProtoReflect().Descriptor()))
}

// checkIntegerRanges fails for a varint in data that exceeds its field. proto.Unmarshal has accepted data.
func checkIntegerRanges(data []byte, descriptor protoreflect.MessageDescriptor) (err error) {
	for len(data) > 0 && err == nil {
		number, wireType, tagLength := protowire.ConsumeTag(data)
		content := data[tagLength:]
		content = content[:protowire.ConsumeFieldValue(number, wireType, content)]
		data = data[tagLength+len(content):]
		switch wireType {
		case protowire.BytesType:
			content, _ = protowire.ConsumeBytes(content)
		case protowire.StartGroupType:
			content, _ = protowire.ConsumeGroup(number, content)
		case protowire.VarintType:
		default:
			continue
		}
		switch field := descriptor.Fields().ByNumber(number); {
		case field == nil:
		case field.Message() == nil:
			if wireType == protowire.VarintType || wireType == protowire.BytesType && field.IsList() {
				err = checkVarints(content, field)
			}
		case wireType == protowire.BytesType && field.Kind() == protoreflect.MessageKind, wireType == protowire.StartGroupType && field.Kind() == protoreflect.GroupKind:
			err = checkIntegerRanges(content, field.Message())
		}
	}
	return err
}

// checkVarints checks one value of field, or a packed list.
func checkVarints(data []byte, field protoreflect.FieldDescriptor) error {
	var minimum, maximum int64
	switch field.Kind() {
	case protoreflect.BoolKind:
		maximum = 1
	case protoreflect.Int32Kind, protoreflect.EnumKind:
		minimum, maximum = math.MinInt32, math.MaxInt32
	case protoreflect.Uint32Kind, protoreflect.Sint32Kind:
		maximum = math.MaxUint32
	default:
		return nil
	}
	for len(data) > 0 {
		integer, length := protowire.ConsumeVarint(data)
		if length < 0 || int64(integer) < minimum || int64(integer) > maximum {
			return fmt.Errorf("field %s has the varint %d, which exceeds its type %s", field.FullName(), int64(integer), field.Kind())
		}
		data = data[length:]
	}
	return nil
}

func checkKnownFields(message protoreflect.Message) (err error) {
	if unknown := message.GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return fmt.Errorf("field %d of message %s is unknown or has another type", number, message.Descriptor().FullName())
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap() && field.MapValue().Message() == nil:
		case field.IsMap():
			for _, element := range value.Map().Range {
				err = cmp.Or(err, checkKnownFields(element.Message()))
			}
		case field.IsList():
			for index := range value.List().Len() {
				err = cmp.Or(err, checkKnownFields(value.List().Get(index).Message()))
			}
		default:
			err = checkKnownFields(value.Message())
		}
		return err == nil
	})
	return err
}
