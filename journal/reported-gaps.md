# Reported gaps

## Problem

A forced recovery continues each group from its best remaining replica. If that replica lacks entries, a transaction can stay installed on one shard
and be absent from another. Nothing said so: the recovered coordinator answered "no commit above this timestamp", and the shard aborted its intent
like any other. With six writers during each disaster, 60 simulator seeds left 2,666 transactions partly installed.

Redo is impossible, because a decision has no write set. Logging writes at the coordinator would cost every booking, and would not suffice, since a
coordinator shares its machines with its home shard. So the shards report where it may have happened, and keep the writes that they abort there.

## The three conditions, and what the code added

The model had one transaction with one intent for each shard, and three conditions: the shard's closed timestamp exceeds the recovered coordinator's,
it is below the start of the coordinator's stream, or a commit finds no intent. None worked as written.

| condition | why not | what the code does |
| --- | --- | --- |
| Closed timestamp above the coordinator's | The coordinator's first new entry hides where its log ended. A large commit, or a message that fills an entry, is installed before any closed timestamp covers it. | The first leader logs the end as a `Loss`, which every message repeats. The shard logs a *received* timestamp before the commits. |
| Below `Outcomes.From` | `From` is 0 once the earlier commits are acknowledged, which is exactly the case in question. A nonzero `From` only shows a lost message. | The coordinator keeps each shard's last acknowledgement, and sends it in place of a zero `From`. |
| A commit finds no intent | Every failover repeats commits. And an intent proves nothing: a later call of the same transaction, or a session's vote, may be lost. | After the shard's own loss, each commit of an earlier generation that its log had not received makes a gap. |

Two causes are new. The shard with the lost half of a transaction meets none of the conditions, yet it has the writes that an operator needs, so an
intent that is aborted after a loss is a cause by itself. And a salvaged checkpoint loses records under a complete log, so its gap starts at 0.

## Options

| question | option | result |
| --- | --- | --- |
| When to report | Always after a recovery that may lose commits | Simple, but names every shard and no interval. Rejected. |
| | Compare the logs once after each rise of a descriptor's `MinTerm` | Chosen. Failovers and lossless recoveries never start a comparison, so they cannot raise a false alarm. |
| When to keep an intent | At each abort | Needs a suspect interval in every abort path, across leaders. |
| | Hold back aborts until the coordinator's leader has sent all its commits | Chosen. What remains then is exactly the suspects. It costs one test of a pointer. |
| Where | Records of the store | Backups would carry gaps into a restored cluster, and `status` would read the store. |
| | The replica's state | Chosen. The log has only the transaction's ID, and each replica copies its own locks. Each checkpoint repeats them, hence 8 MiB. |
| Received timestamp | A further record for each message | 10 more bytes in the log for each message with commits. |
| | Write it first, and change its kind to *closed* if the commits fit in the entry | Chosen. The usual entry has the same bytes as before, in another order. |

An `Outcomes` message gained a byte of flags. A zero `From` used to be a difference as large as the clock reading; the acknowledgement in its place is recent, and so shorter.
No timing was measured.

## Evidence

The simulator's disaster runs writers whose transactions each set a counter of their own at two or three shards. After the recovery it reads all of them.
Each of the 2,666 partial ones lay in a gap of one of its shards, as did the 12,804 of 261 further seeds. It also fails for a gap between two groups that no recovery could have shortened.

## The copy of a split

Seeds 100 and 258 of commit a69ec0f1 ended with a partly installed transaction in no gap. The tests run only seeds 1 to 60. In both runs the
coordinator and the transaction's shards had lost the commit, but one of those shards had split before the loss, and its target had the write in its copy.
The target had received no later outcome of that coordinator, so it reported nothing.

| end of a target's `lost_decisions` | result |
| --- | --- |
| The present, as for a damaged checkpoint | Not built. Each later split would report every past loss again, because a new shard's first comparison finds them all. |
| The cut, read at the end of the comparison | Not built. The same happens if a small copy finishes before the coordinator answers. |
| The cut, read at the start of the comparison | Chosen. Both seeds pass. A new target starts its comparison before its first page. |

A split after a recovery can still report a needless gap, if its target changes its leader between the last page and the end of its first comparison.

A model-labelled review suspected that a comparison which stays open through a second recovery keeps an outdated cut. No leader outlives a recovery, because every
remaining node restarts its engine, so the next leader reads the cut again. That is an argument from the code, and has no test.

## Wrong guesses

- The first test on real processes expected an open session's write in the export. A session votes only at its commit, so that write could not have committed.
- Without a logged closed timestamp at the end of a comparison, the next leader was again below the acknowledgement, and reported a discarded gap anew.

## Limits

- A shard cannot tell an intent whose commit was lost from one that was still open, nor a complete intent from a truncated one. Both are reported.
- A checkpoint from before cluster version 8 has no acknowledgements. A loss at a shard is found only for the acknowledgements that are still in the coordinator's log, or later.
- A damaged source is recognised by its descriptor, which has no minimum log. A second recovery before the comparison replaces that descriptor.
- A gap is in its shard's log, so a later loss at that shard can take it. The shard then compares again.
