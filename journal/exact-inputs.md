# Exact inputs, retries and spellings

A model-labelled review found requests that committed something other than what their caller wrote. Each case now has a test.

## Codecs

- Refusing a type at registration would break programs whose unexported fields are always zero. The check is on values.
- Reflection does not tell a promoted method from a declared one, so the sender compares the encodings of a struct and of its embedded field.
- The first decoder used `DisallowUnknownFields`. It missed repeated members and long arrays, and named no path. The receiver now encodes the
  value again, and walks the tokens only if the bytes differ. That adds one `json.Marshal` to each JSON decode; freight's binary codecs pay nothing.
- `encoding/json/v2` has most of these checks, but needs a `GOEXPERIMENT` in every application's build.

## The hash of an idempotency key

- Removing zeros without the type makes the maps `{"a":0}` and `{"b":0}` equal. The canonical form therefore follows the registered type.
- A canonical hash alone was a wrong guess: two versions of a type can disagree about the same bytes, and an exact repeat would be refused as a
  reuse after it had committed. The record keeps half of each digest, so its layout is unchanged and old records match by the first half.
- An old record has no canonical half. After a mismatch the node tries up to 4,096 subsets of the input's zero fields.

## Transport retries

A node cannot tell whether the first attempt ran, because it may have reached another node. Recording every request would cost each a write.
A marked retry of a request that is not idempotent is refused instead.

## Spellings

| option | why not |
| --- | --- |
| Refuse IDs that are not normalized | Files saved in NFD would not load, and old records would be unreachable. |
| Normalize every ID | Old records would be unreachable, and a repeated load would create their twins. |
| Rename old records | Bookings hold IDs, and twins with a sold window each cannot be merged. |
| Look up the spellings in each booking | A second wide-area round for every accented name. |

The client looks up the exact, NFC and NFD spellings in a snapshot, and caches the result. An old ID with surrounding space is found only by
its exact spelling, because finding it from the trimmed one needs a scan.

`window` and `amount` did not become `optional` in the schema: clients generated from 0.1.0 omit a 0, and could no longer book window 0.
