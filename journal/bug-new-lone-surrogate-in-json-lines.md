# `load` changed an ID with a lone surrogate

**Found by** the model-labelled connectors tester.

**How it showed.** An ID that was cut inside an emoji was stored with U+FFFD, with exit code 0. The report's other cases, repeated members, were already refused.

**Cause.** Package `encoding/json` replaces such an escape without an error.

**Fix.** A string that has more replacement characters than its source is refused, with its line.

**Cost.** None.

**Test.** A case in the table of invalid files in `freight/inventory`.
