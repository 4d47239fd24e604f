# Splitting a shard beside open holds

## Problem

A site kept the shards of its creation, and one shard uses one core. A split had to finish under load, pause its records for at most a second, and abort no hold.
The first design drained every lock of the moving range and then changed the owner in one transaction. A busy range with holds never drains, so locks had to move.

## How the locks survive

Only the last option was built. The others fell to the reasoning in their rows, not to measurements.

| option | why not, or why |
| --- | --- |
| Drain all locks | Holds overlap for ever on a busy range. |
| Leave each locked record at the source until it is free | Escrow locks on a hot counter overlap too, so the hottest records would never move. |
| Copy the locks as intents that only the source's outcome settles | The source would forward commits, failures, extensions and a closed timestamp for as long as a hold lives. Each quote of a held counter would wait for that stream, and a hold that continues at the target has two masters. |
| Tell every root before the cut | An abandoned attempt leaves roots with a participant that has no lock, and one dead coordinator blocks the split. Votes would still have to go through the source. |
| Let a coordinator send the target whatever it sends the source | Two memberships of one transaction at one shard end each other, and the target still needs a vote of its own for snapshots. |
| The source names the target in its next vote or acknowledgement (chosen) | A root cannot commit a write or pass its release time without one of the two, so it learns of the target exactly when it must. From then on the target is an ordinary participant, and no rule for snapshots, doubt or expiry changes. It costs a hold one more round trip at its commit. |

A transaction that has voted with its reply needs neither message. Draining those alone fails on a long one-shot transaction that voted early, and on a cycle through the frozen range.
So the source asks their roots for a *revote*. A running root promises, and any other has decided, so a drain takes one round trip whatever the transactions do.

## How the owner changes

| option | why not, or why |
| --- | --- |
| One transaction writes both ownership records and the topology | The locks would have to stay equal at both shards from its prepare to its commit, while holds are extended and children fail. Its wide-area round trips and its doubt would be inside the pause. |
| The target logs the locks, and then the source logs the cut | The same window, and one more entry in the pause. |
| The source logs the cut with the locks in one step (chosen) | The cut is the only commit point. Before it a failover restarts the copy, and after it any leader repeats the last pages. |

The topology change that adds the target is the whole request. So no command or planner has to outlive the split, and there is no job record to clean up.

## The models

`test/model` has two. That of the copy has 6,056 states and 7 clauses, and that of the locks about 1 million states and 9 clauses. Each clause has a counterexample without it.
The longest has 15 steps: the target acknowledges a round before it has the lock, the transaction leaves the cohort, the target forgets it, and the lock then arrives with the source's older
release time. Moved locks therefore last until the cohort's release time.

## Wrong guesses

- **The source should hold back moved records until the target confirms.** That needed a second frozen state with its own failover rules. Letting the empty target defer its calls does the same with one flag.
- **A deferred call is harmless.** It carries facts, and the lock table ignores a failure that covers no lock. The lock of the failed child would then arrive, and its parent would read the write. The target now keeps facts until it has all locks.
- **The cut can wait until every lock is applied.** A stream of range reads or of cohort joins never allows that. The leader keeps a copy of what it logs during the drain instead.
- **A new group starts with any two of its nodes.** It needs all three for its first election, like any group after a restart. A kill within 130 ms of the addition stopped the first test on real processes
  until the node returned. The source serves meanwhile.
- **A target has every transaction that its source names.** The moved lock of a cancelled call can expire there before the root has learned of the target, and the prepare then aborted the transaction.
  A shard now votes for any transaction from before its last cut.
- **The epoch can count all moves of the cluster.** The cut precedes the publication, so two shards that split at once would both take the next number.

## Measurements

Each row is one run of three splits on real processes: `dev --sites 4 --nodes-per-site 2 --rtt 10ms-80ms` with `bench --url`, on four cores of a machine whose load average was about 60.
Both runs were void for latency, because the generator lagged. Both verified.

| load | moved transactions | last pages | records frozen | failed bookings | lost holds |
| --- | --- | --- | --- | --- | --- |
| `mix`, 2,000/s | 67 to 110 | 29 to 69 KB | 116 to 141 ms | 0 of 59,459 | |
| `long-bookings`, 500/s beside 6,000 holds | 939 to 1,947 | 111 to 181 KB | 151 to 157 ms | 0 of 19,697 | 0 |

A run with 50,000 holds overloaded those cores, and failed 44% of its bookings. Its three splits finished, in 3 to 10 s. No run without splits was made to compare it with.

In simulated time (`test/overload`), a shard that could serve 250 calls a second got 800. Each of three splits took 2.4 to 4.1 s, and goodput rose from 251/s to 798/s.
