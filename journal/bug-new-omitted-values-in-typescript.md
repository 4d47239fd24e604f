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

**Compiled private fields.** A class whose `#private` fields are compiled to `WeakMap`s has no `this.#` in its source text, so its instance still became `{}`. So did an instance with an undefined public field.
The codec now checks every instance without a defined field, and also looks for the calls with which compilers initialize such a field: `WeakMap.set`, their named helpers, and a minified helper with three arguments.
A refusal of every such instance was rejected, because a class whose optional fields are all absent encodes correctly. The first fix matched any call with `this` as the first of several arguments.
The model-labelled tester of the fixes saw it refuse `Object.assign(this, fields)` and decorated fields whenever no field was set. "an object without a defined field is encoded although its class passes this to a function" fails with that pattern.
An instance without a defined field is still refused if its class uses `this` as the key of a map, or has a minified call that looks like a helper's.
"an object whose private fields are compiled to WeakMaps is refused" and "an undefined public field does not hide that all others are private" fail without that.

**Still open: minified classes** (`typescript-minified-class-misjudged`). The model-labelled tester of the final record check ran the codec on the output of real compilers and minifiers.
In 6 of 30 combinations of class and tools, an instance with only private fields became `{}`, as it did before these fixes. The pattern skips Babel's `a(this,i,void 0)`, and terser inlines esbuild's helper.
In 4 of 45, a derived class with only unset public fields was refused, which is new: Babel's `_callSuper(this, A, args)` for ES5 becomes `o(this,t,...)`, which looks like a helper's call.
No fix was tried, because source text cannot decide every case. A pattern for Babel's setter, `c(i,this,t)`, might narrow the first.
"an object whose private fields are compiled and minified is refused" and "an object of a minified derived class without private fields is encoded" are expected to fail.

**Inherited options.** A review found three more spreads. An operation that waited for an earlier one, and `commit`, lost an inherited `signal` or `maxAttempts`. `new Client` lost an inherited `token`, `tokenFile` or `caFile`, and used the environment's.
Each now reads the fields by name. "a queued operation keeps its inherited options", "a commit keeps its inherited options" and "a client keeps its inherited credentials" fail without that.

**Later.** [One rule for a client's errors](client-error-rule.md) replaced this mechanism, and ended the issues that were open here.
