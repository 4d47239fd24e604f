# TypeScript sent an invalid date as `null`

**Found by** a model-labelled tester, once. The test below reproduces it.

**Cause.** `JSON.stringify` calls `toJSON` before its replacer, so the codec's check saw only `null`.

**Fix.** The check also looks at the original member, and refuses it with `invalid_argument`.

**Twins.** An undefined array element and a boxed `NaN` became `null`. A regular expression, an error, an `ArrayBuffer` and an iterator became `{}`. No check covered
`google.protobuf.Timestamp` and `Duration`, so a `Date` in such a field passed as an empty message. All are refused now.

**Cost.** None.

**Test.** "a value that an encoder would change is refused" in `client.test.ts`.
