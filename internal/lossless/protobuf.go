package lossless

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// AppendProto appends the deterministic encoding of message to buffer.
func AppendProto(buffer []byte, message proto.Message) ([]byte, error) {
	return proto.MarshalOptions{Deterministic: true}.MarshalAppend(buffer, message)
}

// UnmarshalProto is proto.Unmarshal, but refuses a field that message lacks. Protobuf does not encode an unset field.
func UnmarshalProto(data []byte, message proto.Message) error {
	if err := proto.Unmarshal(data, message); err != nil {
		return err
	}
	return checkKnownFields(message.ProtoReflect())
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
