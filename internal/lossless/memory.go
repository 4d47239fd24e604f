package lossless

import (
	"bytes"
	"encoding/json"
	"reflect"
	"sync"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// growthFactor is the ratio of the peak memory of a growing list or map to its final size.
	growthFactor = 4
	// mapBytes is the size of a map apart from its entries, and minMapEntryCount the least capacity of one that has any.
	mapBytes, minMapEntryCount = 96, 8
	// maxEstimatedDepth is that at which encoding/json and protobuf refuse a text.
	maxEstimatedDepth = 10_000
	// A generated message takes about messageBytes, and messageFieldBytes for each field.
	messageBytes, messageFieldBytes = 48, 24
)

var (
	anyType        = reflect.TypeFor[any]()
	treeListType   = reflect.TypeFor[[]any]()
	treeObjectType = reflect.TypeFor[map[string]any]()
)

// MemoryEstimator returns about the peak memory of the containers that data decodes to, without allocating them. With
// isCanonicalized it is that of the canonical form. Any result below minBytes may be 0.
type MemoryEstimator func(data []byte, isCanonicalized bool, minBytes int64) int64

// NewJSONEstimator returns the MemoryEstimator of the JSON encoding of a T.
func NewJSONEstimator[T any]() MemoryEstimator {
	valueType, maxValueBytes := reflect.TypeFor[T](), getEntryBytes(treeObjectType)*minMapEntryCount+mapBytes
	visitTypes(valueType, map[reflect.Type]bool{}, func(visited reflect.Type) {
		switch visited.Kind() {
		case reflect.Map:
			maxValueBytes = max(maxValueBytes, getEntryBytes(visited)*(minMapEntryCount+growthFactor)+mapBytes)
		case reflect.Slice, reflect.Pointer:
			maxValueBytes = max(maxValueBytes, int64(visited.Elem().Size())*growthFactor)
		default:
		}
	})
	return func(data []byte, isCanonicalized bool, minBytes int64) int64 {
		// Each element or member follows one of three characters, which the processor counts much faster than a parse.
		if int64(len(data))*maxValueBytes < minBytes ||
			int64(bytes.Count(data, []byte(","))+bytes.Count(data, []byte("["))+bytes.Count(data, []byte("{")))*maxValueBytes < minBytes {
			return 0
		}
		e := jsonEstimator{planDecoder: planDecoder{text: unsafe.String(unsafe.SliceData(data), len(data))}}
		if isCanonicalized {
			e.addValue(anyType, 0)
		} else {
			e.addValue(valueType, 0)
		}
		return e.byteCount
	}
}

func getEntryBytes(mapType reflect.Type) int64 {
	return int64(mapType.Key().Size() + mapType.Elem().Size())
}

// jsonEstimator consumes text, which need not be valid.
type jsonEstimator struct {
	planDecoder
	byteCount int64
}

// addValue consumes a value that decodes into valueType.
func (e *jsonEstimator) addValue(valueType reflect.Type, depth int) {
	e.skipSpace()
	e.requireCondition(depth <= maxEstimatedDepth)
	isNull := e.readToken("null")
	for ; !isNull && valueType.Kind() == reflect.Pointer; valueType = valueType.Elem() {
		e.byteCount += int64(valueType.Elem().Size())
	}
	switch {
	case isNull:
	case valueType != reflect.TypeFor[json.RawMessage]() && e.readCharacter('['):
		e.addElements(valueType, depth+1)
	case valueType != reflect.TypeFor[json.RawMessage]() && e.readCharacter('{'):
		e.addMembers(valueType, depth+1)
	default:
		e.text = e.text[min(measureValue(e.text), len(e.text)):]
	}
}

// addElements takes a list that does not belong to a plain slice or array for a generic one.
func (e *jsonEstimator) addElements(listType reflect.Type, depth int) {
	if kind := listType.Kind(); kind != reflect.Slice && kind != reflect.Array || getTypeInfo(listType).hasUnmarshaler {
		listType = treeListType
		e.byteCount += int64(listType.Size())
	}
	for index := 0; e.readSeparator(index, ']'); index++ {
		if listType.Kind() == reflect.Slice {
			e.byteCount += int64(listType.Elem().Size()) * growthFactor
		}
		e.addValue(listType.Elem(), depth)
	}
}

