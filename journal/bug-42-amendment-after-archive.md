# After `archive`, an amendment lost or exchanged its windows

**Found by** the model-labelled backup tester.

**Symptom.** A booking had two berth requests with a common choice, and a first choice that `archive` had closed. An amendment with the same berths got `window_closed`, or committed
with the two windows exchanged.

**Cause.** All requests took a window first, and only then did one with a closed window move on to its own. By then the next request had taken that.

**Fix.** Each request moves on before the next overlapping one is served.

**Twins.** Requests without a common choice cannot take each other's windows. A new booking holds nothing, and fails at a closed window as before.

**Cost.** None.

**Test.** `TestAmendmentKeepsWindowsOfOverlappingRequests`.
