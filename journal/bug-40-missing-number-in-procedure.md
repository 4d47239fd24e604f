# `freight.v1.*` took a missing JSON number for 0

**Found by** the model-labelled freight and clients testers.

**Symptom.** `freight.v1.book`, `reserve`, `amend` and `adjust` committed an input without `amount`, `window` or `quantity`, or with `"payment": {}`.
Slots sold for nothing, and an amendment refunded the whole payment.

**Cause.** Only the freight service checked the text of a request. A procedure's body gets a decoded value, in which an omitted number is 0.

**Fix.** The JSON codec of procedures calls a method `CheckJSON` of the input type, if it has one. Freight's four input types have it
(`freight/required.go`), and the service and the commands now call the same methods.

**Rejected.** `UnmarshalJSON` methods or pointer fields, which the report suggested. By reading: both change the canonical form of an input with a zero, so a repeat
under an idempotency key from before the upgrade would get `idempotency_key_reused`. The first also turns off the check for unknown fields.

**Failed attempt.** The shared check first refused an empty payment in the service's codec, which lost that error's retry class. `TestBookingOverJSON` caught it.

**Twins.** A missing `count` or `timeoutMs` is 0, which validation refuses. `startWindow` and `endWindow` are optional in the service too.

**Cost.** One more parse of the input of those four procedures. The service's methods do not use them.

**Test.** `TestComposition/*/numbers` in `freight`.
