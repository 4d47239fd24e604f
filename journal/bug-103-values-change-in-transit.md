# 1,250 cents committed as 125,000

**Found by** a model-labelled check of the Go library.

**How it showed.** `encoding/json` skips a pointer's `MarshalJSON` for the element of a map, while the receiver calls `UnmarshalJSON`. An amount in cents was so read as currency units.
A nil `*time.Time` or protobuf message arrived as a pointer to zero, and a `json.RawMessage` with other bytes. Six further values changed without an error, and one panicked in the caller.

**Cause.** The sender had a list of the things that an encoding changes. It had been extended twice, and could not know what an application's methods do.

**Fix.** The list is gone. For a value that is not plain, the sender decodes its own output and compares (`internal/lossless/roundtrip.go`), in all three encodings. What remains is a short list of
differences that do not count, in the documentation of `NewProcedure`. A gap in that list refuses a value, where a gap in the old one changed it. The original bytes of a `json.RawMessage` are put back into the text.
A nil pointer has no binary or protobuf encoding, and is refused. A receiver now also refuses a varint that exceeds its 32-bit field.

| option | result |
| --- | --- |
| Refuse a pointer method in a map (not built) | The third patch. It misses a method that rounds, and every binary encoding. |
| Encode the decoded value again, and compare the bytes (not built) | It accepts any method that drops a field or digits, because it drops them twice. |
| `reflect.DeepEqual` (not built) | It refuses `time.Now()`, every `int` in an `any` and every omitted empty list, and names no field. |
| Refuse every value that Go cannot decode (not built) | It breaks outputs for other languages, such as an enum with only `MarshalText`. Those parts are skipped if a Go receiver would refuse the text. |
| **Compare field by field** | Chosen. |

**TypeScript** accepts only plain JSON, which is the safe direction. It did round an output such as `1234567890123.456789` or an integer above 2^64. Its protobuf codec checked no wrapper and no `Struct`,
so `500n` for an `Int64Value` was sent as 0, and it truncated varints. All of those are now refused.

**Cost.** `BenchmarkEncoding`, the sender's time on one processor of a busy machine, as the range of three alternating runs. The receiver of JSON and binary values is unchanged.

| value | before | after |
| --- | --- | --- |
| 1 plain struct | 0.22 to 0.33 µs | 0.27 to 0.30 µs |
| 10,000 plain structs (no new code runs) | 2.3 to 2.4 ms | 2.6 to 4.2 ms |
| 1 struct with a time and a `MarshalJSON` | 3.0 to 3.9 µs | 4.7 to 5.3 µs |
| 10,000 of them | 30 to 36 ms | 45 to 86 ms |
| A map with 1 entry | 1.2 to 1.8 µs | 2.7 to 4.9 µs |
| A map with 10,000 entries | 11 to 13 ms | 18 to 39 ms |
| A binary integer | 0.09 to 0.12 µs | 0.53 to 0.65 µs |
| A protobuf list with 1 message | 0.35 to 0.45 µs | 3.9 to 5.4 µs |
| A protobuf list with 10,000 messages | 1.5 to 2.2 ms | 15 to 31 ms |

The binary and protobuf messages of freight and of the engine are not compared, so a booking costs what it did. They are not exported. A trial with the comparison failed at once on a field that only the sender uses.

**Tests.** `TestSenderRefusesChangedValue`, `TestSenderAcceptsUnchangedValue`, `TestReceiverRefusesTruncatedVarint`, and `codec.test.ts`.
