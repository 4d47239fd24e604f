# `init` took a URL for a directory, and a feed's wait ended after 9 s

**Found by** model-labelled checks of the operator's tools and of the feed.

**`init`.** With `data-dir = "nfs://filer/fencetx"`, the nodes stored their data in a local directory `nfs:`. `filepath.Join` had turned `://` into `:/` before the node's check saw the path. The topology file is now checked itself.

**The wait.** A wait ends a second before its request's timeout. The freight service gives a request without one 10 s, so `waitMs` ended after 9 s. The TypeScript client's default of 30 s did the same to `readFeed` and `readChanges`.
Both defaults now start after the wait. A timeout that the caller has set still shortens it.

**Cost.** None.

**Tests.** `TestTopologyRefusesURLAsDataDirectory`, `TestReadChangesWaitsWithoutTimeout`, and `wait.test.ts`.
