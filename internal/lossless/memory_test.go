package lossless

import (
	"bytes"
	"encoding/json"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/structpb"
)

type estimatedInput struct {
	Slots []struct {
		Site, Voyage string
		Count        int64
	}
	Pointers []*[16]int64
	Flags    []int8
	Maps     []map[string]string
	Tree     any
	Raw      json.RawMessage
	Text     string
}

func measureLiveBytes(decode func() any) int64 {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&before)
	value := decode()
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(value)
	return int64(after.HeapAlloc) - int64(before.HeapAlloc)
}

// checkEstimate allows for a copy of data, and for the allocations of the runtime.
func checkEstimate(t *testing.T, name string, data []byte, estimate, liveBytes int64) {
	t.Helper()
	if slackBytes := int64(len(data)) + 128<<10; estimate < liveBytes-slackBytes || estimate > 2*growthFactor*liveBytes+slackBytes {
		t.Errorf("%s: %d bytes decode to %d, and the estimate is %d", name, len(data), liveBytes, estimate)
	}
}

func TestEstimateFollowsDecodedSizeOfJSON(t *testing.T) {
	const elementCount = 10_000
	repeatElement := func(element string) string { return "[" + strings.Repeat(element+",", elementCount) + element + "]" }
	estimate := NewJSONEstimator[estimatedInput]()
	for name, value := range map[string]string{
		"Slots": repeatElement("{}"), "slots": repeatElement(" { } "), `\u0053lots`: repeatElement(`{"Site":"]"}`),
		"Pointers": repeatElement("[]"), "Flags": repeatElement("0"), "Maps": repeatElement(`{"":""}`),
		"Tree": repeatElement(`{"":[]}`), "Raw": repeatElement("{}"), "Text": `"` + repeatElement("{}") + `"`,
	} {
		data := []byte(`{"Text":"\\\"[", "` + name + `":` + value + "}")
		checkEstimate(t, name, data, estimate(data, false, 0), measureLiveBytes(func() any {
			var input estimatedInput
			if err := json.Unmarshal(data, &input); err != nil {
				t.Fatal(err)
			}
			return &input
		}))
		checkEstimate(t, "canonical "+name, data, estimate(data, true, 0), measureLiveBytes(func() any {
			tree, _ := parseTree(data)
			return tree
		}))
		if exact := estimate(data, false, 0); estimate(data, false, exact) != exact {
			t.Errorf("%s: the estimate %d is omitted, although it reaches minBytes", name, exact)
		}
	}
}

func TestEstimateFollowsDecodedSizeOfProtobuf(t *testing.T) {
	data := bytes.Repeat([]byte{1<<3 | 2, 0}, 10_000)
	checkEstimate(t, "empty messages", data, NewProtoEstimator[*structpb.ListValue]()(data, false, 0), measureLiveBytes(func() any {
		var list structpb.ListValue
		if err := UnmarshalProto(data, &list); err != nil {
			t.Fatal(err)
		}
		return &list
	}))
}

// The decoder skips a group in the place of a message. A pass over its content at each depth would take quadratic time.
func TestEstimateSkipsGroupsInPlaceOfMessages(t *testing.T) {
	const depth, valuesField, listField = 2000, 1, 6
	var data []byte
	for range depth {
		data = protowire.AppendTag(protowire.AppendTag(data, listField, protowire.StartGroupType), valuesField, protowire.StartGroupType)
	}
	for range depth {
		data = protowire.AppendTag(protowire.AppendTag(data, valuesField, protowire.EndGroupType), listField, protowire.EndGroupType)
	}
	estimate := NewProtoEstimator[structpb.Value]()
	if actual, expected := estimate(data, false, 0), estimate(nil, false, 0); actual != expected {
		t.Errorf("the estimate is %d, expected the %d of an empty message", actual, expected)
	}
}

func FuzzEstimateAcceptsAnyInput(f *testing.F) {
	for _, seed := range []string{"", "[,,", `{"a`, `{"\`, `{"\u":1}`, `{"Slots":[{"Site":"\`, "{1}", "[}", "\x0a\x05\x0a", strings.Repeat("[", 2*maxEstimatedDepth)} {
		f.Add([]byte(seed))
	}
	estimators := []MemoryEstimator{NewJSONEstimator[estimatedInput](), NewProtoEstimator[structpb.Value]()}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, estimate := range estimators {
			if byteCount := estimate(data, false, 0); byteCount < 0 || byteCount > 1000*int64(len(data)+1) {
				t.Errorf("the estimate for %d bytes is %d", len(data), byteCount)
			}
		}
	})
}
