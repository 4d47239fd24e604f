# A key took equal inputs for different, and different ones for equal

**Found by** the model-labelled clients and parsers testers. A repeat with an added `[]` got `idempotency_key_reused`. A nil embedded pointer and one to a zero
value had the same hash.

**Cause.** The canonical form kept empty lists and maps of known fields, and dropped a zero member although decoding it allocates a pointer.

**Fix.** The canonical form drops the first and marks the second. A stored key has only digests, so a repeat that does not match is compared with the forms that
an earlier release would have stored: first exact texts, which can also prove a difference, and then the earlier canonical form with each set of empty fields.
Accepting the earlier form alone would have kept the second bug for new keys, so the new form of a type with an embedded pointer ends with a byte of its own.

**Tests.** `TestHashIgnoresEmptyListsAndMaps` and `TestHashTellsEmbeddedPointersApart` have new and stored keys, and fail at 9e281f6.

**Left.** For a stored key the search covers eight list or map fields, each empty in all its occurrences or in none. It tells embedded pointers apart only if
the first request had compact text. A digest allows no more than guessing.
