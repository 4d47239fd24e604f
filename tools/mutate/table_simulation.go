package main

// listSimulationMutants returns the mutants that restore faults which the simulator has found.
func listSimulationMutants() []mutant {
	const consensusTests = "internal/consensus"
	return []mutant{
		newMutant("failed-leader-uses-round", replaceText("engine/executor.go", "if len(e.proposals) > 0 {", "if true {")),
		newMutant("late-call-blames-shard", replaceText("engine/activity/extension.go", "c.cancelCall(c.newExtensionError())", "c.cancelCall(c.newLossError())")),
		newMutant("removed-node-is-trusted",
			replaceText("engine/network.go", "e.isDenylisted(source)", "false")).withTestDirectory("internal/simulation"),
		newMutant("descriptor-precedes-its-node",
			replaceText("engine/topology.go", "next.MergeDescriptors(e.host.GetDescriptor)", "next")).withTestDirectory("internal/simulation"),
		newMutant("open-child-blocks-serial-retry", replaceText("engine/activity/serial.go", "env.Timers.Set(&l.timer, env.Clock.GetNow().Add(timeout), l)", "_ = timeout")),
		newMutant("serial-retry-delays-alternatives", replaceText("engine/activity/serialplan.go", " && !c.parent.isSelector", "")),
		newMutant("alternatives-deadlock-repeats", replaceText("engine/activity/sibling.go", "t.recordDeadlock(siblings...)", "t.recordDeadlock()")),
		newMutant("serial-fan-out-expires", replaceText("engine/activity/serialplan.go", "t.serial.plan.scope+1", "t.serial.plan.scope")),
		newMutant("slow-siblings-of-call-deadlock-again", replaceText("engine/activity/serialplan.go", "if t.serial != nil {", "if t.serial != nil && t.root != nil {")),
		newMutant("rewind-forgets-peers",
			insertAfter("protocol/clock/clock.go", "c.monitor.recordRewind(previous.Sub(c.now))", "; clear(c.monitor.peers)")).
			withTestDirectory("internal/protocol/clock"),
		newMutant("restarted-nodes-rewind-repeatedly", replaceText("protocol/clock/monitor.go", " || c.hasRewound", "")).withTestDirectory("internal/simulation"),
		newMutant("instance-created-without-added-node",
			replaceText("engine/instance.go", "range e.topology.Nodes", "range e.topology.GetInitial().Nodes")).withTestDirectory("internal/simulation"),
		newMutant("abort-undoes-received-write", disableCondition("engine/activity/activity.go", "child.mayBeKnownToClient()")),
		newMutant("shortcut-releases-received-write", replaceText("engine/activity/interactive.go", " || t.session.hasSentResult", " || false")),
		newMutant("divergent-replica-returns", replaceText("consensus/routing.go", "g.detectDivergence(message)", "")),
		newMutant("discarded-replica-keeps-progress",
			disableCondition("consensus/recovery.go", "m.matchIndex > 0")).withTestDirectory(consensusTests),
		newMutant("truncation-precedes-deletion",
			replaceText("consensus/directory.go", "h.deletionTicket = e.ticket", "")).withTestDirectory(consensusTests),
	}
}
