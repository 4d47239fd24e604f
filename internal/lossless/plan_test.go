package lossless

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

type plainLine struct {
	Site  string `json:"site"`
	Count int8   `json:"count,omitempty"`
}

type plainOrder struct {
	ID      string
	Total   uint64      `json:"total"`
	IsPaid  bool        `json:"paid,omitempty"`
	Lines   []plainLine `json:"lines,omitempty"`
	First   plainLine   `json:"first"`
	Numbers []*int      `json:"numbers"`
	Next    *plainOrder `json:"next,omitempty"`
	Ignored int         `json:"-"`
}

type embeddingLine struct{ plainLine }

type mixedOrder struct {
	ID      json.Number
	Total   float64         `json:"total,omitempty"`
	IsPaid  any             `json:"paid,omitempty"`
	Lines   []embeddingLine `json:"lines"`
	First   map[string]int  `json:"first,omitempty"`
	Numbers []byte          `json:"numbers,omitempty"`
	Next    *mixedOrder     `json:"next"`
	Site    *time.Time      `json:"site"`
	Count   json.RawMessage `json:"count,omitempty"`
}

type sparseOrder struct {
	ID      string         `json:",omitzero"`
	Total   float64        `json:"total,omitzero"`
	IsPaid  any            `json:"paid,omitzero"`
	Lines   []plainLine    `json:"lines,omitzero"`
	First   plainLine      `json:"first,omitzero"`
	Numbers []int          `json:"numbers,omitempty,omitzero"`
	Next    *sparseOrder   `json:"next,omitzero"`
	Site    time.Time      `json:"site,omitzero"`
	Count   map[string]any `json:"count,omitzero"`
}

const regularOrder = `{"ID":"bk-1","total":7,"lines":[{"site":"a","count":-3},{"site":"Øst <\"1\">"}],"first":{"site":""},"numbers":[0,null]}`

// checkAgainstGeneralCodec reports whether the compiled codec has decoded and canonicalized data.
func checkAgainstGeneralCodec[T any](t *testing.T, data []byte) (isCompiled bool) {
	t.Helper()
	var actual, expected T
	actualErr, expectedErr := NewJSONCodec[T]().UnmarshalValue(data, &actual), unmarshalGeneral(data, &expected)
	if fmt.Sprint(actualErr) != fmt.Sprint(expectedErr) || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("decoding %q gave %+v, %v; expected %+v, %v", data, actual, actualErr, expected, expectedErr)
	}
	actualData, actualErr := NewJSONCodec[T]().AppendValue(nil, &actual)
	expectedData, expectedErr := appendGeneral(nil, &actual)
	if fmt.Sprint(actualErr) != fmt.Sprint(expectedErr) || !bytes.Equal(actualData, expectedData) {
		t.Fatalf("encoding gave %q, %v; expected %q, %v", actualData, actualErr, expectedData, expectedErr)
	}
	actualData, _ = CanonicalizeJSON[T](data, false)
	expectedData, _ = CanonicalizeJSON[T](data, true)
	if !bytes.Equal(actualData, expectedData) {
		t.Fatalf("the canonical form of %q is %q; expected %q", data, actualData, expectedData)
	}
	p := getPlan(reflect.TypeFor[T]())
	return p.decodeCompiled(data, reflect.ValueOf(new(T)).Elem()) && p.canonicalizeCompiled(data) != nil
}

