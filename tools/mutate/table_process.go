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
		newMutant("replaced-process-joins-new-peer", replaceText("consensus/routing.go", "g.mayHaveMetClone(m)", "false")).
			withTestDirectory("internal/consensus"),
		newMutant("restarted-peer-confirms-replaced-process", replaceText("consensus/clone.go", " || !m.isRecovered", "")).
			withTestDirectory("internal/consensus"),
		newMutant("cloned-node-takes-link",
			insertBefore("transport/duplicate.go", "listeningID == 0 ||", "true || ")).withTestDirectory("internal/transport"),
	}
}
