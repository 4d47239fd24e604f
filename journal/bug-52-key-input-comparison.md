# A key took equal inputs for different, and different ones for equal

**Found by** the model-labelled clients and parsers testers. A repeat with an added `[]` got `idempotency_key_reused`. A nil embedded pointer and one to a zero
value had the same hash.

**Cause.** The canonical form kept empty lists and maps of known fields, and dropped a zero member although decoding it allocates a pointer.

**Fix.** The canonical form drops the first and marks the second. A stored key has only digests, so a repeat that does not match is compared with the forms that
an earlier release would have stored: first exact texts, which can also prove a difference, and then the earlier canonical form with each set of empty fields.
Accepting the earlier form alone would have kept the second bug for new keys, so the new form of a type with an embedded pointer ends with a byte of its own.

**Tests.** `TestHashIgnoresEmptyListsAndMaps` and `TestHashTellsEmbeddedPointersApart` have new and stored keys, and fail at 9e281f6.

**A wider search.** It covered eight list or map fields, and told embedded pointers apart only if the first request had compact text. It now also tries each later field alone, all fields, and
Python's spaces after commas and colons. That doubles the digests of a repeat that does not match. `TestStoredHashHasEmptyListBeyondEighth` and `TestStoredHashOfSpacedTextHidesEmbeddedPointer` failed before.

**Empty lists hid a pointer.** The model-labelled tester of that search got the recorded answer for a nil pointer after `{"Max":0,"Tags":[],...}`. Only the canonical forms varied the empty lists, and those
cannot tell pointers apart. An input with a nil or zero embedded pointer is now compared only with its own earlier form (`TestStoredHashWithEmptyListHidesEmbeddedPointer`).
The cost: such an input is refused if it has `null` where the first had `[]`, as the recording release did.

**Still open,** as `old-key-input-misjudged`, with the expected failure `TestStoredHashIsMisjudged`. No search can close it. Only the digest of the first request's exact text shows whether its pointer
was nil, and JSON has unboundedly many texts for one value. The sets of empty fields grow exponentially. Refusing every undecided repeat would refuse equal inputs, which `TestHashTellsEmbeddedPointersApart` forbids.
