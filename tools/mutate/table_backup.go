package main

func listBackupMutants() []mutant {
	return []mutant{
		newMutant("client-accepts-another-instance", disableCondition("dispatch/discovery.go", "nonce != p.GetInstance().Nonce")).withTestDirectory("."),
		newMutant("cluster-snapshot-omits-shard", disableCondition("builtin/scan/cluster.go", "!isListed")).withTestDirectory("internal/builtin/scan"),
	}
}
