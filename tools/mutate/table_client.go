package main

func listClientMutants() []mutant {
	return []mutant{
		newMutant("late-attempt-overwrites-later-write", insertBefore("server/service/retry.go", "*rpc.GetRequest,", "*rpc.PutRequest, *rpc.DeleteRequest, ")).
			withTestDirectory("internal/server/service"),
		newMutant("anonymous-body-occupies-the-budget", disableCondition("server/grpcport/request.go", "!b.isAdmitted")).
			withTestDirectory("internal/server/grpcport"),
	}
}
