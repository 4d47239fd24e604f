package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

// sample has one field for each primitive.
type sample struct {
	Byte        byte
	Bool        bool
	Uint, Fixed uint64
	Uint32      uint32
	Int         int64
	String      string
	List        []int64
}

func (s sample) encodeFields() []byte {
	var w Writer
	w.PutByte(s.Byte)
	w.PutBool(s.Bool)
	w.PutUint(s.Uint)
	w.PutFixed(s.Fixed)
	w.PutUint32(s.Uint32)
	w.PutInt(s.Int)
	w.PutString(s.String)
	PutList(&w, s.List, (*Writer).PutInt)
	return w.Data
}

func decodeSample(data []byte) (sample, *Reader) {
	r := &Reader{Data: data}
	return sample{r.GetByte(), r.GetBool(), r.GetUint(), r.GetFixed(), r.GetUint32(), r.GetInt(), r.GetString(), GetList(r, (*Reader).GetInt)}, r
}

func TestRoundTripAndTruncation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.Make[sample]().Draw(t, "sample")
		expected.List = append([]int64(nil), expected.List...)
		data := expected.encodeFields()
		if actual, r := decodeSample(data); r.Err != nil || r.HasMore() || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v with error %v and %d bytes left", actual, r.Err, len(r.Data))
		}
		for length := range data {
			if _, r := decodeSample(data[:length]); !errors.Is(r.Err, ErrMalformed) || r.HasMore() {
				t.Fatalf("%d of %d bytes decode with error %v", length, len(data), r.Err)
			}
		}
	})
}

func TestReaderRefusesValuesOutOfRange(t *testing.T) {
	var w Writer
	w.PutUint(math.MaxUint32 + 1)
	number, count, overlong := Reader{Data: w.Data}, Reader{Data: w.Data}, Reader{Data: bytes.Repeat([]byte{0xff}, 11)}
	if number.GetUint32() != 0 || count.GetCount() != 0 || overlong.GetUint() != 0 || number.Err == nil || count.Err == nil || overlong.Err == nil {
		t.Errorf("the errors are %v, %v and %v, expected three", number.Err, count.Err, overlong.Err)
	}
}

func TestGetBytesCannotGrowIntoLaterInput(t *testing.T) {
	r := Reader{Data: []byte{1, 'a', 'b'}}
	if value := r.GetBytes(); string(value) != "a" || cap(value) != 1 {
		t.Errorf("GetBytes returned %q with capacity %d, expected \"a\" with capacity 1", value, cap(value))
	}
}

func TestGetUintMatchesStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		data, continuedCount := make([]byte, random.IntN(14)), random.IntN(12)
		for index := range data {
			data[index] = byte(random.Uint32())
			if index < continuedCount {
				data[index] |= 0x80
			}
		}
		expected, length := binary.Uvarint(data)
		r := Reader{Data: data}
		actual := r.GetUint()
		if actual != expected || (r.Err == nil) != (length > 0) || length > 0 && len(r.Data) != len(data)-length {
			t.Fatalf("% x decodes to %d with error %v and %d bytes left, expected %d with length %d",
				data, actual, r.Err, len(r.Data), expected, length)
		}
	}
}

// BenchmarkReader measures a record of two small integers, two of unpredictable length and two short byte strings.
func BenchmarkReader(b *testing.B) {
	var w Writer
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		w.PutUint32(random.Uint32N(80))
		w.PutUint32(1)
		w.PutUint(random.Uint64N(100_000))
		w.PutInt(random.Int64N(200_000_000))
		w.PutBytes(make([]byte, 8))
		w.PutBytes(make([]byte, random.IntN(30)))
	}
	var r Reader
	for b.Loop() {
		if !r.HasMore() {
			r.Data = w.Data
		}
		_, _, _, _, _, _ = r.GetUint32(), r.GetUint32(), r.GetUint(), r.GetInt(), r.GetBytes(), r.GetBytes()
	}
	if r.Err != nil {
		b.Fatal(r.Err)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(sample{String: "text", List: []int64{math.MinInt64, 1}}.encodeFields())
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, r := decodeSample(data)
		if actual, _ := decodeSample(expected.encodeFields()); r.Err == nil && !reflect.DeepEqual(actual, expected) {
			t.Errorf("%+v changes to %+v in a round trip", expected, actual)
		}
	})
}
