# TypeScript omitted a getter, and sent a missing delta as 0

**Found by** the model-labelled connectors tester.

**How it showed.** A booking whose class had `get payment()` committed through `runProcedure` without its payment. `addToCounter(key, undefined)` committed as an `Add` of 0, and `putCounter` ignored a `floor`.

**Cause.** `JSON.stringify` omits inherited properties, protobuf encodes a missing field as zero, and all operations accepted one list of options.

**Fix.** Each is `invalid_argument`. Encoding the getters was rejected, because a class's derived values would become unknown fields.

**Twins.** `emitEvent` sent a missing key as empty. The protobuf encoder read inherited properties that the validation skipped.
The model-labelled tester of the clients' fixes found that an object with only `#private` fields became `{}`. The codec now looks for `this.#` in the source text of the classes of an object without keys.
"an object that has only private fields is refused" fails without that.

A model-labelled tester of the TypeScript client found that `readRange` returned records beyond an `end` that was a getter of the range's class. A spread dropped it before the validation, in `readIndex` too.
Both now read each field by name. "a range and a lookup keep their inherited fields" fails without that.
The freight client's `quote` had the same spread, and now copies its request first. "a quote keeps the inherited fields of its request" fails without that.

**Tests.** "an inherited field is encoded or refused" and "an operation refuses a missing argument, and an option that it would ignore" fail without the fix.

**Cost.** A JSON input whose class has any getter needs `toJSON`, or a copy in a plain object. Operations can no longer share an options object with a field that one of them lacks.

**Still open** (`typescript-compiled-private-fields-omitted`, with an expected failure in `client.test.ts`). A class whose `#private` fields are compiled to `WeakMap`s has no `this.#` in its source text, so its instance still becomes `{}`.
No fix was built. A refusal of every instance without keys would also refuse a class without state, which encodes correctly. A search for the compilers' helper functions would miss minified code.