// addMembers takes an object that does not belong to a plain struct or map for a generic one.
func (e *jsonEstimator) addMembers(objectType reflect.Type, depth int) {
	info := getTypeInfo(objectType)
	if kind := objectType.Kind(); kind != reflect.Struct && kind != reflect.Map || info.hasUnmarshaler {
		if info.hasUnmarshaler {
			// The method probably decodes into a type of a similar size.
			e.byteCount += int64(objectType.Size())
		}
		objectType = treeObjectType
	}
	index := 0
	for ; e.readSeparator(index, '}'); index++ {
		name, memberType := e.readMemberName(), anyType
		if objectType.Kind() == reflect.Map {
			memberType = objectType.Elem()
		} else if field := info.findField(name); field != nil {
			memberType = field.Type
		}
		e.addValue(memberType, depth)
	}
	if objectType.Kind() == reflect.Map {
		e.byteCount += mapBytes + getEntryBytes(objectType)*int64(max(index*growthFactor, min(index, 1)*minMapEntryCount))
	}
}

// readMemberName also consumes the colon.
func (e *jsonEstimator) readMemberName() string {
	name, isPlain := e.readPlainString()
	if !isPlain {
		end := 1
		for ; end < len(e.text) && e.text[end] != '"'; end++ {
			if e.text[end] == '\\' {
				end++
			}
		}
		end = min(end+1, len(e.text))
		var unquoted string
		err := json.Unmarshal([]byte(e.text[:end]), &unquoted)
		name, e.text = unquoted, e.text[end:]
		e.requireCondition(err == nil)
	}
	e.skipSpace()
	e.requireCondition(e.readCharacter(':'))
	return name
}

// NewProtoEstimator returns the MemoryEstimator of a T, which is a protobuf message or points to one.
func NewProtoEstimator[T any]() MemoryEstimator {
	// Package initialization may not have built the descriptor yet.
	getDescriptor := sync.OnceValue(func() protoreflect.MessageDescriptor {
		return reflect.New(dereferenceType(reflect.TypeFor[T]())).Interface().(proto.Message).ProtoReflect().Descriptor()
	})
	return func(data []byte, _ bool, _ int64) int64 {
		byteCount, _ := estimateMessage(data, getDescriptor(), 0)
		return byteCount
	}
}

// estimateMessage reads each byte once, up to the end of data or of a group. rest follows that group.
func estimateMessage(data []byte, descriptor protoreflect.MessageDescriptor, depth int) (byteCount int64, rest []byte) {
	byteCount = int64(messageBytes + messageFieldBytes*descriptor.Fields().Len())
	for len(data) > 0 && depth <= maxEstimatedDepth {
		number, wireType, length := protowire.ConsumeTag(data)
		if length < 0 {
			break
		}
		if data = data[length:]; wireType == protowire.EndGroupType {
			return byteCount, data
		}
		field, nestedBytes := descriptor.Fields().ByNumber(number), int64(0)
		if field != nil && field.Cardinality() == protoreflect.Repeated {
			byteCount += messageFieldBytes * growthFactor
		}
		if field != nil && field.Kind() == protoreflect.GroupKind && wireType == protowire.StartGroupType {
			nestedBytes, data = estimateMessage(data, field.Message(), depth+1)
			byteCount += nestedBytes
			continue
		}
		if length = protowire.ConsumeFieldValue(number, wireType, data); length < 0 {
			break
		}
		if field != nil && wireType == protowire.BytesType {
			if content, _ := protowire.ConsumeBytes(data); field.Message() != nil {
				nestedBytes, _ = estimateMessage(content, field.Message(), depth+1)
			} else if field.IsPacked() {
				nestedBytes = 8 * int64(len(content))
			}
		}
		byteCount, data = byteCount+nestedBytes, data[length:]
	}
	return byteCount, nil
}
