# `bench` wrote into the cluster of `FENCETX_URL`

**Found by** a model-labelled check of deployments.

**How it showed.** With `FENCETX_URL` exported, as the deployment guide advises, `bench` without `--url` left 300 records and about 50 bookings in that cluster.

**Cause.** Every omitted flag is read from the environment, also the one that selects the mode of `bench`.

**Fix.** That flag is marked, and only the command line sets it. Ignoring its value inside the command was not enough, because the parser would still refuse `--sites` beside the variable.
`token` is the only other command whose mode depends on `--url`, and it documents the variable.

**Cost.** A script that relied on the variable needs `--url`.

**Test.** `TestEnvironmentDoesNotSelectTheCluster`.
