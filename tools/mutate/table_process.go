package main

func listProcessMutants() []mutant {
	return []mutant{
		newMutant("version-rises-before-every-upgrade",
			disableCondition("server/upgrade.go", "node.MaxVersion < highest")).withTestDirectory("internal/server"),
		newMutant("old-binary-opens-newer-directory",
			disableCondition("builtin/upgrade/state.go", "content.Required > supported.Max")).withTestDirectory("internal/builtin/upgrade"),
		newMutant("old-binary-stays-connected",
			disableCondition("transport/keepalive.go", "c.wireVersion < minVersion")).withTestDirectory("internal/transport"),
		newMutant("cloned-node-takes-link",
			insertBefore("transport/duplicate.go", "listeningID == 0 ||", "true || ")).withTestDirectory("internal/transport"),
	}
}
