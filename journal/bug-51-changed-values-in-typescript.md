# TypeScript changed strings, map keys and reused buffers

**Found by** the model-labelled clients tester.

**How it showed.** A leading U+FEFF was missing from every received string, so an amendment changed another booking. The metadata key `__proto__` was missing from responses.
Three writes from one reused buffer all stored its last content.

**Cause.** `@bufbuild/protobuf` 2.9.0 decodes with a `TextDecoder` that strips a byte order mark, and assigns map keys as properties. The client encoded a request only after its first `await`, and again at each retry.

**Fix.** Version 2.17.0 corrects the first two. The generator stays at 2.9.0, because its newest version needs Node.js 22. `copyRequest` validates and copies every request before its method returns:
operations, runs, pages and the methods of any service.

**Twins.** Reused key objects, index terms and a custom codec's buffer, which the same copy covers. See also [suspicion-16](suspicion-16-invalid-date-in-typescript.md).

**Cost.** One more encoding and decoding for each request.

**Test.** "strings, map keys and reused buffers keep their values" in `client.test.ts`.