// generateObject returns an object whose members mostly have the types of plainOrder or mixedOrder.
func generateObject(random *rand.Rand, depth int) string {
	pickValue := func(values ...string) string { return values[random.IntN(len(values))] }
	number := func() string {
		return pickValue("0", "0", "1", "-1", "127", "128", "-0", "01", "1.0", "1e2", "-", "+1", "18446744073709551615", "null")
	}
	text := func() string {
		return pickValue(`""`, `"a"`, `"é"`, `"<"`, `"\u0041"`, `"\ud800"`, "\"\xff\"", "\"\n\"", `"\\"`, `"\"]"`, "null", `"2027-01-02T03:04:05Z"`)
	}
	line := func() string {
		return pickValue("{}", "null", `{"site":`+text()+"}", `{ "count": `+number()+` ,"site":`+text()+"}", `{"count":`+number()+"}")
	}
	var members []string
	for range random.IntN(4) {
		members = append(members, pickValue(`"ID":`+text(), `"id":`+text(), `"total":`+number(), `"total" :1`,
			`"paid":`+pickValue("true", "false", number()), `"first":`+line(), `"site":`+text(), `"count":`+line(), `"Ignored":`+number(),
			`"lines":`+pickValue("[]", "null", "["+line()+"]", "["+line()+","+line()+"]"),
			`"numbers":`+pickValue("[ ]", `"AQ=="`, "["+number()+","+number()+"]")))
	}
	if depth > 0 && random.IntN(3) == 0 {
		members = append(members, `"next":`+pickValue("null", generateObject(random, depth-1)))
	}
	return "{" + strings.Join(members, pickValue(",", ",\n ")) + "}"
}

func TestCompiledCodecMatchesGeneralCodec(t *testing.T) {
	const textCount = 30_000
	random, plainCount, mixedCount, sparseCount := rand.New(rand.NewPCG(1, 2)), 0, 0, 0
	for range textCount {
		data := []byte(generateObject(random, 2))
		if index := random.IntN(4 * len(data)); index < len(data) {
			const characters = `{}[],:" \0`
			data = slices.Replace(data, index, index+random.IntN(2), characters[random.IntN(len(characters))])
		}
		if checkAgainstGeneralCodec[plainOrder](t, data) {
			plainCount++
		}
		if checkAgainstGeneralCodec[mixedOrder](t, data) {
			mixedCount++
		}
		if checkAgainstGeneralCodec[sparseOrder](t, data) {
			sparseCount++
		}
	}
	if min(plainCount, mixedCount, sparseCount) < textCount/10 {
		t.Errorf("the compiled codec decoded %d, %d and %d of %d texts; expected a tenth", plainCount, mixedCount, sparseCount, textCount)
	}
}

func TestCyclicValueIsAnError(t *testing.T) {
	var order plainOrder
	order.Next = &order
	if _, err := NewJSONCodec[plainOrder]().AppendValue(nil, &order); err == nil {
		t.Error("AppendValue encoded a cyclic value")
	}
}

func FuzzCompiledCodec(f *testing.F) {
	f.Add([]byte(regularOrder))
	f.Add([]byte(strings.Repeat(`{"next":`, 2*maxCompiledDepth) + "null" + strings.Repeat("}", 2*maxCompiledDepth)))
	f.Fuzz(func(t *testing.T, data []byte) {
		checkAgainstGeneralCodec[plainOrder](t, data)
		checkAgainstGeneralCodec[mixedOrder](t, data)
		checkAgainstGeneralCodec[*[]string](t, data)
	})
}

func BenchmarkOrder(b *testing.B) {
	order := plainOrder{ID: "bk-1", Lines: slices.Repeat([]plainLine{{Site: "site-01", Count: 3}}, 30)}
	data, _ := json.Marshal(&order)
	for name, run := range map[string]func(){
		"decode/compiled":       func() { _ = NewJSONCodec[plainOrder]().UnmarshalValue(data, new(plainOrder)) },
		"decode/general":        func() { _ = unmarshalGeneral(data, new(plainOrder)) },
		"encode/compiled":       func() { _, _ = NewJSONCodec[plainOrder]().AppendValue(nil, &order) },
		"encode/general":        func() { _, _ = appendGeneral(nil, &order) },
		"canonicalize/compiled": func() { CanonicalizeJSON[plainOrder](data, false) },
		"canonicalize/general":  func() { CanonicalizeJSON[plainOrder](data, true) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
		})
	}
}
