package main

func listProcessMutants() []mutant {
	return []mutant{
		newMutant("version-rises-before-every-upgrade",
			disableCondition("server/upgrade.go", "node.MaxVersion < highest")).withTestDirectory("internal/server"),
		newMutant("old-binary-opens-newer-directory",
			disableCondition("builtin/upgrade/state.go", "content.Required > supported.Max")).withTestDirectory("internal/builtin/upgrade"),
		newMutant("old-binary-stays-connected",
			disableCondition("transport/keepalive.go", "c.wireVersion < minVersion")).withTestDirectory("internal/transport"),
		newMutant("replaced-process-votes-again", replaceText("consensus/session.go", "slices.Contains(p.replaced, incarnation)", "false")).
			withTestDirectory("internal/consensus"),
		newMutant("replaced-process-joins-restarted-peer", replaceText("consensus/session.go", "incarnation == p.otherSessionIncarnation", "false")).
			withTestDirectory("internal/consensus"),
		newMutant("replaced-process-joins-new-peer", replaceText("consensus/clone.go", "return g.mayHaveMetClone(m) ||", "return")).
			withTestDirectory("internal/consensus"),
		newMutant("replaced-process-joins-uninformed-peer", replaceText("consensus/recovery.go", "g.readIncarnations(r)", "")).
			withTestDirectory("internal/consensus"),
		newMutant("downgraded-member-loses-quorum", replaceText("consensus/clone.go", " >= 0 && m.peer.supportsNotices", " >= 0")).
			withTestDirectory("internal/consensus"),
		newMutant("version-6-member-awaits-downgraded-member", replaceText("consensus/clone.go", "!receiver.peer.toleratesDowngrade &&", "false &&")).
			withTestDirectory("internal/consensus"),
		newMutant("replaced-process-misses-notice", replaceText("consensus/clone.go", " || m.findPendingNotice() >= 0 && m.peer.supportsNotices", "")).
			withTestDirectory("internal/consensus"),
		newMutant("replaced-process-replaces-clone", replaceText("consensus/session.go", "p.namedOrdinal <= p.sessionOrdinal", "false")).
			withTestDirectory("internal/consensus"),
		newMutant("restarted-peer-confirms-replaced-process", replaceText("consensus/clone.go", " || !m.isRecovered", "")).
			withTestDirectory("internal/consensus"),
		newMutant("declared-copy-ignores-original", insertBefore("consensus/clone.go", "m.peer.namedOrdinal > g.recovery.checkedOrdinal", "!g.recovery.isDeclared && ")).
			withTestDirectory("internal/consensus"),
		newMutant("late-notice-stops-group", disableCondition("consensus/clone.go", "h.isPredecessor(incarnation)")).
			withTestDirectory("internal/consensus"),
		newMutant("twice-restarted-peer-exits", replaceText("consensus/session.go", " && !p.hasMetPredecessor", "")).
			withTestDirectory("internal/consensus"),
		newMutant("resumed-predecessor-misses-new-peer", replaceText("consensus/clone.go", "isLaterSession && p.namedOrdinal <= state.checkedOrdinal", "false")).
			withTestDirectory("internal/consensus"),
		newMutant("cloned-node-takes-link",
			insertBefore("transport/duplicate.go", "listeningID == 0 ||", "true || ")).withTestDirectory("internal/transport"),
	}
}
