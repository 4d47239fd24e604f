# With Go 1.27, no crash was reported

**Found by** a model-labelled run of `test/deployment` with Go 1.27.0, which was meant to check the limit on anonymous HTTP/2 streams.

**Symptom.** One crashing procedure ended every node, as before the [crash monitor](bug-135-crashing-procedure.md). An application chooses its own compiler, so released code had this bug.

**Cause.** Go 1.26 prints `goroutine 7 [running labels:{"k": "v"}]:`, and Go 1.27 prints `goroutine 7 [running] {k: v}:`. The monitor found no header.

**Fix.** The parser takes both forms. No API has a crashed goroutine's labels, so run `GOTOOLCHAIN=goVERSION go test ./test/deployment` for each new Go release.

**Tests.** `TestCrashOutputOfGo127IsRead`, and `TestCrashingProcedureIsRefused` with that toolchain.
