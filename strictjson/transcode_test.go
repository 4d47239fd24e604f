package strictjson

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/galloway-freight/fencetx/freight/freightv1"
	"github.com/galloway-freight/fencetx/internal/rpc"
)

const slotText = `{"site":"site-01","voyage":"V1","count":"2"}`

var regularRequests = map[string]proto.Message{
	`{"booking":{"id":"é 1","slots":[` + slotText + `,{}],"berths":[{"choices":[{"window":-7}]}],"payment":{},"skip_locked":true}}`: &freightv1.BookRequest{},
	` { "voyages" : [ ] , "minTimestamp" : 9223372036854775807 , "maxStalenessMs" : "0" } `:                                         &freightv1.QuoteRequest{},
	`{"holdIds":["a",""]}`: &freightv1.KeepAliveRequest{},
	`{"procedure":"p"}`:    &rpc.RunRequest{},
}

func checkAgainstProtojson(t *testing.T, text string, template proto.Message) (isDecoded bool) {
	t.Helper()
	actual, expected := proto.Clone(template), proto.Clone(template)
	isDecoded = unmarshalRegular([]byte(text), actual)
	if err := protojson.Unmarshal([]byte(text), expected); isDecoded && (err != nil || !proto.Equal(actual, expected)) {
		t.Fatalf("%q gives %v, but protojson gives %v with error %v", text, actual, expected, err)
	}
	return isDecoded
}

func TestEveryEditOfARegularRequestAgreesWithProtojson(t *testing.T) {
	insertions := slices.Concat(strings.Split("{}[]\",:-+.0e9 \t\f\\\xff", ""),
		[]string{"", "null", "false", `\n`, "4294967296", `"id":"b",`, `"skipLocked":false,`, `"min_timestamp":1,`, `"metadata":{"a":"b"},`})
	for text, template := range regularRequests {
		if !checkAgainstProtojson(t, text, template) {
			t.Errorf("%q needs protojson", text)
		}
		for offset := range len(text) {
			for _, insertion := range insertions {
				checkAgainstProtojson(t, text[:offset]+insertion+text[offset:], template)
				checkAgainstProtojson(t, text[:offset]+insertion+text[offset+1:], template)
				checkAgainstProtojson(t, text[:offset+1]+insertion, template)
			}
		}
	}
	checkAgainstProtojson(t, `{"seconds":1}`, &durationpb.Duration{})
}

func FuzzUnmarshalRegular(f *testing.F) {
	for text := range regularRequests {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, template := range regularRequests {
			checkAgainstProtojson(t, text, template)
		}
	})
}

func BenchmarkUnmarshalBooking(b *testing.B) {
	data := []byte(`{"booking":{"id":"b","slots":[` + strings.Repeat(slotText+",", 21) + slotText + `]}}`)
	for name, unmarshal := range map[string]func([]byte, proto.Message) error{
		"protojson": protojson.Unmarshal,
		"codec":     func(data []byte, message proto.Message) error { return codec{}.Unmarshal(data, message) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := unmarshal(data, &freightv1.BookRequest{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
