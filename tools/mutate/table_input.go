package main

func listInputMutants() []mutant {
	return []mutant{
		newMutant("unread-stream-never-times-out",
			replaceText("server/service/transfer.go", "SetWriteDeadline(time.Now().Add(t.timeout))", "SetWriteDeadline(time.Time{})")).
			withTestDirectory("internal/server/service"),
		newMutant("unread-stream-is-unbounded", disableCondition("server/service/stream.go", "c.queue.GetByteCount() > maxOverflowBytes")).
			withTestDirectory("internal/server/service"),
		newMutant("transport-retry-runs-twice", disableCondition("server/service/retry.go", "connecterror.IsTransportRetry(ctx)")).
			withTestDirectory("internal/server/service"),
		newMutant("incomplete-requests-are-unbounded",
			replaceText("server/grpcport/request.go", "max(len(b.unread)-unchargedBytes, 0)", "0")).
			withTestDirectory("internal/server/grpcport"),
		newMutant("exact-repeat-refused-as-reuse",
			disableCondition("builtin/idempotency/hash.go", "bytes.Equal(hash[:halfHashBytes], recorded[:halfHashBytes])")).
			withTestDirectory("internal/builtin/idempotency"),
		newMutant("codec-drops-field", disableCondition("lossless/decode.go", "!isZeroTree(tree)")).withTestDirectory("."),
		newMutant("spelling-creates-second-record", disableCondition("../freight/spelling.go", "hasOtherSpellings(name.id)")).
			withTestDirectory("freight"),
		newMutant("undecodable-fallback-commits", replaceText("../sequence.go", "batch.tx.executor.AddFailedChild(err)", "")).
			withTestDirectory("."),
		newMutant("repeat-reports-wrong-window", replaceText("../freight/repeat.go", "+2 == len", "+2 <= len")).withTestDirectory("freight"),
		newMutant("inner-run-commits-alone", disableCondition("engine/activity/context.go", "key == (hosting.TransactionKey{})")).
			withTestDirectory("."),
	}
}
