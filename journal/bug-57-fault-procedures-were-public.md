# With fault injection, an application token overwrote reserved records

**Found by** the model-labelled stress tester.

**How it showed.** On a cluster with `enable-fault-injection`, an application token ran `bench.StoreArchiveBatch`, and two committed bookings then had one window.

**Cause.** That key adds the load generator's procedures, which were registered as public like any other.

**Fix.** Every procedure that `Options.RegisterFaultProcedures` adds needs the operator right too. That covers the five of the load generator and those of any application, in `Run`, keyed runs, `Call` and `CallFirst`.

**Cost.** None for `bench --url`, which already needed both rights.

**Test.** `TestAuthenticatedCluster/FreightRecordsNeedPublicProcedures`.
