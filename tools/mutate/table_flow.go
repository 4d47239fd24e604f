package main

func listFlowMutants() []mutant {
	const streamFile, bulkFile = "engine/link/stream.go", "engine/link/bulk.go"
	const linkDirectory = "internal/engine/link"
	return []mutant{
		newMutant("quiesce-overtakes-bulk-call", replaceText(streamFile, "case *protocol.Quiesce:\n\t\tid = m.Activity.Transaction", "")),
		newMutant("fragment-overtakes-backlog", disableCondition(bulkFile, "index == laneExecutors && !l.unsent.isEmpty()")).
			withTestDirectory(linkDirectory),
		newMutant("fragments-of-two-messages-joined", replaceText("engine/link/fragment.go", "header.firstSequence == r.firstSequence && ", "")).
			withTestDirectory(linkDirectory),
	}
}
