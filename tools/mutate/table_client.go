package main

func listClientMutants() []mutant {
	return []mutant{
		newMutant("late-attempt-overwrites-later-write", insertBefore("server/service/retry.go", "*rpc.GetRequest,", "*rpc.PutRequest, *rpc.DeleteRequest, ")).
			withTestDirectory("internal/server/service"),
		newMutant("anonymous-body-occupies-the-budget", disableCondition("server/grpcport/request.go", "!b.isAdmitted")).
			withTestDirectory("internal/server/grpcport"),
		newMutant("refused-retry-is-definite", replaceText("../connecterror/retry.go", "encodeAttempt(MayHaveCopy(header),", "encodeAttempt(false,")).
			withTestDirectory("internal/server/limit"),
		newMutant("polling-keeps-abandoned-locks", replaceText("engine/activity/interactive.go", "if request.Kind != protocol.RequestGetOutcome {", "{")).
			withTestDirectory("internal/server/service"),
		newMutant("other-holder-commits-after-required-error", replaceText("engine/activity/interactive.go", "a = &t.top", "")).withTestDirectory("."),
		newMutant("other-holder-overtakes-receipt", replaceText("../session_receipt.go", "!s.needsReceiptFlush.Load()", "true")).withTestDirectory("."),
		newMutant("other-holder-commits-after-unread-error", replaceText("../session_guard.go", "!s.isShared.Load()", "true")).withTestDirectory("."),
		newMutant("other-holder-commits-lost-operation", replaceText("../session_failure.go", "if s.isShared.Load() {", "if false {")).withTestDirectory("."),
		newMutant("repeat-of-claimed-run-runs-twice", replaceText("server/service/retry.go", "response.Err != nil || response.Outcome != protocol.OutcomeOpen", "false")).withTestDirectory("internal/server/service"),
		newMutant("unmarked-repeat-runs-twice", replaceText("engine/activity/interactive.go", "case s.operationIDs[id]:", "case false:")).
			withTestDirectory("internal/server/service"),
		newMutant("undelivered-repeat-is-definite", replaceText("server/service/retry.go", "convertUndelivered(ctx, message, invoke(ctx))", "invoke(ctx)")).
			withTestDirectory("internal/server/service"),
		newMutant("proxied-repeat-is-definite", replaceText("../connecterror/retry.go", "len(header[name]) > 0", "false")).
			withTestDirectory("internal/server/service"),
		newMutant("running-request-looks-refused", replaceText("server/service/retry.go", "announceStart(ctx, message)", "")).
			withTestDirectory("internal/server/service"),
		newMutant("unknown-handle-reads-as-absent", disableCondition("../session.go", "s.hasLostHandle(&request, response.Err)")).withTestDirectory("."),
	}
}
