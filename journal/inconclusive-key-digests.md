# A key's digest that cannot decide

**Problem.** The digest that 9e281f6 stored with an idempotency key tells nil from empty lists, and not a nil from a zero embedded
pointer. [The search](bug-52-key-input-comparison.md) over sets of fields had two answers, so it guessed: four cases of the
expected-failure test got another input's answer, or a false `idempotency_key_reused`.

| option | result |
| --- | --- |
| A wider search (not built) | It would be the third patch, and no search shows the state of a pointer. |
| Exact bytes, or else `outcome_unknown` (not built) | Records of 412e638 look like those of 9e281f6, so every reused key from before the upgrade would lose its definite error. |
| **A search that reports whether it is conclusive** | One of the four cases is now decided correctly, and three get `outcome_unknown`. |

The search now visits each occurrence of an empty list, where it visited each field, so a complete search without a hit is a proof. It
ends at 1,024 forms. Three repeats of equal inputs that the guess answered correctly now get `outcome_unknown` too. A new record has a
flag, so it needs no search and always has a definite answer.

**What remains.** 4d098ff stored only the digest of the exact bytes. If the search does not find that text, a repeat with other bytes
gets `idempotency_key_reused`, as it did from that release.

That has no fix. An input has infinitely many equal texts, and the record has one digest and no sign of its release. So a miss looks the same for an equal input and for a reused key, and one of them gets the other's answer.
`outcome_unknown` for both is the second option above. The error now says which bytes match, and `TestHashOfFirstReleaseMatchesOtherWhiteSpace` is an expected failure.
