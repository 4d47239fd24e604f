# A long rejection became `internal`

**Found by** the model-labelled parsers tester. A node that forwarded a rejection of over 16 KiB answered with a marshalling error.

**Cause.** `PutError` cut the text inside a character.

**Fix.** It uses the function that the Connect errors already had, which also replaces invalid UTF-8. The other places that cut a text were read and repair it
afterwards.

**Tests.** `TestLongErrorIsCutBetweenCharacters` fails at 9e281f6.
