package main

// listTransactionMutants concerns what a coordinator decides, and what it tells clients and shards about that.
func listTransactionMutants() []mutant {
	return []mutant{
		newMutant("own-failures-exceed-limit", replaceText("engine/activity/failure.go", "const maxKnownFailures = ", "const maxKnownFailures = 1 + ")),
		newMutant("follower-keeps-inquiry", replaceText("engine/dispatch.go", "e.env.Links.Send(leader, &protocol.Inquiry{Pair: inquiry.Pair})", "")),
		newMutant("prompt-counts-as-answer", disableCondition("engine/shard/outcomes.go", "message.Closed <= o.closed")),
		newMutant("detour-tries-only-nearest-nodes", replaceText("engine/relay/detour.go", "(attemptIndex-candidateCount)%2 == 1", "true")),
	}
}
