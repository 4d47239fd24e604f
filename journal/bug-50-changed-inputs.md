# Inputs changed without an error

**Found by** the model-labelled clients, nesting and parsers testers. An amount of 500 beside an embedded type with `UnmarshalJSON` arrived as 0. So did `null`
in a list. Bytes in an `any` arrived as Base64 text. Eight more cases changed text, times, pointers, map keys, arrays and large integers.

**Cause.** The sender trusted every encoding method, and the receiver every decoding method and every `null`.

**Fix.** Each case is refused with the name of its field. Reflection does not tell a promoted method from a declared one, so the receiver checks the effect: a
member that is not zero, and whose field is zero afterwards. Requiring an integer to be exact in a float would have refused what Go itself writes for
1.2345678901234567e20, so the shortest digits count too. `null` stays valid for a string or struct field, where other languages use it for an omitted one.

**Tests.** `TestValueArrivesUnchangedOrNamesItsField` and `TestReceiverRefusesTextThatItWouldChange` fail at 9e281f6.

**Cost.** A program that relied on one of these conversions now gets an error. The changelog has the upgrade step.

## Six further cases

The model-labelled connectors tester found `null` for an element with an `UnmarshalJSON`, a quoted `"null"` under the option `string`, a value that its `IsZero` hides from `omitzero`, an embedded pointer with only omitted fields,
and a `big.Float` above 64 bits. Each is now refused, and the same two tests have them. A type may give `null` a meaning, so it is refused only if it leaves a zero value that encodes as a number, as `false` or, in an element, as text.

**A regression.** The check of `null` encoded the zero value of the field, and so panicked for a type that wraps a pointer. The model-labelled tester of the clients' fixes found it. The check now ignores that panic: `TestNullFieldNeedsNoEncodableZeroValue`.
