package main

func listClientMutants() []mutant {
	return []mutant{
		newMutant("late-attempt-overwrites-later-write", insertBefore("server/service/retry.go", "*rpc.GetRequest,", "*rpc.PutRequest, *rpc.DeleteRequest, ")).
			withTestDirectory("internal/server/service"),
	}
}
