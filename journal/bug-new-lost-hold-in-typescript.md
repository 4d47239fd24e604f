# A cancelled TypeScript `hold` denied the rejection that it had recorded

**Found by** the model-labelled connectors tester.

**How it showed.** A hold of a sold-out voyage got `canceled`, which means that nothing changed, and its booking ID was rejected for ever.

**Cause.** The client, and the service's handling of marked retries, counted a hold as a request without an effect.

**Fix.** The client treats it as idempotent, like `book`. The errors of a marked retry of `Hold` or `AbortHold` are now undecided too; that part has no test.

**Cost.** A lost hold whose repeats also fail gives `outcome_unknown`.

**Test.** "a lost response of a hold is an unknown outcome" in `client.test.ts`.
