# Continuous backup

## Problem

A restore could only return to the last backup. In a trial, undoing 46 mispriced bookings lost 149 good ones. T22 asks for any moment up to 10 s ago, for at most 5% of goodput.

## What is stored

The plan was that each shard uploads its commits with their timestamps, counters as deltas, beside pairs of timestamp and wall time every 100 ms. Only the last option was built. The others fell to the reasoning in their rows.

| option | why not, or why |
| --- | --- |
| Each shard uploads its commits and deltas | A shard's log has neither: it has new values, and one for each hot counter and entry. So every entry would grow, or each failover would leave a gap. A delta that is repeated or lost at a failover or a split corrupts its counter silently. It also needs a second definition of "closed", beside that of snapshots. |
| The leader alone collects the changed keys | They die with the leader, so each failover would copy the whole shard. |
| An incremental backup each second | It reads every record. |
| **The changed records between two snapshots** | A point is an ordinary snapshot, so atomicity, freshness and the order of counter commits need no new argument. Values are absolute, so a superset of the changes is harmless. The log's format and size stay. |

Each replica appends its applied writes to a list in memory, with the clock reading of their entry. That reading is at least the commit timestamp, so the only cursor is the previous point's timestamp, and any
leader can say whether its list reaches back that far. The list takes the place of the store in the existing pin, whose sweeps correct the records with later commits. Whenever continuity is in doubt
(a split, a new generation, a short list), the shard is copied again. Nothing has to be translated between owners.

The price has three parts:

- Points are 1 s apart and not 100 ms, because each sweeps the leaders' caches. `--interval` lowers that.
- There is no point while any shard is unavailable.
- A point has two wall times, about three round trips apart, and not one. The command selects by the later and prints both, because someone who undoes a deployment must get nothing from after it.

## Who uploads

One collector does, and not each shard. Forty shards would write 3.5 million objects a day, and a restore would need a protocol to tell a missing object from an idle shard. One conditional write for each point orders competing
collectors and makes the chain linear. The collector's node carries about 400 bytes for each booking, which would be 24 MB/s at 60,000 a second. That was not tried. If it limits a cluster, the bases should move to the shards first.

## Wrong guesses

- **The instance and the generation identify a history.** They do not after all nodes start from old disks, or on a clone. Reading the code showed that such a cluster would append its changes to points that it does not have.
  The collector now commits each point's ID before it stores the segment, at the cost of one small transaction.
- **The sweeps are negligible.** Two over the whole cache took 5.1% of the nodes' processor time in the run below. The second now visits only the records with a later write, and both take 2.6%. The first remains a fixed cost for each shard and point, which grows with its cache.
- **A wiped node has a short list.** It replayed the whole log, so the test passed without reaching its case. The test now overflows the list.
- **The test of gaps tested them.** Its mutant survived, because the search for gaps gives the same message as a gap.

## Measurements

`dev --sites 4 --rtt 10ms-80ms --empty` and `bench --url URL --scenario mix --duration 15s --seed 1`, with a `file://` destination. Nodes and generator shared four cores of a machine whose load average was 60 to 70. Every run verified.

| measurement | result |
| --- | --- |
| Share of the backup's functions in 10 s of the nodes' profiles, at 3,000/s, one run | 3.7%, without the transport of pages and garbage collection |
| Goodput at 9,000/s offered, alternately off and on | 2,803, 4,493 and 3,903 against 3,877, 5,350 and 3,354. The noise is far above 5%, so T22's cost is not shown. |
| Longest time between two points in those overloaded runs | 5.2, 3.7 and 2.7 s |
| `restore --check` of 401,059 records, with about 50,000 bookings | 1.6 s |
| `restore` of them into four nodes | 10.5 s, or 38,000 records a second. Ten million bookings were not tried. |

On real processes with SeaweedFS, a test killed the collector and another leader, split a shard and stalled the store. In two runs of 32 and 34 s, every half second was restorable, and each point equalled the sum of its whole transactions.
