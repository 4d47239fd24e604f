package strictjson

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// countJSONValues returns the number of values in data, and counts an empty object or array as two.
func countJSONValues(data []byte) int {
	count, isInString := 1, false
	for index := 0; index < len(data); index++ {
		switch data[index] {
		case '\\':
			index++
		case '"':
			isInString = !isInString
		case ',', '[', '{':
			if !isInString {
				count++
			}
		}
	}
	return count
}

// countBinaryValues returns the number of fields in data, at any depth. It leaves a malformed message to the decoder.
func countBinaryValues(data []byte, schema protoreflect.MessageDescriptor, depth int) (count int) {
	for len(data) > 0 && depth <= protowire.DefaultRecursionLimit {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			break
		}
		count++
		if field := schema.Fields().ByNumber(number); wireType == protowire.BytesType && field != nil && field.Message() != nil {
			_, _, tagLength := protowire.ConsumeTag(data)
			content, _ := protowire.ConsumeBytes(data[tagLength:])
			count += countBinaryValues(content, field.Message(), depth+1)
		}
		data = data[length:]
	}
	return count
}
